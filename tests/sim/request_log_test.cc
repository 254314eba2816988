#include "lab/whatif/request_log.h"

#include <gmock/gmock.h>

#include <map>
#include <set>

#include "absl/strings/str_replace.h"
#include "fmt/format.h"
#include "lab/whatif/chart.h"
#include "lab/whatif/subject.h"

namespace tariff::lab::whatif {
namespace {

using namespace std::chrono_literals;
using ::testing::HasSubstr;

// Twenty requests, a tenth of a second apart.
std::string CleanLog() {
  std::string text = "time_ms,origin,value,history\n";
  for (int row = 0; row < 20; ++row)
    text += fmt::format("{},{},{}.5,1.25\n", 100 * row, row % 2 == 0 ? "east" : "west", row);
  return text;
}

std::string Describe(const std::string& text) {
  const absl::StatusOr<RequestLog> log = ParseRequestLog(text, "log");
  if (!log.ok()) return std::string(log.status().message());
  std::string words;
  for (const Request& request : log->requests) {
    words += fmt::format("{} {} {} {};", request.due.count(), log->origins[request.origin], request.value,
                         request.history);
  }
  return words;
}

TEST(RequestLog, ReadsTheSameHoweverItWasSaved) {
  const std::string clean = CleanLog();
  ASSERT_THAT(Describe(clean), ::testing::StartsWith("0 east 0.5 1.25;100000 west 1.5 1.25;"));
  for (const std::string& saved : {
           "\xEF\xBB\xBF" + absl::StrReplaceAll(clean, {{"\n", "\r\n"}}),
           absl::StrReplaceAll(clean, {{"\n", "\r"}}),
           absl::StrReplaceAll(clean, {{",", ";"}, {".", ","}}),
           absl::StrReplaceAll(clean, {{",", "\t"}}),
           absl::StrReplaceAll(clean, {{",", " , "}, {"\n", ",,\n\n,,,\n"}}),
           absl::StrReplaceAll(clean,
                               {{"time_ms", "Time (ms)"}, {"value", "\"Value\""}, {"east", "\"east\""}}),
           absl::StrReplaceAll(
               clean, {{"history\n", "history,note\n"}, {"1.25\n", "1.25,\"two\nlines, \"\"quoted\"\"\"\n"}}),
           "Requests, Monday\n\n" + clean.substr(0, clean.size() - 1),
       }) {
    EXPECT_EQ(Describe(saved), Describe(clean)) << saved;
  }
}

TEST(RequestLog, ReadsDatesInAnyOrderAndZone) {
  std::string text = "timestamp,value\n2030-01-01T01:00:20.5+01:00,7\n";
  for (int second = 10; second < 20; ++second) text += fmt::format("2030-01-01 00:00:{},1\n", second);
  EXPECT_THAT(Describe(text), ::testing::EndsWith("10500000  7 1;"));
}

// The most requests that share 10 ms, in a log of 500 a second whose times from `east` are cut down to
// `tick_ms`.
std::pair<int, std::string> BusiestMoment(int tick_ms) {
  std::string text = "time_ms,origin,value\n";
  for (int64_t ms = 1'900'000'020'000; ms < 1'900'000'200'000; ms += 4)
    text += fmt::format("{},east,1\n{},west,1\n", ms / tick_ms * tick_ms, ms + 1);
  const RequestLog log = ParseRequestLog(text + "1900000020007,east,1\n", "log").value();
  std::map<int64_t, int> counts;
  int most = 0;
  for (const Request& request : log.requests) most = std::max(most, ++counts[request.due / 10ms]);
  EXPECT_NEAR(Seconds(log.Span()), 180, 0.1);
  return {most, log.assumptions.back()};
}

TEST(RequestLog, SpreadsRoundedTimesOverTheirTickAndSaysSo) {
  using ::testing::Lt;
  using ::testing::Pair;
  EXPECT_THAT(BusiestMoment(1), Pair(Lt(8), ::testing::Not(HasSubstr("rounded"))));
  EXPECT_THAT(BusiestMoment(100), Pair(Lt(20), HasSubstr("rounded to 0.1 s")));
  EXPECT_THAT(BusiestMoment(1000), Pair(Lt(20), HasSubstr("rounded to 1 s")));
  EXPECT_THAT(BusiestMoment(60'000), Pair(Lt(20), HasSubstr("rounded to 60 s")));
}

TEST(RequestLog, KeepsBurstsThatAFineClockRecorded) {
  std::string text = "time_ms,value\n";
  for (int row = 0; row < 100; ++row) text += fmt::format("{},1\n", 137 + row / 20 * 1000);
  EXPECT_EQ(ParseRequestLog(text, "log").value().requests[19].due, 0ms);
}

TEST(RequestLog, NamesTheLineAndTheCause) {
  const std::string clean = CleanLog();
  EXPECT_THAT(Describe(clean + "\n2000,east,NaN,1\n"), HasSubstr("log:23: value is 'NaN'"));
  EXPECT_THAT(Describe(clean + "2000,east,1,5,1\n"), HasSubstr("log:22: the row has more cells"));
  EXPECT_THAT(Describe(clean + "2000,east,1\n"), HasSubstr("log:22: history is ''"));
  EXPECT_THAT(Describe(clean + "2000,\"east,1,1\n"), HasSubstr("log:22: a quotation mark"));
  EXPECT_THAT(Describe(clean + "2000,<b>east,1,1\n"), HasSubstr("log:22: origin is"));
  EXPECT_THAT(Describe("time_ms;value\n1.000;2,5\n"), HasSubstr("one decimal mark"));
  EXPECT_THAT(Describe("time,value\n17,1\n"), HasSubstr("name the column time_s"));
  EXPECT_THAT(Describe("when,value\n"), HasSubstr("no column of times"));
  EXPECT_THAT(Describe(""), HasSubstr("no header"));
}

TEST(Subject, AShortLogIsReplayedInALoopFromTheEndOfTheWarmUp) {
  const Subject subject = FromLog(ParseRequestLog(CleanLog(), "log").value(), std::nullopt, 60s).value();
  ASSERT_EQ(subject.scenario.duration, 20s);
  const sim::Users::Source east = subject.Replay(0, 0, 1);
  std::set<uint64_t> ids;
  while (const std::optional<Request> request = east()) {
    EXPECT_EQ(request->due, 200ms * ids.size());
    EXPECT_EQ(request->value, 2 * (ids.size() % 10) + 0.5);
    ids.insert(request->id);
  }
  EXPECT_EQ(ids.size(), 100);
}

TEST(Subject, ALargeFleetIsSampledWithItsTraffic) {
  const Subject subject = FromScenario(ReadScenario(TARIFF_SOURCE_DIR "/scenarios/fennel.toml").value(), 30s);
  EXPECT_EQ(subject.scenario.Lanes(std::nullopt), 400);
  EXPECT_NEAR(subject.scenario.regions[0].PeakRate(), 5000, 1);
}

TEST(Chart, LabelsStayText) {
  const std::string svg = LineChart("<b>", {{"\"><script>", {1, 2}}}) + BarChart("t", {{"<script>", {-1}}});
  EXPECT_THAT(svg, ::testing::Not(::testing::AnyOf(HasSubstr("<script"), HasSubstr("<b>"))));
}

}  // namespace
}  // namespace tariff::lab::whatif
