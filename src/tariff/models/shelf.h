#pragma once

#include <atomic>
#include <filesystem>
#include <functional>
#include <map>
#include <memory>
#include <mutex>

#include "tariff/models/mapping.h"

namespace tariff::models {

// The models of one folder, kept up to date. A version is served only once it has stopped changing, fits its
// spec and is warm. Until then the one before it stays.
class Shelf {
 public:
  struct Stock {
    int answer_items = 0;
    std::map<std::string, std::shared_ptr<const Mapping>, std::less<>> scorers;
    std::map<std::string, int> products_answer_items{};

    bool operator==(const Stock&) const = default;
  };
  using Opener = std::function<absl::StatusOr<std::unique_ptr<ModelSource>>(const ScorerSpec& spec)>;

  // `open` gets specs whose files start with `folder`.
  Shelf(std::filesystem::path folder, Opener open) : folder_(std::move(folder)), open_(std::move(open)) {}

  // These two block, and come one at a time. The first fails unless every model is served; it is worth
  // calling again after Unavailable. The second takes up what has stayed the same since its last call.
  absl::Status Start();
  void Refresh();

  // These two are for any thread. The revision rises with each new stock.
  std::shared_ptr<const Stock> stock() const;
  uint64_t revision() const { return revision_; }

 private:
  struct Slot {
    ScorerSpec spec;
    absl::StatusOr<std::unique_ptr<ModelSource>> source;
    // The stamps at the last look, and at the last load that came to a verdict.
    std::optional<std::string> seen;
    std::optional<std::string> judged;
    // It may be of an earlier spec.
    std::shared_ptr<const Mapping> served;
    bool gave_numbers = false;
    std::string complaint;
  };

  absl::Status Adopt(const std::string& manifest_text);
  // Not OK if it has found a fault.
  absl::Status Update(const std::string& name, Slot& slot);
  absl::Status Load(const std::string& name, Slot& slot);
  void Publish();

  const std::filesystem::path folder_;
  const Opener open_;
  // The manifest's text, in the same two senses as a slot's stamps.
  std::optional<std::string> seen_;
  std::optional<std::string> judged_;
  int answer_items_ = 0;
  std::map<std::string, int> products_answer_items_;
  std::map<std::string, Slot> slots_;
  // Every version in use, so that none is freed on the host's thread.
  std::vector<std::shared_ptr<const Mapping>> versions_;

  mutable std::mutex mutex_;
  std::shared_ptr<const Stock> stock_ = std::make_shared<Stock>();  // under `mutex_`
  std::atomic<uint64_t> revision_ = 0;
};

}  // namespace tariff::models
