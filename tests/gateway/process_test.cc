#include "tariff/gateway/process.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace tariff {
namespace {

wire::GatewayReport Report(uint64_t version, uint32_t answers, uint64_t model = 5) {
  wire::GatewayReport report;
  report.set_version(version);
  report.set_mark(100 + version);
  report.set_model(model);
  report.set_answers(answers);
  report.add_latency(answers);
  (*report.mutable_routed())["east"] = answers;
  wire::ProductTraffic& product = *report.add_products();
  product.set_product(7);
  product.set_answers(answers);
  return report;
}

TEST(GatewayProcess, CountsEachThreadsRequestsOnce) {
  GatewayProcess process;
  process.Deposit(1, Report(3, 10));
  process.Deposit(1, Report(3, 20));
  process.Deposit(2, Report(3, 400));
  wire::GatewayReport report = Report(3, 1);
  process.Complete(report);
  EXPECT_EQ(report.answers(), 431);
  EXPECT_THAT(report.latency(), testing::ElementsAre(431));
  EXPECT_EQ(report.routed().at("east"), 431);
  ASSERT_EQ(report.products_size(), 1);
  EXPECT_EQ(report.products(0).answers(), 431);
  report = Report(3, 1);
  process.Complete(report);
  EXPECT_EQ(report.answers(), 1);
}

TEST(GatewayProcess, IsAsFarBehindAsItsLastThreadEvenIfThatHasFallenSilent) {
  GatewayProcess process;
  process.Deposit(1, Report(2, 0, /*model=*/4));
  for (int second = 0; second < 2; ++second) {
    wire::GatewayReport report = Report(3, 0);
    process.Complete(report);
    EXPECT_EQ(report.version(), 2);
    EXPECT_EQ(report.mark(), 102);
    EXPECT_EQ(report.model(), 0);
  }
}

}  // namespace
}  // namespace tariff
