#pragma once

#include <atomic>
#include <filesystem>
#include <functional>
#include <map>
#include <memory>
#include <mutex>

#include "tariff/models/warm_up.h"

namespace tariff::models {

// The models of one folder, kept up to date. A version is served only once it has stopped changing, fits its
// spec and is warm. Until then the one before it stays, if that can still run. A file is loaded only under
// the manifest that lay beside it. A load that fails is tried again, ever more seldom.
class Shelf {
 public:
  struct Version : Checked {
    explicit Version(Checked checked) : Checked(std::move(checked)) {}

    // When a request last fitted it.
    mutable std::atomic<Time> used_at = kLongAgo;
    // Its last run was not answered.
    mutable std::atomic<bool> silent = false;
    // A host runs no stage that it thinks too long. So one that requests fit and do not run is timed anew.
    mutable std::atomic<int> looks_unrun = 0;
    mutable std::atomic<double> latest_item_us = item_us;
  };
  using VersionPtr = std::shared_ptr<const Version>;
  struct Scorer {
    VersionPtr served;
    // The file that it replaced, if that took other inputs. Only requests show which of them fits.
    VersionPtr earlier;

    bool operator==(const Scorer&) const = default;
  };
  struct Stock {
    int answer_items = 0;
    std::map<std::string, Scorer, std::less<>> scorers;
    std::map<std::string, int> products_answer_items{};

    bool operator==(const Stock&) const = default;
  };
  using Opener = std::function<absl::StatusOr<std::unique_ptr<ModelSource>>(const ScorerSpec& spec)>;

  // A file must also stay the same for this long before it is loaded.
  static constexpr Duration kLookPeriod = FromMillis(500);

  // `open` gets specs whose files start with `folder`.
  Shelf(std::filesystem::path folder, Opener open) : folder_(std::move(folder)), open_(std::move(open)) {}

  // These three block, and come one at a time. The first fails unless every model is served. It gives
  // Unavailable if all that is missing may yet come by itself.
  absl::Status Start();
  // Takes up what has stayed the same since its last call, which ended a period ago.
  void Refresh();
  // Far more often: looks only at the servers whose runs have gone wrong.
  void HeedAlarms();

  // These two are for any thread. The revision rises with each new stock.
  std::shared_ptr<const Stock> stock() const;
  uint64_t revision() const { return revision_; }

 private:
  // Its versions may be of an earlier spec.
  struct Slot : Scorer {
    ScorerSpec spec;
    absl::StatusOr<std::unique_ptr<ModelSource>> source;
    // The stamps at the last look, and of the version that is served.
    std::optional<std::string> seen;
    std::optional<std::string> loaded;
    // The loads in a row that have failed on the stamp that was seen, and the look at which the next is due.
    int failures = 0;
    int64_t retry_at = 0;
    std::string complaint;
  };

  absl::StatusOr<std::string> ReadManifest() const;
  absl::Status Adopt(const std::string& manifest_text);
  // Not OK if they have found a fault.
  absl::Status Update(const std::string& name, Slot& slot);
  absl::Status Load(const std::string& name, Slot& slot);
  void UpdateAndLog(const std::string& name, Slot& slot);
  void Serve(const std::string& name, Slot& slot, Checked checked);
  void Publish();

  const std::filesystem::path folder_;
  const Opener open_;
  int64_t looks_ = 0;
  // The manifest's text: at the last look, when it was last parsed, and when that last succeeded.
  std::optional<std::string> seen_;
  std::optional<std::string> parsed_;
  std::string adopted_;
  int answer_items_ = 0;
  std::map<std::string, int> products_answer_items_;
  std::map<std::string, Slot> slots_;
  // Every version in use, so that none is freed on the host's thread.
  std::vector<VersionPtr> versions_;

  mutable std::mutex mutex_;
  std::shared_ptr<const Stock> stock_ = std::make_shared<Stock>();  // under `mutex_`
  std::atomic<uint64_t> revision_ = 0;
};

}  // namespace tariff::models
