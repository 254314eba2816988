#pragma once

#include <array>

#include "absl/container/flat_hash_map.h"
#include "tariff/mesh/role.h"

namespace tariff {

// The refusals that a caller got from the library and that no gateway has counted, as when none serves. They
// wait here for the next ping, so that the fleet's figures are what callers get.
class OwnRefusals {
 public:
  void Add(v1::Refusal::Reason reason, uint32_t count);
  // Beside Add, if its product has a staged deadline. No gateway would otherwise learn which side was
  // refused.
  void AddStaged(const std::string& product, uint64_t user);
  // For a request that is still at a gateway, which may yet refuse it and count that.
  void AddPending(uint64_t request, v1::Refusal::Reason reason);
  void OnLateRefusal(uint64_t request) { pending_.erase(request); }

  // Each round of pings calls one of these. Tell adds what is untold, if anything, to one ping.
  void Tell(v1::RankRequest& ping);
  void OnNobodyToTell();

  void Collect(MetricSink& sink) const;

 private:
  using ByReason = std::array<uint64_t, v1::Refusal::Reason_ARRAYSIZE>;

  void SettlePending();

  // By request, since the last round of pings.
  absl::flat_hash_map<uint64_t, v1::Refusal::Reason> pending_;
  google::protobuf::RepeatedPtrField<v1::OwnRefusals::Staged> staged_;
  ByReason totals_{};
  // Never above `totals_`.
  ByReason told_{};
  // Some of the untold ones have missed a round.
  bool overdue_ = false;
};

}  // namespace tariff
