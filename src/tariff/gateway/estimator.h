#pragma once

#include "absl/status/status.h"
#include "tariff/economy/value_model.h"
#include "tariff/learn/mean_gains.h"
#include "tariff/mesh/mesh_role.h"

namespace tariff {

// Checks a request and gives it its one estimate: the caller's, the value model's, or, if the model fails
// or talks nonsense, one that ignores the request.
class Estimator {
 public:
  // `model` may be null.
  explicit Estimator(ValueModel* model, uint64_t /*seed*/ = 0) : model_(model) {}

  void Adopt(const SnapshotPtr& snapshot);
  // Fills in the estimate of `work.request()`. An error says why the request is malformed.
  absl::Status Estimate(wire::Work& work);
  // Whether the model failed on that work. Without a model, blind work is no fault.
  bool FellBack(const wire::Work& work) const { return model_ != nullptr && work.blind(); }
  // Completes the final answer to `work`, just before it goes to the caller.
  void OnAnswer(const wire::Work& work, v1::Answer& answer);
  v1::Reported Report(const v1::Outcomes& report);

  // Takes a message's `learning`.
  void OnLearning(Time /*now*/, const Peer& /*from*/, const std::string& /*bytes*/) {}
  // A few times a second.
  void Tick(Time now, MeshRole& mesh);
  void Collect(MetricSink& sink) const;

 private:
  absl::Status ReadCallers(const v1::Estimate& estimate, wire::Work& work);
  void FillBlind(wire::Work& work) const;
  // False if the figures are nonsense.
  bool Write(wire::Work& work, bool from_caller);

  ValueModel* model_;
  SnapshotPtr snapshot_;
  std::vector<float> quality_;
  std::vector<float> item_cost_us_;
  float mean_value_ = 0;
  float valued_ = 0;
  MeanGains supplied_;
  std::vector<float> guess_;
  Time ticked_at_ = kNever;
  uint64_t unknown_names_ = 0;
};

}  // namespace tariff
