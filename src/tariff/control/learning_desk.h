#pragma once

#include <future>
#include <optional>
#include <vector>

#include "tariff/learn/learner.h"
#include "tariff/learn/outbox.h"
#include "tariff/mesh/store.h"

namespace tariff {

// A coordinator's part in learning. The planner learns, and stores each better model before anyone hears of
// it. The others pass observations up to it, and its guidance down. Every node keeps the highest-numbered
// model.
class LearningDesk {
 public:
  // The references outlive it.
  LearningDesk(MeshRole& mesh, Store& store, std::string name, std::launch launch)
      : mesh_(mesh), store_(&store), name_(std::move(name)), launch_(launch) {}
  // A relay's, which has PassUp in place of Tick.
  explicit LearningDesk(MeshRole& mesh) : mesh_(mesh) {}

  // Takes a message's `learning`.
  void OnMessage(Time now, const Peer& from, const std::string& bytes);
  // A store that is behind, or another fleet's, does not count as reached.
  void Tick(Time now, bool reaches_store);
  // `to` may be null.
  void PassUp(Time now, const Peer* to);
  // The number of the newest model that it has, which a store has held.
  uint64_t model_number() const { return model_.number(); }
  void Describe(Time now, wire::FleetStatus& status) const;

 private:
  void Lead(Time now, bool reaches_store);
  void Load();
  // Returns whether answers may still come.
  bool AskColleagues(Time now);
  void Publish(wire::Model model);
  void TakeUp(const wire::Model& model);

  MeshRole& mesh_;
  Store* store_ = nullptr;
  std::string name_;
  std::launch launch_{};
  wire::Model model_;
  wire::Guidance guidance_;
  Time guided_at_ = kLongAgo;
  Outbox outbox_;

  // The rest is the planner's.
  std::optional<Learner> learner_;
  // Absent until it has read the store, and again whenever that may have been replaced or a write has failed.
  std::optional<std::vector<wire::Model>> stored_;
  Version last_version_{};
  // The number that it last asked colleagues for.
  uint64_t asked_for_ = 0;
  Time asked_at_ = kLongAgo;
  // After a restore, nodes may hold higher numbers than the store.
  uint64_t highest_ = 0;
  Time store_free_at_ = kLongAgo;
};

}  // namespace tariff
