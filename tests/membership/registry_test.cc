#include "tariff/membership/registry.h"

#include <gtest/gtest.h>

namespace tariff::membership {
namespace {

using namespace std::chrono_literals;
using Members = std::vector<Member>;

class Registries : public testing::Test {
 protected:
  // Returns how often the members changed.
  int Hear(Duration length, const Members& members) {
    int changes = 0;
    for (const Time end = now_ + length; now_ < end; now_ += kHeartbeat)
      changes += registry_.Hear(now_, members) ? 1 : 0;
    return changes;
  }

  const Member a_{"a", "10.0.0.1:7100"};
  const Member b_{"b", "10.0.0.2:7100"};
  Time now_;
  Registry registry_;
};

TEST_F(Registries, AMemberStaysUntilItsRegistrationEnds) {
  EXPECT_EQ(Hear(30s, {b_, a_}), 1);
  EXPECT_EQ(Hear(kRegistration, {a_}), 0);
  EXPECT_EQ(registry_.members(), (Members{a_, b_}));
  EXPECT_EQ(Hear(2 * kHeartbeat, {a_}), 1);
  EXPECT_EQ(registry_.members(), Members{a_});
}

TEST_F(Registries, NeitherSilenceNorASourceThatHasRestartedRemovesAnyone) {
  Hear(3s, {a_, b_});
  now_ += 1h;
  EXPECT_EQ(Hear(2s, {}) + Hear(2s, {a_}) + Hear(30s, {a_, b_}), 0);
}

TEST_F(Registries, SourcesThatEachKnowAPartAddUp) {
  for (int i = 0; i < 20; ++i) Hear(kHeartbeat, {i % 2 == 0 ? a_ : b_});
  EXPECT_EQ(registry_.members(), (Members{a_, b_}));
}

TEST_F(Registries, AMemberMayMoveOrLeave) {
  Hear(1s, {a_, b_});
  const Member moved{"a", "10.0.0.9:7100"};
  EXPECT_EQ(Hear(1s, {moved}), 1);
  EXPECT_TRUE(registry_.Remove("b"));
  EXPECT_EQ(registry_.members(), Members{moved});
}

}  // namespace
}  // namespace tariff::membership
