#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "absl/status/statusor.h"
#include "tariff/economy/catalog.h"
#include "tariff/v1/ranking.pb.h"

namespace tariff {

struct Ranked {
  std::vector<uint64_t> items;  // best first
  std::string payload;
  // In the estimates' unit. Where it is reported, the fleet learns from it.
  std::optional<float> quality;
  // The mean of the last stage's scores over `items`. It lets one scorer judge the depths of others.
  std::optional<float> score;
  // None, or one for each item.
  std::vector<float> scores;
  // For the caller: what the ranker passed over in the request.
  std::string warning;
  // The payload tells the caller that its request is bad. A host that says so far more often than its peers
  // is taken for sick.
  bool rejected = false;
};

// One request's ranking in progress. Its stages run in order. The host may change the depth that it aims
// for between calls, but only to one that agrees with the stages that were opened, except that the last
// of them may have more or fewer items. The baseline's stages run first, and every depth continues them.
//
// The calls that do not score, of a ranker and all its rankings, come one at a time, and Open may be on a
// lane's thread. The host does nothing else meanwhile, so they must be quick. Any call but a
// destructor may throw, which counts as an error for that request alone.
//
// Begin, Score and a Slice's status may give two errors that are no failure of the ranker. InvalidArgument
// goes back to the caller as a malformed request. ResourceExhausted says that the ranker is too busy for this
// call: the host's price rises, and the request keeps the depth that it has, or may go to another host.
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

  // For the caller: what it has passed over so far, at any depth. It is asked for each reply whose `Ranked`
  // has no warning, and lanes may be scoring meanwhile.
  virtual std::string Warning() { return {}; }

  // These two are for a ranker that Resumes. Kept gives the items that Open would pick for a later stage,
  // best first. The stages before it are complete, though lanes may be scoring other items.
  virtual std::vector<uint64_t> Kept(const Depth& /*depth*/, int /*stage*/) { return {}; }
  // Takes the place of Open on another host, whose ranking has run no earlier stage and is asked to conclude
  // at none. `kept` may hold more items than the stage scores.
  virtual absl::Status Resume(const Depth& /*depth*/, int /*stage*/, std::span<const uint64_t> /*kept*/) {
    return absl::UnimplementedError("the ranker says that it resumes, but its ranking has no Resume");
  }

  // The depths that this request cannot have, say for lack of a feature. The baseline is never among them.
  virtual DepthSet Excluded() const noexcept { return 0; }
  // The length of the retrieval list, if it is known from the start. The call that reaches its end then gets
  // the rest of the stage too, so no call is spent on items that do not exist.
  virtual std::optional<int> Length() const noexcept { return std::nullopt; }
  // Whether this scorer of the catalog compares the items of a list with each other. It then gets a whole
  // stage in one call, which no other request shares. A stage that is to grow is opened and scored anew.
  virtual bool Listwise(int /*scorer*/) const noexcept { return false; }
  // For such a scorer: the microseconds that an item takes by the ranker's own timing, or 0. A host cannot
  // try a part of the stage, so without this a forecast that is far too high keeps the scorer out.
  virtual float TrialItemUs(int /*scorer*/) const noexcept { return 0; }
  // Whether an earlier request with the same affinity key had left something on this host that made this
  // scorer cheaper. It is asked after the scorer's first call. The host measures what that saves.
  virtual bool WasWarm(int /*scorer*/) const noexcept { return false; }
};

// One request's part of a call: items [begin, end) of its ranking's open stage.
struct Slice {
  Ranking* ranking = nullptr;
  int stage = 0;
  int begin = 0;
  int end = 0;
  // For the ranker to set. An error fails only this slice.
  absl::Status status{};
  // Its own items' time, if the ranker can tell. The rest of the call's time is divided by items.
  std::optional<Duration> took{};
  // How long the call waited for a device that other lanes were using. It is not charged. Set it on one
  // slice.
  Duration waited{};
  // The ranker has left its items unscored, rather than wait longer for that device. They are offered again.
  bool deferred = false;
  // With an error: the process that scores has died or hung under this call. A request that does that to
  // three hosts is tried on no more.
  bool lost = false;
  // For the ranker to read: its scores are of no use after this.
  Time due = kNever;
};

class Ranker {
 public:
  virtual ~Ranker() = default;

  // The names of its scorers; empty for all of the host's product. Depths that need others go to other hosts.
  virtual std::vector<std::string> Scorers() const = 0;
  // The host asks for the scorers again within a tenth of a second of a change in this number.
  virtual uint64_t Revision() const noexcept { return 0; }

  // Whether its rankings have Kept and Resume. Otherwise its requests run whole on one host.
  virtual bool Resumes() const noexcept { return false; }

  // Each lane's thread calls it once, before the host takes work. A first call is often hundreds of times
  // slower than the rest, and a request that met it would be late. If it throws, the host does not start.
  virtual void WarmUp() {}

  // `catalog` outlives the ranking, and `request` does not. Its candidates, if it has any, are checked and
  // have no repeated id. The host cuts an answer that is longer than its `answer_items`.
  virtual absl::StatusOr<std::unique_ptr<Ranking>> Begin(const v1::RankRequest& request,
                                                         const Catalog& catalog) = 0;

  // For a ranker whose every call costs time, such as one on an accelerator. The host then learns that cost,
  // makes few and long calls of ScoreTogether, and cannot interrupt them.
  virtual bool CallsAreCostly() const { return BatchItems() > 0; }
  // The most items in a call that requests share. With 0, each call holds one slice.
  virtual int BatchItems() const { return 0; }
  // A lower limit for one of the catalog's scorers, or 0. It may change only with the policy.
  virtual int BatchItemsOf(const Catalog& /*catalog*/, int /*scorer*/) const noexcept { return 0; }
  // Scores slices that all have the same scorer, and leaves them in their order. Lanes call it, perhaps
  // several at once.
  virtual void ScoreTogether(std::span<Slice> slices) {
    for (Slice& slice : slices) slice.status = slice.ranking->Score(slice.stage, slice.begin, slice.end);
  }
};

}  // namespace tariff
