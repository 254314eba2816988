#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "tariff/mesh/mesh_role.h"
#include "tariff/wire/learning.pb.h"

namespace tariff {

// Observations on their way to the learner. Any may be lost. Callers may report outcomes in any order, such
// as all clicks first, so a sample's place decides neither when it goes nor whether it is dropped: past a
// bound they are thinned by chance, and the rest weigh more.
class Outbox {
 public:
  // Drops what follows another layout.
  void Follow(uint64_t layout);
  void Add(const wire::Sample& sample);
  void Add(const wire::Observations& observations);
  // For the counts.
  wire::Observations& pending() { return pending_; }

  // Sends what there is, or nothing, if that is due. The answer brings any model newer than `model`.
  void Send(Time now, MeshRole& mesh, const Peer& to, uint64_t model);
  // The counts, and as many samples as one message takes.
  wire::Observations Take();
  uint64_t dropped() const { return dropped_; }

 private:
  void Thin();

  wire::Observations pending_;
  std::vector<std::unique_ptr<wire::Sample>> samples_;  // shuffled
  size_t bytes_ = 0;
  // Of the samples that have come since it was last empty.
  double kept_share_ = 1;
  Time sent_at_ = kLongAgo;
  uint64_t dropped_ = 0;
};

// Nothing unless `from` is the kind of node that takes part, and the bytes parse.
std::optional<wire::Learning> ReadLearning(const Peer& from, const std::string& bytes);
void SendLearning(MeshRole& mesh, const Peer& to, const wire::Learning& learning);

}  // namespace tariff
