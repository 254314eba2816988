#pragma once

#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "tariff/mesh/mesh_role.h"
#include "tariff/wire/learning.pb.h"

namespace tariff {

// How long a node goes by guidance, in a fleet with that many products.
Duration GuidanceLapse(size_t products);

// One product's observations on their way to the learner. Any may be lost. Callers may report outcomes in any
// order, such as all clicks first, so a sample's place decides neither when it goes nor whether it is
// dropped: past a bound they are thinned by chance, and the rest weigh more.
class Outbox {
 public:
  // Drops what follows another layout.
  void Follow(const PipelinePtr& pipeline);
  void Add(const wire::Sample& sample);
  void Add(const wire::Observations& observations);
  // For the counts.
  wire::Observations& pending() { return pending_; }

  // Sends what there is, or nothing, if that is due. The products take turns, so that a link carries about 50
  // messages a second however many they are, but one that has just been edited does not wait. The answer
  // brings any model newer than `model`.
  void Send(Time now, MeshRole& mesh, const Peer& to, const wire::Model& model);
  // The counts, and as many samples as one message takes.
  wire::Observations Take();
  uint64_t dropped() const { return dropped_; }
  // Thins the largest of a node's outboxes until all fit in its memory for them.
  static void ShareMemory(std::span<Outbox* const> outboxes);

 private:
  void ThinTo(size_t most_bytes);

  PipelinePtr pipeline_;
  wire::Observations pending_;
  std::vector<std::unique_ptr<wire::Sample>> samples_;  // shuffled
  size_t bytes_ = 0;
  // Of the samples that have come since it was last empty.
  double kept_share_ = 1;
  Time sent_at_ = kLongAgo;
  // Messages that need not wait for the product's turn.
  int out_of_turn_ = 0;
  uint64_t dropped_ = 0;
};

// Nothing unless `from` is the kind of node that takes part, and the bytes parse.
std::optional<wire::Learning> ReadLearning(const Peer& from, const std::string& bytes);
void SendLearning(MeshRole& mesh, const Peer& to, const Pipeline& of, wire::Learning learning);

}  // namespace tariff
