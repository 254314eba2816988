#include "tariff/models/warm_up.h"

#include <gtest/gtest.h>

namespace tariff::models {
namespace {

// Takes items of [1, ?] and a history of [1, ?], and fails a few calls in a row.
struct Faltering final : Model {
  const Signature& signature() const override { return ports; }
  absl::StatusOr<Tensor> Run(std::vector<Tensor> inputs, const std::string& /*output*/,
                             Time /*due*/) override {
    if (++calls >= first_failure && failures-- > 0) return absl::InternalError("out of device memory");
    return inputs.front();
  }

  int calls = 0;
  int first_failure = 0;
  int failures = 0;
  Signature ports{{{"x", Element::kFloat, {1, -1}}, {"history", Element::kFloat, {1, -1}}},
                  {{"y", Element::kFloat, {1, -1}}}};
};

TEST(WarmUp, NoPassingFaultOfAServerDecidesALayout) {
  ScorerSpec spec;
  spec.server = "127.0.0.1:1";
  spec.listwise = true;
  const Dims list = {{Axis::kBatch}, {Axis::kItems}};
  spec.dims = {{"x", list}, {"history", {{Axis::kBatch}, {Axis::kLength}}}, {"y", list}};
  const auto sound = std::make_shared<Faltering>();
  ASSERT_TRUE(WarmUp(spec, sound).ok());
  for (const int failures : {1, 5}) {
    for (int call = 1; call <= sound->calls; ++call) {
      const auto model = std::make_shared<Faltering>();
      model->first_failure = call;
      model->failures = failures;
      const absl::StatusOr<Checked> checked = WarmUp(spec, model);
      EXPECT_TRUE(!checked.ok() || (checked->mapping.inputs()[0].dims[1].axis == Axis::kItems &&
                                    !checked->mapping.inputs()[1].per_item))
          << failures << " from call " << call;
    }
  }
}

}  // namespace
}  // namespace tariff::models
