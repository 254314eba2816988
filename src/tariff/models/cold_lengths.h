#pragma once

#include <functional>
#include <map>
#include <mutex>

#include "tariff/models/mapping.h"

namespace tariff::models {

// For a model that takes no made-up items and has no sample, only a request can show which inputs have a
// length of their own. No context is repeated for each item until one has served as the sample.
class ColdLengths {
 public:
  using Samples = std::map<std::string, Sample>;
  // Gives the mapping that trials find with these samples, from a list of so many items. Lanes call it,
  // perhaps several at once.
  using Finder = std::function<absl::StatusOr<Mapping>(Samples, int items)>;

  explicit ColdLengths(Finder find) : find_(std::move(find)) {}

  // False if the feed stands as it is. That never changes back.
  bool Doubts(const Feed& feed) const;
  // Takes the list's first item for the sample, unless an earlier list has served. For any thread.
  absl::Status FindBy(const Mapping& cold, const Rows& list, Time due);
  // With each list of its own length given once, if those have been found.
  Feed Refit(Feed feed) const;

 private:
  const Mapping* Found() const;

  const Finder find_;
  mutable std::mutex mutex_;
  std::unique_ptr<const Mapping> found_;  // under `mutex_`, and set only once
};

}  // namespace tariff::models
