#include "tariff/learn/spans.h"

#include <algorithm>
#include <cmath>
#include <functional>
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
Turn FindTurnOfMix(std::span<const int> depths, int depth_count, std::span<const double> n_log_n) {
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

// The place before which outcomes are furthest from their depths' means. The evidence is by Bernstein's
// inequality, which holds for rare events too.
Turn FindTurnOfLevel(std::span<const int> depths, int depth_count, std::span<const float> outcomes) {
  struct Moments {
    double count = 0;
    double mean = 0;
    double squares = 0;
  };
  std::vector<Moments> by_depth(depth_count);
  const auto rows = static_cast<int>(depths.size());
  for (int row = 0; row < rows; ++row) {
    Moments& moments = by_depth[depths[row]];
    const double off = outcomes[row] - moments.mean;
    moments.mean += off / ++moments.count;
    moments.squares += off * (outcomes[row] - moments.mean);
  }
  double squares = 0;
  for (const Moments& moments : by_depth) squares += moments.squares;
  double furthest = 0;
  for (int row = 0; row < rows; ++row)
    furthest = std::max(furthest, std::abs(outcomes[row] - by_depth[depths[row]].mean));
  Turn best;
  double sum = 0;
  double before = 0;
  for (int at = 1; at < rows && squares > 0; ++at) {
    const Moments& moments = by_depth[depths[at - 1]];
    sum += outcomes[at - 1] - moments.mean;
    before += moments.squares / moments.count;
    const double variance = std::max(0.0, before * (1 - before / squares));
    const double evidence = sum * sum / (2 * (variance + furthest * std::abs(sum) / 3)) - kSure;
    if (evidence > best.evidence) best = {evidence, at};
  }
  return best;
}

// Adds the clearest turns to `ends`.
void CutAtTurns(const std::function<Turn(int first, int count)>& find, std::set<int>& ends) {
  for (int turns = 0; turns < kMostTurns; ++turns) {
    Turn best;
    int first = 0;
    for (const int end : ends) {
      const Turn turn = find(first, end - first);
      if (turn.evidence > best.evidence) best = {turn.evidence, first + turn.at};
      first = end;
    }
    if (best.evidence == 0) break;
    ends.insert(best.at);
  }
}

void CutAtTurnsOfMix(std::span<const int> depths, int depth_count, std::set<int>& ends) {
  std::vector<double> n_log_n(depths.size() + 1);
  for (int n = 1; n < std::ssize(n_log_n); ++n) n_log_n[n] = n * std::log(n);
  CutAtTurns(
      [&](int first, int count) { return FindTurnOfMix(depths.subspan(first, count), depth_count, n_log_n); },
      ends);
}

}  // namespace

std::vector<int> CutWhereTheMixTurns(std::span<const int> depths, int depth_count) {
  std::set<int> ends = {static_cast<int>(depths.size())};
  CutAtTurnsOfMix(depths, depth_count, ends);
  return {ends.begin(), ends.end()};
}

std::vector<int> CutSpans(std::span<const int> depths, int depth_count, std::span<const float> outcomes) {
  const auto rows = static_cast<int>(depths.size());
  std::set<int> ends;
  for (int span = 1; span <= kEqualSpans; ++span) ends.insert(rows * span / kEqualSpans);
  CutAtTurnsOfMix(depths, depth_count, ends);
  CutAtTurns(
      [&](int first, int count) {
        return FindTurnOfLevel(depths.subspan(first, count), depth_count, outcomes.subspan(first, count));
      },
      ends);
  return {ends.begin(), ends.end()};
}

int LastTurnOfLevel(std::span<const int> depths, int depth_count, std::span<const float> outcomes) {
  int first = 0;
  for (int turns = 0; turns < kMostTurns; ++turns) {
    const Turn turn = FindTurnOfLevel(depths.subspan(first), depth_count, outcomes.subspan(first));
    if (turn.evidence == 0) break;
    first += turn.at;
  }
  return first;
}

}  // namespace tariff
