#pragma once

#include <span>
#include <vector>

namespace tariff {

// Rows are in order of time, and `depths` and `outcomes` are by row.

// Returns the end of each stretch in which the mix of depths is steady.
std::vector<int> CutWhereTheMixTurns(std::span<const int> depths, int depth_count);

// Cuts rows into spans that each get a level of their own. Outcomes drift with the hour, and a drift passes
// for a gain in a span whose depths are not spread evenly over it. So there are a few spans of equal size,
// cut again wherever the mix of depths turns, as at a pin, or the level does. Returns each span's end.
std::vector<int> CutSpans(std::span<const int> depths, int depth_count, std::span<const float> outcomes);

// The first row since the level last turned, or 0.
int LastTurnOfLevel(std::span<const int> depths, int depth_count, std::span<const float> outcomes);

}  // namespace tariff
