#pragma once

#include <memory>
#include <set>
#include <string>

#include "tariff/economy/inventory.h"
#include "tariff/v1/ranker.pb.h"

namespace tariff {

// A gRPC ranker, as it has last described itself over one connection.
struct CheckedRanker {
  // As it states it, or 0.
  uint64_t identity = 0;
  // Scores go into one answer only if this is the same for all.
  uint64_t source = 0;
  // Null if it has the scorers that the host announces.
  std::shared_ptr<const Inventory> scorers{};
};

// Holds a ranker's later descriptions against its first, by which the host takes work.
class RankerCheck {
 public:
  // The ranker's bare names are of `product`.
  RankerCheck(v1::DescribeResponse first, std::string_view product);

  // Unavailable if the host must restart to use this ranker. One that states no identity is known by its
  // scorers and the key of its `listener`, until it has been gone.
  absl::StatusOr<CheckedRanker> Check(const std::string& description, uint64_t listener);
  // A proxy's socket outlives the ranker behind it.
  void OnGone() { ++absences_; }

 private:
  std::string Conflict(const v1::DescribeResponse& later) const;

  const v1::DescribeResponse first_;
  const std::string product_;
  int64_t absences_ = 0;
  std::string complaint_;
};

}  // namespace tariff
