#include "tariff/budget/apportion.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <utility>
#include <vector>

#include "tariff/budget/divide.h"

namespace tariff::budget {
namespace {

struct RegionDemand {
  std::vector<Giver::Bidder> bidders;
  double need = 0;
  // The floors that only silent hosts could spend.
  double waiting = 0;
  // Its `least` is the floors that cannot move yet, and would only lie idle if the leases went below them.
  Claim claim;
};

// What live matchers may have.
double Pool(Time now, const Giver& giver) { return giver.lanes() - giver.Withheld(now); }

// A giver that has yet to hear a matcher leaves that one's share out of its pool. So the matcher does not bid
// for the rest, and keeps what it has from the other giver. Both lists are in order of name.
void HoldUnheard(Giver& giver, std::vector<Giver::Bidder>& bidders, std::span<const Giver::Bidder> heard) {
  std::erase_if(bidders, [&](const Giver::Bidder& bidder) {
    if (std::ranges::binary_search(heard, bidder.matcher, {}, &Giver::Bidder::matcher)) return false;
    giver.Aim(bidder.matcher, bidder.held, bidder.floor);
    return true;
  });
}

RegionDemand DemandOf(Time now, const RegionBudget& region, Giver* fleet,
                      std::span<const Giver::Bidder> of_fleet) {
  RegionDemand demand;
  for (const Giver::Bidder& bidder : of_fleet) {
    if (bidder.region == region.name) demand.bidders.push_back(bidder);
  }
  if (region.giver != nullptr) {
    std::vector<Giver::Bidder> own = region.giver->Bidders(now);
    if (fleet != nullptr) {
      HoldUnheard(*fleet, demand.bidders, own);
      HoldUnheard(*region.giver, own, demand.bidders);
    }
    demand.bidders = std::move(own);
  }
  demand.claim.weight = region.wish;
  for (const Giver::Bidder& bidder : demand.bidders) {
    demand.need += bidder.need;
    demand.claim.least += std::min(bidder.floor, bidder.most);
    demand.claim.most += bidder.most;
    demand.waiting += std::max(0.0, std::min(bidder.floor, bidder.held) - bidder.most);
  }
  if (region.giver != nullptr) demand.claim.most = std::min(demand.claim.most, Pool(now, *region.giver));
  return demand;
}

void WeighTheUnplanned(std::vector<Claim>& claims) {
  double wished = 0;
  double most = 0;
  for (const Claim& claim : claims) {
    if (claim.weight <= 0 || claim.most <= 0) continue;
    wished += claim.weight;
    most += claim.most;
  }
  for (Claim& claim : claims) {
    if (claim.weight <= 0) claim.weight = claim.most * (most > 0 ? wished / most : 1);
  }
}

// The region's part of the hosts that are left, if the largest other region is lost, and the planner with it.
double PartAfterALoss(std::span<const Claim> regions, size_t own) {
  double all = 0;
  double largest = 0;
  for (size_t r = 0; r < regions.size(); ++r) {
    all += regions[r].most;
    if (r != own) largest = std::max(largest, regions[r].most);
  }
  return regions[own].most > 0 ? regions[own].most / (all - largest) : 0;
}

// Floors that cannot move yet come first, if `above_floors`, then baselines, and then depth.
std::vector<double> DivideAmong(double pool, std::span<const Giver::Bidder> bidders, bool above_floors) {
  std::vector<double> parts;
  double need = 0;
  for (const Giver::Bidder& bidder : bidders) {
    parts.push_back(above_floors ? bidder.floor : 0);
    need += bidder.need;
  }
  // `wish` gives a bidder's weight, and what it would be raised to.
  const auto raise = [&](const auto& wish) {
    std::vector<Claim> claims;
    claims.reserve(bidders.size());
    for (size_t m = 0; m < bidders.size(); ++m) {
      const auto [weight, wanted] = wish(bidders[m]);
      claims.push_back({weight, parts[m], std::min(std::max(parts[m], wanted), bidders[m].most)});
    }
    parts = Divide(pool, claims);
  };
  // A flood at one matcher must not shut out another's products. But the greater need may be the more
  // valuable one, so only half of a short pool goes in equal parts.
  if (need > pool && pool > 0) {
    const double sure = pool / 2 / static_cast<double>(bidders.size());
    const double headroom = std::min(need / pool, kHeadroom);
    raise([&](const auto& it) { return std::pair(1.0, std::min(headroom * it.need, sure)); });
  }
  raise([](const auto& it) { return std::pair(it.need, kFloorMargin * it.need); });
  raise([](const auto& it) { return std::pair(it.most, it.most); });
  return parts;
}

}  // namespace

void Apportion(Time now, Giver* fleet, std::span<const RegionBudget> regions) {
  const std::vector<Giver::Bidder> of_fleet =
      fleet != nullptr ? fleet->Bidders(now) : std::vector<Giver::Bidder>();
  std::vector<RegionDemand> demands;
  std::vector<Claim> claims;
  double need = 0;
  double waiting = 0;
  double pool = 0;
  for (const RegionBudget& region : regions) {
    const Claim& claim =
        claims.emplace_back(demands.emplace_back(DemandOf(now, region, fleet, of_fleet)).claim);
    need += demands.back().need;
    waiting += demands.back().waiting;
    // Floors that wait take nothing from the others, as far as the cap has room for both.
    if (region.giver != nullptr)
      pool += std::min(claim.most + demands.back().waiting, Pool(now, *region.giver));
  }
  if (fleet != nullptr) pool = Pool(now, *fleet);
  WeighTheUnplanned(claims);
  // Those hosts may return when no planner runs, so only baselines take their floors.
  waiting = Within(pool - kHeadroom * need, waiting);
  // A cap with no room for depth goes by the plan alone, which knows where baselines cost least.
  const double covered = kHeadroom * need <= pool ? kHeadroom : 0;
  // A lease stays above the floor that is held, and a floor heads for its place in the division without such
  // limits.
  for (size_t r = 0; r < claims.size(); ++r)
    claims[r].least = std::max(claims[r].least, covered * demands[r].need);
  const std::vector<double> leased = Divide(pool - waiting, claims);
  for (size_t r = 0; r < claims.size(); ++r) claims[r].least = covered * demands[r].need;
  const std::vector<double> settled = Divide(pool, claims);
  const double all_settled = std::accumulate(settled.begin(), settled.end(), 0.0);

  double fleet_spare =
      fleet != nullptr ? pool - std::accumulate(leased.begin(), leased.end(), 0.0) : HUGE_VAL;
  for (size_t r = 0; r < regions.size(); ++r) {
    const RegionDemand& demand = demands[r];
    double spare = regions[r].giver != nullptr ? Pool(now, *regions[r].giver) - leased[r] : HUGE_VAL;
    const std::vector<double> leases = DivideAmong(leased[r], demand.bidders, true);
    const double part = all_settled > 0 ? settled[r] / all_settled : 0;
    const double cap = std::min(fleet != nullptr ? part * pool : HUGE_VAL,
                                regions[r].giver != nullptr ? regions[r].giver->lanes() : HUGE_VAL);
    const double floor = std::max(
        {kFloorMargin * demand.need, kLeastFloors * cap, kHeadroom * need * PartAfterALoss(claims, r)});
    const std::vector<double> kept = DivideAmong(std::min(settled[r], floor), demand.bidders, false);
    for (size_t m = 0; m < leases.size(); ++m) {
      // Silent hosts may return when no planner runs, so their matcher keeps what nobody else can spend.
      const Giver::Bidder& bidder = demand.bidders[m];
      const double left = Within(bidder.held - leases[m], std::max(0.0, std::min(spare, fleet_spare)));
      spare -= left;
      fleet_spare -= left;
      for (Giver* giver : {fleet, regions[r].giver}) {
        if (giver != nullptr)
          giver->Aim(bidder.matcher, leases[m] + left, kept[m] + Within(bidder.floor - kept[m], left));
      }
    }
  }
}

wire::Floors OpeningFloors(std::span<const OpeningClaim> matchers) {
  std::vector<Claim> claims;
  claims.reserve(matchers.size());
  for (const OpeningClaim& matcher : matchers) claims.push_back({matcher.weight, 0, 1});
  const std::vector<double> shares = Divide(1, claims);
  wire::Floors floors;
  for (size_t m = 0; m < matchers.size(); ++m) {
    wire::Floors::Entry& entry = *floors.add_entries();
    entry.set_matcher(matchers[m].matcher);
    entry.set_region(matchers[m].region);
    entry.set_floor(shares[m]);
  }
  std::sort(floors.mutable_entries()->begin(), floors.mutable_entries()->end(),
            [](const auto& a, const auto& b) { return a.matcher() < b.matcher(); });
  return floors;
}

}  // namespace tariff::budget
