#pragma once

#include <memory>
#include <span>
#include <string_view>

#include "absl/status/status.h"
#include "tariff/economy/catalog.h"
#include "tariff/v1/ranking.pb.h"

namespace tariff {

// Predicts what each depth gains and costs. A gateway calls it once a request, and from one thread.
class ValueModel {
 public:
  virtual ~ValueModel() = default;

  // Called before the first estimate and whenever the policy may have changed. If it throws, the model is not
  // asked until a later call succeeds.
  virtual void Adopt(const Catalog& catalog) = 0;

  // Writes the expected quality of each depth, and the microseconds that an item takes in each scorer
  // at speed 1. `quality` arrives as NaN and `item_cost_us` as the policy's figures; a depth left at NaN
  // gets the policy's mean gain, and the baseline its quality, so a model may estimate only costs.
  // InvalidArgument goes back to the caller as a malformed request. After any other error, a throw or
  // nonsense, the request is served at a depth that ignores its value.
  virtual absl::Status Estimate(const v1::RankRequest& request, std::span<float> quality,
                                std::span<float> item_cost_us) = 0;

  // Asked after each Adopt. A model that says no gets requests without their payloads, which spares the
  // gateway a copy of each.
  virtual bool ReadsPayload() const { return true; }

  // This model is asked only about the product `default`. For each other product, the gateway asks once for a
  // model of its own. With none, that product's requests get the policy's figures, and what is learned.
  virtual std::unique_ptr<ValueModel> ForProduct(std::string_view /*name*/) { return nullptr; }

  // A busy gateway starts more threads, and asks for a model for each, which runs at the same time as this
  // one. With none, the gateway stays on one core.
  virtual std::unique_ptr<ValueModel> ForThread() { return nullptr; }
};

}  // namespace tariff
