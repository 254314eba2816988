#pragma once

#include <future>
#include <map>
#include <optional>
#include <vector>

#include "tariff/learn/learner.h"
#include "tariff/learn/outbox.h"
#include "tariff/mesh/store.h"

namespace tariff {

// A coordinator's part in one product's learning. The planner learns, and stores each better model before
// anyone hears of it. The others pass observations up to it, and its guidance down. Every node keeps the
// highest-numbered model.
class ProductDesk {
 public:
  // What the products' desks share in one tick of the planner.
  struct Turn {
    // A store that is behind, or another fleet's, does not count as reached.
    bool reaches_store = false;
    // Each is used up by the desk that takes it.
    bool may_start_round = false;
    int loads = 0;
  };

  // Both outlive it. A relay has no store, and never leads.
  ProductDesk(MeshRole& mesh, Store* store, std::launch launch)
      : mesh_(mesh), store_(store), launch_(launch) {}

  // Comes first.
  void Adopt(const PipelinePtr& pipeline);
  void OnMessage(Time now, const Peer& from, wire::Learning&& learning);
  // Each tick does one of these two, by whether this node is the planner.
  void Lead(Time now, Turn& turn);
  void PassUp(Time now, const Peer* to);
  void Reload() { stale_ = true; }
  // The number of the newest model that it has, which a store has held.
  uint64_t model_number() const { return model_.number(); }
  void Describe(Time now, wire::FleetStatus& status) const;
  // By scorer: observed over predicted. Empty if that is not known.
  std::map<std::string, double> GainRatios(Time now) const;
  // Null unless this node leads.
  Learner* learner() { return learner_ ? &*learner_ : nullptr; }
  Outbox& outbox() { return outbox_; }
  bool Fitting() const { return learner_ && learner_->Busy(); }
  // Only then can it be destroyed without waiting for a round, or being called back by the store.
  bool Idle() const { return !Fitting() && store_free_at_ != kNever; }

 private:
  bool Guided(Time now) const;
  void Load();
  // Returns whether answers may still come.
  bool AskColleagues(Time now);
  void Publish(wire::Model model);
  // The newest stored model of that origin, or null.
  const wire::Model* Stored(uint64_t origin) const;
  void TakeUp(const wire::Model& model);

  MeshRole& mesh_;
  Store* store_;
  std::launch launch_;
  PipelinePtr pipeline_;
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
  // The store may have models that `stored_` lacks, or that a read under way will lack.
  bool stale_ = false;
};

}  // namespace tariff
