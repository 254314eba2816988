#pragma once

namespace tariff {

// For a sum that is multiplied by a little less than 1 at each request. Left alone it would come to rest on a
// subnormal number, and each product of those takes an Intel processor over a hundred cycles.
constexpr float Faded(float sum, float kept) { return sum > 1e-30F ? sum * kept : 0; }

}  // namespace tariff
