#include "lab/rivals/markets.h"
#include "tariff/economy/random.h"

namespace tariff::lab::rivals {
namespace {

class Unmatched final : public OverPriced {
 public:
  explicit Unmatched(uint64_t seed) : random_(seed) {}

  std::optional<Match> Choose(Time now, std::span<const PoolView> pools, const wire::Work& work,
                              Duration time_left) override {
    float total = 0;
    size_t drawn = 0;
    for (size_t pool = 0; pool < pools.size(); ++pool) {
      float capacity = 0;
      for (const HostView& host : pools[pool].hosts) capacity += host.usable ? host.rate * host.speed : 0;
      capacity /= pools[pool].pace[0];
      total += capacity;
      if (random_.Uniform() * total < capacity) drawn = pool;
    }
    // The other classes seem to lack every depth. Their prices still follow their backlogs.
    masked_.assign(pools.begin(), pools.end());
    for (size_t pool = 0; pool < pools.size(); ++pool) {
      if (pool == drawn) continue;
      for (HostView& host : masked_[pool].hosts) host.depths = 0;
    }
    const std::optional<Match> match = priced().Choose(now, masked_, work, time_left);
    return match ? match : priced().Choose(now, pools, work, time_left);
  }

 private:
  Random random_;
  std::vector<PoolView> masked_;
};

class Binding final : public OverPriced {
 public:
  std::optional<Match> Choose(Time now, std::span<const PoolView> pools, const wire::Work& work,
                              Duration time_left) override {
    std::optional<Match> match = priced().Choose(now, pools, work, time_left);
    if (match) match->fixed = true;
    return match;
  }
};

}  // namespace

std::unique_ptr<Market> MakeUnmatched(uint64_t seed) { return std::make_unique<Unmatched>(seed); }
std::unique_ptr<Market> MakeBinding(uint64_t /*seed*/) { return std::make_unique<Binding>(); }

}  // namespace tariff::lab::rivals
