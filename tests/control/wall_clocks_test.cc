// Timed caps, where a machine's time of day is wrong.
#include <gtest/gtest-spi.h>

#include "control/small_fleet.h"

namespace tariff {
namespace {

// In seconds. The true time of day stands still.
constexpr int64_t kNoon = 1'900'000'000;
constexpr int64_t kHour = 3600;

class WallClocks : public SmallFleet {
 protected:
  using Errors = std::map<std::string, int64_t>;

  explicit WallClocks(const std::shared_ptr<Errors>& errors = std::make_shared<Errors>())
      : SmallFleet("", WithClocks(errors)), errors_(errors) {}

  static lab::sim::Options WithClocks(const std::shared_ptr<Errors>& errors) {
    lab::sim::Options options = Options();
    options.parts.coordinator = [errors](CoordinatorConfig config, Network& network, Store& store) {
      config.unix_ms = [errors, name = config.name] {
        return 1000 * (kNoon + (errors->contains(name) ? errors->at(name) : 0));
      };
      return MakeCoordinator(std::move(config), network, store);
    };
    return options;
  }

  wire::AdminResponse SetCap(int64_t senders_time, int64_t start, int64_t end) {
    wire::AdminRequest request;
    request.mutable_change()->set_unix_ms(1000 * senders_time);
    wire::Policy::PowerCap& cap = *request.mutable_change()->mutable_set_cap();
    cap.set_name("heat");
    cap.set_share(0.5);
    cap.set_start(start);
    cap.set_end(end);
    return Ask(request);
  }
  auto StoredCaps() {
    RunFor(3s);
    return store().newest()->policy().power_caps();
  }

  // Of coordinators' clocks, by name.
  std::shared_ptr<Errors> errors_;
};

TEST_F(WallClocks, AChangeFromAClockThatIsAheadBeginsNoCap) {
  ASSERT_TRUE(SetCap(kNoon, kNoon + 5 * kHour, kNoon + 9 * kHour).has_changed());
  wire::AdminRequest request;
  request.mutable_change()->set_unix_ms(1000 * (kNoon + 6 * kHour));
  request.mutable_change()->mutable_budget()->set_share(0.8);
  ASSERT_TRUE(Ask(request).has_changed());
  EXPECT_EQ(StoredCaps().at(0).start(), kNoon + 5 * kHour);
}

TEST_F(WallClocks, ACapThatOnlyItsSenderThinksUnfinishedIsRejected) {
  EXPECT_THAT(SetCap(kNoon - 2 * kHour, 0, kNoon - kHour).DebugString(), testing::HasSubstr("has passed"));
}

using KnownBugOfWallClocks = WallClocks;

TEST_F(KnownBugOfWallClocks, APlannerWhoseClockIsAheadEndsACap) {
  ASSERT_TRUE(SetCap(kNoon, 0, kNoon + kHour).has_changed());
  ASSERT_EQ(StoredCaps().size(), 1);
  (*errors_)[store().newest()->plan().planner()] = 2 * kHour;
  const int caps = StoredCaps().size();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(caps, 1), "caps");
}

}  // namespace
}  // namespace tariff
