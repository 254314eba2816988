#include "tariff/matcher/price_loop.h"

#include <cmath>
#include <tuple>
#include <utility>

#include "tariff/economy/congestion.h"
#include "tariff/economy/meter.h"

namespace tariff {
namespace {

// In deadlines: how often the loop runs, and the time constants of its drift and of its jump.
constexpr float kStep = 0.05F;
constexpr float kSettle = 4;
constexpr float kJump = 0.1F;
// In deadlines: the time over which arrivals are counted.
constexpr float kRateSpan = 0.5F;
// In deadlines: the mean wait for a baseline in a swamped cell.
constexpr float kSwamped = 0.2F;
// Part of a backlog is only owed to the pacer and delays nothing, so the horizon is this many buckets longer.
constexpr float kOwedBuckets = 2;
// In horizons: the mean backlog below which lanes are about to idle.
constexpr float kStarved = 0.15F;
// Below this they idle already. That loses for good what a long backlog only delays, so the drift is faster.
constexpr float kIdling = 0.08F;
constexpr float kIdlingHaste = 3;
constexpr float kQuietFall = 0.01F;
constexpr float kWidestSpread = 300;
constexpr Duration kIdle = std::chrono::seconds(2);
// A flood is so many first attempts, and so many a millisecond, with few copies among them. A deadline of it
// at too low a price would fill the hosts' threads.
constexpr float kLeastFlood = 128;
constexpr float kFloodRate = 10;
constexpr float kFewCopies = 0.1F;

struct Load {
  float lanes = 0;
  float backlog = 0;  // the mean, in horizons
  // Summed over the lanes.
  float baseline_wait_ms = 0;
  float bucket_ms = 0;
};

Load LoadOf(Time now, const PoolView& pool, Duration horizon) {
  Load load;
  for (const HostView& host : pool.hosts) {
    if (!host.usable && !host.resumes) continue;
    load.lanes += host.rate * host.speed;
    load.backlog += host.rate * host.speed * std::min(host.BacklogMs(now), Millis(horizon));
    load.baseline_wait_ms += host.rate * host.speed * host.BaselineWaitMs(now);
    load.bucket_ms += host.rate * host.speed * BucketMs(host.rate / host.lanes);
  }
  if (load.lanes > 0) load.backlog /= load.lanes * Millis(horizon);
  return load;
}

}  // namespace

void PriceLoop::Adopt(std::span<const PoolView> pools, std::span<const int> members,
                      std::span<const Price> former, bool choices_changed) {
  pools_.resize(pools.size());
  std::vector<Pool> kept(pools.size());
  for (const int index : members) {
    const bool known = pools_[index].key == pools[index].key && pools_[index].price > Price{};
    kept[index] =
        known ? pools_[index] : Pool{pools[index].key, index < std::ssize(former) ? former[index] : Price{}};
    seeded_ = seeded_ && kept[index].price > Price{};
  }
  pools_ = std::move(kept);
  members_.assign(members.begin(), members.end());
  if (choices_changed) clearing_.Reset();
}

void PriceLoop::Seed(std::span<const PoolView> pools, Price hint) {
  if (level_ > Price{}) hint = level_;
  seeded_ = true;
  for (const int index : members_) {
    Price& price = pools_[index].price;
    if (price <= Price{}) price = pools[index].published > Price{} ? pools[index].published : hint;
    seeded_ = seeded_ && price > Price{};
  }
}

uint32_t PriceLoop::OnSample(int pool, Compute baseline, const Hull& steps) {
  if (!seeded_ || level_ <= Price{}) return 0;
  // Lane time counts by its price, which puts the classes on one curve.
  return clearing_.OnSample(baseline, steps, pools_[pool].price / level_, starved_);
}

float PriceLoop::CommonMove(Time now, float lanes, float deadlines, bool recovering) const {
  const std::optional<Clearing::Band> likely = clearing_.At(now, lanes);
  const std::optional<Clearing::Band> range = clearing_.Range();
  if (!likely || !range) return 1;
  // After an overload, lanes that run dry show that the price is not merely high by chance.
  const Price high = recovering ? likely->low * std::sqrt(likely->high / likely->low) : likely->high;
  const float gap = std::clamp(level_, likely->low, high) / level_;
  const Price wanted = level_ * std::pow(gap, std::min(1.F, deadlines / kJump));
  return std::clamp(wanted, range->low / 2, range->high * 2) / level_;
}

void PriceLoop::Advance(Time now, std::span<const PoolView> pools, Duration deadline, bool copy) {
  clearing_.OnArrival(now, FromMillis(kRateSpan * Millis(deadline)));
  ++(copy ? copies_ : firsts_);
  const Duration elapsed = now - at_;
  if (!seeded_ || Millis(elapsed) < kStep * Millis(deadline)) return;
  const bool first = std::exchange(at_, now) == kLongAgo;
  const float deadlines = std::min(0.5F, Millis(elapsed) / Millis(deadline));
  Load cell;
  float income = 0;
  float baseline_speed = 0;
  for (const int index : members_) {
    Price& price = pools_[index].price;
    const Load load =
        LoadOf(now, pools[index], FromMillis(Millis(pools[index].deadline) * pools_[index].horizon));
    pools_[index].open = load.lanes > 0;
    if (elapsed > kIdle && pools[index].published > Price{}) {
      // This matcher has been the standby, and others know the price better.
      price = pools[index].published;
    } else if (pools_[index].open) {
      // A higher price cannot shorten the backlog of a pool that already gets no work, as after a deep cut.
      const bool shunned = now - pools_[index].matched_at > deadline;
      const float excess = Congestion(load.backlog) - 1;
      if (excess < 0 || !shunned)
        price = price * std::exp(excess * (load.backlog < kIdling ? kIdlingHaste : 1) * deadlines / kSettle);
    }
    cell.lanes += load.lanes;
    cell.baseline_wait_ms += load.baseline_wait_ms;
    cell.bucket_ms += load.bucket_ms;
    baseline_speed += load.lanes / pools[index].baseline_pace;
    income += load.lanes * price.amount;
    cell.backlog += load.lanes * price.amount * load.backlog;
  }
  if (income <= 0) return;
  const Price before = std::exchange(level_, {income / cell.lanes});
  // A pool without hosts keeps its place among the others, for when it returns.
  for (Pool& pool : pools_) {
    if (!pool.open && before > Price{}) pool.price = pool.price * (level_ / before);
  }
  starved_ = cell.backlog < kStarved * income;
  const float horizon = Horizon(clearing_.BaselineShare(now, cell.lanes));
  for (const int index : members_) {
    const Duration own = pools[index].deadline;
    const float owed = kOwedBuckets * OwedWeight(deadline) * cell.bucket_ms / cell.lanes / Millis(own);
    pools_[index].horizon += (horizon + owed - pools_[index].horizon) * deadlines;
  }
  // Prices move only as requests come, so a new cell that gets few would be slow to find that it is idle.
  const bool quiet = elapsed > deadline && cell.backlog == 0 && !first && !clearing_.Range();
  float move =
      quiet ? kQuietFall : CommonMove(now, cell.lanes, deadlines, now < swamped_at_ + kWindow && starved_);
  // A matcher that takes over gets the stranded requests all at once, and they are no sign of more traffic.
  if (elapsed > kIdle) std::tie(took_over_at_, firsts_, copies_) = std::tuple(now, 0, 0);
  const bool flooded = firsts_ >= std::max(kLeastFlood, kFloodRate * Millis(now - took_over_at_)) &&
                       copies_ < kFewCopies * firsts_;
  if (now - took_over_at_ < deadline && !flooded) move = std::min(move, 1.F);
  const bool swamped = cell.baseline_wait_ms > kSwamped * Millis(deadline) * cell.lanes;
  // Where no depth fits, no price shortens a backlog of baselines, and nothing else would stop the drift.
  if (deciding_ <= Price{} || clearing_.Range()) deciding_ = level_;
  if (swamped) move = std::min(move, deciding_ * kWidestSpread / level_);
  level_ = std::clamp(level_ * move, Price{1e-20F}, Price{1e25F});
  // In a swamped cell no price can even out the backlogs, so drift would wind the pools' prices far apart.
  // A lane is then worth the baselines that it serves.
  if (swamped) swamped_at_ = now;
  for (const int index : members_) {
    Price& price = pools_[index].price;
    price = swamped ? level_ * (cell.lanes / baseline_speed / pools[index].baseline_pace)
                    : std::clamp(price * move, level_ / kWidestSpread, level_ * kWidestSpread);
  }
}

}  // namespace tariff
