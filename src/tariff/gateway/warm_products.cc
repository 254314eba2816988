#include "tariff/gateway/warm_products.h"

#include <algorithm>

#include "tariff/economy/affinity.h"

namespace tariff {
namespace {

// Longer than a matcher takes to restart and measure a saving again.
constexpr Duration kLapse = std::chrono::seconds(10);
// A counter holds this many requests of other keys on average, at most, and hardly ever four times as many.
constexpr int kMeanCount = 4;
constexpr int kByChance = 4 * kMeanCount;

}  // namespace

void WarmProducts::OnBeat(Time now, const wire::CellLoad& load) {
  for (const uint64_t product : load.warm_products()) products_[ProductId{product}].named_at = now;
}

void WarmProducts::Expire(Time now) {
  absl::erase_if(products_, [&](const auto& entry) { return now > entry.second.named_at + kLapse; });
}

WarmProducts::Key WarmProducts::KeyOf(const frame::Request& request, ProductId product) {
  const auto found = products_.find(product);
  const uint64_t hash =
      found != products_.end() ? AffinityOf(request.affinity_key, request.user_id, product) : 0;
  if (hash == 0) return {};
  Product& known = found->second;
  if (++known.total == kMeanCount * kCounters) {
    known.total /= 2;
    for (uint16_t& count : known.counts) count /= 2;
  }
  const int own = std::max(++known.counts[hash % kCounters] - kByChance, 0);
  return {hash, static_cast<float>(own) / static_cast<float>(known.total)};
}

}  // namespace tariff
