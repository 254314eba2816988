// What `--wait` says of a rollback of the learned model.
#include "failures/trial.h"
#include "tariff/admin/text.h"

namespace tariff::lab {
namespace {

TEST(ModelRollback, IsInForceOnlyOnceGatewaysHaveTheModel) {
  Trial trial(Script(30s,
                     "value_model = 'none'\noutcomes = { share = 1, delay_s = 1, noise = 0.2 }\n" +
                         std::string(kThreeRegions),
                     ""));
  trial.run().RunUntil(10s);
  int early = 0;
  for (const uint64_t model : {1, 0, 1, 0, 1, 0}) {
    wire::AdminRequest request;
    request.mutable_change()->mutable_freeze()->set_model(model);
    std::optional<Version> stored;
    trial.run().Ask(request, [&](Time, const wire::AdminResponse& response) {
      stored = Version{response.changed().version()};
    });
    const auto end = trial.run().now() + 3s;
    while (!stored || !DescribeLacking(trial.Status(), *stored).empty()) {
      ASSERT_LT(trial.run().now(), end);
      trial.run().RunUntil(trial.run().now() + 20ms);
    }
    for (const int region : {kEast, kWest}) {
      const double held = trial.Metric(trial.Find(Kind::kGateway, 0, region), "tariff_gateway_model");
      if (held != static_cast<double>(model)) ++early;
    }
    trial.run().RunUntil(end);
  }
  EXPECT_EQ(early, 0);
}

}  // namespace
}  // namespace tariff::lab
