// A busy host's answers share writes.
#include <set>

#include "host/scheduler_rig.h"
#include "tariff/economy/random.h"

namespace tariff {
namespace {

class Writes : public SchedulerRig {
 protected:
  // For two seconds, of which the second is noted. Each request is done 1 ms after it came.
  void Load(Duration mean_gap) {
    item_us_["light"] = 10;
    Start(8, R"(scorers.light.item_cost_us = 10
        depths.base = { stages = [{ light = 100 }], quality = 1 })");
    Random random(1);
    for (int second = 0; second < 2; ++second) {
      writes_.clear();
      for (const Time until = now_ + kWindow; now_ < until;) {
        const uint64_t id = Admit();
        came_[id] = now_;
        RunFor(FromMillis(Millis(mean_gap) * 2 * random.Uniform()));
      }
    }
    RunFor(FromMillis(10));
    EXPECT_EQ(outcomes_.size(), came_.size());
  }
  void OnAnswer(Time now, Job& job, bool provisional) override {
    SchedulerRig::OnAnswer(now, job, provisional);
    writes_.insert(now);
    slowest_ = std::max(slowest_, now - came_.at(job.origin().id));
  }

  std::map<uint64_t, Time> came_;
  std::set<Time> writes_;
  Duration slowest_{};
};

TEST_F(Writes, OfABusyHostComeEveryFourMilliseconds) {
  Load(Duration(400));
  EXPECT_LE(writes_.size(), 255);
  EXPECT_LE(slowest_, FromMillis(5.5));
}

TEST_F(Writes, OfAQuietHostDoNotWait) {
  Load(FromMillis(10));
  EXPECT_LE(slowest_, FromMillis(1.5));
}

}  // namespace
}  // namespace tariff
