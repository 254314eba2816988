#pragma once

#include <optional>
#include <vector>

#include "absl/container/btree_map.h"
#include "absl/container/flat_hash_set.h"
#include "tariff/economy/units.h"
#include "tariff/learn/sample.h"

namespace tariff {

// The latest samples of one kind, without repeats, in the order of their answers. The order of their arrival
// may follow the outcomes, as when clicks are reported before zeros. So it must not pass for time, and a
// stretch of answers of which only the clicks have come must not be learned from.
class Window {
 public:
  explicit Window(size_t most) : most_(most) {}

  // One whose time is unknown gets a place by chance among the last minutes' answers.
  void Add(Time now, std::optional<Time> answered_at, const SamplePtr& sample);
  // Whether this share of it is new since Take, or what that held back has waited long enough.
  bool Due(Time now, double share) const;
  // Without the latest answers, if some of their outcomes seem still to come.
  std::vector<SamplePtr> Take(Time now);
  size_t size() const { return entries_.size(); }
  // Places in what the last Take returned, as in `GainFit`.
  std::vector<size_t> changes() const;
  void SetChanges(const std::vector<size_t>& changes);

 private:
  using Key = std::pair<Time, uint64_t>;  // with the sample's id
  struct Entry {
    SamplePtr sample;
    float outcome = 0;
    // Absent if the answer's time is unknown.
    std::optional<Duration> lag;
  };
  struct Report {
    Time answered_at;
    Time arrived_at;
    float outcome = 0;
  };
  // A sign test, over pairs, of whether the higher outcome goes with the later time, or with the earlier.
  struct Association {
    void Add(float higher_by, Duration later_by);
    bool BeyondChance() const;

    double sum = 0;
    double pairs = 0;
  };
  // Answers after `from` are held back until they are `lag` old.
  struct Hold {
    Time from = kNever;
    Duration lag{};
  };

  static Hold AfterLateReports(const std::vector<Report>& reports);
  static Hold AfterLastEvent(const std::vector<Report>& reports);
  void WatchOverlap(const Report& report);
  void DropOldest();

  size_t most_;
  absl::btree_map<Key, Entry> entries_;
  absl::flat_hash_set<uint64_t> ids_;
  size_t bytes_ = 0;
  bool overflowed_ = false;
  size_t added_ = 0;  // since Take
  Time released_at_ = kNever;
  std::vector<Key> taken_;
  std::vector<Key> changes_;

  // Clicks and zeros may come side by side, but further behind each other than the window is long. They then
  // meet only in the order of arrival, which is used while the blocks of reports show that.
  struct Block {
    Association by_answer;
    int reports = 0;
    bool too_old = false;
  };
  Block block_;
  Report last_;
  int blocks_apart_ = 0;
};

}  // namespace tariff
