#include "tariff/node/host/guarded_host.h"

#include <gtest/gtest.h>

namespace tariff {
namespace {

constexpr int kLanes = 4;
constexpr int kCalls = 500;

// Wants to be woken soon after each call, and stops the loop at the first wake after the last.
class CountingHost final : public Host {
 public:
  explicit CountingHost(Loop& loop) : loop_(loop) {}

  void OnCallDone(Time now, int /*lane*/, const CallResult& /*result*/) override {
    See(now);
    wake_at_ = std::min(wake_at_, now + Duration(++calls_ % 3 * 100));
  }
  Time NextWake() const override { return wake_at_; }
  void OnWake(Time now) override {
    See(now);
    wake_at_ = kNever;
    if (calls_ == kLanes * kCalls) loop_.Stop();
  }

  void Start(Time /*now*/) override {}
  void OnOpen(Time /*now*/, LinkId /*link*/, const Credential& /*peer*/) override {}
  void OnClose(Time /*now*/, LinkId /*link*/) override {}
  void OnMessage(Time /*now*/, LinkId /*link*/, wire::Message&& /*message*/) override {}
  void OnState(Time /*now*/, LinkId /*link*/, SnapshotPtr /*snapshot*/) override {}
  bool Serving() const override { return calls_ == kLanes * kCalls; }
  void Drain(Time /*now*/) override {}
  bool Drained() const override { return false; }
  Duration LongestRequest() const override { return std::chrono::seconds(30); }
  void Collect(MetricSink& /*sink*/) const override {}

 private:
  void See(Time now) { EXPECT_GE(now, std::exchange(latest_, now)); }

  Loop& loop_;
  int calls_ = 0;
  Time wake_at_ = kNever;
  Time latest_ = kLongAgo;
};

TEST(GuardedHost, SaysHowLongADrainMustWaitForItsRequests) {
  Loop loop;
  EXPECT_EQ(GuardedHost(loop, std::make_unique<CountingHost>(loop)).LongestRequest(),
            std::chrono::seconds(30));
}

TEST(GuardedHost, TakesCallsFromManyThreadsAndWakesTheLoopForWhatTheyLeave) {
  Loop loop;
  GuardedHost host(loop, std::make_unique<CountingHost>(loop));
  loop.Drive(host);
  Timer give_up(loop, [&](Time /*now*/) {
    ADD_FAILURE() << "the loop was not woken";
    loop.Stop();
  });
  give_up.Set(Now() + std::chrono::seconds(60));
  std::vector<std::jthread> lanes;
  lanes.reserve(kLanes);
  for (int lane = 0; lane < kLanes; ++lane) {
    lanes.emplace_back([&host, lane] {
      for (int call = 0; call < kCalls; ++call) {
        host.OnCallDone(lane, {});
        std::this_thread::sleep_for(Duration(call % 50));
      }
    });
  }
  loop.Run();
  EXPECT_TRUE(host.Serving());
  loop.Release(host);
  host.Close();
  // A lane that was stuck in the ranker may still report.
  host.OnCallDone(0, {});
}

}  // namespace
}  // namespace tariff
