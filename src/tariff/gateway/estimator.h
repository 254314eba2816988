#pragma once

#include "absl/status/status.h"
#include "tariff/economy/value_model.h"
#include "tariff/policy/snapshot.h"
#include "tariff/wire/link.pb.h"

namespace tariff {

// Checks a request and gives it its one estimate: the caller's, the value model's, or, if the model fails
// or talks nonsense, one that ignores the request.
class Estimator {
 public:
  // `model` may be null.
  explicit Estimator(ValueModel* model) : model_(model) {}

  void Adopt(const SnapshotPtr& snapshot);
  // Fills in the estimate of `work.request()`. An error says why the request is malformed.
  absl::Status Estimate(wire::Work& work);
  // Whether the model failed on that work. Without a model, blind work is no fault.
  bool FellBack(const wire::Work& work) const { return model_ != nullptr && work.blind(); }

 private:
  absl::Status ReadCallers(const v1::Estimate& estimate);
  // False if the figures are nonsense.
  bool Write(wire::Work& work, bool from_caller);

  ValueModel* model_;
  SnapshotPtr snapshot_;
  std::vector<float> quality_;
  std::vector<float> item_cost_us_;
  float mean_value_ = 0;
  float valued_ = 0;
};

}  // namespace tariff
