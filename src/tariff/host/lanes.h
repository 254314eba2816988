#pragma once

#include <memory>
#include <optional>
#include <string>

#include "absl/container/inlined_vector.h"
#include "tariff/cost/unit_costs.h"
#include "tariff/host/ranker.h"

namespace tariff {

// Items [begin, end) of one request's open stage.
struct Batch {
  // Also keeps the ranking's catalog alive.
  std::shared_ptr<Ranking> ranking;
  int stage = 0;
  int begin = 0;
  int end = 0;
  // What its items should take, without the fixed part of a call.
  Duration expected{};
  // In the ranking's own catalog. Those of one call may be of different policies.
  int scorer = 0;
  // Of a listwise scorer: a lane scores all of the items at once, or none.
  bool whole = false;
  // Its request's.
  Time due = kNever;

  int size() const { return end - begin; }
};

// One unbroken run of one scorer on one lane.
struct Call {
  ScorerKey scorer{};
  // Several only on lanes with `batch_items`.
  absl::InlinedVector<Batch, 1> batches;
  // An interruptible lane rests until then. For other lanes it is never in the future.
  Time start;
  // After its first item, an interruptible lane starts none that it expects to end past this much lane time.
  // Other lanes get calls that fit it, even at their upper bound.
  Duration limit{};
  // If it probes a caller's statement: how long that caller said it takes. It does not hang before then.
  Duration stated{};
};

struct BatchResult {
  // The first `scored` items were done, also if it then failed.
  int scored = 0;
  // Its lane time. In a shared call, that is its own items' time and its part of the rest, and it starts
  // where the batch before it ends.
  Time started;
  Duration took{};
  bool failed = false;
  // Set with `failed`, if the ranker died under the call or never ended it.
  bool lost = false;
  // Set with `failed`, if the call surely never reached the ranker.
  bool unsent = false;
  // Set with `failed`, if the ranker turned the call away for want of room. That is nobody's fault.
  bool busy = false;
  // Set with `failed`, if the fault is the request's and not the ranker's.
  std::string malformed{};
  // How many of the scored items came back, if the ranker may leave some out.
  std::optional<int> returned{};
  // On a call's first batch: how long the call lasted beyond its lane time, as on its way to a ranker and
  // back. Nobody knows whether that came before the work or after it.
  Duration uncharged{};
};

// One for each batch of the call, in order.
using CallResult = absl::InlinedVector<BatchResult, 1>;

// Where calls run. Each Run is followed by one Host::OnCallDone, never from inside these functions. The host
// picks the lane's next call there and then, so a lane that reports from its own thread never waits for
// another.
class Lanes {
 public:
  virtual ~Lanes() = default;

  virtual int count() const = 0;
  // Whether a call can stop after any item and costs only its items' time. Otherwise it runs to its end, and
  // the host learns what a call costs by itself.
  virtual bool interruptible() const = 0;
  // The most items in a call, if requests may share one; otherwise 0. Only for lanes that are not
  // interruptible.
  virtual int batch_items() const { return 0; }
  // Whether a ranking knows each item's place in its retrieval list. Otherwise it cannot tell which items of
  // a call belong to a shallower depth, so no call of a first stage may pass the end of one.
  virtual bool knows_places() const { return true; }
  // False while the ranker is known to be gone. The lanes find out by themselves that it is back.
  virtual bool connected() const { return true; }
  // The lane is idle.
  virtual void Run(Time now, int lane, Call call) = 0;
  // Asks an interruptible lane to stop after the item that it is on, or with none if it still rests.
  virtual void Interrupt(Time now, int lane) = 0;
  // The host may have something to send this long after the lane's call ends. Emulated lanes sleep till
  // then.
  virtual void ExpectQuiet(int /*lane*/, Duration /*after*/) {}
};

}  // namespace tariff
