#include "failures/trial.h"

namespace tariff::lab {
namespace {

// That is five times what the manual allows.
TEST(ManyGateways, HundredsForOneCellCostNoAnswer) {
  Trial trial(Script(3s, "min_entry_routers = 500\n" + std::string(kOneRegion)));
  trial.run().Finish();
  EXPECT_EQ(trial.Unanswered(2s), 0);
}

}  // namespace
}  // namespace tariff::lab
