#include "tariff/client/directory.h"

#include <gmock/gmock.h>

#include <set>

namespace tariff {
namespace {

using namespace std::chrono_literals;
using ::testing::ElementsAre;
using ::testing::Optional;

class DirectoryTest : public ::testing::Test {
 protected:
  void Give(std::vector<std::string> given, bool discover = true, uint64_t seed = 1) {
    directory_.emplace(std::move(given), discover, seed);
    Pass(500ms);
  }
  void Tell(const std::vector<std::string>& addresses) {
    v1::Gateways told;
    told.set_place(0.5);
    told.mutable_addresses()->Assign(addresses.begin(), addresses.end());
    directory_->OnGateways(told);
    Pass(1s);
  }
  void Pass(Duration time) {
    for (const Time end = now_ + time; now_ < end; now_ += 250ms) {
      const std::vector<std::string> linked = Linked();
      const auto works = [&](const std::string& name) {
        return std::ranges::count(linked, name) > 0 && !dead_.contains(name);
      };
      directory_->Update(now_, 180ms, works);
      if (const std::optional<std::string> asked = directory_->Ask(now_, works)) asked_ = asked;
    }
  }
  std::vector<std::string> Linked() const {
    std::vector<std::string> names;
    for (const auto& [name, member] : directory_->subset().members()) names.push_back(name);
    return names;
  }
  static std::vector<std::string> Many(const std::string& prefix, int count) {
    std::vector<std::string> names(count);
    for (int index = 0; index < count; ++index) names[index] = prefix + std::to_string(10 + index);
    return names;
  }

  std::optional<Directory> directory_;
  std::set<std::string> dead_;
  std::optional<std::string> asked_;
  Time now_{};
};

TEST_F(DirectoryTest, TheFirstGivenAddressMayBeGoneForGood) {
  dead_ = {"a"};
  Give({"a", "b"});
  EXPECT_THAT(asked_, Optional(std::string("b")));
  Tell(Many("g", 16));
  Pass(1s);
  EXPECT_EQ(Linked(), Many("g", 8));
  EXPECT_EQ(directory_->place(), 0.5);
}

TEST_F(DirectoryTest, AGivenGatewayIsNotDialledAgainUnderItsOtherName) {
  Give({"name"});
  directory_->OnName("name", "ip1");
  Tell({"ip1", "ip2"});
  EXPECT_THAT(Linked(), ElementsAre("ip2", "name"));
}

TEST_F(DirectoryTest, TheGivenOnesStayInUseIfNoOtherCanBeReached) {
  Give({"proxy"});
  for (const std::string& name : Many("g", 16)) dead_.insert(name);
  Tell(Many("g", 16));
  for (int step = 0; step < 400; ++step) {
    Pass(250ms);
    ASSERT_FALSE(directory_->subset().Retired("proxy")) << step;
    ASSERT_LE(Linked().size(), 2 * Directory::kLinks + 1);
  }
}

TEST_F(DirectoryTest, AGatewayThatIsNoLongerToldOfIsKeptWhileItWorksAndForAMinuteMore) {
  Give({"a"});
  Tell({"a", "b"});
  Tell({"a"});
  Pass(100s);
  dead_ = {"b"};
  Pass(55s);
  EXPECT_THAT(Linked(), ElementsAre("a", "b"));
  Pass(10s);
  EXPECT_THAT(Linked(), ElementsAre("a"));
}

TEST_F(DirectoryTest, ClientsSpreadOverALongListThatNoGatewayAddsTo) {
  std::set<std::string> used;
  for (uint64_t seed = 0; seed < 30; ++seed) {
    Give(Many("g", 40), true, seed);
    ASSERT_EQ(Linked().size(), Directory::kLinks);
    std::ranges::copy(Linked(), std::inserter(used, used.end()));
  }
  EXPECT_EQ(used.size(), 40);
}

TEST_F(DirectoryTest, WithoutDiscoveryItLinksToAllThatAreGivenAndAsksNothing) {
  Give(Many("g", 40), /*discover=*/false);
  EXPECT_EQ(Linked(), Many("g", 40));
  EXPECT_EQ(asked_, std::nullopt);
}

}  // namespace
}  // namespace tariff
