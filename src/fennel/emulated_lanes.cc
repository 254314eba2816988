#include "fennel/emulated_lanes.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace fennel {
namespace {

using tariff::Duration;
using tariff::Time;

// Rounded up, so that however a stage is split, its grants add up to its cost at least.
Duration RoundUp(double us) { return Duration(static_cast<int64_t>(std::ceil(us))); }

}  // namespace

bool EmulatedLanes::MayShare(const tariff::Call& call, int items) const {
  if (batch_items() == 0) return call.batches.size() <= 1;
  const auto model = [](const tariff::Batch& batch) {
    const auto& ranking = static_cast<const Ranking&>(*batch.ranking);
    return std::pair(ranking.subject().product.salt, ranking.Identify(batch.scorer));
  };
  return items <= batch_items() &&
         std::ranges::adjacent_find(call.batches, std::not_equal_to(), model) == call.batches.end();
}

void EmulatedLanes::Run(Time now, int lane, tariff::Call call) {
  LaneRun& run = runs_[lane] = {};
  Time& ends = ends_[lane] = std::max(now, call.start);
  run.result.reserve(call.batches.size());
  int items = 0;
  for (const tariff::Batch& batch : call.batches) items += batch.size();
  const bool may_share = MayShare(call, items);
  const Time begins = ends;
  for (const tariff::Batch& batch : call.batches) {
    tariff::BatchResult& result = run.result.emplace_back(tariff::BatchResult{.started = ends});
    auto& ranking = static_cast<Ranking&>(*batch.ranking);
    const std::optional<ScorerId> scorer = ranking.Identify(batch.scorer);
    const auto cold_us = scorer ? hardware_.ItemUs(ranking.subject(), *scorer, speed_factor_) : std::nullopt;
    result.failed = !cold_us || !may_share;
    if (!scorer || !cold_us || !may_share) continue;
    run.item_us = *cold_us * cache_.Begin(begins, ranking.subject(), *scorer, ranking.cached(*scorer));
    if (cache_.Caches(*scorer))
      run.cached.push_back({run.result.size() - 1, {batch.ranking, &ranking}, *scorer});
    // After one item a real lane, too, knows how long the rest take.
    const double fitting = interruptible() ? tariff::Micros(call.limit) / run.item_us : items;
    const int scored = static_cast<int>(std::clamp<double>(fitting, 1, batch.size()));
    result.failed = !batch.ranking->Score(batch.stage, batch.begin, batch.begin + scored).ok();
    if (result.failed) continue;
    result.scored = scored;
    result.took = RoundUp(scored * (run.item_us + hardware_.call_us / speed_factor_ / items));
    ends += result.took;
    // The host will have to think again.
    if (scored < batch.size()) run.quiet = Duration::zero();
  }
  next_finish_ = std::min(next_finish_, ends);
}

void EmulatedLanes::Interrupt(Time now, int lane) {
  LaneRun& run = runs_[lane];
  Time& ends = ends_[lane];
  if (ends == tariff::kNever || ends <= now || !interruptible()) return;
  tariff::BatchResult& result = run.result.front();
  if (now < result.started) {
    result = {.started = now};
  } else {
    const double begun = std::ceil(tariff::Micros(now - result.started) / run.item_us);
    result.scored = static_cast<int>(std::clamp<double>(begun, 1, result.scored));
    result.took = RoundUp(result.scored * run.item_us);
  }
  ends = result.started + result.took;
  next_finish_ = std::min(next_finish_, ends);
  run.quiet.reset();
}

void EmulatedLanes::ExpectQuiet(int lane, Duration after) {
  LaneRun& run = runs_[lane];
  const bool failed = !run.result.empty() && run.result.front().failed;
  if (!failed) run.quiet = std::min(run.quiet.value_or(after), after);
}

Time EmulatedLanes::QuietUntil() const {
  Time until = tariff::kNever;
  for (size_t lane = 0; lane < ends_.size(); ++lane) {
    if (ends_[lane] < until)
      until = std::min(until, ends_[lane] + runs_[lane].quiet.value_or(Duration::zero()));
  }
  return until;
}

std::optional<EmulatedLanes::Finished> EmulatedLanes::TakeFinished(Time now) {
  if (next_finish_ > now) return std::nullopt;
  const auto lane = static_cast<int>(std::ranges::find(ends_, next_finish_) - ends_.begin());
  LaneRun& run = runs_[lane];
  for (const auto& [batch, ranking, scorer] : std::exchange(run.cached, {}))
    cache_.End(next_finish_, ranking->subject(), scorer, run.result[batch].scored, ranking->cached(scorer));
  ends_[lane] = tariff::kNever;
  next_finish_ = std::ranges::min(ends_);
  return Finished{lane, std::move(run.result)};
}

}  // namespace fennel
