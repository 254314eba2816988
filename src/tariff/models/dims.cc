#include "tariff/models/dims.h"

#include <algorithm>

#include "absl/strings/str_join.h"

namespace tariff::models {

const Dim* FindAxis(const Dims& dims, Axis axis) {
  const auto found = std::ranges::find(dims, axis, &Dim::axis);
  return found == dims.end() ? nullptr : &*found;
}

int64_t FixedWidth(const Dims& dims) {
  int64_t width = 1;
  for (const Dim& dim : dims) width *= dim.axis == Axis::kWidth && dim.size >= 0 ? dim.size : 1;
  return width;
}

std::string FormatDims(const Dims& dims) {
  const auto word = [](std::string* out, const Dim& dim) {
    *out += dim.axis == Axis::kWidth && dim.size >= 0
                ? std::to_string(dim.size)
                : '"' + std::string(kAxisNames.at(static_cast<size_t>(dim.axis))) + '"';
  };
  return "[" + absl::StrJoin(dims, ", ", word) + "]";
}

}  // namespace tariff::models
