#include "lab/rivals/two_choices.h"

#include <bit>

namespace tariff::lab::rivals {
namespace {

constexpr Duration kControlPeriod = std::chrono::milliseconds(500);
constexpr size_t kLogSize = 4000;
// Tunings come after 1, 2, 4, 8 and 16 periods, as the logs fill, and then every two minutes.
constexpr int kLastEarlyTuning = 16;
constexpr int kTuningPeriod = 240;
constexpr int kDrawsPerPool = 16;

}  // namespace

DepthCosts CostsOf(const Catalog& catalog, const frame::Work& work, const Stock& stock, float speed) {
  DepthCosts costs;
  stock.Costs(catalog, work, costs);
  for (Compute& cost : costs) cost = cost / speed;
  return costs;
}

int BestDepth(std::span<const float> gain, float value, const DepthCosts& costs, DepthSet allowed,
              Price price, Compute cap) {
  const auto surplus = [&](int depth) { return Worth{value * gain[depth]} - price * costs[depth]; };
  int best = kBaseline;
  for (int depth = 1; depth < std::ssize(gain); ++depth) {
    if (Has(allowed, depth) && costs[depth] <= cap && surplus(depth) > surplus(best)) best = depth;
  }
  return best;
}

void TwoChoices::Adopt(Time /*now*/, const SnapshotPtr& snapshot, std::span<const PoolView> pools,
                       std::span<const ProductView> /*products*/) {
  if (!snapshot_ ||
      snapshot_->pipelines().first().catalog().layout() !=
          snapshot->pipelines().all().front()->catalog().layout() ||
      pools.size() != capacity_.size()) {
    recent_.clear();
    logs_.clear();
    capacity_.assign(pools.size(), 1);
    mean_cost_.assign(pools.size(), 1);
    controls_ = 0;
  } else if (snapshot_->pipelines().first().catalog().enabled() !=
             snapshot->pipelines().all().front()->catalog().enabled()) {
    controls_ = 0;
  }
  snapshot_ = snapshot;
}

std::optional<Match> TwoChoices::Choose(Time now, std::span<const PoolView> pools, const ProductView& product,
                                        const frame::Work& work, Duration time_left) {
  if (now - measured_at_ >= kControlPeriod) Measure(now, pools);
  arrivals_ += work.attempt.retry ? 0 : 1;
  const std::optional<Place> place = Pick(now, pools, product, work, time_left);
  if (!place) return std::nullopt;
  const PoolView& pool = pools[place->pool];
  const HostView& host = pool.hosts[place->host];
  const DepthCosts costs =
      CostsOf(state().pipelines().first().catalog(), work, *product.On(place->pool), host.speed);
  const int depth = logs_.empty()
                        ? kBaseline
                        : DepthFor(place->pool, work, costs, product.On(place->pool)->DepthsOn(place->host));
  Log(product, work, place->pool);
  mean_cost_[place->pool] += 0.01 * (costs[depth].amount - mean_cost_[place->pool]);
  return Match{place->pool, place->host, depth, costs[depth], costs[kBaseline], PriceOf(place->pool), true};
}

void TwoChoices::Measure(Time now, std::span<const PoolView> pools) {
  const double rate = std::exchange(arrivals_, 0) / Seconds(now - measured_at_) / 1000;
  measured_at_ = now;
  requests_per_ms_ = controls_ < 2 ? rate : (requests_per_ms_ + rate) / 2;
  for (size_t pool = 0; pool < pools.size(); ++pool) {
    capacity_[pool] = 0;
    for (const HostView& host : pools[pool].hosts) capacity_[pool] += host.usable ? host.rate : 0;
  }
  if (recent_.empty()) return;
  ++controls_;
  if (controls_ % kTuningPeriod == 0 ||
      (controls_ <= kLastEarlyTuning && std::has_single_bit(static_cast<unsigned>(controls_)))) {
    logs_.assign(recent_.begin(), recent_.end());
    Tune();
  }
  Control();
}

std::optional<TwoChoices::Place> TwoChoices::Draw(std::span<const PoolView> pools) {
  double total = 0;
  int drawn = 0;
  for (int pool = 0; pool < std::ssize(pools); ++pool) {
    const double throughput = capacity_[pool] / mean_cost_[pool];
    total += throughput;
    if (random_.Uniform() * total < throughput) drawn = pool;
  }
  for (int draw = 0; total > 0 && draw < kDrawsPerPool; ++draw) {
    const auto host = static_cast<int>(random_.Next() % pools[drawn].hosts.size());
    if (pools[drawn].hosts[host].usable) return Place{drawn, host};
  }
  return std::nullopt;
}

std::optional<TwoChoices::Place> TwoChoices::Pick(Time now, std::span<const PoolView> pools,
                                                  const ProductView& product, const frame::Work& work,
                                                  Duration time_left) {
  std::optional<Place> best;
  float least_backlog = 0;
  const auto consider = [&](std::optional<Place> place) {
    if (!place || product.On(place->pool) == nullptr) return;
    const HostView& host = pools[place->pool].hosts[place->host];
    if (!host.usable || (best && host.BacklogMs(now) >= least_backlog)) return;
    if (!host.FitsBaseline(
            now, CostsOf(state().pipelines().first().catalog(), work, *product.On(place->pool))[kBaseline],
            time_left))
      return;
    best = place;
    least_backlog = host.BacklogMs(now);
  };
  consider(Draw(pools));
  consider(Draw(pools));
  if (best) return best;
  for (int pool = 0; pool < std::ssize(pools); ++pool) {
    for (int host = 0; host < std::ssize(pools[pool].hosts); ++host) consider(Place{pool, host});
  }
  return best;
}

void TwoChoices::Log(const ProductView& product, const frame::Work& work, int pool) {
  if (recent_.size() == kLogSize) recent_.pop_front();
  recent_.push_back({work.bid.value, {work.bid.gain.begin(), work.bid.gain.end()}, pool, {}});
  // A pool that cannot serve it has no capacity, so any cost does for that.
  recent_.back().costs.assign(capacity_.size(), CostsOf(product.catalog(), work, *product.On(pool)));
  for (const Stock& stock : product.stocks)
    recent_.back().costs[stock.pool] = CostsOf(product.catalog(), work, stock);
}

TwoChoices::Mean TwoChoices::MeanOfLogs() const {
  Mean mean{.costs = std::vector<DepthCosts>(capacity_.size())};
  const auto count = static_cast<float>(logs_.size());
  for (const Logged& logged : logs_) {
    for (size_t depth = 0; depth < logged.gain.size(); ++depth) {
      mean.worth[depth] += logged.value * logged.gain[depth] / count;
      for (size_t pool = 0; pool < mean.costs.size(); ++pool)
        mean.costs[pool][depth] += logged.costs[pool][depth] / count;
    }
  }
  return mean;
}

}  // namespace tariff::lab::rivals
