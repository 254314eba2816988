#pragma once

#include <span>
#include <string>

#include "absl/status/statusor.h"
#include "tariff/models/tensor.h"
#include "tariff/v1/ranking.pb.h"

namespace tariff::models {

// One feature of one request. It points into that request's candidates.
struct Column {
  const v1::Values* values = nullptr;
  // Values for each item.
  int width = 0;
  // It is of the context, so each item gets the same values.
  bool shared = false;
  // Its `ints` hold the bits of unsigned numbers.
  bool ids = false;
};

// Whether the name starts with `$`, but is none of those that stand for a part of the request.
bool IsUnknownBuiltIn(const std::string& name);

// Whether the name is built in, and stands for one value.
bool IsNeverAList(const std::string& name);

// Looks a feature up in `candidates`, which are the sound and non-empty ones of `request`, and adds it there
// first if it is built in. An error is the caller's.
absl::StatusOr<Column> FindColumn(const std::string& name, const v1::RankRequest& request,
                                  v1::Candidates& candidates);

// Why the values cannot become this type, or nothing if they can. Only a real number may round, and only
// to another. None may overflow.
std::string WhyNotConvertible(const Column& column, Element type);

// Where a column goes in a tensor. Each item's values are cut into `entries` equal parts. The first part
// starts at element `first`, and each next one, of this item or the next, `stride` later.
struct Placement {
  int64_t first = 0;
  int64_t entries = 1;
  int64_t stride = 0;
};

// Writes the column's values for the candidates at `positions` into `tensor`.
void CopyColumn(const Column& column, std::span<const int> positions, const Placement& place, Tensor& tensor);

}  // namespace tariff::models
