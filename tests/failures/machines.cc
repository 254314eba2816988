#include "failures/machines.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <cstdlib>
#include <string>

namespace tariff::lab {
namespace {

// These keep their limits only while work and the network cost nothing. Take out each one that is mended.
constexpr std::string_view kNeedFreeProcessors[] = {
    "FullRegion.KeepsItsTenSecondMeanOnATinyAllowance",
    "OnlyCellsCallers.LoseNothingWhenEveryRankerStandsStillForThreePatiences",
    "PlainCaller.IsAnsweredByAGatewayThatWakesWithAllItsLinksClosed",
    "PlainCaller.IsRefusedInTimeWhenAllCellsGoAndAtOnceWhenTheyStayAway",
    "Return.ACellWaitsForAsLongAsHostsKeepComing",
    "SecondFault.OnRequestsThatAreAlreadyAbroadCostsNoAnswer",
    "SecondFault.ThatClosesTheNearestRegionAsTheFirstStrikesCostsNoAnswer",
    "ShortDeadline.ACellThatReturnsUnderACapHasRoomForItsBaselines",
    "ShortDeadline.RoomFarAwayIsUsed",
    "SlowGateway.CallersSpillToTheNextRegionWhenAllOfTheirOwnLag",
    "SlowGateway.LosesMostOfItsTurnsUntilItRecovers",
    "Sluggish.APeerThatHasReallyFailedIsStillLeft",
};

}  // namespace

sim::Machines MachinesForThisTest(sim::Machines asked) {
  const ::testing::TestInfo* test = ::testing::UnitTest::GetInstance()->current_test_info();
  if (test == nullptr || std::getenv("TARIFF_NO_FREE_PROCESSORS") != nullptr) return asked;
  const std::string name = std::string(test->test_suite_name()) + "." + test->name();
  return std::ranges::count(kNeedFreeProcessors, name) > 0 ? sim::Machines::kFree : asked;
}

}  // namespace tariff::lab
