#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <vector>

// Which hosts spend a matcher's budget. A host on a thin share cannot finish deep work by its deadline, so
// each pool's lanes go to a crew, and its other hosts rest. All amounts are in weighted lanes.
namespace tariff {

// From least to most wanted.
enum class Fitness {
  kOut,
  kSlow,
  kFit,
};

struct CrewPool {
  // Its weight in dividing the budget. Pools with none take what the others cannot spend, the dearest first.
  double wish = 0;
  double price = 0;
  // What one host of its crew should get.
  double best = 0;
};

// A pool that can run a product's baselines, and what they would take if it ran them all.
struct PoolNeed {
  int pool = 0;
  double lanes = 0;
};

struct CrewNeed {
  static constexpr size_t kBands = 40;

  std::vector<PoolNeed> pools;
  // The shares of the product's requests in bands of value that all products have in common, the best first.
  std::array<double, kBands> by_value{1};
  // Needs follow their recent peaks. This is the part of them that lasts.
  double lasting = 1;
  // The lanes that work off one queued baseline in time.
  double per_baseline = 0;
  // The least on which a host can run one. A product without requests needs that too, since gateways send
  // nothing to a pool that has no share.
  double foothold = 0;
};

struct CrewHost {
  int pool = 0;
  // What it has, and the most that it could spend.
  double share = 0;
  double most = 0;
  Fitness fitness = Fitness::kOut;
  // Against the rest of its pool.
  double speed = 1;
  // It was out a moment ago, and may soon be again.
  bool returned = false;
  // Its sublease still runs, so nobody else could use its share yet. If it is out, it may only have stalled.
  bool leased = false;
  // It was in the last crew.
  bool member = false;
  // Neighbours, which often fail together, have numbers in a row.
  uint64_t number = 0;
};

// The shares to head for. Moving a share idles it, so a crew stands until it is far from the best size. Slow
// hosts get only what no fit one can spend, and baselines that no fit one has room for. No pool gets lanes
// for depth until all `needs` are met. If they cannot be, the most valuable come first.
std::vector<double> FormCrews(double lanes, std::span<const CrewHost> hosts, std::span<const CrewPool> pools,
                              std::span<const CrewNeed> needs = {});

// Takes `wanted` back towards the present shares until the step idles at most `most_idle`. Returns what it
// idles.
double LimitStep(double lanes, double most_idle, std::span<const CrewHost> hosts, std::span<double> wanted);

}  // namespace tariff
