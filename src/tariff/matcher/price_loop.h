#pragma once

#include <span>
#include <vector>

#include "tariff/matcher/clearing.h"
#include "tariff/matcher/market.h"

namespace tariff {

// The prices of a set of pools that products connect. Each starts at the published price and drifts towards
// the one at which trades actually clear, backlog included, which holds the pool's mean backlog at its
// target. When the predicted price is further off than chance explains, all the prices jump towards it
// together. They stay within the range where they decide something, so neither an idle spell nor an overload
// winds them up.
class PriceLoop {
 public:
  // `members` are the indices of its pools. Those that it lacked start at their `former` price, if that is
  // not 0.
  void Adopt(std::span<const PoolView> pools, std::span<const int> members, std::span<const Price> former,
             bool choices_changed);
  // Gives unpriced pools a first price. `hint` is the right order of magnitude.
  void Seed(std::span<const PoolView> pools, Price hint);
  // Call once for every request, with all of the matcher's hosts. `deadline` is the fleet's. A `copy` was
  // sent elsewhere first.
  void Advance(Time now, std::span<const PoolView> pools, Duration deadline, bool copy = false);
  void OnMatch(Time now, int pool) { pools_[pool].matched_at = now; }
  // What a request would buy, in lane time of the pool that it went to. Returns the sample's number, or 0.
  uint32_t OnSample(int pool, Compute baseline, const Hull& steps);
  void TakeBack(uint32_t sample) { clearing_.TakeBack(sample); }

  // In that pool's deadlines.
  float horizon(int pool) const { return pools_[pool].horizon; }
  bool seeded() const { return seeded_; }
  Price price(int pool) const { return pools_[pool].price; }

 private:
  struct Pool {
    PoolKey key{};
    Price price;
    float horizon = 1;
    Time matched_at = kLongAgo;
    bool open = false;
  };

  // The factor by which to move every price.
  float CommonMove(Time now, float lanes, float deadlines, bool recovering) const;

  std::vector<int> members_;
  // By the matcher's pools. Those of other sets have no price.
  std::vector<Pool> pools_;
  Clearing clearing_;
  // The mean price of the cell's lanes.
  Price level_;
  // That, at first or when it was last known to decide something.
  Price deciding_;
  // Lanes may idle because values have collapsed, and then the older samples hold the prediction up.
  bool starved_ = false;
  bool seeded_ = false;
  Time at_ = kLongAgo;
  Time took_over_at_ = kLongAgo;
  // Requests since then. Only small counts matter, so rounding does not.
  float firsts_ = 0;
  float copies_ = 0;
  Time swamped_at_ = kLongAgo;
};

}  // namespace tariff
