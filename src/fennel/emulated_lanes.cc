#include "fennel/emulated_lanes.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace fennel {
namespace {

using tariff::Duration;
using tariff::Time;

// Rounded up, so that however a stage is split, its grants add up to its cost at least.
Duration RoundUp(double us) {
  const auto whole = static_cast<int64_t>(us);
  return Duration(whole + (static_cast<double>(whole) < us ? 1 : 0));
}

}  // namespace

inline bool EmulatedLanes::MayShare(const tariff::Call& call, int items) const {
  if (batch_items() == 0) return call.batches.size() <= 1;
  const auto model = [](const tariff::Batch& batch) {
    const auto& ranking = static_cast<const Ranking&>(*batch.ranking);
    return std::pair(ranking.subject().product.salt, ranking.Identify(batch.scorer));
  };
  return items <= batch_items() &&
         std::ranges::adjacent_find(call.batches, std::not_equal_to(), model) == call.batches.end();
}

inline void EmulatedLanes::OnEndsAt(int lane, Time ends) {
  ends_.Set(lane, ends);
  quiet_until_.reset();
}

void EmulatedLanes::Run(Time now, int lane, tariff::Call call) {
  LaneRun& run = runs_[lane];
  run.turn ^= 1;
  if (run.result().size() != call.batches.size()) run.result().resize(call.batches.size());
  quiet_[lane] = kUnknown;
  Time ends = std::max(now, call.start);
  int items = 0;
  for (const tariff::Batch& batch : call.batches) items += batch.size();
  const bool may_share = MayShare(call, items);
  const Time begins = ends;
  for (size_t index = 0; index < call.batches.size(); ++index) {
    const tariff::Batch& batch = call.batches[index];
    tariff::BatchResult& result = run.result()[index];
    result.scored = 0;
    result.started = ends;
    result.took = {};
    auto& ranking = static_cast<Ranking&>(*batch.ranking);
    const std::optional<ScorerId> scorer = ranking.Identify(batch.scorer);
    const auto cold_us = scorer ? hardware_.ItemUs(ranking.subject(), *scorer, speed_factor_) : std::nullopt;
    result.failed = !cold_us || !may_share;
    if (!scorer || !cold_us || !may_share) continue;
    run.item_us = *cold_us;
    if (cache_.Caches(*scorer)) {
      run.item_us *= cache_.Begin(begins, ranking.subject(), *scorer, ranking.cached(*scorer));
      run.cached.push_back({index, {batch.ranking, &ranking}, *scorer});
    }
    // After one item a real lane, too, knows how long the rest take.
    const double fitting = interruptible() ? tariff::Micros(call.limit) / run.item_us : items;
    const int scored = static_cast<int>(std::clamp<double>(fitting, 1, batch.size()));
    result.failed = !batch.ranking->Score(batch.stage, batch.begin, batch.begin + scored).ok();
    if (result.failed) continue;
    result.scored = scored;
    result.took =
        RoundUp(scored * (run.item_us + (interruptible_ ? 0 : hardware_.call_us / speed_factor_ / items)));
    ends += result.took;
    // The host will have to think again.
    if (scored < batch.size()) quiet_[lane] = Duration::zero();
  }
  run.failed = !run.result().empty() && run.result().front().failed;
  OnEndsAt(lane, ends);
}

void EmulatedLanes::Interrupt(Time now, int lane) {
  LaneRun& run = runs_[lane];
  const Time ends = ends_[lane];
  if (ends == tariff::kNever || ends <= now || !interruptible()) return;
  tariff::BatchResult& result = run.result().front();
  if (now < result.started) {
    result = {.started = now};
    run.failed = false;
  } else {
    const double begun = std::ceil(tariff::Micros(now - result.started) / run.item_us);
    result.scored = static_cast<int>(std::clamp<double>(begun, 1, result.scored));
    result.took = RoundUp(result.scored * run.item_us);
  }
  OnEndsAt(lane, result.started + result.took);
  quiet_[lane] = kUnknown;
}

Time EmulatedLanes::QuietUntil() const {
  if (quiet_until_) return *quiet_until_;
  Time until = tariff::kNever;
  for (int lane = 0; lane < count(); ++lane) {
    if (ends_[lane] < until)
      until = std::min(until, ends_[lane] + (quiet_[lane] == kUnknown ? Duration::zero() : quiet_[lane]));
  }
  return quiet_until_.emplace(until);
}

std::optional<EmulatedLanes::Finished> EmulatedLanes::TakeFinished(Time now) {
  if (NextFinish() > now) return std::nullopt;
  const int lane = ends_.EarliestLane();
  LaneRun& run = runs_[lane];
  for (const auto& [batch, ranking, scorer] : run.cached)
    cache_.End(NextFinish(), ranking->subject(), scorer, run.result()[batch].scored, ranking->cached(scorer));
  run.cached.clear();
  OnEndsAt(lane, tariff::kNever);
  return Finished{lane, run.result()};
}

}  // namespace fennel
