#pragma once

#include <array>
#include <optional>
#include <span>
#include <vector>

#include "absl/status/status.h"
#include "tariff/economy/catalog.h"
#include "tariff/frame/types.h"
#include "tariff/learn/terms.h"

namespace tariff {

using ByDepth = std::array<float, kMaxDepths>;
using ByScorer = std::array<float, kMaxScorers>;

// Whether a model from a socket or the store is whole, finite and within the limits.
absl::Status CheckModel(const wire::Model& model);

// What each scorer adds to `gains` on the way to `depth`.
ByScorer StepsTo(const Catalog& catalog, absl::Span<const float> gains, int depth);

// The model under this catalog's names, where it predicts what a LearnedModel makes of the original.
wire::Model CarriedOver(const wire::Model& model, const Catalog& catalog);

inline const wire::Model::Head& HeadOf(const wire::Model& model, bool supplied) {
  return supplied ? model.supplied() : model.blind();
}
inline wire::Model::Head& MutableHeadOf(wire::Model& model, bool supplied) {
  return supplied ? *model.mutable_supplied() : *model.mutable_blind();
}

// A learned model, laid out for one catalog. Outputs are matched by name, so a model outlives a change of the
// depths: one that it does not know gains what its parent does, plus the supplied or stated step.
class LearnedModel {
 public:
  // Changes nothing.
  LearnedModel() = default;
  // `model` has passed CheckModel.
  LearnedModel(const wire::Model& model, const Catalog& catalog);

  bool HasGains(bool supplied) const { return heads_[supplied].gain.has_value(); }
  // Whether Apply would change anything.
  bool Changes(bool supplied) const { return HasGains(supplied) || heads_[supplied].cost.has_value(); }
  // Corrects a `supplied` estimate, or replaces a blind one's gains. `catalog` is the constructor's.
  void Apply(const Catalog& catalog, const frame::Request& request, float value, bool supplied,
             std::span<float> gains, std::span<float> item_cost_us) const;

  // What it expects the sample's depth to gain. Without a model, that is the supplied or the stated gain.
  float Gain(const Catalog& catalog, const wire::Sample& sample) const;
  // The same by scorer, for a sample with a supplied estimate.
  ByScorer Steps(const Catalog& catalog, const wire::Sample& sample) const;
  ByScorer LogCostRatios(const wire::Sample& sample) const;

 private:
  struct Table {
    Table(const wire::Function& function, int count);

    template <class Subject>
    void Evaluate(const Subject& subject, float value, std::span<float> out) const;

    std::vector<wire::Function::Input> inputs;
    // By term: places in the list of 1 and the inputs' polynomials.
    std::vector<std::array<uint8_t, kMaxDegree>> factors;
    std::vector<float> weights;  // [term][output]
    int outputs;
  };
  struct Head {
    std::optional<Table> gain;
    std::optional<Table> cost;
    ByScorer ratios{};
  };

  std::array<Head, 2> heads_;  // blind, supplied
};

}  // namespace tariff
