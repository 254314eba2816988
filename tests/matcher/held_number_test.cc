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

}  // namespace
}  // namespace tariff
