// Rule 14, where hosts end their sessions with a lost matcher.

#include <gtest/gtest.h>

#include <array>

#include "tariff/budget/lenders.h"
#include "tariff/budget/spender.h"

namespace tariff::budget {
namespace {

using namespace std::chrono_literals;

constexpr double kFloor = 1;
constexpr Duration kSublease = 500ms;

// Two hosts have wills for a floor of one lane. Their heir hears no planner.
class Guests : public testing::Test {
 protected:
  Guests() {
    heir_.OnVersion(now_, {Cap{Version{1}, kFloor, {}}, {}}, kSublease);
    now_ += 2s;
    for (Spender& host : hosts_) Bequeath(host, "owner", 1, 2);
  }

  // The owner's will counts so many lanes.
  void Bequeath(Spender& host, const std::string& owner, double floor, uint32_t lanes) {
    host.MoveTo(owner);
    wire::Deposit deposit;
    deposit.set_session(host.Show(now_).value().id());
    deposit.set_number(1);
    deposit.set_answers_us(Stamp(now_));
    deposit.set_until_us(Stamp(now_ + kEscrowTerm));
    wire::Escrow& will = *deposit.add_escrows();
    will.mutable_cap()->set_since(1);
    will.mutable_terms()->set_floor(floor);
    will.mutable_terms()->set_per_lane(1);
    will.mutable_terms()->set_spread(1);
    will.set_floor_until_us(Stamp(now_ + kFloorTerm));
    will.set_lanes(lanes);
    will.add_heirs(HeirId("heir"));
    host.OnDeposit(now_, deposit);
  }

  // Returns the host's session.
  uint64_t Bring(Spender& host, bool lodges, double weight) {
    host.MoveTo(Place{"heir", lodges, /*orphaned=*/true});
    const wire::Session session = host.Show(now_).value();
    heir_.OnSession(now_, session);
    heir_.Aim(now_, session.id(), weight, 1);
    return session.id();
  }
  double Lease(uint64_t session) { return heir_.Lease(now_, session, kSublease).lanes(); }

  Time now_{1h};
  Lenders heir_{now_, {"heir", "east", 1}};
  std::array<Spender, 2> hosts_{Spender(1, 1), Spender(1, 2)};
};

TEST_F(Guests, AreShownToThePlannerForAsLongAsTheyMayReturn) {
  for (Spender& host : hosts_) Bring(host, /*lodges=*/false, 1);
  heir_.Update(now_);
  now_ += kEscrowTerm + 1s;
  const wire::Holding holding = heir_.Holdings(now_).at(0);
  EXPECT_EQ(holding.brought().floor(), 1);
  EXPECT_EQ(holding.sessions_size(), 2);
}

TEST_F(Guests, WaitForThePartThatLodgersStillHave) {
  const uint64_t lodger = Bring(hosts_[0], /*lodges=*/true, 1);
  Bring(hosts_[1], /*lodges=*/true, 0);
  ASSERT_EQ(Lease(lodger), kFloor);
  const uint64_t guest = Bring(hosts_[1], /*lodges=*/false, 1);
  EXPECT_EQ(Lease(guest), 0);
  now_ += kSublease;
  EXPECT_EQ(Lease(guest), kFloor / 2);
  EXPECT_EQ(Lease(lodger), kFloor / 2);
}

// The planner grants a floor again once its own hosts have moved on, whoever else is still lent it.
TEST_F(Guests, AreLentNoFloorOfAnotherOwner) {
  Spender rich(1, 3);
  Spender poor(1, 4);
  Bequeath(rich, "one", 0.8, 1);
  Bequeath(poor, "other", 0.2, 1);
  Bring(rich, /*lodges=*/false, 0);
  const uint64_t guest = Bring(poor, /*lodges=*/false, 1);
  heir_.Update(now_);
  EXPECT_NEAR(Lease(guest), 0.2 * kFloor, 1e-9);
}

}  // namespace
}  // namespace tariff::budget
