#include "tariff/control/thinning.h"

#include <algorithm>
#include <cmath>
#include <span>
#include <utility>

namespace tariff {
namespace {

// Of a source's requests. It moves prices by about 3%, and 0.08 by twice that.
constexpr double kRareSegment = 0.05;

double RateOf(std::span<const Bid> bids) {
  double rate = 0;
  for (const Bid& bid : bids) rate += bid.rate;
  return rate;
}

// Neighbours that have the same `key`.
std::vector<std::span<const Bid>> RunsOf(std::span<const Bid> bids, auto key) {
  std::vector<std::span<const Bid>> runs;
  while (!bids.empty()) {
    const auto end =
        std::ranges::find_if(bids, [&](const Bid& bid) { return key(bid) != key(bids.front()); });
    runs.emplace_back(bids.begin(), end);
    bids = {end, bids.end()};
  }
  return runs;
}

Bid MeanOf(std::span<const Bid> bids, DemandKey key) {
  Bid mean = bids.front();
  mean.key = key;
  for (const Bid& bid : bids.subspan(1)) {
    const auto part = static_cast<float>(bid.rate / (mean.rate += bid.rate));
    const auto blend = [part](float sum, float more) { return sum + (more - sum) * part; };
    mean.time_left_ms = std::lerp(mean.time_left_ms, bid.time_left_ms, part);
    std::ranges::transform(mean.item_cost_us, bid.item_cost_us, mean.item_cost_us.begin(), blend);
    std::ranges::transform(mean.worth, bid.worth, mean.worth.begin(), blend);
  }
  return mean;
}

// A rare segment joins the common one below it, or else the lowest. That is where a gateway looks for the
// shares of a key that the plan lacks.
void AddThinned(std::span<const Bid> source, std::vector<Bid>& thinned) {
  const double rare = kRareSegment * RateOf(source);
  const auto is_common = [rare](const Bid& bid) { return bid.rate >= rare; };
  while (!source.empty()) {
    auto common = std::ranges::find_if(source, is_common);
    if (common == source.end()) common = source.begin();
    const auto end = std::find_if(common + 1, source.end(), is_common);
    thinned.push_back(MeanOf({source.begin(), end}, common->key));
    source = {end, source.end()};
  }
}

}  // namespace

void Thin(std::vector<Bid>& bids, size_t most) {
  if (bids.size() <= most) return;
  const std::vector<std::span<const Bid>> products = RunsOf(bids, [](const Bid& bid) { return bid.product; });
  std::vector<std::pair<double, size_t>> by_rate;
  by_rate.reserve(products.size());
  for (const std::span<const Bid> product : products) by_rate.emplace_back(RateOf(product), by_rate.size());
  std::ranges::sort(by_rate);
  std::vector<std::vector<Bid>> thinned(products.size());
  size_t left = bids.size();
  for (const auto& [rate, place] : by_rate) {
    if (left <= most || !products[place].front().coarse) continue;
    for (const auto source : RunsOf(products[place], [](const Bid& bid) { return bid.key.source(); }))
      AddThinned(source, thinned[place]);
    left -= products[place].size() - thinned[place].size();
  }
  std::vector<Bid> all;
  all.reserve(left);
  for (size_t place = 0; place < products.size(); ++place) {
    const std::span<const Bid> own = thinned[place].empty() ? products[place] : thinned[place];
    all.insert(all.end(), own.begin(), own.end());
  }
  bids = std::move(all);
}

}  // namespace tariff
