#include "tariff/learn/spans.h"

#include <algorithm>
#include <cmath>
#include <set>

namespace tariff {
namespace {

constexpr int kEqualSpans = 8;
constexpr int kMostTurns = 16;
// The logarithm of a likelihood ratio that chance does not reach, for two depths. Each further one adds 1.
constexpr double kSure = 15;

struct Turn {
  double evidence = 0;
  int at = 0;
};

// The place at which two mixes of depths explain the rows best, by how much better than one.
Turn FindTurn(std::span<const int> depths, int depth_count, std::span<const double> n_log_n) {
  std::vector<int> before(depth_count);
  std::vector<int> after(depth_count);
  for (const int depth : depths) ++after[depth];
  const auto rows = static_cast<int>(depths.size());
  const auto chance = kSure + static_cast<double>(depth_count - std::ranges::count(after, 0) - 2);
  Turn best;
  double sum = 0;
  for (int at = 1; at < rows; ++at) {
    const int depth = depths[at - 1];
    sum -= n_log_n[before[depth]] + n_log_n[after[depth]];
    sum += n_log_n[++before[depth]] + n_log_n[--after[depth]];
    const double evidence = sum + n_log_n[rows] - n_log_n[at] - n_log_n[rows - at] - chance;
    if (evidence > best.evidence) best = {evidence, at};
  }
  return best;
}

}  // namespace

std::vector<int> CutSpans(std::span<const int> depths, int depth_count) {
  const auto rows = static_cast<int>(depths.size());
  std::vector<double> n_log_n(rows + 1);
  for (int n = 1; n <= rows; ++n) n_log_n[n] = n * std::log(n);
  std::set<int> ends;
  for (int span = 1; span <= kEqualSpans; ++span) ends.insert(rows * span / kEqualSpans);
  for (int turns = 0; turns < kMostTurns; ++turns) {
    Turn best;
    int first = 0;
    for (const int end : ends) {
      const Turn turn = FindTurn(depths.subspan(first, end - first), depth_count, n_log_n);
      if (turn.evidence > best.evidence) best = {turn.evidence, first + turn.at};
      first = end;
    }
    if (best.evidence == 0) break;
    ends.insert(best.at);
  }
  return {ends.begin(), ends.end()};
}

}  // namespace tariff
