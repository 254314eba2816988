#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

namespace tariff::models {

// What one dimension of a tensor counts. No shape, name or run can show that, so the manifest declares it.
enum class Axis {
  kItems,
  // Requests, of which a run has one.
  kBatch,
  // The entries of a list, such as a history.
  kLength,
  // The values of one item or entry.
  kWidth,
};
// In the order of Axis.
inline constexpr std::array<std::string_view, 4> kAxisNames = {"items", "batch", "length", "width"};

struct Dim {
  Axis axis = Axis::kWidth;
  // Below 0 if it may have any.
  int64_t size = -1;

  bool operator==(const Dim&) const = default;
};
using Dims = std::vector<Dim>;

// Null if there is none.
const Dim* FindAxis(const Dims& dims, Axis axis);
// The product of the widths that are fixed.
int64_t FixedWidth(const Dims& dims);
// As the manifest has them.
std::string FormatDims(const Dims& dims);

}  // namespace tariff::models
