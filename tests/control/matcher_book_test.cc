#include "tariff/control/matcher_book.h"

#include <gtest/gtest.h>

#include "control/paper_fleet.h"

namespace tariff {
namespace {

wire::CellReport ReportOfOneHost(const std::string& matcher) {
  wire::CellReport report;
  report.set_matcher(matcher);
  report.set_region("east");
  report.set_version(1);
  report.set_all_hosts(true);
  report.add_hosts()->set_name("east/gen2/0");
  report.mutable_hosts(0)->set_process(7);
  return report;
}

TEST(MatcherBook, AHostThatMovesBetweenMatchersIsHeardOnce) {
  const PaperFleet fleet("seed = 1\nduration_s = 20\nregions.east = { hosts = { gen2 = 1 }, rate = 1 }");
  wire::Census row;
  row.set_region("east");
  MatcherBook book;
  budget::Census census(Time(), row);
  for (int step = 0; step < 10; ++step) {
    const Time now = Time() + step * FromMillis(500);
    wire::CellReport report = ReportOfOneHost(step < 2 ? "first" : "second");
    report.set_sent_us(step + 1);
    ASSERT_TRUE(book.Add(now, report));
    census.Take(now, {}, book.Attendance(now, fleet.snapshot(), row));
    EXPECT_EQ(census.heard_lanes(), fleet.snapshot().expected_lanes().fleet) << step;
  }
}

}  // namespace
}  // namespace tariff
