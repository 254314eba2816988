#include "lab/rivals/markets.h"
#include "tariff/economy/random.h"

namespace tariff::lab::rivals {
namespace {

class Unmatched final : public OverPriced {
 public:
  explicit Unmatched(uint64_t seed) : random_(seed) {}

  std::optional<Match> Choose(Time now, std::span<const PoolView> pools, const ProductView& product,
                              const frame::Work& work, Duration time_left) override {
    float total = 0;
    int drawn = 0;
    for (const Stock& stock : product.stocks) {
      float capacity = 0;
      for (const HostView& host : pools[stock.pool].hosts)
        capacity += host.usable ? host.rate * host.speed : 0;
      capacity /= stock.pace[0];
      total += capacity;
      if (random_.Uniform() * total < capacity) drawn = stock.pool;
    }
    // The other classes seem to lack every depth. Their prices still follow their backlogs.
    masked_ = product;
    for (Stock& stock : masked_.stocks) {
      if (stock.pool != drawn) stock.depths = 0;
    }
    const std::optional<Match> match = priced().Choose(now, pools, masked_, work, time_left);
    return match ? match : priced().Choose(now, pools, product, work, time_left);
  }

 private:
  Random random_;
  ProductView masked_;
};

class Binding final : public OverPriced {
 public:
  std::optional<Match> Choose(Time now, std::span<const PoolView> pools, const ProductView& product,
                              const frame::Work& work, Duration time_left) override {
    std::optional<Match> match = priced().Choose(now, pools, product, work, time_left);
    if (match) match->fixed = true;
    return match;
  }
};

}  // namespace

std::unique_ptr<Market> MakeUnmatched(uint64_t seed) { return std::make_unique<Unmatched>(seed); }
std::unique_ptr<Market> MakeBinding(uint64_t /*seed*/) { return std::make_unique<Binding>(); }

}  // namespace tariff::lab::rivals
