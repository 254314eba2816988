#include "tariff/control/pool_book.h"

#include <gtest/gtest.h>

#include "control/paper_fleet.h"

namespace tariff {
namespace {

TEST(PoolBook, RegionsShareAPoolsSavingUnlessOneProvesToHaveNoCache) {
  PaperFleet fleet(FourRegions({"rate = 10", "rate = 0", "rate = 0", "rate = 0"}));
  PoolBook book;
  const Time now;
  const auto pace = [&](const std::string& region, float saving, uint32_t answers) {
    wire::CellReport report;
    report.set_matcher(region);
    report.set_region(region);
    wire::ProductReport& product = *report.add_products();
    product.mutable_demand()->set_layout(fleet.pipeline().id());
    product.add_answers(answers);
    wire::ProductReport::Pace& said = *product.add_paces();
    said.set_weight(1);
    said.add_pace(2);
    if (saving > 0) said.add_warm_saving(saving);
    book.Add(now, report);
    return book.Paces(now, region, PoolKey{}, fleet.pipeline()).at(0)->pace[0];
  };
  EXPECT_FLOAT_EQ(pace("warm", 0.6F, 5000), 2 * 0.4F);
  EXPECT_FLOAT_EQ(pace("cold", 0, 1500), 2 * 0.4F);
  EXPECT_FLOAT_EQ(pace("cold", 0, 1500), 2);
  EXPECT_FLOAT_EQ(pace("cold", 0.2F, 1500), 2 * 0.6F);
}

}  // namespace
}  // namespace tariff
