#pragma once

#include <optional>

#include "tariff/mesh/mesh_role.h"

namespace tariff {

// Finds a number for a host that was given none. The owner suggests one, and the standby and then the owner
// grant it. The host keeps it while it hears either within kNumberKept. Neither grants it again any sooner.
class NumberClaim {
 public:
  explicit NumberClaim(MeshRole& mesh) : mesh_(mesh) {}

  // While the host has no number. Returns one once both matchers have granted it.
  std::optional<uint32_t> OnMessage(Time now, const Peer& matcher, const wire::Message& message);
  // While it has one.
  void OnBeat(Time now, const wire::Beat& beat);
  Time expires_at() const { return expires_at_; }
  void Renounce() { expires_at_ = kNever; }

 private:
  enum class Step { kNone, kSuggestion, kStandby, kOwner };

  void Ask(Step step, std::optional<uint32_t> number);

  MeshRole& mesh_;
  Step step_ = Step::kNone;
  Time asked_at_ = kLongAgo;
  Time expires_at_ = kNever;
};

}  // namespace tariff
