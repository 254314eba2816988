#include "tariff/control/routes.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <utility>

#include "tariff/policy/fleet_size.h"
#include "tariff/policy/planned_routes.h"

namespace tariff {
namespace {

using Shares = std::vector<double>;  // by region

constexpr double kStride = 0.75;
// A region that must shed this share of its capacity is relieved at once: unless that floods a cold one, and
// even then.
constexpr double kStrained = 0.08;
constexpr double kSwamped = 0.5;
// The first step towards a region that gets next to nothing, whose caches and estimates are cold.
constexpr double kCold = 0.3;
constexpr double kSmallestShare = 0.005;
// Of a region's lane time, what one run of segments may send elsewhere than their own shares would.
constexpr double kMostMisplaced = 0.001;
// A step is needed if a region's inflow is off by this share, or if this share of what requests pay would
// be gained by sending each where its surplus is highest.
constexpr double kImbalance = 0.03;
constexpr double kRegret = 0.008;
// About how long the estimates of demand have averaged.
constexpr double kEvidenceSeconds = 5;
constexpr double kDeviations = 3;

// Returns false if there is nothing to share.
bool Normalise(Shares& shares) {
  const double total = std::accumulate(shares.begin(), shares.end(), 0.0);
  if (!(total > 0)) return false;
  for (double& share : shares) share /= total;
  return true;
}

Shares AllTo(int region, size_t regions) {
  Shares shares(regions);
  shares[region] = 1;
  return shares;
}

double MostAbroad(const Snapshot& snapshot) {
  return snapshot.policy().has_max_abroad_share() ? snapshot.policy().max_abroad_share() : 1;
}

void KeepAtHome(int home, double part, Shares& shares) {
  for (double& share : shares) share *= 1 - part;
  shares[home] += part;
}

// The part of what goes abroad that must stay home instead.
double Excess(const Snapshot& snapshot, double abroad) {
  return abroad > MostAbroad(snapshot) ? 1 - MostAbroad(snapshot) / abroad : 0;
}

// By capacity, less for the time that the round trip takes.
Shares Spread(const Snapshot& snapshot, int home, std::span<const double> capacities, int without) {
  Shares shares(capacities.size());
  for (int region = 0; region < std::ssize(shares); ++region) {
    const double left = 1 - Seconds(snapshot.RoundTrip(home, region)) / Seconds(snapshot.deadline());
    if (region != without && !IsFar(snapshot, home, region))
      shares[region] = capacities[region] * std::max(left, 1e-3);
  }
  if (!Normalise(shares)) return AllTo(home, shares.size());
  if (shares[home] > 0) KeepAtHome(home, Excess(snapshot, 1 - shares[home]), shares);
  return shares;
}

void Write(const Shares& shares, wire::Routes::Shares& out) {
  out.clear_to();
  for (const double share : shares) out.add_to(static_cast<float>(share));
}

// One bid's shares under the plan, and in the equilibrium.
struct Move {
  Shares from;
  Shares to;
};

Move MoveOf(const wire::ProductRoutes& routes, const Bid& bid,
            const std::vector<Equilibrium::Trade>& trades) {
  const int home = bid.key.entry_region();
  const std::span<const uint32_t> planned = SharesOf(routes, bid.key);
  Move move{Shares(planned.begin(), planned.end()), {}};
  if (!Normalise(move.from)) move.from = AllTo(home, trades.size());
  move.to.reserve(trades.size());
  for (const Equilibrium::Trade& trade : trades) move.to.push_back(trade.share);
  if (!Normalise(move.to)) move.to = AllTo(home, trades.size());
  // What can no longer be served where it was sent moves at once.
  double displaced = 0;
  for (size_t region = 0; region < trades.size(); ++region) {
    if (!trades[region].reachable) displaced += std::exchange(move.from[region], 0);
  }
  for (size_t region = 0; region < trades.size(); ++region) move.from[region] += displaced * move.to[region];
  return move;
}

void CapAbroad(const Snapshot& snapshot, std::span<const Bid> bids, std::span<const double> capacities,
               Shares Move::*side, std::vector<Move>& moves) {
  std::vector<double> abroad(capacities.size());
  std::vector<double> all(capacities.size());
  for (size_t bid = 0; bid < bids.size(); ++bid) {
    const int home = bids[bid].key.entry_region();
    abroad[home] += bids[bid].rate * (1 - (moves[bid].*side)[home]);
    all[home] += bids[bid].rate;
  }
  for (size_t bid = 0; bid < bids.size(); ++bid) {
    const int home = bids[bid].key.entry_region();
    if (capacities[home] > 0) KeepAtHome(home, Excess(snapshot, abroad[home] / all[home]), moves[bid].*side);
  }
}

// What the whole move would change, at the equilibrium's prices.
struct Effect {
  // By region, in lanes and in requests a second.
  std::vector<double> rise;
  std::vector<double> inflow;
  // Requests a second under the plan.
  std::vector<double> present;
  double gain = 0;
};

// Neighbouring bids, with their trades and moves.
struct Stretch {
  std::span<const Bid> bids;
  std::span<const std::vector<Equilibrium::Trade>> trades;
  std::span<const Move> moves;

  // Splits off the first bid, and those after it that have the same `key`.
  template <class Key>
  Stretch TakeAlike(Key key) {
    const auto differs = [&](const Bid& bid) { return key(bid) != key(bids.front()); };
    const size_t count = std::ranges::find_if(bids, differs) - bids.begin();
    const Stretch taken{bids.first(count), trades.first(count), moves.first(count)};
    *this = {bids.subspan(count), trades.subspan(count), moves.subspan(count)};
    return taken;
  }
};

Effect EffectOf(const Stretch& stretch, size_t regions) {
  const auto& [bids, trades, moves] = stretch;
  Effect effect{std::vector<double>(regions), std::vector<double>(regions), std::vector<double>(regions)};
  for (size_t bid = 0; bid < bids.size(); ++bid) {
    for (size_t region = 0; region < regions; ++region) {
      const Equilibrium::Trade& trade = trades[bid][region];
      const double moved = bids[bid].rate * (moves[bid].to[region] - moves[bid].from[region]) / 1000;
      effect.rise[region] += moved * trade.cost_ms;
      effect.inflow[region] += bids[bid].rate * moves[bid].to[region];
      effect.present[region] += bids[bid].rate * moves[bid].from[region];
      effect.gain += moved * trade.surplus;
    }
  }
  return effect;
}

// What an effect calls for.
struct Urge {
  bool needed = false;
  // The largest share of its capacity that a region must shed.
  double shed = 0;
  bool cold = false;

  // Whatever lies within `deviations` of chance is passed over.
  void Weigh(const Effect& effect, std::span<const double> capacities, double reluctance, double deviations) {
    for (size_t region = 0; region < capacities.size(); ++region) {
      if (capacities[region] == 0) continue;
      const double rise = effect.rise[region] / capacities[region];
      const double chance = deviations / std::sqrt(1 + effect.inflow[region] * kEvidenceSeconds);
      if (std::abs(rise) > std::max(kImbalance * reluctance, chance)) needed = true;
      if (rise < -chance) shed = std::max(shed, -rise);
      cold = cold || (rise > kCold && effect.present[region] < kCold / 2 * effect.inflow[region]);
    }
  }
  double Stride() const {
    if (shed > (cold ? kSwamped : kStrained)) return 1;
    return cold ? kCold : kStride;
  }
};

// By product and region: the lanes that can work for it.
std::vector<std::vector<double>> CapacitiesByProduct(const Snapshot& snapshot, const Supply& supply,
                                                     const Division& division) {
  std::vector capacities(snapshot.pipelines().all().size(),
                         std::vector<double>(snapshot.policy().regions_size()));
  for (size_t lot = 0; lot < supply.lots.size(); ++lot) {
    const Seller& seller = supply.sellers[supply.lots[lot].seller];
    for (const Wares& wares : seller.wares)
      capacities[wares.product][seller.region] += supply.lots[lot].live_lanes * division.allowances[lot];
  }
  return capacities;
}

double WeightOf(const Bid& bid, const std::vector<Equilibrium::Trade>& trades) {
  return std::max(bid.rate * std::ranges::max(trades, {}, &Equilibrium::Trade::cost_ms).cost_ms, 1e-12);
}

// Neighbouring segments that go by the same shares.
struct Run {
  uint32_t first = 0;
  // Of the lane time that the region's requests take.
  double weight = 0;
  Shares shares;
};

// A segment without shares of its own follows the one before. Most are so rare, or so like that one, that the
// two can have their mean, which keeps each region's load and makes a version many times smaller.
std::vector<Run> Merged(std::vector<Run> segments, double most_misplaced) {
  std::vector<Run> runs;
  double misplaced = 0;
  for (Run& next : segments) {
    if (!runs.empty() && DemandKey{runs.back().first}.source() == DemandKey{next.first}.source()) {
      Run& run = runs.back();
      const double part = next.weight / (run.weight + next.weight);
      for (size_t region = 0; region < run.shares.size(); ++region)
        misplaced += run.weight * part * std::abs(next.shares[region] - run.shares[region]);
      if (misplaced <= most_misplaced) {
        for (size_t region = 0; region < run.shares.size(); ++region)
          run.shares[region] = std::lerp(run.shares[region], next.shares[region], part);
        run.weight += next.weight;
        continue;
      }
    }
    runs.push_back(std::move(next));
    misplaced = 0;
  }
  return runs;
}

void WriteRun(DemandKey first, const Shares& shares, wire::ProductRoutes& routes) {
  routes.add_keys(first.bits);
  for (const double share : shares)
    routes.add_shares(static_cast<uint32_t>(std::lround(share * kWholeShare)));
}

// Writes the shares of one product's bids from one entry region.
void WriteSegments(const Stretch& stretch, double stride, double most_misplaced,
                   wire::ProductRoutes& routes) {
  const auto& [bids, trades, moves] = stretch;
  const int home = bids.front().key.entry_region();
  std::vector<Run> segments;
  Shares mean;
  double rate = 0;
  double levels = 0;
  for (size_t bid = 0; bid < bids.size(); ++bid) {
    segments.push_back({bids[bid].key.bits, WeightOf(bids[bid], trades[bid]), moves[bid].from});
    Shares& shares = segments.back().shares;
    mean.resize(shares.size());
    rate += bids[bid].rate;
    levels += bids[bid].rate * bids[bid].key.level();
    for (int region = 0; region < std::ssize(shares); ++region) {
      shares[region] = std::lerp(shares[region], moves[bid].to[region], stride);
      if (shares[region] < kSmallestShare && region != home) shares[region] = 0;
    }
    Normalise(shares);
    for (size_t region = 0; region < shares.size(); ++region) mean[region] += bids[bid].rate * shares[region];
  }
  if (!Normalise(mean) || mean[home] == 1) return;
  routes.mutable_mean_levels()->Resize(static_cast<int>(mean.size()), 0);
  routes.set_mean_levels(home, static_cast<float>(levels / rate - (routes.coarse() ? kCoarseLevelBias : 0)));
  const std::vector<Run> runs = Merged(std::move(segments), most_misplaced);
  // A lone run is the mean.
  for (const Run& run : std::span(runs).first(runs.size() > 1 ? runs.size() : 0))
    WriteRun({run.first}, run.shares, routes);
  WriteRun(DemandKey::Of(home, kAnySegment), mean, routes);
}

// What the requests that enter at each region would load the regions with, under the new routes.
class Loads {
 public:
  explicit Loads(std::span<const double> capacities)
      : capacities_(capacities),
        entries_(capacities.size(), {Shares(capacities.size()), Shares(capacities.size())}) {}

  void Add(const Bid& bid, const std::vector<Equilibrium::Trade>& trades, std::span<const uint32_t> shares) {
    const int home = bid.key.entry_region();
    const auto load_in = [&](int region) {
      return capacities_[region] > 0 ? bid.rate * trades[region].cost_ms / 1000 / capacities_[region] : 0;
    };
    const double load_at_home = load_in(home);
    for (int region = 0; region < std::ssize(capacities_); ++region) {
      const double load = load_in(region);
      entries_[region].anyones_load += load;
      entries_[region].anyones_rate += trades[region].reachable ? bid.rate : 0;
      const double share =
          shares.empty() ? static_cast<double>(region == home) : shares[region] / kWholeShare;
      entries_[home].loads[region] += share * load;
      entries_[home].loads_at_home[region] += share * load_at_home;
      if (region == home) entries_[home].turnout += share * bid.rate;
    }
  }

  void Write(int home, wire::Quantities& quantities) const {
    const Entry& entry = entries_[home];
    for (const double load : entry.loads) quantities.add_loads(static_cast<float>(load));
    for (const double load : entry.loads_at_home) quantities.add_loads_at_home(static_cast<float>(load));
    quantities.set_turnout(static_cast<float>(entry.turnout));
    quantities.set_load_of_one(
        static_cast<float>(entry.turnout >= 1 ? entry.loads[home] / entry.turnout
                                              : entry.anyones_load / std::max(entry.anyones_rate, 1.0)));
  }

 private:
  struct Entry {
    Shares loads;
    Shares loads_at_home;
    double turnout = 0;
    // Stands in for a region that has no users yet.
    double anyones_load = 0;
    double anyones_rate = 0;
  };

  std::span<const double> capacities_;
  std::vector<Entry> entries_;
};

// By entry region: the weight that a run may misplace. Only a small version can afford to merge nothing that
// differs.
std::vector<double> MostMisplaced(const Snapshot& snapshot, const Stretch& all) {
  std::vector<double> most(snapshot.policy().regions_size());
  const auto products = static_cast<double>(snapshot.pipelines().all().size());
  if (!IsWide(snapshot.policy()) && products == 1) return most;
  for (size_t bid = 0; bid < all.bids.size(); ++bid)
    most[all.bids[bid].key.entry_region()] += kMostMisplaced * WeightOf(all.bids[bid], all.trades[bid]);
  return most;
}

}  // namespace

std::vector<wire::Routes> PlainRoutes(const Snapshot& snapshot, std::span<const double> capacities,
                                      const std::vector<bool>& heard) {
  const int regions = static_cast<int>(capacities.size());
  std::vector<wire::Routes> routes(regions);
  for (int home = 0; home < regions; ++home) {
    for (int lost = 0; lost < regions; ++lost) {
      Write(Spread(snapshot, home, capacities, lost), *routes[home].add_if_lost());
    }
    if (heard[home] && capacities[home] == 0) *routes[home].mutable_otherwise() = routes[home].if_lost(home);
  }
  return routes;
}

RouteStep StepRoutes(const Snapshot& snapshot, const Supply& supply, std::span<const Bid> bids,
                     const Equilibrium& equilibrium, std::span<const double> capacities,
                     const std::vector<bool>& heard, double reluctance) {
  const std::span<const PipelinePtr> pipelines = snapshot.pipelines().all();
  const PlannedRoutes planned(snapshot);
  std::vector<Move> moves;
  moves.reserve(bids.size());
  for (size_t bid = 0; bid < bids.size(); ++bid) {
    Move& move = moves.emplace_back(
        MoveOf(planned.Of(pipelines[bids[bid].product]->product()), bids[bid], equilibrium.trades[bid]));
    if (!heard[bids[bid].key.entry_region()]) move.from = move.to;
  }
  CapAbroad(snapshot, bids, capacities, &Move::from, moves);
  CapAbroad(snapshot, bids, capacities, &Move::to, moves);

  RouteStep step{PlainRoutes(snapshot, capacities, heard)};
  Stretch rest{bids, equilibrium.trades, moves};
  const Effect effect = EffectOf(rest, capacities.size());
  Urge of_all;
  of_all.Weigh(effect, capacities, reluctance, kDeviations);
  step.needed = effect.gain > kRegret * reluctance * equilibrium.turnover;
  // So that chance passes for news in any of the products as seldom as it would in one.
  const double deviations =
      std::sqrt(kDeviations * kDeviations + 2 * std::log(static_cast<double>(pipelines.size())));
  const auto own_capacities = CapacitiesByProduct(snapshot, supply, equilibrium.division);
  const std::vector<double> most_misplaced = MostMisplaced(snapshot, rest);
  Loads loads(capacities);
  while (!rest.bids.empty()) {
    const Stretch own = rest.TakeAlike([](const Bid& bid) { return bid.product; });
    const int product = own.bids.front().product;
    Urge urge = of_all;
    urge.Weigh(EffectOf(own, capacities.size()), own_capacities[product], reluctance, deviations);
    step.needed = step.needed || urge.needed;
    wire::ProductRoutes& routes = step.products.emplace_back();
    routes.set_product(static_cast<uint64_t>(pipelines[product]->product()));
    routes.set_layout(pipelines[product]->id());
    routes.set_coarse(own.bids.front().coarse);
    for (Stretch unwritten = own; !unwritten.bids.empty();) {
      const int home = unwritten.bids.front().key.entry_region();
      const Stretch entering = unwritten.TakeAlike([](const Bid& bid) { return bid.key.entry_region(); });
      if (heard[home]) WriteSegments(entering, urge.Stride(), most_misplaced[home], routes);
    }
    for (size_t bid = 0; bid < own.bids.size(); ++bid)
      loads.Add(own.bids[bid], own.trades[bid], SharesOf(routes, own.bids[bid].key));
  }
  for (int home = 0; home < std::ssize(capacities); ++home) {
    if (!heard[home] || capacities[home] == 0) continue;
    loads.Write(home, *step.routes[home].mutable_quantities());
    step.routes[home].mutable_quantities()->set_capacity(static_cast<float>(equilibrium.capacities[home]));
  }
  return step;
}

}  // namespace tariff
