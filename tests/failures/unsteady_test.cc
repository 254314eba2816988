// One machine of several that stands still for 5 to 65 ms at a time.
#include "failures/trial.h"

namespace tariff::lab {
namespace {

TEST(UnsteadyMachine, ItsGatewayIsLeftAndItsCellGetsPlentyButNotTheDearestRequests) {
  Trial trial(Script(
      10s, R"(
      cell_hosts = 12
      min_entry_routers = 4
      regions.east = { hosts = { gen2 = 48 }, rate = 2400 })",
      R"({ at_s = 1, do = "stall", role = "machine", fraction = 0.25, length_ms = [5, 65], share = 0.25 })"));
  trial.FinishAndCheck();
  EXPECT_LT(trial.Metric(trial.Find(Kind::kGateway), "tariff_gateway_answers_total"),
            0.12 * trial.Figure("requests"));
  // Of all requests and of the dearest twentieth: how many there were, and how many that cell answered.
  std::array<double, 2> requests{};
  std::array<double, 2> there{};
  for (const RecordRow& row : trial.records()) {
    for (int dear = 0; row.request.due > 3s && dear <= (row.request.value > 7 ? 1 : 0); ++dear) {
      ++requests[dear];
      there[dear] += row.host.number < 12 ? 1 : 0;
    }
  }
  EXPECT_GT(there[0] / requests[0], 0.12);
  EXPECT_LT(there[1] / requests[1], 0.05);
}

TEST(UnsteadyHost, TheOnlyAcceleratorGetsTheDearestRequestsBackAsSoonAsItAnswers) {
  Trial trial(Script(5s, R"(
      deadline_ms = 60
      classes.card = { lanes = 2, speed = { light = 7, medium = 12, large = 20, rerank = 22 } }
      classes.cpu = { lanes = 4, speed = { light = 1, medium = 1, large = 1, rerank = 1 } }
      regions.east = { hosts = { card = 1, cpu = 2 }, rate = 1000 })",
                     R"({ at_s = 1.7, for_s = 0.2, do = "pause", class = "card" })"));
  trial.FinishAndCheck();
  EXPECT_GT(trial.Figure("share_of_optimum"), 0.98);
}

}  // namespace
}  // namespace tariff::lab
