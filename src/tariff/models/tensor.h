#pragma once

#include <cstdint>
#include <limits>
#include <string>
#include <vector>

#include "absl/strings/str_join.h"

namespace tariff::models {

enum class Element {
  kFloat,
  kDouble,
  kHalf,
  kInt8,
  kInt16,
  kInt32,
  kInt64,
  kUint8,
  kUint16,
  kUint32,
  kUint64,
  kBool,
  kString,
  // Whatever else a model may take or give.
  kOther,
};

// Holds any of those numbers without rounding.
using Exact = long double;
static_assert(std::numeric_limits<Exact>::digits >= 64);

constexpr bool IsReal(Element type) { return type <= Element::kHalf; }
constexpr bool IsNumber(Element type) { return type < Element::kString; }

// Calls `visit` with a value of the C++ type of a number.
template <class Visitor>
auto VisitNumber(Element type, const Visitor& visit) {
  switch (type) {
    case Element::kDouble:
      return visit(double{});
    case Element::kHalf:
      return visit(_Float16{});
    case Element::kInt8:
      return visit(int8_t{});
    case Element::kInt16:
      return visit(int16_t{});
    case Element::kInt32:
      return visit(int32_t{});
    case Element::kInt64:
      return visit(int64_t{});
    case Element::kUint8:
    case Element::kBool:
      return visit(uint8_t{});
    case Element::kUint16:
      return visit(uint16_t{});
    case Element::kUint32:
      return visit(uint32_t{});
    case Element::kUint64:
      return visit(uint64_t{});
    default:
      return visit(float{});
  }
}

inline size_t SizeOf(Element number) {
  return VisitNumber(number, [](auto value) { return sizeof(value); });
}

// A dimension below 0 may have any size.
using Shape = std::vector<int64_t>;

constexpr bool IsOpen(int64_t size) { return size < 0; }

inline std::string FormatShape(const Shape& shape) {
  const auto dimension = [](std::string* out, int64_t size) {
    *out += IsOpen(size) ? "?" : std::to_string(size);
  };
  return "[" + absl::StrJoin(shape, ", ", dimension) + "]";
}

// Row-major, in this machine's byte order.
struct Tensor {
  Element type = Element::kFloat;
  Shape shape;
  std::string numbers;
  std::vector<std::string> strings;
};

}  // namespace tariff::models
