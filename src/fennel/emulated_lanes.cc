#include "fennel/emulated_lanes.h"

#include <algorithm>
#include <cmath>

#include "fennel/ranker.h"

namespace fennel {
namespace {

using tariff::Duration;
using tariff::Time;

// Rounded up, so that however a stage is split, its grants add up to its cost at least.
Duration RoundUp(double us) { return Duration(static_cast<int64_t>(std::ceil(us))); }

}  // namespace

void EmulatedLanes::Run(Time now, int lane, tariff::Call call) {
  LaneRun& run = runs_[lane] = {.ends = std::max(now, call.start)};
  int items = 0;
  for (const tariff::Batch& batch : call.batches) items += batch.size();
  const bool too_full = batch_items() > 0 ? items > batch_items() : call.batches.size() > 1;
  for (const tariff::Batch& batch : call.batches) {
    tariff::BatchResult& result = run.result.emplace_back(tariff::BatchResult{.started = run.ends});
    const auto& ranking = static_cast<const Ranking&>(*batch.ranking);
    const std::optional<ScorerId> scorer = ranking.Identify(batch.scorer);
    result.failed = !scorer || too_full;
    if (!scorer || too_full) continue;
    run.item_us = ranking.ItemUs(*scorer, hardware_.cost_jitter) / (hardware_.speed[*scorer] * speed_factor_);
    // After one item a real lane, too, knows how long the rest take.
    const double fitting = interruptible() ? tariff::Micros(call.limit) / run.item_us : items;
    const int scored = static_cast<int>(std::clamp<double>(fitting, 1, batch.size()));
    result.failed = !batch.ranking->Score(batch.stage, batch.begin, batch.begin + scored).ok();
    if (result.failed) continue;
    result.scored = scored;
    result.took = RoundUp(scored * (run.item_us + hardware_.call_us / speed_factor_ / items));
    run.ends += result.took;
    // The host will have to think again.
    if (scored < batch.size()) run.quiet = Duration::zero();
  }
}

void EmulatedLanes::Interrupt(Time now, int lane) {
  LaneRun& run = runs_[lane];
  if (run.ends == tariff::kNever || run.ends <= now || !interruptible()) return;
  tariff::BatchResult& result = run.result.front();
  if (now < result.started) {
    result = {.started = now};
  } else {
    const double begun = std::ceil(tariff::Micros(now - result.started) / run.item_us);
    result.scored = static_cast<int>(std::clamp<double>(begun, 1, result.scored));
    result.took = RoundUp(result.scored * run.item_us);
  }
  run.ends = result.started + result.took;
  run.quiet.reset();
}

void EmulatedLanes::ExpectQuiet(int lane, Duration after) {
  LaneRun& run = runs_[lane];
  const bool failed = !run.result.empty() && run.result.front().failed;
  if (!failed) run.quiet = std::min(run.quiet.value_or(after), after);
}

Time EmulatedLanes::NextFinish() const { return std::ranges::min_element(runs_, {}, &LaneRun::ends)->ends; }

Time EmulatedLanes::QuietUntil() const {
  Time until = tariff::kNever;
  for (const LaneRun& run : runs_) {
    if (run.ends != tariff::kNever) until = std::min(until, run.ends + run.quiet.value_or(Duration::zero()));
  }
  return until;
}

std::optional<EmulatedLanes::Finished> EmulatedLanes::TakeFinished(Time now) {
  const auto first = std::ranges::min_element(runs_, {}, &LaneRun::ends);
  if (first->ends > now) return std::nullopt;
  first->ends = tariff::kNever;
  return Finished{static_cast<int>(first - runs_.begin()), std::move(first->result)};
}

}  // namespace fennel
