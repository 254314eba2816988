// What the end of a call tells a host: of its spend, its pace, and the call's requests.
#include <algorithm>
#include <span>

#include "tariff/host/scheduler.h"

namespace tariff {
namespace {

// A baseline that takes this many times its estimate may have made others late.
constexpr float kOverrun = 1.5F;
constexpr int kOverstated = 2;
// Headroom is kept for a call to take this many times its estimate.
constexpr int kCoveredOverrun = 10;
// A dense host's pace hears of one call of each scorer in this time, and still finds a jump within a
// millisecond.
constexpr Duration kDenseSampling{200};

}  // namespace

// What a call shows of the host's pace.
struct Scheduler::Evidence {
  Pace::Observation seen;
  // The pace is to hear of it.
  bool telling = true;
};

inline void Scheduler::Weigh(const MeteredLanes::Part& part, const BatchResult& result, const Pace& pace,
                             bool stops, bool first, Evidence& evidence) {
  auto& [seen, telling] = evidence;
  Job& job = *part.job;
  const int scorer = part.batch.scorer;
  if (result.scored > 0) job.NoteWarmth(scorer, pace);
  const RequestCosts& costs = job.costs();
  // A request's later calls only repeat its luck, but they do show what a call costs. A prior says nothing of
  // the host, unless nothing is known yet of what a call costs by itself.
  telling =
      telling && !result.failed && !(costs.Tried(scorer) && stops) && (first || !costs.Unproved(scorer));
  if (!telling) return;
  const Compute asked = costs.Estimate(scorer, result.scored);
  // A caller's overstatement is for its gateway to mend, and must not make everyone's work seem cheap.
  if (costs.callers_costs()) {
    // A probe's later calls are expected at what its first has shown, but are still observed by the
    // statement.
    const Duration stated =
        costs.Doubted(scorer) ? FromMillis((asked * pace.PlannedOf(costs.key(scorer))).amount) : Duration{};
    Duration expected = std::max(part.batch.expected * result.scored / part.batch.size(), stated);
    if (costs.Warm(scorer)) {
      const WarmCost& warm = pace.Warm(costs.key(scorer));
      expected = FromMillis(warm.measured() ? Millis(expected) * warm.share() : 0);
    }
    telling = result.took * kOverstated >= expected;
  }
  if (costs.Warm(scorer)) seen.warm += asked;
  seen.asked += asked;
  seen.returned += result.returned ? costs.Estimate(scorer, *result.returned) : asked;
  seen.counted += result.returned.value_or(job.CandidatesIn(part.batch));
  seen.took += result.took;
  seen.suspect = seen.suspect && costs.Suspect(scorer);
}

void Scheduler::OnFailedPart(Time now, const MeteredLanes::Running& call, const MeteredLanes::Part& part,
                             const BatchResult& result, bool overran) {
  Job& job = *part.job;
  if (!result.busy && result.malformed.empty()) {
    ++totals_.ranker_failures;
    if (part.optional || job.joined())
      failing_.OnBatch(now, call.scorer, job.kind(), job.origin().id, true, result.lost || overran);
  }
  job.FailFrom(part.batch.begin + result.scored, result);
  // A call that was lost in a stall says nothing of its request, which is worth sending again.
  if (call.start < revived_at_ && absl::IsInternal(job.status()) && job.queued())
    Refuse(now, job, {.reason = v1::Refusal::NO_TIME});
}

void Scheduler::Account(Time now, const MeteredLanes::Running& call, const CallResult& call_result) {
  const std::span<const MeteredLanes::Part> parts = call.parts;
  const std::span<const BatchResult> results(call_result.data(), parts.size());
  const MeteredLanes::Part& front = parts.front();
  Pace& pace = paces_.Of(call.scorer);
  const bool stops = lanes_.interruptible();
  const bool first = !stops && pace.Unmeasured(call.scorer);
  const bool sampled_out = dense_ && stops && pace.ObservedSince(call.scorer, now - kDenseSampling);
  Evidence evidence{{.requests = call.requests, .suspect = true}, !sampled_out};
  bool failed = false;
  for (size_t index = 0; index < parts.size(); ++index) {
    const MeteredLanes::Part& part = parts[index];
    const BatchResult& result = results[index];
    const Duration optional = part.optional ? result.took : part.job->JoinedPart(result);
    const Duration baseline = result.took - optional;
    totals_.baseline_spend += baseline;
    totals_.optional_spend += optional;
    const uint64_t request = part.job->origin().request_id;
    if (ledger_ != nullptr && baseline > Duration::zero())
      ledger_->OnGrant({request, result.started, baseline, false});
    if (ledger_ != nullptr && optional > Duration::zero())
      ledger_->OnGrant({request, result.started + baseline, optional, true});
    Weigh(part, result, pace, stops, first, evidence);
    failed = failed || result.failed;
  }
  const bool overran = Millis(now - call.start) > kOverrun * Millis(call.expected) + kSlackMs;
  const bool worse = overran && !stops && !failed && NoteWorstCase(now, call, results);
  // Nobody can tell which request failed such a call, so each is tried again alone.
  const bool unclear =
      failed && results.size() > 1 && std::ranges::all_of(results, [](const BatchResult& part) {
        return part.failed && !part.lost && !part.busy && part.malformed.empty();
      });
  const Compute fixed_before = pace.Fixed(call.scorer);
  const float pace_before = stops ? 0 : pace.Of(call.scorer);
  const bool news = evidence.telling && pace.Observe(now, call.scorer, evidence.seen);
  const bool guessed = first && front.job->costs().Unproved(front.batch.scorer);
  const Compute fixed = news || guessed ? pace.Fixed(call.scorer) : fixed_before;
  // Those that wait would else be metered by a pace that is known to be wrong.
  const bool jumped = !stops && pace.Of(call.scorer) > pace_before * kOverrun;
  if (news || guessed || worse || jumped) {
    for (Job* job : jobs_.all()) job->Reprice(PaceOf(*job));
  }
  for (size_t index = 0; index < parts.size(); ++index) {
    const auto& [job, batch, optional] = parts[index];
    const BatchResult& result = results[index];
    std::optional<RequestCosts::Timing> own;
    // A call that found no items says nothing of their cost.
    if (parts.size() == 1 && result.returned != 0) {
      own = {.items_took = std::max(Compute{Millis(result.took)} - fixed, Compute{}),
             .fewest_items = pace.FewestScored(call.scorer, static_cast<float>(result.scored),
                                               static_cast<float>(result.returned.value_or(result.scored)))};
    }
    const bool borne_out = job->Return(batch, result, own);
    if (job->MayOwe()) Settle(now, *job);
    if (borne_out) OnPriorBorneOut(now, job->costs().PriorOf(batch.scorer));
    if (job->costs().probes()) MeterStatements(now, *job);
    if (unclear) {
      job->Isolate(batch.scorer);
    } else if (result.failed) {
      OnFailedPart(now, call, parts[index], result, overran);
    } else if ((optional || job->joined()) && result.scored > 0) {
      failing_.OnBatch(now, call.scorer, job->kind(), job->origin().id, false);
    }
  }
  if (!front.optional) lanes_.SetFixed(now, FromMillis(pace.Fixed(call.scorer).amount));
  ++totals_.calls;
  if (failed) {
    if (std::ranges::any_of(results, &BatchResult::busy)) OnRankerBusy(now);
    // A job that has failed must not be refused for another reason.
    Retire(now);
  }
  const bool slow_baseline = !front.optional && !front.job->has_baseline() &&
                             (results.front().scored < front.batch.size() || overran ||
                              front.job->costs().probes() || front.job->costs().Unproved(front.batch.scorer));
  if (news || slow_baseline) HandBackLateBaselines(now);
}

bool Scheduler::NoteWorstCase(Time now, const MeteredLanes::Running& call,
                              std::span<const BatchResult> result) {
  Duration took{};
  int items = 0;
  for (const BatchResult& part : result) {
    took += part.took;
    items += part.scored;
  }
  const Duration slack = FromSeconds((kWindowLimit - 1) * lanes_.allowance() * Seconds(kWindow));
  if (took <= std::max(call.expected * kCoveredOverrun, slack) || items == 0) return false;
  WorstCase& worst = paces_.Of(call.scorer).worst_case(call.scorer);
  worst.OnOverrun(now, {Millis(took) / static_cast<float>(items)}, lanes_.Overspent(now));
  return worst.At(now) > Compute{};
}

void Scheduler::Settle(Time now, Job& job) {
  if (!job.MayOwe()) return;
  ChargeProbes(now, job);
  std::optional<wire::Overage> more = job.TakeOverage();
  if (!more) return;
  std::vector<wire::Overage>& sums = overages_[job.origin().seat];
  const auto sum = std::ranges::find(sums, more->tenant(), &wire::Overage::tenant);
  if (sum == sums.end()) return sums.push_back(*std::move(more));
  sum->set_lane_us(sum->lane_us() + more->lane_us());
  sum->set_baseline_us(sum->baseline_us() + more->baseline_us());
}

}  // namespace tariff
