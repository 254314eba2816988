#include "tariff/matcher/vacancies.h"

#include <gtest/gtest.h>

#include "policy/sample_policy.h"

namespace tariff {
namespace {

TEST(Vacancies, ANumberThatAnotherCellMayStillHaveIsNotVacant) {
  wire::Policy policy = SamplePolicy();
  const wire::State first = FirstState(policy);
  // The second cell takes the first one's last number.
  policy.mutable_cells(0)->mutable_pools(0)->set_count(3);
  wire::Policy::Pool& grown = *policy.mutable_cells(1)->mutable_pools(0);
  grown.set_first(3);
  grown.set_count(3);
  wire::State moved = WithPolicy(first, policy);
  wire::Hello host;
  host.set_region(policy.cells(1).region());
  host.set_hardware(grown.hardware());
  wire::Claim claim;
  claim.set_number(3);
  Vacancies vacancies;
  vacancies.Start(Time{});
  const Time later = Time{} + std::chrono::minutes(1);

  EXPECT_EQ(vacancies.Answer(later, *Snapshot::Make(moved).value(), 1, host, claim), std::nullopt);
  moved.mutable_plan()->clear_handovers();
  EXPECT_EQ(vacancies.Answer(later, *Snapshot::Make(moved).value(), 1, host, claim), 3U);
}

// One pool of four numbers, whose hosts come and go.
class LostHosts : public testing::Test {
 protected:
  wire::Hello Host(uint32_t number) const {
    const wire::Policy::Cell& cell = snapshot_->policy().cells(0);
    wire::Hello host;
    host.set_hardware(cell.pools(0).hardware());
    host.set_name(HostName(cell.region(), host.hardware(), number));
    host.set_number(number);
    host.set_claims(true);
    return host;
  }
  void Join(uint32_t number, uint64_t origin = 0) {
    wire::Hello host = Host(number);
    host.set_origin(origin);
    vacancies_.OnJoin(host);
  }
  void Leave(uint32_t number) { vacancies_.OnLeave(Time{}, Host(number), /*with_notice=*/true); }
  void Die(uint32_t number) { vacancies_.OnLeave(Time{}, Host(number), /*with_notice=*/false); }
  int Lost() const {
    wire::CellReport report;
    wire::CellReport::Pool& pool = *report.add_pools();
    pool.set_hardware(Host(0).hardware());
    for (uint32_t number = 0; number < 4; ++number) pool.add_silent(number);
    vacancies_.Describe(Time{} + std::chrono::minutes(1), *snapshot_, 0, report);
    return pool.lost_size();
  }

  SnapshotPtr snapshot_ = Snapshot::Make(FirstState(SamplePolicy())).value();
  Vacancies vacancies_;
};

TEST_F(LostHosts, ANewcomerReplacesOneUnderAnyNumber) {
  for (const uint32_t number : {0, 1}) Join(number);
  for (const uint32_t number : {0, 1}) Die(number);
  EXPECT_EQ(Lost(), 2);
  Join(3);
  EXPECT_EQ(Lost(), 1);
  Join(1);
  EXPECT_EQ(Lost(), 0);
}

TEST_F(LostHosts, OneThatComesBackIsNoLongerMissed) {
  for (const uint32_t number : {0, 1, 2}) Join(number, /*origin=*/number + 1);
  Die(0);
  Leave(1);
  Die(2);
  Join(2, /*origin=*/3);
  EXPECT_EQ(Lost(), 1);
}

TEST_F(LostHosts, ARestartOfASurvivorReplacesNone) {
  for (const uint32_t number : {0, 1}) Join(number);
  Die(0);
  Leave(1);
  Join(2);
  EXPECT_EQ(Lost(), 1);
  Leave(2);
  Join(0);
  EXPECT_EQ(Lost(), 1) << "though it takes the dead one's number";
  Join(3);
  EXPECT_EQ(Lost(), 0);
}

}  // namespace
}  // namespace tariff
