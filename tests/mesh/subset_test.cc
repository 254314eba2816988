#include "tariff/mesh/subset.h"

#include <gmock/gmock.h>

#include <set>

#include "tariff/economy/random.h"

namespace tariff {
namespace {

using namespace std::chrono_literals;
using ::testing::ElementsAre;
using enum Subset::Place;

// A member works one step after it is chosen, unless it is dead.
class SubsetTest : public ::testing::Test {
 protected:
  void Pass(Duration time) {
    for (const Time end = now_ + time; now_ < end; now_ += 250ms) {
      const std::map<std::string, Subset::Member> linked = subset_.members();
      subset_.Update(now_, order_, size_, 180ms,
                     [&](const std::string& name) { return linked.contains(name) && !dead_.contains(name); });
    }
  }
  std::vector<std::string> In(Subset::Place place) const {
    std::vector<std::string> names;
    for (const auto& [name, member] : subset_.members()) {
      if (member.place == place) names.push_back(name);
    }
    return names;
  }

  Subset subset_;
  std::vector<std::string> order_ = {"a", "b", "c", "d", "e"};
  size_t size_ = 2;
  std::set<std::string> dead_;
  Time now_{};
};

TEST_F(SubsetTest, ASpareStandsInForALostMemberUntilItReturns) {
  Pass(1s);
  dead_ = {"a", "c"};
  Pass(1s);
  EXPECT_THAT(In(kRegular), ElementsAre("a", "b"));
  Pass(2s);
  EXPECT_THAT(In(kLost), ElementsAre("a"));
  EXPECT_THAT(In(kSpare), ElementsAre("d"));
  dead_.clear();
  Pass(250ms);
  EXPECT_THAT(In(kLeaving), ElementsAre("d"));
  Pass(250ms);
  EXPECT_EQ(subset_.members().size(), 2);
}

TEST_F(SubsetTest, OldMembersStayUntilANewOneWorks) {
  Pass(1s);
  order_ = {"x", "y"};
  dead_ = {"x", "y"};
  Pass(20s);
  EXPECT_THAT(In(kLeaving), ElementsAre("a", "b"));
  EXPECT_FALSE(subset_.Retired("a"));
  dead_ = {"x"};
  Pass(250ms);
  EXPECT_THAT(In(kLeaving), ElementsAre("a", "b"));
  EXPECT_TRUE(subset_.Retired("a"));
  Pass(250ms);
  EXPECT_THAT(In(kLeaving), ElementsAre());
}

TEST_F(SubsetTest, WhoeverDiesItStaysBoundedAndRefills) {
  Random random(1);
  size_ = 6;
  order_.clear();
  for (int member = 0; member < 40; ++member) order_.push_back(std::to_string(member));
  for (int round = 0; round < 100; ++round) {
    dead_.clear();
    const double share = random.Uniform();
    for (const std::string& name : order_) {
      if (random.Uniform() < share) dead_.insert(name);
    }
    size_t most_working = 0;
    for (int step = 0; step < 4 * 60; ++step) {
      Pass(250ms);
      ASSERT_LE(subset_.members().size() - In(kLeaving).size(), 2 * size_);
      ASSERT_LE(In(kLeaving).size(), size_);
      const auto works = [&](const auto& member) { return !dead_.contains(member.first); };
      most_working = std::max<size_t>(most_working, std::ranges::count_if(subset_.members(), works));
    }
    ASSERT_GE(most_working, std::min(size_, order_.size() - dead_.size())) << round;
  }
}

}  // namespace
}  // namespace tariff
