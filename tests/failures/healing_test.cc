// Links that are cut for a moment, or that lose packets.
#include "absl/strings/str_cat.h"
#include "failures/trial.h"

namespace tariff::lab {
namespace {

Scenario CutFor(Duration length) {
  return Script(6s, kOneRegion,
                absl::StrCat(R"({ at_s = 3, do = "isolate", from = "everyone", role = "router", for_s = )",
                             Seconds(length), " }"));
}

// The links stay open, and TCP has backed off by the time the cut ends.
TEST(ShortCut, StopsRefusingWhenItHasHealed) {
  Trial trial(CutFor(700ms));
  trial.run().Finish();
  EXPECT_EQ(trial.Unanswered(3750ms), 0);
}

TEST(ShortCut, OfAnyLengthIsOverWithinAQuarterOfASecondAndDepthReturns) {
  for (Duration length = 250ms; length <= 1000ms; length += 250ms) {
    SCOPED_TRACE(Seconds(length));
    Trial trial(CutFor(length));
    trial.run().Finish();
    EXPECT_EQ(trial.Unanswered(3250ms + length), 0);
    EXPECT_GT(trial.Lift(5s, 6s), 0.8 * trial.Lift(2s, 3s));
  }
}

TEST(PacketLoss, IsNotTakenForAShortageOfProcessorTime) {
  Trial trial(Script(6s, kOneRegion,
                     R"({ at_s = 2, do = "isolate", from = "everyone", role = "router", loss = 0.03 })"));
  for (Duration at = 2s; at < 6s; at += 250ms) {
    trial.run().RunUntil(at);
    EXPECT_LT(trial.Metric(Kind::kGateway, "tariff_gateway_pressure"), 0.5) << Seconds(at);
  }
}

}  // namespace
}  // namespace tariff::lab
