#pragma once

#include <span>
#include <vector>

// How a cell's allowance is best shared among its hosts just now. All amounts are in lanes kept busy.
namespace tariff {

// From least to most wanted.
enum class Fitness {
  kOut,
  kSlow,
  kFit,
};

struct Candidate {
  int pool = 0;
  // What the plan gives it, what it has, and the most that it could spend.
  double planned = 0;
  double share = 0;
  double most = 0;
  Fitness fitness = Fitness::kOut;
  // It was out a moment ago, and may soon be again.
  bool returned = false;
  // Its lease still runs. If it is out it may only have stalled, and nobody else could use its share yet.
  bool leased = false;
};

// The plan's shares while their hosts are fit. Otherwise resting hosts stand in, then the rest of the pool
// takes more, and then other pools do, dearest first, and last their slow hosts. What nobody can spend stays
// where the plan put it. The sum is at most the plan's. `prices` is by pool, and a pool's hosts stand
// together.
std::vector<double> FormCrew(std::span<const Candidate> hosts, std::span<const double> prices);

// Lowers the shares that are above the plan's until the sum is no more than the plan's.
void FitToPlan(std::span<const double> planned, std::span<double> shares);

}  // namespace tariff
