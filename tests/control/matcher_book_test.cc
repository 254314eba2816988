#include "tariff/control/matcher_book.h"

#include <gtest/gtest.h>

#include "control/paper_fleet.h"

namespace tariff {
namespace {

// A matcher of 0.4.0 states no process.
wire::CellReport ReportOfOneHost(const std::string& matcher, uint64_t process) {
  wire::CellReport report;
  report.set_matcher(matcher);
  report.set_region("east");
  report.set_version(1);
  report.set_all_hosts(true);
  report.add_hosts()->set_name("east/gen2/0");
  report.mutable_hosts(0)->set_process(process);
  return report;
}

TEST(MatcherBook, AHostThatMovesBetweenMatchersOfTwoReleasesIsHeardOnce) {
  const PaperFleet fleet("seed = 1\nduration_s = 20\nregions.east = { hosts = { gen2 = 1 }, rate = 1 }");
  wire::Census row;
  row.set_region("east");
  for (const bool upgrade : {true, false}) {
    MatcherBook book;
    budget::Census census(Time(), row);
    for (int step = 0; step < 10; ++step) {
      const Time now = Time() + step * FromMillis(500);
      wire::CellReport report = ReportOfOneHost(step < 2 ? "first" : "second", (step < 2) == upgrade ? 0 : 7);
      report.set_sent_us(step + 1);
      ASSERT_TRUE(book.Add(now, report));
      census.Take(now, {}, book.Attendance(now, fleet.snapshot(), row));
      EXPECT_EQ(census.heard_lanes(), fleet.snapshot().expected_lanes().fleet) << upgrade << step;
    }
  }
}

}  // namespace
}  // namespace tariff
