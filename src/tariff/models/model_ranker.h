#pragma once

#include <memory>

#include "tariff/host/ranker.h"
#include "tariff/models/shelf.h"
#include "tariff/models/turns.h"

namespace tariff::models {

// Ranks a request's candidates by the models of a shelf. A request keeps the versions that it began with.
class ModelRanker final : public Ranker {
 public:
  // The manifest's top-level scorers are of `product`.
  explicit ModelRanker(std::shared_ptr<const Shelf> shelf, std::string_view product = kDefaultProduct)
      : shelf_(std::move(shelf)), product_(product) {}

  std::vector<std::string> Scorers() const override;
  bool Resumes() const noexcept override { return true; }
  uint64_t Revision() const noexcept override { return shelf_->revision(); }
  absl::StatusOr<std::unique_ptr<Ranking>> Begin(const v1::RankRequest& request,
                                                 const Catalog& catalog) override;
  int BatchItems() const override { return kMostBatchItems; }
  void ScoreTogether(std::span<Slice> slices) override;

 private:
  std::shared_ptr<const Shelf> shelf_;
  std::string product_;
  ServerTurns turns_;
};

}  // namespace tariff::models
