#pragma once

#include <memory>

#include "tariff/host/ranker.h"
#include "tariff/models/shelf.h"
#include "tariff/models/turns.h"

namespace tariff::models {

// Ranks a request's candidates by the models of a shelf. A request keeps the versions that it began with.
class ModelRanker final : public Ranker {
 public:
  explicit ModelRanker(std::shared_ptr<const Shelf> shelf) : shelf_(std::move(shelf)) {}

  std::vector<std::string> Scorers() const override;
  uint64_t Revision() const noexcept override { return shelf_->revision(); }
  absl::StatusOr<std::unique_ptr<Ranking>> Begin(const v1::RankRequest& request,
                                                 const Catalog& catalog) override;
  int BatchItems() const override { return kMostBatchItems; }
  void ScoreTogether(std::span<Slice> slices) override;

 private:
  std::shared_ptr<const Shelf> shelf_;
  ServerTurns turns_;
};

}  // namespace tariff::models
