// How staged changes end on many seeds. TARIFF_SEEDS sets how many; journal/staged-changes.md has the
// figures.
#include <cstdlib>
#include <iostream>

#include "absl/strings/numbers.h"
#include "stage/staged_fleet.h"
#include "tariff/admin/stage_text.h"

namespace tariff::lab {
namespace {

struct SweptChange {
  std::string name;
  PolicyEdit edit;
  // How it must not end. A change near a limit may rightly go either way.
  wire::Rollout::Step wrong;
};
void PrintTo(const SweptChange& change, std::ostream* out) { *out << change.name; }

class StagingSweep : public testing::TestWithParam<SweptChange> {};

TEST_P(StagingSweep, EndsAsItShould) {
  uint64_t seeds = 1;
  if (const char* wanted = std::getenv("TARIFF_SEEDS")) {
    ASSERT_TRUE(absl::SimpleAtoi(wanted, &seeds));
  }
  uint64_t wrong = 0;
  for (uint64_t seed = 1; seed <= seeds; ++seed) {
    Scenario scenario = Script(180s, kThreeRegions);
    scenario.seed = 1000 + seed;
    StagedFleet fleet(scenario);
    fleet.Stage(GetParam().edit, StagedFleet::Terms(20));
    const bool passed_first = fleet.Await(wire::Rollout::REGION).step() == wire::Rollout::REGION;
    const wire::Rollout ended = fleet.Await();
    wrong += ended.step() == GetParam().wrong || IsUnderWay(ended) ? 1 : 0;
    std::cout << GetParam().name << " " << wire::Rollout::Step_Name(ended.step()) << " "
              << Seconds(fleet.run().now() - 5s) << " s, step " << (passed_first ? 2 : 1) << ": "
              << ended.cause() << std::endl;
    if (IsUnderWay(ended)) std::cout << FormatRollouts(fleet.Status());
  }
  EXPECT_LE(wrong, seeds / 20);
}

INSTANTIATE_TEST_SUITE_P(
    Changes, StagingSweep,
    testing::Values(SweptChange{"Deadline179", SetDeadline(179), wire::Rollout::ROLLED_BACK},
                    SweptChange{"Deadline3", SetDeadline(3), wire::Rollout::PROMOTED},
                    SweptChange{"Deadline40", SetDeadline(40), wire::Rollout::PROMOTED},
                    SweptChange{"NoRerank", SetDisabled({"rerank"}), wire::Rollout::ABORTED},
                    SweptChange{"OnlyLight", SetDisabled({"medium", "large"}), wire::Rollout::PROMOTED}),
    [](const auto& swept) { return swept.param.name; });

}  // namespace
}  // namespace tariff::lab
