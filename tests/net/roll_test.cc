#include "tariff/net/roll.h"

#include <gmock/gmock.h>

#include "tariff/net/metrics.h"

namespace tariff {
namespace {

TEST(Roll, ShowsNamesakesAmongItsHosts) {
  Roll roll;
  const Time start;
  const Time now = start + std::chrono::seconds(3);
  const auto scraped = [&] {
    Scrape scrape;
    roll.Collect(now, scrape);
    return scrape.Text();
  };
  for (const uint64_t instance : {1, 2}) {
    EXPECT_THAT(scraped(), testing::HasSubstr("\ntariff_duplicate_hosts 0"));
    const auto host = roll.Enter(start, "east/gen1/0", instance, "10.0.0.1:1");
    host->last_heard = now;
    host->expires_at = 1;
    EXPECT_EQ(roll.NamesakeOf(now, *host).has_value(), instance == 2);
  }
  EXPECT_THAT(scraped(), testing::HasSubstr("\ntariff_duplicate_hosts 1"));
}

}  // namespace
}  // namespace tariff
