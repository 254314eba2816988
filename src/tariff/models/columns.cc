#include "tariff/models/columns.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <utility>

#include "absl/strings/str_cat.h"
#include "tariff/mesh/candidates.h"

namespace tariff::models {
namespace {

constexpr const char* kId = "$id";
constexpr const char* kUserId = "$user_id";
constexpr const char* kFeatures = "$features";

// Fills in what a built-in name of the context stands for.
bool ReadBuiltIn(const std::string& name, const v1::RankRequest& request, v1::Values& values) {
  if (name == kUserId) {
    values.add_ints(static_cast<int64_t>(request.user_id()));
  } else if (name == "$surface") {
    values.add_strings(request.surface());
  } else if (name == kFeatures) {
    *values.mutable_doubles() = request.features();
  } else if (name == "$mask") {
    // Padding is all zeros.
    values.add_ints(1);
  } else {
    return false;
  }
  return true;
}

template <class Visitor>
auto VisitNumbers(const Column& column, const Visitor& visit) {
  const v1::Values& values = *column.values;
  const auto all = [](const auto& list) { return std::span(list.data(), list.size()); };
  if (column.ids)
    return visit(std::span(reinterpret_cast<const uint64_t*>(values.ints().data()), values.ints_size()));
  if (!values.ints().empty()) return visit(all(values.ints()));
  if (!values.doubles().empty()) return visit(all(values.doubles()));
  return visit(all(values.floats()));
}

template <class To, class From>
bool Fits(From value) {
  if constexpr (std::is_same_v<To, From>) {
    return true;
  } else if constexpr (!std::is_integral_v<To>) {
    const auto converted = static_cast<double>(static_cast<To>(value));
    return std::is_integral_v<From> ? Exact{converted} == static_cast<Exact>(value)
                                    : std::isinf(converted) == std::isinf(value);
  } else if constexpr (std::is_integral_v<From>) {
    return std::in_range<To>(value);
  } else {
    return std::trunc(value) == value && value >= static_cast<double>(std::numeric_limits<To>::min()) &&
           value < std::ldexp(1.0, std::numeric_limits<To>::digits);
  }
}

template <class From, class To>
void CopyRows(const Column& column, From values, std::span<const int> positions, const Placement& place,
              To out) {
  const ptrdiff_t step = column.shared ? 0 : column.width;
  const ptrdiff_t part = column.width / place.entries;
  ptrdiff_t to = place.first;
  for (const int position : positions) {
    From first = values + position * step;
    for (int64_t entry = 0; entry < place.entries; ++entry, first += part, to += place.stride) {
      if constexpr (std::is_same_v<std::iter_value_t<From>, std::iter_value_t<To>>) {
        std::copy_n(first, part, out + to);
      } else {
        std::transform(first, first + part, out + to,
                       [](auto value) { return static_cast<std::iter_value_t<To>>(value); });
      }
    }
  }
}

}  // namespace

bool IsUnknownBuiltIn(const std::string& name) {
  v1::Values unused;
  return name.starts_with('$') && name != kId && !ReadBuiltIn(name, {}, unused);
}

bool IsNeverAList(const std::string& name) { return name.starts_with('$') && name != kFeatures; }

absl::StatusOr<Column> FindColumn(const std::string& name, const v1::RankRequest& request,
                                  v1::Candidates& candidates) {
  if (name.starts_with('$')) {
    v1::Values& values =
        (*(name == kId ? candidates.mutable_features() : candidates.mutable_context()))[name];
    values.Clear();
    if (ReadBuiltIn(name, request, values)) return Column{&values, CountOf(values), true, name == kUserId};
    values.mutable_ints()->Add(candidates.ids().begin(), candidates.ids().end());
  }
  if (const auto own = candidates.features().find(name); own != candidates.features().end())
    return Column{&own->second, CountOf(own->second) / candidates.ids_size(), false, name == kId};
  if (const auto shared = candidates.context().find(name); shared != candidates.context().end())
    return Column{&shared->second, CountOf(shared->second), true};
  return absl::InvalidArgumentError(absl::StrCat("the request lacks the feature '", name, "'"));
}

std::string WhyNotConvertible(const Column& column, Element type) {
  const bool is_text = !column.values->strings().empty();
  if (column.width > 0 && is_text == IsNumber(type))
    return is_text ? "has strings, and the model takes numbers" : "has numbers, and the model takes strings";
  if (is_text) return "";
  return VisitNumber(type, [&]<class To>(To /*type*/) {
    return VisitNumbers(column, [&](const auto& list) {
      const auto misfit = std::ranges::find_if(
          list, [&](auto value) { return !Fits<To>(value) || (type == Element::kBool && value > 1); });
      if (misfit == list.end()) return std::string();
      const bool rounds = IsReal(type) && !column.ids && Fits<To>(static_cast<double>(*misfit));
      return absl::StrCat("holds ", *misfit, ", which the model's ", IsReal(type) ? "real" : "whole",
                          " numbers cannot", rounds ? "; send it in `doubles` if it may round" : "");
    });
  });
}

void CopyColumn(const Column& column, std::span<const int> positions, const Placement& place,
                Tensor& tensor) {
  if (tensor.type == Element::kString)
    return CopyRows(column, column.values->strings().begin(), positions, place, tensor.strings.data());
  VisitNumber(tensor.type, [&]<class To>(To /*type*/) {
    To* out = reinterpret_cast<To*>(tensor.numbers.data());
    VisitNumbers(column, [&](const auto& list) { CopyRows(column, list.data(), positions, place, out); });
  });
}

}  // namespace tariff::models
