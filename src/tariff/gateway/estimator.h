#pragma once

#include <algorithm>
#include <cstring>
#include <span>
#include <vector>

#include "absl/status/status.h"
#include "tariff/cost/source_means.h"
#include "tariff/economy/value_model.h"
#include "tariff/gateway/experiments.h"
#include "tariff/gateway/observer.h"
#include "tariff/gateway/split.h"
#include "tariff/learn/model.h"

namespace tariff {

// Checks a request of one product, and gives it its one estimate. That starts as the caller's, or the value
// model's, or, with neither or with nonsense, one that ignores the request. The learned model then corrects
// or replaces it.
class Estimator {
 public:
  // For metrics.
  struct Counts {
    uint64_t unknown_names = 0;
    uint64_t unchanged_gains = 0;
    uint64_t unchanged_costs = 0;
    uint64_t explored = 0;
    uint64_t dropped_samples = 0;
  };

  // `model` may be null.
  explicit Estimator(ValueModel* model, uint64_t seed = 0, ProductId product = IdOfProduct(kDefaultProduct))
      : product_(product),
        model_(model),
        observer_(Random::Mix(seed)),
        experiments_(Random::Mix(seed + Random::kGolden)),
        split_(Random::Mix(seed + 2 * Random::kGolden)) {}

  // The snapshot has its product. `region` is the gateway's.
  void Adopt(const SnapshotPtr& snapshot, std::string_view region = {});
  // Fills in the estimate of `work.request`. Its study says which arm it is in, and which step it counts
  // for. An error says why the request is malformed.
  absl::Status Estimate(frame::Work& work, std::string_view caller = {});
  // Whether the model failed on the work that was last estimated. Without a model, or with one that leaves
  // the qualities alone, blind work is no fault.
  bool FellBack(const frame::Work& work) const { return model_ != nullptr && work.bid.blind && !left_alone_; }
  // Learns from the final answer to `work`, and completes it.
  // `likely` is the depth that it probably names.
  void OnAnswer(const frame::Work& work, frame::Answer& answer, uint32_t likely = kBaseline) {
    experiments_.OnAnswer(work, answer, likely);
    if (!IsPlain(work, answer)) Study(work, answer);
  }
  // Completes a provisional answer, since the caller may have to make do with it.
  void OnBaseline(const frame::Work& work, frame::Answer& answer) {
    if (!IsPlain(work, answer)) Complete(work, answer);
  }
  // The origin of the learned model that it holds.
  uint64_t model() const { return observer_.model().origin(); }
  Observer& observer() { return observer_; }
  Split& split() { return split_; }

  void OnGuidance(Time now, wire::Guidance guidance);
  // A few times a second.
  void Tick(Time now) { means_.Tick(now); }
  void AddTo(Counts& counts) const;

 private:
  // Counts the supplied estimates that equal the one before. A model that has gone constant is right on
  // average, so no ratio of observed to predicted shows it.
  struct Repeats {
    void Add(std::span<const float> estimate) {
      count += estimate.size() == size && std::equal(estimate.begin(), estimate.end(), last.begin()) ? 1 : 0;
      size = estimate.size();
      std::memcpy(last.data(), estimate.data(), estimate.size_bytes());
    }

    uint64_t count = 0;
    size_t size = 0;
    ByDepth last{};
  };

  // Whether there is nothing to learn from the answer, and nothing to add to it.
  static bool IsPlain(const frame::Work& work, const frame::Answer& answer) {
    return !work.bid.study && !work.request.receipt && !answer.tail;
  }
  void Study(const frame::Work& work, frame::Answer& answer);
  void Complete(const frame::Work& work, frame::Answer& answer);
  const Catalog& catalog() const { return pipeline_->catalog(); }
  std::span<float> item_costs() { return {item_cost_us_.data(), no_costs_.size()}; }
  absl::Status TakeCallers(std::string_view caller, frame::Work& work);
  absl::Status ReadCallers(const v1::Estimate& estimate, frame::Work& work);
  absl::Status AskModel(frame::Request& request);
  // False if the figures are nonsense.
  bool Write(frame::Work& work, bool from_caller);
  // For qualities that leave some depths out.
  bool WriteGaps(bool from_caller, float* gain) const;
  void FillBlind(frame::Work& work) const;
  // Applies the learned model, and any experiment. A `sound` estimate that is blind has only costs.
  void Refine(frame::Work& work, float own_value, bool sound);
  // For a request that is measured, or wants a receipt.
  void KeepSupplied(bool supplied, wire::Study& study);
  // Under a rollout, in place of the experiments alone: keeps the request to its arm.
  void AssignInArm(frame::Work& work);
  void LayOutModel();

  ProductId product_;
  ValueModel* model_;
  // It has adopted this pipeline. Otherwise it may still write by the positions of an older one.
  bool model_ready_ = false;
  bool reads_payload_ = true;
  SnapshotPtr snapshot_;
  PipelinePtr pipeline_;
  // The last that a caller sent.
  v1::Estimate estimate_;
  std::vector<float> quality_;
  ByScorer item_cost_us_{};
  // The policy's.
  ByScorer stated_cost_us_{};
  // So that a bid gets its lists in a few fixed steps, where resizing them would loop.
  ByDepthList no_gains_;
  ByScorerList no_costs_;
  // The depths that the request in hand may be served at.
  DepthSet offered_ = 0;
  SourceMeans::Scorers stated_;
  bool left_alone_ = false;
  bool weighs_surfaces_ = false;
  float mean_value_ = 0;
  float valued_ = 0;
  std::vector<float> guess_;

  SourceMeans means_;
  Observer observer_;
  Experiments experiments_;
  Split split_;
  LearnedModel learned_;
  Repeats gain_repeats_;
  Repeats cost_repeats_;
  uint64_t unknown_names_ = 0;
};

}  // namespace tariff
