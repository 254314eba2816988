// Which of a host's requests run as probes, and what those waste. cost/probes.h has the rule.
#include <algorithm>

#include "tariff/host/scheduler.h"
#include "tariff/mesh/silence.h"

namespace tariff {
namespace {

// A probe is planned at these shares of the time that its request has left.
constexpr float kBaselineShare = 0.25F;
constexpr float kDepthShare = 0.8F;
// In deadlines: baselines wait for a probe's item, so none is longer, but after this many items' quiet.
constexpr float kLongestItem = 0.25F;
constexpr float kQuietItems = 10;
constexpr float kItemOverrun = 1.5F;
// What a probe has shown of a caller's statements holds this long.
constexpr Duration kConfirmedFor = std::chrono::seconds(10);
// A probe makes about this many calls more than its work needs.
constexpr float kExtraCalls = 3;
// The source's next request should come within this time. More is saved than its item needs, since depth
// comes in bursts.
constexpr Duration kSavesFor = std::chrono::seconds(3);
constexpr double kSavedTimes = 1.25;

}  // namespace

// An item that waits for the meter holds up the work behind it, so only a baseline's may, and briefly.
bool Scheduler::HasRoomFor(Time now, Compute item, Duration wait) {
  const Compute needed = std::min(item * kItemOverrun, Compute{Millis(kWindow)});
  return lanes_.ForBaselines(now, FromMillis(needed.amount) + Duration(1) + wait, needed) >=
         item * kItemOverrun;
}

// Even a probe that is borne out wastes its calls' fixed parts. So one that only teaches a gateway, and
// guards against no statement, is left out when it is not its turn.
bool Scheduler::ProbePriors(Time now, Job& job) {
  const RequestCosts& costs = job.costs();
  if (!costs.callers_costs()) return true;
  Compute fixed;
  for (int offset = 0; offset < job.catalog().scorer_count(); ++offset) {
    // The first scorer shows the unit of the others.
    const int scorer = (costs.first_scorer() + offset) % job.catalog().scorer_count();
    if (!costs.Awaited(scorer)) continue;
    const DepthSet depths = job.catalog().Using(scorer);
    const bool prior = costs.AwaitsProbe(scorer);
    if (prior && !probes_.MayRun(now, costs.DebtorOf(scorer))) {
      if (Has(depths, kBaseline)) return false;
      job.Forgo(depths);
      continue;
    }
    const bool confirmed = prior && probes_.Confirmed(now, costs.PriorOf(scorer));
    if (prior && !confirmed && !costs.StatesThePrior(scorer)) continue;
    const Compute its_fixed = paces_.Fixed(costs.key(scorer));
    const bool turn = its_fixed == Compute{} || probes_.MayRun(now, Probes::kOwnCalls);
    if (turn) fixed = std::max(fixed, its_fixed);
    if (confirmed || !turn) job.Trust(scorer, turn);
  }
  if (fixed > Compute{})
    probes_.Charge(now, Probes::kOwnCalls, FromMillis(fixed.amount * kExtraCalls),
                   lanes_.allowance() * lanes_.count());
  return true;
}

RequestCosts::Room Scheduler::FindRoom(Time now, Job& job, int scorer, Duration run) {
  using enum RequestCosts::Room;
  // Under a divided budget the host's allowance may be lent out while an item runs past its lease.
  const bool whole_host = !job.snapshot().DividesBudgets();
  const RequestCosts::Room room = lanes_.HasRoom(now, run)                                   ? kOnALane
                                  : whole_host && lanes_.Hold(now, job.Share(), scorer, run) ? kHeld
                                                                                             : kNone;
  // No window holds more of an item than a window, however long it is.
  const double share =
      Seconds(std::min(run, kWindow)) / (lanes_.allowance() * (whole_host ? lanes_.count() : 1));
  if (room != kNone) {
    saves_until_ = kLongAgo;
  } else if (share < (whole_host ? kWindowLimit : std::min(1.0, Seconds(LongestLease(deadline_))))) {
    lanes_.Save(now, share * kSavedTimes);
    saves_until_ = now + kSavesFor;
  }
  return room;
}

void Scheduler::MeterStatements(Time now, Job& job) {
  if (!job.costs().probes()) return;
  job.MeterStatements(PaceOf(job), [&](int scorer, Compute item) {
    // It may have held up another host already.
    if (job.casualties() > 0 && item.amount > Millis(job.baseline_due() - now))
      return RequestCosts::Room::kNone;
    return FindRoom(now, job, scorer, FromMillis((item * kItemOverrun).amount));
  });
}

void Scheduler::ProbeBaseline(Time now, Job& job) {
  const RequestCosts& costs = job.costs();
  const std::vector<Stage>& stages = job.catalog().depths()[kBaseline].stages;
  const auto too_long = [&](const Stage& stage) {
    const Compute item = costs.ItemCost(stage.scorer, false);
    return item > RequestCosts::ShortCall() && (item.amount > kLongestItem * Millis(shortest_) ||
                                                !HasRoomFor(now, item, Rhythm::For(deadline_).patience));
  };
  // Such a statement may be true. If it is only a new unit, its gateway soon sends the prior instead.
  if (costs.callers_costs() && std::ranges::any_of(stages, too_long)) return;
  if (!probes_.MayRun(now, costs.DebtorOf(stages.front().scorer))) return;
  Compute plan = Compute{Millis(job.baseline_due() - now)} * kBaselineShare;
  if (costs.callers_costs()) {
    // Like a new source's, it is planned by the policy's figure. A busy host has no room for more.
    Compute by_policy;
    for (const Stage& stage : stages) {
      const Compute item{job.catalog().scorers()[stage.scorer].item_cost_us * 1e-3F};
      by_policy += item * PaceOf(job).PlannedOf(costs.key(stage.scorer)) * static_cast<float>(stage.items);
    }
    plan = std::min(plan, by_policy + RequestCosts::ShortCall(paces_.Fixed(costs.key(costs.first_scorer()))));
  }
  job.PlanBaselineAt(plan, PaceOf(job));
}

void Scheduler::ProbeStaleScorers(Time now, Job& job) {
  if (!jobs_.empty() || lanes_.Committed(now) > Compute{}) return;
  const RequestCosts& costs = job.costs();
  for (int scorer = 0; scorer < job.catalog().scorer_count(); ++scorer) {
    if (!PaceOf(job).DueForProbe(now, costs.key(scorer)) || Has(job.catalog().Using(scorer), kBaseline) ||
        !probes_.MayRun(now, costs.DebtorOf(scorer))) {
      continue;
    }
    // A longer item needs another lane for the baselines, or a time when they hardly come.
    const Compute item = costs.ItemCost(scorer, true);
    const bool spared = lanes_.Width(now) > 1 || Millis(now - baseline_at_) > kQuietItems * item.amount;
    if ((item.amount <= kLongestItem * Millis(shortest_) || spared) && HasRoomFor(now, item, {}))
      job.PlanScorerAt(scorer, OutlookAt(now).Room(job.due() - now) * kDepthShare, PaceOf(job));
  }
}

void Scheduler::OnPriorBorneOut(Time now, Probes::Figure prior) {
  probes_.Confirm(prior, now + kConfirmedFor);
  for (Job* job : jobs_.all()) {
    const RequestCosts& costs = job->costs();
    for (int scorer = 0; costs.probes() && scorer < job->catalog().scorer_count(); ++scorer) {
      if (costs.AwaitsProbe(scorer) && costs.PriorOf(scorer) == prior && !job->on_a_lane())
        job->Trust(scorer, false);
    }
    MeterStatements(now, *job);
  }
}

void Scheduler::ChargeProbes(Time now, Job& job) {
  job.TakeWaste([&](Probes::Figure figure, Duration waste) {
    probes_.Charge(now, figure, waste, lanes_.allowance() * lanes_.count());
  });
}

}  // namespace tariff
