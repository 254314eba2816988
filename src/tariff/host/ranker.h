#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "absl/status/statusor.h"
#include "tariff/economy/catalog.h"
#include "tariff/v1/ranking.pb.h"

namespace tariff {

struct Ranked {
  std::vector<uint64_t> items;  // best first
  std::string payload;
  // In the value model's unit. Where it is reported, matchers learn the model's errors from it.
  std::optional<float> quality;
};

// One request's ranking in progress. Its stages run in order. The host may change the depth that it aims
// for between calls, but only to one that agrees with the stages that were opened, except that the last
// of them may have more or fewer items. The baseline's stages run first, and every depth continues them.
//
// All calls but Score, of a ranker and all its rankings, come one at a time, though not all from one thread.
// The host does nothing else meanwhile, so they must be quick.
class Ranking {
 public:
  virtual ~Ranking() = default;

  // Starts `depth.stages[stage]`: picks its input from the scores of the first
  // `depth.stages[stage - 1].items` items of the stage before, best first. No Score runs meanwhile.
  virtual void Open(const Depth& depth, int stage) = 0;

  // Scores items [begin, end) of the open stage. Lanes call it, perhaps several at once on different items.
  virtual absl::Status Score(int stage, int begin, int end) = 0;

  // The answer at a depth whose items have all been scored. Lanes may be scoring other items meanwhile.
  virtual Ranked Conclude(const Depth& depth) = 0;
};

class Ranker {
 public:
  virtual ~Ranker() = default;

  // The names of the scorers that it has; empty for all. Depths that need others go to other hosts.
  virtual std::vector<std::string> Scorers() const = 0;

  // InvalidArgument goes back to the caller as a malformed request. `catalog` outlives the ranking, and
  // `request` does not.
  virtual absl::StatusOr<std::unique_ptr<Ranking>> Begin(const v1::RankRequest& request,
                                                         const Catalog& catalog) = 0;
};

}  // namespace tariff
