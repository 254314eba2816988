#pragma once

#include <map>
#include <string>
#include <utility>

#include "absl/container/inlined_vector.h"
#include "tariff/mesh/mesh_role.h"

namespace tariff {

// The way back for grants: each goes down the links by which its matcher's last holding came up.
class LeasePost {
 public:
  explicit LeasePost(MeshRole& mesh) : mesh_(mesh) {}

  // Returns whether the holding is new here, and so should go on.
  bool OnHolding(Time now, LinkId from, const wire::Holding& holding);
  // `message` is a grant. A copy of one that has been passed down is dropped.
  void PassDown(const wire::Message& message);

 private:
  static constexpr size_t kMostLinks = 2;
  struct Way {
    uint64_t process = 0;
    uint64_t number = 0;
    Time used_at;
    absl::InlinedVector<LinkId, kMostLinks> links;
    // The last grant's giver, as its epoch and its cap's start, and its serial. Each giver counts from 1.
    std::pair<uint64_t, uint64_t> giver;
    uint64_t serial = 0;
  };

  MeshRole& mesh_;
  // By matcher, and whether the cap is the fleet's.
  std::map<std::pair<std::string, bool>, Way> ways_;
  Time pruned_at_ = kLongAgo;
};

}  // namespace tariff
