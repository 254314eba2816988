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
    ++answers_[job.origin().id];
    slowest_ = std::max(slowest_, now - came_.at(job.origin().id));
  }

  std::map<uint64_t, Time> came_;
  std::set<Time> writes_;
  Duration slowest_{};
  std::map<uint64_t, int> answers_;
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

// In a long queue, such a request can end before the next solution. One that has come late is answered at
// once.
TEST_F(Writes, AnswerARequestForOnlyItsBaselineOnce) {
  item_us_["light"] = 2;
  Start(32, R"(scorers.light.item_cost_us = 2
      scorers.heavy.item_cost_us = 500
      depths.base = { stages = [{ light = 100 }], quality = 1 }
      depths.deep = { stages = [{ light = 100 }, { heavy = 100 }], quality = 2 })");
  std::set<uint64_t> only_baselines;
  for (int request = 0; request < 24; ++request) came_[Admit()] = now_;
  for (int request = 0; request < 100; ++request) {
    scheduler_->SetCellPrice({request % 2 == 0 ? 1e-6F : 1e-3F}, 1);
    const uint64_t id = Admit([](frame::Work& work) {
      work.terms.fixed_depth = kBaseline;
      work.attempt.time_left = Duration(90'000);
    });
    came_[id] = now_;
    only_baselines.insert(id);
    RunFor(Duration(250));
  }
  RunFor(FromMillis(100));
  for (const uint64_t id : only_baselines) {
    EXPECT_EQ(outcomes_[id], "base");
    EXPECT_EQ(answers_[id], 1);
  }
}

}  // namespace
}  // namespace tariff
