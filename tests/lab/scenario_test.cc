#include "lab/scenario.h"

#include <gmock/gmock.h>

#include "absl/strings/str_replace.h"
#include "lab/random_faults.h"
#include "lab/small_scenario.h"

namespace tariff::lab {
namespace {

using namespace std::chrono_literals;
using ::testing::FieldsAre;
using ::testing::HasSubstr;
using ::testing::Optional;

std::string ErrorOf(const std::string& text) {
  return std::string(ParseScenario(text, "s.toml").status().message());
}

TEST(Scenario, KeepsTheFilesOrderAndFillsDefaults) {
  const Scenario scenario = Small("host_budget = 0.8");
  EXPECT_EQ(scenario.FindRegion("west"), 0);
  EXPECT_EQ(scenario.FindRegion("north"), 2);
  EXPECT_EQ(scenario.RoundTrip(1, 0), 60ms);
  EXPECT_EQ(scenario.deadline, 180ms);
  EXPECT_EQ(scenario.regions[1].budget, 0.8);
  EXPECT_EQ(scenario.Lanes(std::nullopt), 30);
  EXPECT_EQ(scenario.regions[1].RateAt(15), 500);
  EXPECT_EQ(scenario.regions[1].RateAt(30), 200);
}

TEST(Scenario, IgnoresByteOrderMarksAndCarriageReturns) {
  const std::string saved = "\xEF\xBB\xBF" + absl::StrReplaceAll(SmallText(), {{"\n", "\r\n\r\n"}});
  EXPECT_EQ(FormatScenario(ParseScenario(saved).value()), FormatScenario(Small()));
}

TEST(Scenario, ErrorsNameTheLineAndTheCause) {
  EXPECT_THAT(ErrorOf(SmallText("host_budget = 2")),
              HasSubstr("s.toml:3: host_budget must be a number above 0"));
  EXPECT_THAT(ErrorOf(SmallText("zipf = nan")), HasSubstr("s.toml:3: zipf must be"));
  EXPECT_THAT(ErrorOf(SmallText("dedline_ms = 2")), HasSubstr("s.toml:3: unknown key `dedline_ms`"));
  EXPECT_THAT(ErrorOf(SmallText("zipf = = 1")), HasSubstr("s.toml:3: "));
  EXPECT_THAT(ErrorOf(SmallText("disabled = ['light']")), HasSubstr("one of: medium, large, rerank"));
  EXPECT_THAT(ErrorOf(SmallText("", "{at_s = 1, do = 'kill', region = 'mars'}")),
              HasSubstr("s.toml:4: region must be one of: west, east, north"));
  EXPECT_THAT(ErrorOf(SmallText("", "{at_s = 1, do = 'isolate'}")), HasSubstr("needs `from`"));
  EXPECT_THAT(ErrorOf(SmallText("", "{at_s = 40, do = 'pause'}")), HasSubstr("less than duration_s"));
  EXPECT_THAT(ErrorOf(SmallText("", "{at_s = 1, do = 'budget', value = 1, for_s = 1}")),
              HasSubstr("`for_s`"));
  EXPECT_THAT(ErrorOf(absl::StrReplaceAll(SmallText(), {{", north = 30", ""}})),
              HasSubstr("no rtt_ms between west and north"));
  EXPECT_THAT(ErrorOf(absl::StrReplaceAll(SmallText(), {{"regions.north", "regions.'../x'"}})),
              HasSubstr("a name has"));
  EXPECT_THAT(ErrorOf(""), HasSubstr("needs `seed`"));
}

TEST(Scenario, KeepsCallsPayloadsAndWhatIsKnownOfValues) {
  const Scenario gpus = ParseScenario(FormatScenario(PublicScenario("accelerators"))).value();
  EXPECT_EQ(gpus.payload_bytes, 8000);
  EXPECT_EQ(gpus.classes[0].batch_items, 0);
  EXPECT_EQ(gpus.classes[1].call_us, 2000);
  EXPECT_EQ(gpus.classes[1].batch_items, 16384);
  const Scenario cold = ParseScenario(FormatScenario(PublicScenario("cold_start"))).value();
  EXPECT_EQ(cold.value_model, Scenario::ValueModel::kNone);
  EXPECT_THAT(cold.outcomes, Optional(FieldsAre(0.2, 2s, 1)));
  EXPECT_EQ(ParseScenario(FormatScenario(PublicScenario("noisy_model")))->estimate_noise, 0.5);

  EXPECT_THAT(ErrorOf(SmallText("outcomes = { share = 0.5 }")), HasSubstr("outcomes needs `delay_s`"));
  EXPECT_THAT(ErrorOf(SmallText("value_model = 'good'")), HasSubstr("one of: exact, none"));
  EXPECT_THAT(ErrorOf(absl::StrReplaceAll(FormatScenario(gpus), {{"16384", "60000"}})),
              HasSubstr("takes 92 ms on gpu"));
}

TEST(Scenario, PublicOnesWithRandomFaultsSurviveBeingWritten) {
  uint64_t seed = 0;
  for (const auto& file : std::filesystem::directory_iterator(TARIFF_SOURCE_DIR "/scenarios")) {
    if (file.path().extension() != ".toml") continue;
    Scenario scenario = ReadScenario(file.path()).value();
    AddRandomFaults(scenario, ++seed);
    AddRandomChurn(scenario, seed);
    const absl::StatusOr<Scenario> again = ParseScenario(FormatScenario(scenario));
    ASSERT_TRUE(again.ok()) << again.status();
    EXPECT_EQ(FormatScenario(*again), FormatScenario(scenario));
    EXPECT_EQ(again->events.back().at, scenario.events.back().at);
  }
  EXPECT_GE(seed, 9);
}

TEST(RandomFaults, AreValidAndOverBeforeTheEnd) {
  for (uint64_t seed = 0; seed < 300; ++seed) {
    Scenario scenario = Small();
    AddRandomFaults(scenario, seed);
    AddRandomPressure(scenario, seed);
    AddRandomChurn(scenario, seed);
    ASSERT_TRUE(ParseScenario(FormatScenario(scenario)).ok()) << seed;
    for (const Event& event : scenario.events) EXPECT_LE(event.HasVictims() ? event.end : event.at, 30s);
  }
}

TEST(RandomFaults, AboutOneRunInFourLeavesSomeInPlaceUntilTheTrafficEnds) {
  int lasting = 0;
  for (uint64_t seed = 0; seed < 300; ++seed) {
    Scenario scenario = Small();
    AddRandomFaults(scenario, seed);
    LeaveFaultsInPlace(scenario, seed);
    ASSERT_TRUE(ParseScenario(FormatScenario(scenario)).ok()) << seed;
    lasting += std::ranges::any_of(scenario.events, [&](const Event& event) {
      return event.IsFault() && event.ActiveAt(scenario.duration - 10ms);
    });
  }
  EXPECT_NEAR(lasting, 70, 25);
}

}  // namespace
}  // namespace tariff::lab
