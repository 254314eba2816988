#pragma once

#include <optional>

#include "tariff/mesh/mesh_role.h"
#include "tariff/wire/learning.pb.h"

namespace tariff {

// Observations on their way to the learner. Any may be lost, and past a bound they are.
class Outbox {
 public:
  // Drops what follows another layout.
  void Follow(uint64_t layout);
  void Add(wire::Sample sample);
  void Add(wire::Observations observations);
  // For the counts.
  wire::Observations& pending() { return pending_; }

  // Sends what there is, or nothing, if that is due. The answer brings any model newer than `model`.
  void Send(Time now, MeshRole& mesh, const Peer& to, uint64_t model);
  uint64_t dropped() const { return dropped_; }

 private:
  wire::Observations pending_;
  size_t bytes_ = 0;
  Time sent_at_ = kLongAgo;
  uint64_t dropped_ = 0;
};

// Nothing unless `from` is the kind of node that takes part, and the bytes parse.
std::optional<wire::Learning> ReadLearning(const Peer& from, const std::string& bytes);
void SendLearning(MeshRole& mesh, const Peer& to, const wire::Learning& learning);

}  // namespace tariff
