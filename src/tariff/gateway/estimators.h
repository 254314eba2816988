#pragma once

#include <memory>
#include <string>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "tariff/gateway/estimator.h"

namespace tariff {

// A gateway's estimators, one for each product. Each has its own value model, samples, guidance and learned
// model, so an edit of one product drops nothing of another's.
class Estimators {
 public:
  // `model` is that of `default`, and makes the others'. It may be null.
  Estimators(ValueModel* model, uint64_t seed) : model_(model), seed_(seed) {}

  // `region` is the gateway's.
  void Adopt(const SnapshotPtr& snapshot, std::string_view region = {});
  // The last snapshot has the product.
  Estimator& Of(ProductId product) { return products_.Find(product)->estimator; }
  // The origin of the learned model that it holds for the product, or 0.
  uint64_t ModelOf(ProductId product) const;
  // Completes an answer for its caller, and learns from a final one. The product may have gone.
  void OnAnswer(ProductId product, const frame::Work& work, frame::Answer& answer, bool provisional,
                uint32_t likely) {
    if (work.bid.study->candidate()) Unmark(answer);
    Product* found = products_.Find(product);
    if (found == nullptr) return answer.tail.Edit().clear_measured();
    provisional ? found->estimator.OnBaseline(work, answer) : found->estimator.OnAnswer(work, answer, likely);
  }
  // For work that a rollout counts, after OnAnswer.
  void OnCounted(ProductId product, const Split::Ticket& ticket, const frame::Work& work,
                 const frame::Outcome& outcome, Split::Taken taken);
  // An empty ticket, unless the product has a rollout under way.
  Split::Ticket Enrol(const Pipeline& pipeline, const frame::Call& call);
  void OnCallersRefusals(const v1::OwnRefusals& refusals);
  // For callers, with the draws as they are at this gateway.
  v1::Deadlines Deadlines();
  void FlushArms(Time now, wire::GatewayReport& report);
  // One report may hold the outcomes of any products.
  v1::Reported Report(const v1::Outcomes& report);

  // Takes a message's `learning`.
  void OnLearning(Time now, const Peer& from, const std::string& bytes);
  // A few times a second.
  void Tick(Time now, MeshRole& mesh);
  void Collect(MetricSink& sink) const;

 private:
  struct Product {
    // Null for `default`.
    std::unique_ptr<ValueModel> model;
    Estimator estimator;
  };

  static void Unmark(frame::Answer& answer);
  Product Make(const Pipeline& pipeline);
  absl::Status Report(const v1::Outcomes::Outcome& outcome);

  ValueModel* model_;
  uint64_t seed_;
  SnapshotPtr snapshot_;
  ByProduct<Product> products_;
  absl::flat_hash_map<uint64_t, ProductId> by_receipt_layout_;
  // Of the products that have gone, so that no counter falls.
  Estimator::Counts former_;
  uint64_t accepted_ = 0;
  uint64_t rejected_ = 0;
};

}  // namespace tariff
