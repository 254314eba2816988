#include "tariff/control/budget_division.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <numeric>
#include <utility>

#include "tariff/control/distances.h"
#include "tariff/control/reserves.h"
#include "tariff/control/sellers.h"
#include "tariff/policy/reach.h"

namespace tariff {
namespace {

// In usual prices: the gap below which no allowance falls, and the further gap that moves one by 1.
constexpr double kFriction = 0.08;
constexpr double kStiffness = 0.25;
constexpr int kBisections = 40;
// The share of its least allowance that a closed lot must merit.
constexpr double kOpening = 0.7;

// Minimums give way where baselines take this share of a budget, and return at kBusyLoad. In between, the
// lane time that a move leaves idle would cause more refusals than it prevents.
constexpr double kShortLoad = 1.1;
// What is then left for a lane: in baselines a second, and as a divisor.
constexpr double kFewestBaselines = 2.5;
constexpr double kDeepestYield = 10;
// The share of a region's requests that may lack the time for a trip that the others are counted on to make.
constexpr double kShortOfTime = 0.1;

// Of one scorer: lanes of speed 1 for its items, and calls a millisecond.
struct Need {
  double lanes = 0;
  double calls = 0;
};

struct Baselines {
  // By product and scorer, as far as the last product that has any.
  std::vector<std::array<Need, kMaxScorers>> needs;
  // The sum of their lanes.
  double lanes = 0;
};

void AddBaselines(const Snapshot& snapshot, const Bid& bid, Baselines& work) {
  if (bid.product >= std::ssize(work.needs)) work.needs.resize(bid.product + 1);
  for (const Stage& stage : snapshot.pipelines().all()[bid.product]->catalog().depths()[kBaseline].stages) {
    const double lanes = bid.rate * stage.items * bid.item_cost_us[stage.scorer] * 1e-6;
    work.needs[bid.product][stage.scorer].calls += bid.rate * 1e-3;
    work.needs[bid.product][stage.scorer].lanes += lanes;
    work.lanes += lanes;
  }
}

// What all of `work` would take at the seller's pace for the part that it holds, or 0 if it holds none.
double LanesOn(const Seller& seller, const Baselines& work) {
  double lanes = 0;
  double held = 0;
  for (const Wares& wares : seller.wares) {
    if (wares.product >= std::ssize(work.needs)) break;
    for (int scorer = 0; const Need& need : work.needs[wares.product]) {
      lanes += need.lanes * wares.pace[scorer] + need.calls * wares.call[scorer].amount;
      held += need.lanes;
      ++scorer;
    }
  }
  return held > 0 ? lanes * (work.lanes / held) : lanes;
}

// A minimum, when baselines take `load` of the budget.
double Yield(double load, double usual, double when_short, double granted) {
  when_short = std::min(when_short, usual);
  if (load >= kShortLoad) return when_short;
  return load <= kBusyLoad ? usual : std::clamp(granted, when_short, usual);
}

double Lowest(const Lot& lot) { return lot.closable ? 0 : lot.least; }

// The lowest threshold at which `lanes_at`, which only falls, fits the budget.
template <class LanesAt>
double Threshold(double budget, double low, double high, LanesAt lanes_at) {
  if (lanes_at(Division::kSlack) <= budget * (1 + 1e-9)) return Division::kSlack;
  for (int round = 0; round < kBisections; ++round) {
    const double middle = (low + high) / 2;
    (lanes_at(middle) > budget ? low : high) = middle;
  }
  return high;
}

double PlannedLanes(const Lot& lot) { return lot.live_lanes * std::max(lot.allowance, 1e-9); }

double SharedLanes(const Lot& lot) { return lot.shared_lanes; }

// By region and then for the fleet: the share of `budgets` that `baselines` take, on hardware mixed as
// `lanes_of` says.
std::vector<double> Loads(const Supply& supply, std::span<const Baselines> baselines,
                          std::vector<double> budgets, double (*lanes_of)(const Lot&)) {
  const size_t fleet = budgets.size();
  budgets.push_back(std::accumulate(budgets.begin(), budgets.end(), 0.0));
  std::vector<double> granted(fleet + 1);
  std::vector<double> served(fleet + 1);
  for (const Lot& lot : supply.lots) {
    const Seller& seller = supply.sellers[lot.seller];
    const double lanes = lanes_of(lot);
    for (const size_t scope : {static_cast<size_t>(seller.region), fleet}) {
      const double need = LanesOn(seller, baselines[scope]);
      if (need == 0) continue;
      granted[scope] += lanes * seller.weight;
      served[scope] += lanes / need * budgets[scope];
    }
  }
  std::vector<double> loads(fleet + 1);
  for (size_t scope = 0; scope <= fleet; ++scope) {
    if (served[scope] > 0) loads[scope] = granted[scope] / served[scope];
  }
  return loads;
}

// `live` is by region. Requests are taken to spread by plain lanes, since few would go where lanes draw most.
std::vector<Origin> Origins(const Snapshot& snapshot, std::span<const Bid> bids, const Supply& supply,
                            std::span<const double> live) {
  // By entry region, and how many regions are within either reach.
  std::map<std::pair<int, int>, std::pair<Duration, Baselines>> groups;
  const Distances distances(snapshot);
  for (const Bid& bid : bids) {
    const int home = bid.key.entry_region();
    const Duration left = FromMillis(bid.time_left_ms);
    const Duration deadline = distances.Deadline(home, left);
    int reached = 0;
    for (const Distances::Trip& trip : distances.From(home)) {
      for (const Duration reach : {PlannedReach(deadline, left), StrainedReach(deadline, left)})
        reached += trip.round_trip <= reach ? 1 : 0;
    }
    auto& [time_left, work] = groups[{home, reached}];
    time_left = left;
    AddBaselines(snapshot, bid, work);
  }
  std::vector<Origin> origins;
  for (const auto& [key, group] : groups) {
    Origin& origin = origins.emplace_back(Origin{key.first, group.first, std::vector<double>(live.size())});
    for (const Seller& seller : supply.sellers) {
      if (seller.live_lanes > 0)
        origin.needs[seller.region] +=
            seller.live_lanes / live[seller.region] * LanesOn(seller, group.second) * seller.weight;
    }
  }
  return origins;
}

// By region: the lanes that it has now.
std::vector<double> PresentLanes(const Supply& supply) {
  std::vector<double> lanes(supply.budgets.regions.size());
  for (const Lot& lot : supply.lots)
    lanes[supply.sellers[lot.seller].region] += supply.WeightedLanes(lot) * lot.allowance;
  return lanes;
}

// Prices in an overload tell how far a region is oversold, and not where lane time answers the most. So the
// reserves take all that silent hosts do not hold.
std::vector<double> ShortReserves(const Snapshot& snapshot, const Supply& supply, std::span<const Bid> bids,
                                  std::span<const double> present) {
  std::vector<double> demand(supply.budgets.regions.size());
  for (const Bid& bid : bids) demand[bid.key.entry_region()] += bid.rate;
  std::vector<BaselineSource> sources = BaselineSources(snapshot, supply, bids);
  std::erase_if(sources, [](const BaselineSource& source) { return source.yield == 0; });
  return DivideForBaselines(snapshot.policy(), sources, std::move(demand), supply.budgets, present,
                            TimesLeft(bids, snapshot.policy().regions_size()));
}

// Gateways send nothing to a region without allowance, so its users go uncounted unless another is in reach.
// The others' reserves give way until it has its minimum. `granted` is by region.
void MakeRoomForTheUnfunded(std::span<const double> granted, Supply& supply) {
  double lacking = 0;
  double movable = 0;
  for (const Lot& lot : supply.lots) {
    if (granted[supply.sellers[lot.seller].region] == 0) lacking += Lowest(lot) * supply.WeightedLanes(lot);
    movable += lot.allowance * supply.WeightedLanes(lot);
  }
  if (lacking == 0 || lacking >= movable) return;
  for (size_t region = 0; region < granted.size(); ++region) {
    if (granted[region] > 0)
      supply.reserves[region] = std::min(supply.reserves[region], granted[region] * (1 - lacking / movable));
  }
}

// Turns a mean price of a lane into that of a weighted lane.
double PerWeight(const Supply& supply, double price) {
  double plain = 0;
  double weighted = 0;
  for (const Lot& lot : supply.lots) {
    plain += lot.live_lanes;
    weighted += supply.WeightedLanes(lot);
  }
  return weighted > 0 ? price * (plain / weighted) : price;
}

}  // namespace

std::vector<Duration> TimesLeft(std::span<const Bid> bids, int regions) {
  std::vector<double> unseen(regions);
  std::vector<const Bid*> sorted;
  for (const Bid& bid : bids) {
    unseen[bid.key.entry_region()] += kShortOfTime * bid.rate;
    sorted.push_back(&bid);
  }
  std::ranges::stable_sort(sorted, {}, &Bid::time_left_ms);
  std::vector<Duration> times(regions);
  for (const Bid* bid : sorted) {
    const int home = bid->key.entry_region();
    if (unseen[home] > 0) times[home] = FromMillis(bid->time_left_ms);
    unseen[home] -= bid->rate;
  }
  return times;
}

void SetMinimums(const Snapshot& snapshot, std::span<const Bid> bids, Supply& supply, bool afresh) {
  const size_t regions = supply.budgets.regions.size();
  // By entry region, and then for the fleet.
  std::vector<Baselines> baselines(regions + 1);
  double rate = 0;
  for (const Bid& bid : bids) {
    rate += bid.rate;
    AddBaselines(snapshot, bid, baselines[bid.key.entry_region()]);
    AddBaselines(snapshot, bid, baselines[regions]);
  }
  std::vector<double> live(regions);
  for (const Seller& seller : supply.sellers) live[seller.region] += seller.live_lanes;
  std::vector<double> even = EvenParts(supply.budgets);
  for (size_t region = 0; region < regions; ++region) even[region] *= live[region] > 0 ? 1 : 0;
  const double total = std::accumulate(even.begin(), even.end(), 0.0);
  const std::vector<double> granted = PresentLanes(supply);
  supply.reserves.assign(regions, 0);
  supply.loads.assign(regions, 0);
  if (total == 0 || rate == 0) return;
  const std::vector<double> loads = Loads(supply, baselines, even, PlannedLanes);
  // Less can be spared while a fast class's allowance is on loan to a slow one.
  const std::vector<double> lent = Loads(supply, baselines, even, SharedLanes);
  const std::vector<double> when_short =
      loads.back() > kBusyLoad ? ShortReserves(snapshot, supply, bids, afresh ? even : granted) : even;
  const std::vector<double> usual =
      UsualReserves(snapshot, Origins(snapshot, bids, supply, live), even, granted);
  for (size_t region = 0; region < regions; ++region) {
    if (even[region] == 0) continue;
    const double on_loans = std::min(kFittingLoad, std::max(lent.back(), lent[region]));
    supply.loads[region] = std::max({loads.back(), loads[region], on_loans});
    // A region that has lost its reserve gets most of it back while the baselines can still spare a move.
    const double spare = std::clamp((kFittingLoad - loads.back()) / (kFittingLoad - kBusyLoad), 0.0, 1.0);
    const double least = std::max(when_short[region], spare * usual[region]);
    supply.reserves[region] = loads.back() >= kShortLoad
                                  ? when_short[region]
                                  : Yield(loads.back(), usual[region], least, granted[region]);
  }
  for (Lot& lot : supply.lots) {
    const Seller& seller = supply.sellers[lot.seller];
    if (seller.live_lanes == 0 || even[seller.region] == 0) continue;
    const double baseline = LanesOn(seller, baselines[regions]) / rate;
    const double few = kFewestBaselines * baseline;
    lot.for_baselines = kUsefulBaselines * baseline;
    lot.least = Yield(supply.loads[seller.region], lot.least, std::max(few, lot.least / kDeepestYield),
                      lot.allowance);
  }
  MakeRoomForTheUnfunded(granted, supply);
}

std::vector<BaselineSource> BaselineSources(const Snapshot& snapshot, const Supply& supply,
                                            std::span<const Bid> bids) {
  Baselines work{};
  double rate = 0;
  for (const Bid& bid : bids) {
    rate += bid.rate;
    AddBaselines(snapshot, bid, work);
  }
  std::vector<double> most(supply.sellers.size());
  for (const Lot& lot : supply.lots) most[lot.seller] += lot.live_lanes * lot.most;
  std::vector<BaselineSource> sources;
  for (const Seller& seller : supply.sellers) {
    const double need = LanesOn(seller, work);
    sources.push_back({seller.region, most[sources.size()], need > 0 ? rate / need : 0, seller.weight});
  }
  return sources;
}

Division Divide(const Supply& supply, std::span<const double> prices, double usual_price) {
  usual_price = PerWeight(supply, usual_price);
  const double friction = kFriction * usual_price;
  const double stiffness = kStiffness * usual_price;
  std::vector<double> merits(prices.size());
  for (size_t seller = 0; seller < prices.size(); ++seller)
    merits[seller] = prices[seller] / supply.sellers[seller].weight;
  const auto allowance_at = [&](const Lot& lot, double threshold) {
    const double gap = merits[lot.seller] - threshold;
    const double move = (gap > 0 ? gap : std::min(0.0, gap + friction)) / stiffness;
    return std::clamp(lot.allowance + move, Lowest(lot), lot.most);
  };
  const auto region_of = [&](const Lot& lot) { return supply.sellers[lot.seller].region; };
  const double high = (merits.empty() ? 0 : std::ranges::max(merits)) + friction + stiffness;

  // By region: the thresholds at which it takes its whole budget, and just its reserve.
  std::vector<std::pair<double, double>> ranges;
  for (int region = 0; region < std::ssize(supply.budgets.regions); ++region) {
    const auto lanes_at = [&](double threshold) {
      double lanes = 0;
      for (const Lot& lot : supply.lots) {
        if (region_of(lot) == region) lanes += supply.WeightedLanes(lot) * allowance_at(lot, threshold);
      }
      return lanes;
    };
    ranges.emplace_back(Threshold(supply.budgets.regions[region], -stiffness, high, lanes_at),
                        Threshold(supply.reserves[region], -stiffness, high, lanes_at));
  }
  const auto price_in = [&](int region, double fleet_price) {
    return std::max(ranges[region].first, std::min(fleet_price, ranges[region].second));
  };
  const auto under_both = [&](const Lot& lot, double fleet_price) {
    return allowance_at(lot, price_in(region_of(lot), fleet_price));
  };

  Division division;
  division.fleet_price = Threshold(supply.budgets.fleet, -stiffness, high, [&](double at) {
    double lanes = 0;
    for (const Lot& lot : supply.lots) lanes += supply.WeightedLanes(lot) * under_both(lot, at);
    return lanes;
  });
  for (int region = 0; region < std::ssize(ranges); ++region) {
    division.region_prices.push_back(price_in(region, division.fleet_price));
  }
  for (const Lot& lot : supply.lots) {
    const double allowance = division.allowances.emplace_back(under_both(lot, division.fleet_price));
    const double move = allowance - lot.allowance;
    division.value +=
        lot.live_lanes * prices[lot.seller] * allowance -
        supply.WeightedLanes(lot) * (stiffness * move * move / 2 + friction * std::max(0.0, -move));
  }
  return division;
}

void CloseOrOpen(const Division& division, Supply& supply) {
  for (size_t index = 0; index < supply.lots.size(); ++index) {
    Lot& lot = supply.lots[index];
    // It takes more to open a lot than to keep it open.
    const double enough = lot.least * (lot.allowance > 0 ? 1 - kOpening : kOpening);
    if (std::exchange(lot.closable, false) && division.allowances[index] < enough) lot.least = lot.most = 0;
  }
}

Response ResponseOf(const Supply& supply, const Division& division, double usual_price) {
  const size_t sellers = supply.sellers.size();
  const size_t fleet = division.region_prices.size();
  usual_price = PerWeight(supply, usual_price);
  // A lot that is free to move takes lanes from the others under the same binding budget.
  std::vector<std::vector<double>> pulls(fleet + 1, std::vector<double>(sellers));
  std::vector<double> totals(fleet + 1);
  Response response{std::vector<double>(sellers), {}};
  for (size_t index = 0; index < supply.lots.size(); ++index) {
    const Lot& lot = supply.lots[index];
    const double allowance = division.allowances[index];
    if (allowance <= Lowest(lot) || allowance >= lot.most || allowance == lot.allowance) continue;
    const size_t region = supply.sellers[lot.seller].region;
    const size_t budget = division.region_prices[region] != division.fleet_price ? region : fleet;
    const double give = lot.live_lanes / (kStiffness * usual_price);
    response.own[lot.seller] += give / supply.WeightOf(lot);
    pulls[budget][lot.seller] += give;
    totals[budget] += give * supply.WeightOf(lot);
  }
  for (size_t budget = 0; budget <= fleet; ++budget) {
    if (totals[budget] == 0) continue;
    for (double& pull : pulls[budget]) pull /= std::sqrt(totals[budget]);
    response.shared.push_back(std::move(pulls[budget]));
  }
  return response;
}

}  // namespace tariff
