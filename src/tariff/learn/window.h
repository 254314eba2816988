#pragma once

#include <cmath>
#include <deque>
#include <optional>
#include <vector>

#include "absl/container/btree_map.h"
#include "absl/container/flat_hash_set.h"
#include "tariff/learn/delays.h"
#include "tariff/learn/sample.h"

namespace tariff {

// Reports may come in hourly batches, so only after this long are none expected.
inline constexpr Duration kLongestDelay = std::chrono::hours(2);

// The latest samples of one kind, without repeats, in the order of their answers. How long a report takes may
// depend on its outcome, as when clicks come before zeros. Then only stretches of answers whose reports have
// all come are learned from, and whether a sample is kept depends on its answer and its id alone.
class Window {
 public:
  // Reports that came before `since` are unknown to it.
  explicit Window(size_t most, Time since = kLongAgo) : most_(most), since_(since) {}

  // One whose time is unknown, or before `since`, gets a place by chance in the minutes before `now` or
  // `since`.
  void Add(Time now, std::optional<Time> answered_at, const SamplePtr& sample);
  // Whether this share of it is new since Take, or what that held back has waited long enough.
  bool Due(Time now, double share) const;
  std::vector<SamplePtr> Take(Time now);
  // Whether it is mostly one run of equal reports, beside which others may still come.
  bool AwaitsOthers(Time now) const { return 2 * run_.length > size() && now < run_.since + kLongestDelay; }
  size_t size() const { return entries_.size(); }
  size_t bytes() const { return bytes_; }
  // Drops or thins samples until it is within that, and within its own limit.
  void MakeRoom(Time now, size_t most_bytes);
  // Places in what the last Take returned, as in `GainFit`.
  std::vector<size_t> changes() const;
  void SetChanges(const std::vector<size_t>& changes);

 private:
  using Key = std::pair<Time, uint64_t>;  // with the sample's id
  struct Entry {
    SamplePtr sample;
    // Absent if the answer's time is unknown.
    std::optional<Delays::Report> report;
  };
  using Entries = absl::btree_map<Key, Entry>;

  bool Placed(const Entry& entry) const { return entry.report && entry.report->answered_at >= since_; }
  void Watch(const Delays::Report& report);
  // The longest delay that has lately followed the outcomes, or 0.
  Duration KnownDelay(Time now) const;
  bool Wants(const Key& key) const;
  void Thin(Time now);
  Entries::iterator Drop(Entries::iterator entry);
  void DropOldest();
  // The first and last stamp of those answers from before `since_` that may be learned from.
  std::pair<uint64_t, uint64_t> SteadyStretch() const;
  // Answers before this have all their reports. Nothing if that does not matter.
  std::optional<Time> CompleteUntil(Time now);

  size_t most_;
  Time since_;
  Entries entries_;
  absl::flat_hash_set<uint64_t> ids_;
  size_t bytes_ = 0;
  uint64_t turns_ = 0;
  size_t added_ = 0;  // since Take
  Time released_at_ = kNever;
  std::vector<Key> taken_;
  std::vector<Key> changes_;

  // Late reports share the fate of their neighbours: none is kept up to `dropped_`, and up to each of these
  // times only that share. Both times and shares rise.
  Key dropped_{kLongAgo, 0};
  std::deque<std::pair<Time, double>> shares_;
  // The latest reports, kept or not, which show a delay that is longer than the window.
  std::vector<Delays::Report> block_;
  Duration delay_{};
  Time delay_seen_at_ = kLongAgo;
  // The equal outcomes that callers reported last.
  struct Run {
    float outcome = NAN;
    Time since = kLongAgo;
    size_t length = 0;
  } run_;
};

}  // namespace tariff
