#include "tariff/matcher/trials.h"

#include <functional>
#include <utility>

namespace tariff {
namespace {

constexpr Duration kPeriod = FromMillis(500);
constexpr int kEarnedByAnAnswer = 2;
constexpr int kMostEarned = 32;
// Shares of the time left: a run that is tight, the longest wait for a trial, and what one is reckoned at.
constexpr float kTight = 0.7F;
constexpr float kLongestWait = 0.33F;
constexpr float kReckoned = 0.25F;

}  // namespace

bool Trials::Tight(std::span<const PoolView> pools, const Match& match, Duration time_left) {
  return match.baseline_cost.amount > kTight * Millis(time_left) * pools[match.pool].hosts[match.host].lanes;
}

std::optional<Match> Trials::Place(Time now, const Catalog& catalog, std::span<const PoolView> pools,
                                   const wire::Work& work, Duration time_left) {
  std::optional<Match> best;
  std::pair<float, Compute> best_by;
  std::array<Compute, kMaxDepths> costs{};
  for (int pool = 0; pool < std::ssize(pools); ++pool) {
    pools[pool].Costs(catalog, work, costs);
    for (int index = 0; index < std::ssize(pools[pool].hosts); ++index) {
      const HostView& host = pools[pool].hosts[index];
      const Compute cost = costs[kBaseline] / host.speed;
      const Match match{pool, index, kBaseline, cost, cost, Price{}, true};
      const std::pair by(host.BaselineWaitMs(now), cost / host.lanes);
      if (!host.usable || by.first > kLongestWait * Millis(time_left) || !Tight(pools, match, time_left) ||
          (best && by >= best_by)) {
        continue;
      }
      best = match;
      best->cost = best->baseline_cost = {kReckoned * Millis(time_left)};
      best_by = by;
    }
  }
  return best;
}

std::vector<PoolView> Trials::OnlyRoomiest(std::span<const PoolView> pools) {
  std::vector<PoolView> views(pools.begin(), pools.end());
  HostView* roomiest = nullptr;
  for (PoolView& pool : views) {
    for (HostView& host : pool.hosts) {
      const bool usable = std::exchange(host.usable, false) && !host.leaving;
      if (usable && (roomiest == nullptr || host.rate > roomiest->rate)) roomiest = &host;
    }
  }
  if (roomiest != nullptr) roomiest->usable = true;
  return views;
}

size_t Trials::GateOf(const wire::Work& work) const {
  return std::hash<std::string>()(work.request().surface()) % gates_.size();
}

bool Trials::MayBegin(Time now, const wire::Work& work) const {
  const Gate& gate = gates_[GateOf(work)];
  return gate.earned > 0 || now >= gate.opens_at;
}

bool Trials::Begin(Time now, const wire::Work& work) {
  Gate& gate = gates_[GateOf(work)];
  gate.opens_at = now + kPeriod;
  return std::exchange(gate.earned, std::max(gate.earned - 1, 0)) > 0;
}

void Trials::OnAnswer(const wire::Work& work) {
  Gate& gate = gates_[GateOf(work)];
  gate.earned = std::min(gate.earned + kEarnedByAnAnswer, kMostEarned);
}

}  // namespace tariff
