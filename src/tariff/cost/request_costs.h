#pragma once

#include <array>
#include <optional>
#include <span>
#include <utility>

#include "absl/functional/function_ref.h"
#include "tariff/cost/pace.h"
#include "tariff/cost/probes.h"
#include "tariff/cost/unit_costs.h"
#include "tariff/economy/pipeline.h"
#include "tariff/frame/types.h"

namespace tariff {

// What one request's items cost on one host. Each figure starts as the work's estimate times the host's pace,
// and then follows the request's own calls. Scorers are numbered as in its pipeline.
class RequestCosts {
 public:
  // How a scorer's next call is to be made. `item` is at most `bound`, and at most `worst`.
  struct Sizing {
    Compute item;
    Compute bound;
    Compute worst;
    float most_items = 0;
    // It is to be shared with no other request.
    bool alone = false;
  };
  // What a call of its own showed. The rest of the items that it asked for may not have existed.
  struct Timing {
    // Without the call's fixed part.
    Compute items_took;
    float fewest_items = 0;
  };
  struct Scored {
    int scorer = 0;
    int items = 0;
    Duration took{};
    std::optional<Timing> timing;
    // No more items of the stage are wanted.
    bool last = false;
  };
  // Where the meter has room for one long item: nowhere, in a lane's window, or in all of them together.
  enum class Room { kNone, kOnALane, kHeld };
  using FindRoom = absl::FunctionRef<Room(int scorer, Compute item)>;

  // A call that any host can risk, and that is worth its `fixed` part.
  static Compute ShortCall(Compute fixed = {});

  // `pipeline` outlives it. `work` and `pace` follow its catalog.
  RequestCosts(const Pipeline& pipeline, const frame::Work& work, const Pace& pace);

  // For lanes whose calls hold this many items at most. Reprice must follow.
  void LimitCalls(int batch_items, const Pace& pace);
  // What an item of the stage takes on this request's list, by the ranker's own timing. Reprice must follow.
  void SetTrial(int scorer, Compute item) { lines_[scorer].trial = item; }
  // Takes up a new pace, for the scorers that it has not timed itself.
  void Reprice(const Pace& pace);
  // The means to plan by, which are lower than the measured ones where those are stale or being probed.
  const UnitCosts& plan() const { return plan_; }
  // The same without any probe's discount.
  UnitCosts Forecast() const;
  // Of one item, by the measured pace.
  Compute ItemCost(int scorer, bool optional) const;
  Sizing SizingOf(int scorer, bool optional) const;
  // Whether no other call of the request may run beside this scorer's next.
  bool Awaited(int scorer) const { return lines_[scorer].next != Next::kAnyCall; }

  int first_scorer() const { return catalog().depths()[kBaseline].stages.front().scorer; }
  ScorerKey key(int scorer) const { return lines_[scorer].key; }
  // Its costs come from its caller, and its gateway corrects them by what the answer reports.
  bool callers_costs() const { return callers_costs_; }
  // Some of its items have come back from this scorer.
  bool Tried(int scorer) const { return lines_[scorer].measured != Compute{}; }
  // Of this many items, before the host's pace counts.
  Compute Estimate(int scorer, int items) const {
    return lines_[scorer].estimate * static_cast<float>(items);
  }
  // The estimate is a prior or an unusual statement, so its error says nothing of the host.
  bool Unproved(int scorer) const { return lines_[scorer].prior || lines_[scorer].usual > Compute{}; }
  // Its forecast may have come of short lists.
  bool Suspect(int scorer) const {
    return lines_[scorer].bounds.of_full_list > Estimate(scorer, 1) * lines_[scorer].pace;
  }

  // What the ranker says of a scorer's first call, before OnCall. Returns whether Reprice must follow.
  bool SetWarm(int scorer, bool warm);
  bool Warm(int scorer) const { return lines_[scorer].warm; }
  bool any_warm() const { return any_warm_; }
  // The scorers that it has run, and that are known to cache.
  ScorerSet Warmed(const Pace& pace) const;
  void ReportWarmth(const Pace& pace, frame::Reply& reply) const;

  void OnTake(int scorer, int items) { last_taken_ = {scorer, items}; }
  // Returns whether the call ends a probe that has borne out its prior.
  bool OnCall(const Scored& call);
  // The call that it last took has run this long, and will outlast it.
  void OnOverdue(Duration ran);
  // `in_full` adds this host's own figures.
  void Report(v1::Measured& measured, bool in_full) const;

  // Whether any scorer is being probed.
  bool probes() const { return probes_; }
  // The gateway has only a prior for this scorer, and none of its items has been taken.
  bool AwaitsProbe(int scorer) const { return lines_[scorer].prior && !Tried(scorer); }
  // A prior is planned by, but its caller's statement may be true, and so bounds its first item. That is read
  // in the unit that the baseline's first scorer shows, which the others await unless it is `past_first`.
  // Only scorers of the baseline or the `allowed` depths count. Returns whether Reprice must follow.
  bool MeterStatements(DepthSet allowed, bool past_first, FindRoom find_room);
  // Its caller's statement, read in the same way, is about the prior.
  bool StatesThePrior(int scorer) const;
  // Takes the estimate as it is, with no probe. If it is still to be `timed`, its first call is its own.
  void Trust(int scorer, bool timed);
  // Probes the scorer by planning at this share of its cost, or at 1 does not. Reprice must follow.
  void Discount(int scorer, float share);
  bool Discounted(int scorer) const { return lines_[scorer].discount < 1; }
  // A baseline is probed in spite of what its caller stated.
  bool Doubted(int scorer) const { return callers_costs_ && Discounted(scorer) && InBaseline(scorer); }
  // Equal for priors that one probe bears out together: those of a caller's like statements.
  Probes::Figure PriorOf(int scorer) const;
  // What a probe of this scorer is charged to.
  Probes::Figure DebtorOf(int scorer) const;
  // Whether it was probed, and turned out dearer than the plan, or never showed that it was not.
  bool Refuted(int scorer) const {
    return (lines_[scorer].prior || Discounted(scorer)) && !lines_[scorer].borne_out;
  }
  // The scorer's lane time since this was last asked.
  Duration TakeSpent(int scorer) { return std::exchange(lines_[scorer].spent, {}); }

 private:
  enum class Next : uint8_t {
    kAnyCall,
    // One call of its own, which times it.
    kTimed,
    // Calls of its own, each as short as `most` allows, until one shows what an item costs.
    kProbe,
  };
  // Of one scorer.
  struct Line {
    ScorerKey key{};
    Duration spent{};
    // The work's, before the pace counts: the mean, and what its gateway says that it may be instead.
    Compute estimate;
    Compute usual;
    // In its caller's unit, or 0.
    float statement = 0;
    // 0 without one.
    Compute trial;
    // These three follow the host's pace until it is timed.
    float pace = 1;
    Pace::Bounds bounds;
    Compute short_call;
    float discount = 1;
    // It is planned by its chance of being warm, but calls are sized and metered as cold until it is known to
    // be.
    float warm_chance = 0;
    // During a probe: the most that an item can take, by its statement or its last call.
    Compute most;
    // The same by its last call alone, or 0.
    Compute last_probed;
    // What the probe's last call showed, if that refutes the plan and awaits a second call; or else 0.
    Compute doubted;
    // The time that has gone into its planned cost. It is positive once it is tried.
    Compute measured;
    Next next = Next::kAnyCall;
    bool warm = false;
    // The gateway asked for a probe.
    bool prior = false;
    // That is in spite of what it has measured of this source.
    bool disputed = false;
    // Its statement has been put to the meter.
    bool metered = false;
    // A call of its own has shown its cost; and that was within the first plan.
    bool timed = false;
    bool borne_out = false;
  };

  const Catalog& catalog() const { return pipeline_->catalog(); }
  bool InBaseline(int scorer) const { return Has(catalog().Using(scorer), kBaseline); }
  void ReadStudy(const wire::Study& study, std::span<const float> warm_chance);
  // `discount` is the line's.
  void PriceCalls(int scorer, const Pace::Quote& quote, float discount);
  void PriceItems(int scorer, const Pace& pace, const Pace::Quote& quote, float discount);
  void BoundBaseline();
  bool ShowsUnit() const;
  // Of one item, as its caller said: in the unit that the first scorer shows, or else in microseconds.
  Compute Stated(int scorer) const;
  Compute ItemOfFullList(int scorer, bool optional) const;
  // The time that a call's items are taken to have needed, or nothing if the call does not show it.
  std::optional<Compute> Interpret(const Scored& call, const Timing& timing);

  const Pipeline* pipeline_;
  UnitCosts plan_;
  uint64_t source_ = 0;
  bool callers_costs_;
  bool probes_ = false;
  bool any_warm_ = false;
  Stage last_taken_;
  // Only the catalog's scorers have one. The rest is never touched, and so takes no room in the cache.
  union {
    std::array<Line, kMaxScorers> lines_;
  };
};

}  // namespace tariff
