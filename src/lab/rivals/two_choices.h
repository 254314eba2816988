#pragma once

#include <array>
#include <deque>
#include <vector>

#include "tariff/economy/random.h"
#include "tariff/matcher/market.h"

namespace tariff::lab::rivals {

using DepthCosts = std::array<Compute, kMaxDepths>;

// Each depth's lane time on one of the pool's hosts.
DepthCosts CostsOf(const Catalog& catalog, const frame::Work& work, const Stock& stock, float speed = 1);

inline std::span<const float> GainsOf(const frame::Work& work) { return work.bid.gain; }

// The allowed depth with the most worth minus priced cost, among the baseline and those within `cap`.
int BestDepth(std::span<const float> gain, float value, const DepthCosts& costs, DepthSet allowed,
              Price price, Compute cap);

// What the published rivals share: the less busy of two hosts, drawn in proportion to their throughput; and
// logs, from which they are tuned at the start, after a change of depths, and every two minutes.
class TwoChoices : public Market {
 public:
  void Adopt(Time now, const SnapshotPtr& snapshot, std::span<const PoolView> pools,
             std::span<const ProductView> /*products*/) final;
  std::optional<Match> Choose(Time now, std::span<const PoolView> pools, const ProductView& product,
                              const frame::Work& work, Duration time_left) final;
  Price PriceOf(int /*pool*/) const override { return {}; }

 protected:
  struct Logged {
    float value = 0;
    std::vector<float> gain;
    int pool = 0;
    std::vector<DepthCosts> costs;  // by pool
  };
  // The mean logged request.
  struct Mean {
    std::array<double, kMaxDepths> worth{};
    std::vector<DepthCosts> costs;  // by pool
  };

  explicit TwoChoices(uint64_t seed) : random_(seed) {}

  virtual void Tune() = 0;
  // Twice a second, while requests come.
  virtual void Control() {}
  virtual int DepthFor(int pool, const frame::Work& work, const DepthCosts& costs, DepthSet allowed) = 0;

  const Snapshot& state() const { return *snapshot_; }
  // As of the last tuning.
  const std::vector<Logged>& logs() const { return logs_; }
  Mean MeanOfLogs() const;
  double requests_per_ms() const { return requests_per_ms_; }
  // By pool: the usable hosts' allowances, in lanes.
  const std::vector<double>& capacity() const { return capacity_; }
  Random& random() { return random_; }

 private:
  struct Place {
    int pool = 0;
    int host = 0;
  };

  void Measure(Time now, std::span<const PoolView> pools);
  std::optional<Place> Draw(std::span<const PoolView> pools);
  std::optional<Place> Pick(Time now, std::span<const PoolView> pools, const ProductView& product,
                            const frame::Work& work, Duration time_left);
  void Log(const ProductView& product, const frame::Work& work, int pool);

  Random random_;
  SnapshotPtr snapshot_;
  std::deque<Logged> recent_;
  std::vector<Logged> logs_;
  std::vector<double> capacity_;
  std::vector<double> mean_cost_;  // by pool, of its matches
  Time measured_at_ = kLongAgo;
  int arrivals_ = 0;
  double requests_per_ms_ = 0;
  int controls_ = 0;  // since the depths changed
};

}  // namespace tariff::lab::rivals
