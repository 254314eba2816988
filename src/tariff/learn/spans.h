#pragma once

#include <span>
#include <vector>

namespace tariff {

// Cuts rows, which are in order of time, into spans that each get a level of their own. Outcomes drift with
// the hour, and a drift passes for a gain only in a span in which the mix of depths changes too. So there are
// a few spans of equal size, cut again wherever that mix turns, as at a pin. `depths` is by row. Returns each
// span's end.
std::vector<int> CutSpans(std::span<const int> depths, int depth_count);

}  // namespace tariff
