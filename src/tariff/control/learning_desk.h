#pragma once

#include <future>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "tariff/control/product_desk.h"

namespace tariff {

// A coordinator's part in learning: a desk for each product, and what they share. One round runs at a time,
// and the product that has waited longest goes first.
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
  // The store's models have changed behind the planner's back.
  void Reload();
  // The number of the product's newest model that it has, which a store has held.
  uint64_t ModelNumber(std::string_view product) const;
  // That of `status.product()`.
  void Describe(Time now, wire::FleetStatus& status) const;
  // As in ProductDesk.
  std::map<std::string, double> GainRatios(Time now, std::string_view product) const;

 private:
  // Follows the mesh's version.
  void Follow();
  // Lets go of the desks of former products, and holds the outboxes to their memory.
  void Tidy();
  void Lead(Time now, bool reaches_store);
  ProductDesk* Find(std::string_view product) const;

  MeshRole& mesh_;
  Store* store_ = nullptr;
  std::string name_;
  std::launch launch_{};
  SnapshotPtr followed_;
  ByProduct<std::unique_ptr<ProductDesk>> by_product_;
  std::vector<ProductDesk*> desks_;
  // Of products that have gone, until they are idle.
  std::vector<std::unique_ptr<ProductDesk>> former_;
};

}  // namespace tariff
