#include "fennel/emulated_lanes.h"

#include <algorithm>
#include <cmath>

#include "fennel/ranker.h"

namespace fennel {

using tariff::Duration;
using tariff::Time;

// A host that comes back this much too late was paused, and so was its lane.
constexpr Duration kLeastPause = std::chrono::milliseconds(50);

void EmulatedLanes::LaneRun::StopAfter(double items) {
  result.scored = static_cast<int>(std::min<double>(std::max(items, 1.0), result.scored));
  // Rounded up, so that however a stage is split, its grants add up to its cost at least.
  result.took = Duration(static_cast<int64_t>(std::ceil(result.scored * item_us)));
  ends = result.started + result.took;
}

EmulatedLanes::LaneRun EmulatedLanes::Schedule(Time start, const tariff::Batch& batch) const {
  const auto& ranking = static_cast<const Ranking&>(*batch.ranking);
  const std::optional<ScorerId> scorer = ranking.Identify(batch.scorer);
  if (!scorer) return {.ends = start, .result = {.started = start, .failed = true}};
  LaneRun run;
  run.item_us = ranking.ItemUs(*scorer, hardware_.cost_jitter) / (hardware_.speed[*scorer] * speed_factor_);
  run.result = {.scored = batch.end - batch.begin, .started = start};
  // After one item a real lane, too, knows how long the rest take.
  run.StopAfter(static_cast<double>(batch.limit.count()) / run.item_us);
  run.whole = run.result.scored == batch.end - batch.begin;
  return run;
}

EmulatedLanes::LaneRun EmulatedLanes::Score(const tariff::Batch& batch, LaneRun run) {
  if (run.result.failed ||
      batch.ranking->Score(batch.stage, batch.begin, batch.begin + run.result.scored).ok())
    return run;
  return {.ends = run.result.started, .result = {.started = run.result.started, .failed = true}};
}

void EmulatedLanes::Run(Time now, int lane, tariff::Batch batch) {
  runs_[lane] = Score(batch, Schedule(now, batch));
}

void EmulatedLanes::Interrupt(Time now, int lane) {
  LaneRun& run = runs_[lane];
  if (run.ends == tariff::kNever || run.ends <= now) return;
  run.StopAfter(std::ceil(static_cast<double>((now - run.result.started).count()) / run.item_us));
}

void EmulatedLanes::Plan(Time now, std::span<const tariff::PlannedBatch> plan, Time recall_at) {
  const LaneRun& running = runs_[0];
  const bool busy = running.ends != tariff::kNever;
  if (busy && (running.ends <= now || !running.whole)) return;
  Time free_at = busy ? running.ends : now;
  for (const tariff::PlannedBatch& planned : plan) {
    plan_.push_back({planned, Schedule(free_at + planned.rest, planned.batch)});
    free_at = plan_.back().run.ends;
    if (!plan_.back().run.whole) break;
  }
  recall_at_ = std::min(recall_at, free_at);
}

void EmulatedLanes::FollowPlan(Time now) {
  LaneRun& run = runs_[0];
  if (!plan_.empty() && now > recall_at_ + kLeastPause) plan_.resize(run.ends == tariff::kNever ? 1 : 0);
  auto next = plan_.begin();
  for (; next != plan_.end(); ++next) {
    if (run.ends != tariff::kNever) {
      if (run.ends > now) break;
      passed_.push_back(std::exchange(run, {}).result);
    }
    if (next->run.result.started > now) break;
    const tariff::PlannedBatch& planned = next->planned;
    if (planned.opens) planned.batch.ranking->Open(*planned.depth, planned.batch.stage);
    run = Score(planned.batch, next->run);
    if (run.result.failed) return plan_.clear();
  }
  plan_.erase(plan_.begin(), next);
}

std::optional<Time> EmulatedLanes::Recall(Time now, std::vector<tariff::BatchResult>& passed) {
  FollowPlan(now);
  plan_.clear();
  passed.insert(passed.end(), passed_.begin(), passed_.end());
  passed_.clear();
  return runs_[0].ends == tariff::kNever ? std::nullopt : std::optional(runs_[0].result.started);
}

int EmulatedLanes::Shorten(Time now) {
  Interrupt(now, 0);
  runs_[0].whole = !runs_[0].result.failed;
  return std::max(runs_[0].result.scored, 1);
}

Time EmulatedLanes::NextFinish() const {
  return plan_.empty() ? std::ranges::min_element(runs_, {}, &LaneRun::ends)->ends : plan_.back().run.ends;
}

std::optional<EmulatedLanes::Finished> EmulatedLanes::TakeFinished(Time now) {
  if (NextFinish() > now) return std::nullopt;
  FollowPlan(now);
  const auto first = std::ranges::min_element(runs_, {}, &LaneRun::ends);
  if (first->ends > now) return std::nullopt;
  first->ends = tariff::kNever;
  return Finished{static_cast<int>(first - runs_.begin()), first->result};
}

}  // namespace fennel
