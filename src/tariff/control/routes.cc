#include "tariff/control/routes.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <utility>

#include "tariff/policy/fleet_size.h"
#include "tariff/policy/routing.h"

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
    if (region != without) shares[region] = capacities[region] * std::max(left, 1e-3);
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

Move MoveOf(const Snapshot& snapshot, const Bid& bid, const std::vector<Equilibrium::Trade>& trades) {
  const int home = bid.key.entry_region();
  const std::span<const float> planned = SharesOf(snapshot.plan().regions(home).routes(), bid.key.segment());
  Move move{planned.empty() ? AllTo(home, trades.size()) : Shares(planned.begin(), planned.end()), {}};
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

Effect EffectOf(std::span<const Bid> bids, const Equilibrium& equilibrium, const std::vector<Move>& moves,
                size_t regions) {
  Effect effect{std::vector<double>(regions), std::vector<double>(regions), std::vector<double>(regions)};
  for (size_t bid = 0; bid < bids.size(); ++bid) {
    for (size_t region = 0; region < regions; ++region) {
      const Equilibrium::Trade& trade = equilibrium.trades[bid][region];
      const double moved = bids[bid].rate * (moves[bid].to[region] - moves[bid].from[region]) / 1000;
      effect.rise[region] += moved * trade.cost_ms;
      effect.inflow[region] += bids[bid].rate * moves[bid].to[region];
      effect.present[region] += bids[bid].rate * moves[bid].from[region];
      effect.gain += moved * trade.surplus;
    }
  }
  return effect;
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
std::vector<Run> Merged(std::vector<Run> segments) {
  double total = 0;
  for (const Run& segment : segments) total += segment.weight;
  std::vector<Run> runs;
  double misplaced = 0;
  for (Run& next : segments) {
    if (!runs.empty() && DemandKey{runs.back().first}.source() == DemandKey{next.first}.source()) {
      Run& run = runs.back();
      const double part = next.weight / (run.weight + next.weight);
      for (size_t region = 0; region < run.shares.size(); ++region)
        misplaced += run.weight * part * std::abs(next.shares[region] - run.shares[region]);
      if (misplaced <= kMostMisplaced * total) {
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

// Writes one entry region's shares.
void WriteSegments(std::span<const Bid> bids, const Equilibrium& equilibrium, const std::vector<Move>& moves,
                   int home, double stride, bool merges, wire::Routes& routes) {
  std::vector<Run> segments;
  Shares mean;
  double rate = 0;
  double levels = 0;
  for (size_t bid = 0; bid < bids.size(); ++bid) {
    if (bids[bid].key.entry_region() != home) continue;
    const double cost_ms =
        std::ranges::max(equilibrium.trades[bid], {}, &Equilibrium::Trade::cost_ms).cost_ms;
    segments.push_back({bids[bid].key.segment(), std::max(bids[bid].rate * cost_ms, 1e-12), moves[bid].from});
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
  if (!Normalise(mean)) return;
  routes.clear_otherwise();
  if (mean[home] == 1) return;
  routes.set_mean_level(static_cast<float>(levels / rate));
  Write(mean, *routes.mutable_otherwise());
  std::ranges::sort(segments, {}, &Run::first);
  for (const Run& run : merges ? Merged(std::move(segments)) : segments) {
    routes.add_segments(run.first);
    Write(run.shares, *routes.add_by_segment());
  }
}

// What the requests that enter at `home` would load each region with, under its new `routes`.
wire::Quantities QuantitiesOf(std::span<const Bid> bids, const Equilibrium& equilibrium,
                              std::span<const double> capacities, int home, const wire::Routes& routes) {
  Shares loads(capacities.size());
  Shares loads_at_home(capacities.size());
  double turnout = 0;
  // Stands in for a region that has no users yet.
  double anyones_load = 0;
  double anyones_rate = 0;
  for (size_t bid = 0; bid < bids.size(); ++bid) {
    const std::vector<Equilibrium::Trade>& trades = equilibrium.trades[bid];
    const auto load_in = [&](int region) {
      return capacities[region] > 0 ? bids[bid].rate * trades[region].cost_ms / 1000 / capacities[region] : 0;
    };
    anyones_load += load_in(home);
    anyones_rate += trades[home].reachable ? bids[bid].rate : 0;
    if (bids[bid].key.entry_region() != home) continue;
    const std::span<const float> shares = SharesOf(routes, bids[bid].key.segment());
    for (int region = 0; region < std::ssize(capacities); ++region) {
      const double share = shares.empty() ? static_cast<double>(region == home) : shares[region];
      loads[region] += share * load_in(region);
      loads_at_home[region] += share * load_in(home);
      if (region == home) turnout += share * bids[bid].rate;
    }
  }
  wire::Quantities quantities;
  for (const double load : loads) quantities.add_loads(static_cast<float>(load));
  for (const double load : loads_at_home) quantities.add_loads_at_home(static_cast<float>(load));
  quantities.set_turnout(static_cast<float>(turnout));
  quantities.set_load_of_one(
      static_cast<float>(turnout >= 1 ? loads[home] / turnout : anyones_load / std::max(anyones_rate, 1.0)));
  quantities.set_capacity(static_cast<float>(equilibrium.capacities[home]));
  return quantities;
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

RouteStep StepRoutes(const Snapshot& snapshot, std::span<const Bid> bids, const Equilibrium& equilibrium,
                     std::span<const double> capacities, const std::vector<bool>& heard, double reluctance) {
  std::vector<Move> moves;
  for (size_t bid = 0; bid < bids.size(); ++bid) {
    Move& move = moves.emplace_back(MoveOf(snapshot, bids[bid], equilibrium.trades[bid]));
    if (!heard[bids[bid].key.entry_region()]) move.from = move.to;
  }
  CapAbroad(snapshot, bids, capacities, &Move::from, moves);
  CapAbroad(snapshot, bids, capacities, &Move::to, moves);

  RouteStep step{PlainRoutes(snapshot, capacities, heard)};
  const Effect effect = EffectOf(bids, equilibrium, moves, capacities.size());
  double shed = 0;
  bool cold = false;
  for (size_t region = 0; region < capacities.size(); ++region) {
    if (capacities[region] == 0) continue;
    const double rise = effect.rise[region] / capacities[region];
    const double noise = 1 / std::sqrt(1 + effect.inflow[region] * kEvidenceSeconds);
    if (std::abs(rise) > std::max(kImbalance * reluctance, 3 * noise)) step.needed = true;
    if (rise < -3 * noise) shed = std::max(shed, -rise);
    cold = cold || (rise > kCold && effect.present[region] < kCold / 2 * effect.inflow[region]);
  }
  double stride = cold ? kCold : kStride;
  if (shed > (cold ? kSwamped : kStrained)) stride = 1;
  if (effect.gain > kRegret * reluctance * equilibrium.turnover) step.needed = true;
  for (int home = 0; home < std::ssize(capacities); ++home) {
    if (!heard[home]) continue;
    wire::Routes& routes = step.routes[home];
    WriteSegments(bids, equilibrium, moves, home, stride, IsWide(snapshot.policy()), routes);
    if (capacities[home] > 0)
      *routes.mutable_quantities() = QuantitiesOf(bids, equilibrium, capacities, home, routes);
  }
  return step;
}

}  // namespace tariff
