#include "tariff/models/scores.h"

#include <algorithm>
#include <cmath>

#include "absl/strings/str_cat.h"
#include "tariff/models/lines_to_add.h"

namespace tariff::models {
namespace {

// How far from 1 two probabilities may add up to. Half precision rounds each by up to a quarter of this.
constexpr Exact kRounding = 1e-3;

Shape ShapeOf(const Dims& dims, int64_t items, int64_t open_width) {
  Shape shape;
  for (const Dim& dim : dims) {
    if (dim.axis == Axis::kWidth) {
      shape.push_back(IsOpen(dim.size) ? open_width : dim.size);
    } else {
      shape.push_back(dim.axis == Axis::kItems ? items : 1);
    }
  }
  return shape;
}

// Dimensions of 1 move no number. Models squeeze them away, and servers add them.
bool LieAlike(Shape declared, Shape given) {
  std::erase(declared, 1);
  std::erase(given, 1);
  return declared == given;
}

}  // namespace

absl::StatusOr<std::vector<Exact>> ReadScores(const Output& output, const Tensor& tensor, int items) {
  const auto size =
      IsNumber(tensor.type) ? static_cast<int64_t>(tensor.numbers.size() / SizeOf(tensor.type)) : 0;
  const bool open = std::ranges::count(output.dims, Dim{Axis::kWidth}) > 0;
  const int64_t columns = open ? size / items : FixedWidth(output.dims);
  const Shape declared = ShapeOf(output.dims, items, columns);
  if (size == 0 || size != columns * items || !LieAlike(declared, tensor.shape) || (open && columns > 2)) {
    return absl::FailedPreconditionError(
        absl::StrCat("the output '", output.port.name, "' is ", FormatShape(tensor.shape), " for ", items,
                     " items, and its dims are ", FormatDims(output.dims),
                     open ? ", where a width of over 2 must be a number" : ""));
  }
  // How many of an item's columns lie together.
  int64_t together = 1;
  for (size_t at = declared.size(); output.dims[--at].axis != Axis::kItems;) together *= declared[at];
  const bool classes = !output.column && columns == 2;
  const int64_t column = output.column.value_or(classes ? 1 : 0);
  std::vector<Exact> scores(items);
  const bool add_up = VisitNumber(tensor.type, [&]<class Number>(Number /*type*/) {
    const auto* numbers = reinterpret_cast<const Number*>(tensor.numbers.data());
    const auto first_of = [&](int64_t at) {
      return numbers + at / together * together * items + at % together;
    };
    const Number* wanted = first_of(column);
    for (int64_t item = 0; item < items; ++item) {
      scores[item] = static_cast<Exact>(wanted[item * together]);
      if (classes && std::abs(static_cast<Exact>(numbers[item * together]) + scores[item] - 1) > kRounding)
        return false;
    }
    return true;
  });
  if (add_up) return scores;
  return absl::FailedPreconditionError(absl::StrCat(
      "the output '", output.port.name,
      "' has two values for each item, which do not add up to 1 as a classifier's do. ", ColumnToAdd(2)));
}

}  // namespace tariff::models
