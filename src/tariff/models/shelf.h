#pragma once

#include <atomic>
#include <filesystem>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <set>

#include "tariff/models/warm_up.h"
#include "tariff/net/loop.h"

namespace tariff::models {

// The models of one folder, kept up to date. A version is served only once it has stopped changing, fits its
// spec and is warm. A file is loaded only under the manifest that lay beside it. A load that fails is tried
// again, ever more seldom.
//
// A version that has passed goes only once a later one has passed, and either no request needs it or more of
// the spec than its dims has changed. No fault ends it: one that cannot run only rests, until it passes
// again. And whatever the spec, the next must be no worse than the newest that is kept.
class Shelf {
 public:
  struct Version : Checked {
    explicit Version(Checked checked) : Checked(std::move(checked)) {}

    const Time passed_at = Now();
    // When a request last fitted it.
    mutable std::atomic<Time> used_at = kLongAgo;
    // Its last run was not answered.
    mutable std::atomic<bool> silent = false;
    // A host runs no stage that it thinks too long. So one that requests fit and do not run is timed anew.
    mutable std::atomic<int> looks_unrun = 0;
    mutable std::atomic<double> latest_item_us = item_us;
  };
  using VersionPtr = std::shared_ptr<const Version>;
  // The newest first, and never empty. Only requests show which of them fits.
  using Versions = std::vector<VersionPtr>;
  struct Stock {
    int answer_items = 0;
    std::map<std::string, Versions, std::less<>> scorers;
    std::map<std::string, int> products_answer_items{};

    bool operator==(const Stock&) const = default;
  };
  using Opener = std::function<absl::StatusOr<std::unique_ptr<ModelSource>>(const ScorerSpec& spec)>;
  // Runs a look at one of a server's models, perhaps on another thread, which must end before the shelf does.
  using Runner = std::function<void(const std::string& server, const std::function<void()>& look)>;

  // A file must also stay the same for this long before it is loaded.
  static constexpr Duration kLookPeriod = FromMillis(500);
  // Of one scorer. The one that has gone unused for the longest makes room.
  static constexpr size_t kMostVersions = 4;

  // `open` gets specs whose files start with `folder`.
  Shelf(std::filesystem::path folder, Opener open) : folder_(std::move(folder)), open_(std::move(open)) {}

  // Without one, a server that is slow to answer holds up the looks at all other models.
  void set_runner(Runner runner) { runner_ = std::move(runner); }

  // These three block, and come one at a time. The first fails unless every model is served. It gives
  // Unavailable if all that is missing may yet come by itself, as from a look that goes on after `until`.
  absl::Status Start(Time until = kNever);
  // Takes up what has stayed the same since its last call, which ended a period ago.
  void Refresh();
  // Far more often: looks only at the servers whose runs have gone wrong.
  void HeedAlarms();

  // These two are for any thread. The revision rises with each new stock.
  std::shared_ptr<const Stock> stock() const;
  uint64_t revision() const { return revision_; }

 private:
  // The tries in a row that have failed, and the look at which the next is due.
  struct Backoff {
    int failures = 0;
    int64_t retry_at = 0;

    void OnFailure(int64_t look);
  };
  struct Kept {
    VersionPtr version;
    bool rests = false;
    Backoff checks{};
  };
  struct Slot {
    // As the manifest now has it.
    ScorerSpec wanted;
    Versions published;  // under `mutex_`
    // While it is set, the fields below belong to the look that is under way.
    std::atomic<bool> busy = false;

    ScorerSpec spec;
    absl::StatusOr<std::unique_ptr<ModelSource>> source;
    // The newest first. They may be of an earlier spec.
    std::vector<Kept> kept;
    // By name, a server's versions that have passed with only NaNs, to which it may go back.
    std::set<std::string> excused;
    // The stamps at the last look, and of the newest version.
    std::optional<std::string> seen;
    std::optional<std::string> loaded;
    // Of the stamp that was seen.
    Backoff loads;
    std::string complaint;
    absl::Status at_start;

    // Not while the newest rests, or the requests that fit only that would be malformed.
    bool Serves() const;
  };

  static absl::Status CheckNoWorse(const Checked& next, const Slot& slot);
  static absl::Status CheckBriefly(const std::shared_ptr<Model>& model, const Slot& slot);
  static void DropUnneeded(std::vector<Kept>& kept);

  absl::StatusOr<std::string> ReadManifest() const;
  absl::Status Adopt(const std::string& manifest_text);
  void TakeUpSpec(Slot& slot) const;
  void LookAt(const std::shared_ptr<Slot>& slot, const std::function<void(Slot&)>& look) const;
  // Not OK if they have found a fault.
  absl::Status Update(const std::string& name, Slot& slot);
  absl::Status Load(const std::string& name, Slot& slot);
  void RestOrWake(const std::string& name, Slot& slot, Kept& kept);
  void UpdateAndLog(const std::string& name, Slot& slot);
  void Serve(const std::string& name, Slot& slot, Checked checked);
  void Publish(Slot& slot);
  void Publish();

  const std::filesystem::path folder_;
  const Opener open_;
  Runner runner_;
  std::atomic<int64_t> looks_ = 0;
  // The manifest's text: at the last look, when it was last parsed, and when that last succeeded.
  std::optional<std::string> seen_;
  std::optional<std::string> parsed_;
  std::string adopted_;

  mutable std::mutex mutex_;
  // These five change under `mutex_`.
  int answer_items_ = 0;
  std::map<std::string, int> products_answer_items_;
  std::map<std::string, std::shared_ptr<Slot>> slots_;
  // Every version in use, so that none is freed on the host's thread.
  std::set<VersionPtr> versions_;
  std::shared_ptr<const Stock> stock_ = std::make_shared<Stock>();
  std::atomic<uint64_t> revision_ = 0;
};

}  // namespace tariff::models
