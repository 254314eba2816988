#include "tariff/stage/users.h"

#include <cmath>

namespace tariff {

void UserMean::Merge(uint32_t bucket, Sums more) {
  for (Sums* sums : {&all_, &buckets_.at(bucket)}) {
    sums->total += more.total;
    sums->weight += more.weight;
  }
}

std::optional<double> UserMean::Variance() const {
  double squares = 0;
  double used = 0;
  for (const Sums& left_out : buckets_) {
    if (left_out.weight <= 0) continue;
    squares += std::pow((all_.total - left_out.total) / (all_.weight - left_out.weight) - mean(), 2);
    ++used;
  }
  if (used < kLeastBuckets || !std::isfinite(squares)) return std::nullopt;
  return squares * (used - 1) / used;
}

UserMean UserMean::Less(const UserMean& covariate, double factor, double center) const {
  UserMean rest = *this;
  for (uint32_t index = 0; index < kUserBuckets; ++index) {
    const Sums& sums = covariate.bucket(index);
    rest.Merge(index, {factor * (center * sums.weight - sums.total), 0});
  }
  return rest;
}

}  // namespace tariff
