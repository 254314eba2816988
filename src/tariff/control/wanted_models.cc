#include "tariff/control/wanted_models.h"

#include <algorithm>
#include <cmath>
#include <functional>
#include <limits>
#include <map>
#include <utility>

#include "tariff/control/offers.h"
#include "tariff/control/sellers.h"

namespace tariff {
namespace {

constexpr size_t kMostWanted = 5;
// A smaller share of what the host earns now may be only the solver's smoothing.
constexpr double kLeastGain = 0.1;

struct Spare {
  const Seller* seller = nullptr;
  double price = std::numeric_limits<double>::infinity();
  // The lane time that it has in a second.
  double room_ms = 0;
};

// One bid's requests, on the spare host.
struct Use {
  // For a millisecond, over what they and the host have now.
  double gain = 0;
  double ms = 0;
  int depth = 0;
};

Use BestUse(const Catalog& catalog, const Bid& bid, const std::vector<Equilibrium::Trade>& trades,
            const Wares& added, double longest_ms, double price) {
  double surplus = -std::numeric_limits<double>::infinity();
  for (const Equilibrium::Trade& trade : trades) {
    if (trade.reachable) surplus = std::max(surplus, trade.surplus);
  }
  // The worth of a baseline is not known, so requests that nobody serves count only their depth.
  if (std::isinf(surplus)) surplus = 0;
  std::array<Compute, kMaxDepths> costs;
  CostsOf(catalog, bid, added, costs);
  Use best;
  for (int depth = 0; depth < catalog.depth_count(); ++depth) {
    const double ms = costs[depth].amount;
    if (!Has(added.depths, depth) || ms > longest_ms || ms <= 0) continue;
    const double gain = (bid.worth[depth] - surplus) / ms - price;
    if (gain > best.gain) best = {gain, ms * bid.rate, depth};
  }
  return best;
}

// `bids` are those of one product that enter at the spare's region.
wire::WantedModel Fill(const Snapshot& snapshot, const Spare& spare, std::span<const Bid> bids,
                       std::span<const std::vector<Equilibrium::Trade>> trades) {
  const Seller& seller = *spare.seller;
  const int product = bids.front().product;
  const Catalog& catalog = snapshot.pipelines().all()[product]->catalog();
  const Wares* held = seller.Find(product);
  const auto tail = std::ranges::find(seller.tails, product, &Wares::product);
  if (held == nullptr && tail != seller.tails.end()) held = &*tail;
  const auto has = [&](int scorer) {
    return held != nullptr && ((held->depths & catalog.Using(scorer)) != 0 || Has(held->resumable, scorer));
  };
  Wares added = StatedWares(snapshot, product, seller.hardware);
  added.depths &= held != nullptr ? ~held->depths : ~DepthSet{0};
  if (added.depths == 0) return {};
  for (int scorer = 0; scorer < catalog.scorer_count(); ++scorer) {
    if (has(scorer)) added.pace[scorer] = held->pace[scorer];
    // What a call costs is mostly the hardware's doing.
    if (!seller.wares.empty())
      added.call[scorer] = has(scorer) ? held->call[scorer] : std::ranges::max(seller.wares.front().call);
  }
  const wire::Policy::HardwareClass& hardware = snapshot.policy().classes(seller.hardware);
  std::vector<Use> uses;
  for (size_t bid = 0; bid < bids.size(); ++bid) {
    const double longest_ms = kUsableTime * bids[bid].time_left_ms * hardware.lanes();
    const Use use = BestUse(catalog, bids[bid], trades[bid], added, longest_ms, spare.price);
    if (use.gain > 0) uses.push_back(use);
  }
  std::ranges::stable_sort(uses, std::greater(), &Use::gain);
  double worth = 0;
  DepthSet used = 0;
  for (double room_ms = spare.room_ms; const Use& use : uses) {
    if (room_ms <= 0) break;
    worth += use.gain * std::min(use.ms, room_ms);
    room_ms -= use.ms;
    used |= DepthSet{1} << use.depth;
  }
  if (worth <= kLeastGain * spare.price * spare.room_ms) return {};
  wire::WantedModel wanted;
  wanted.set_product(catalog.product());
  for (int scorer = 0; scorer < catalog.scorer_count(); ++scorer) {
    if ((used & catalog.Using(scorer)) != 0 && !has(scorer))
      wanted.add_scorers(catalog.scorers()[scorer].name);
  }
  wanted.set_region(snapshot.policy().regions(seller.region).name());
  wanted.set_hardware(hardware.name());
  wanted.set_worth(static_cast<float>(worth));
  return wanted;
}

}  // namespace

std::vector<wire::WantedModel> WantedModels(const Snapshot& snapshot, const Supply& supply,
                                            std::span<const Bid> bids, const Equilibrium& equilibrium) {
  // By region and class.
  std::vector<std::map<int, Spare>> spares(snapshot.policy().regions_size());
  for (size_t lot = 0; lot < supply.lots.size(); ++lot) {
    const int index = supply.lots[lot].seller;
    const Seller& seller = supply.sellers[index];
    if (supply.lots[lot].live_lanes == 0) continue;
    const double lanes =
        snapshot.policy().classes(seller.hardware).lanes() * equilibrium.division.allowances[lot];
    Spare& spare = spares[seller.region][seller.hardware];
    if (equilibrium.prices[index] < spare.price) spare = {&seller, equilibrium.prices[index], 1000 * lanes};
  }
  std::vector<wire::WantedModel> best(snapshot.pipelines().all().size());
  const auto group_of = [&](size_t bid) {
    return std::pair(bids[bid].product, bids[bid].key.entry_region());
  };
  for (size_t first = 0, end = 0; first < bids.size(); first = end) {
    while (end < bids.size() && group_of(end) == group_of(first)) ++end;
    const auto [product, region] = group_of(first);
    for (const auto& [hardware, spare] : spares[region]) {
      wire::WantedModel wanted = Fill(snapshot, spare, bids.subspan(first, end - first),
                                      std::span(equilibrium.trades).subspan(first));
      if (wanted.worth() > best[product].worth()) best[product] = std::move(wanted);
    }
  }
  std::erase_if(best, [](const wire::WantedModel& wanted) { return wanted.worth() == 0; });
  std::ranges::stable_sort(best, std::greater(), &wire::WantedModel::worth);
  best.resize(std::min(best.size(), kMostWanted));
  return best;
}

}  // namespace tariff
