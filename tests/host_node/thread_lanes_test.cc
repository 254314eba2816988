#include "tariff/node/host/thread_lanes.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>
#include <sys/wait.h>

#include <csignal>
#include <future>
#include <latch>
#include <thread>

#include "tariff/net/loop.h"

namespace tariff {
namespace {

using std::chrono::milliseconds;
using ScoreFunction = std::function<absl::Status(int begin, int end)>;

class ScriptedRanking final : public Ranking {
 public:
  explicit ScriptedRanking(ScoreFunction score) : score_(std::move(score)) {}

  void Open(const Depth& /*depth*/, int /*stage*/) override {}
  absl::Status Score(int /*stage*/, int begin, int end) override { return score_(begin, end); }
  Ranked Conclude(const Depth& /*depth*/) override { return {}; }

 private:
  ScoreFunction score_;
};

Call MakeCall(int items, Duration limit, ScoreFunction score) {
  const Batch batch{.ranking = std::make_shared<ScriptedRanking>(std::move(score)),
                    .end = items,
                    .expected = milliseconds(items)};
  return {.batches = {batch}, .start = kLongAgo, .limit = limit};
}

struct SharingRanker final : Ranker {
  explicit SharingRanker(int most) : batch_items(most) {}

  std::vector<std::string> Scorers() const override { return {}; }
  absl::StatusOr<std::unique_ptr<Ranking>> Begin(const v1::RankRequest& /*request*/,
                                                 const Catalog& /*catalog*/) override {
    return absl::UnimplementedError("tests make their own");
  }
  int BatchItems() const override { return batch_items; }
  void ScoreTogether(std::span<Slice> slices) override { score(slices); }
  void WarmUp() override { warm_up(); }

  int batch_items;
  std::function<void()> warm_up = [] {};
  std::function<void(std::span<Slice>)> score;
};

absl::Status Burn(int begin, int end) {
  const auto until = ThreadCpuTime() + milliseconds(end - begin);
  while (ThreadCpuTime() < until) {
  }
  return absl::OkStatus();
}

class ThreadLanesTest : public testing::Test {
 protected:
  explicit ThreadLanesTest(int batch_items = 0) : ranker_(std::make_shared<SharingRanker>(batch_items)) {
    lanes_->ReportTo([this](int /*lane*/, const CallResult& result) {
      loop_.Post([this, result] {
        results_.insert(results_.end(), result.begin(), result.end());
        if (results_.size() == awaited_) loop_.Stop();
      });
    });
  }

  BatchResult Await(size_t count = 1) {
    awaited_ = count;
    loop_.Run();
    return results_.back();
  }

  Loop loop_;
  std::shared_ptr<SharingRanker> ranker_;
  std::unique_ptr<ThreadLanes> lanes_ = std::make_unique<ThreadLanes>(2, Duration(500), ranker_);
  std::vector<BatchResult> results_;
  size_t awaited_ = 0;
};

using KnownBugOfHungCalls = ThreadLanesTest;

// Nothing can stop a thread, and another in its place could spend beside it.
TEST_F(KnownBugOfHungCalls, HoldTheirLanes) {
  const auto mended = std::make_shared<std::latch>(1);
  lanes_->Run(Now(), 0, MakeCall(1, milliseconds(1), [mended](int /*begin*/, int /*end*/) {
                mended->wait();
                return absl::OkStatus();
              }));
  Timer patience(loop_, [&](Time /*now*/) { loop_.Stop(); });
  patience.Set(Now() + milliseconds(700));
  loop_.Run();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(results_.size(), 1), "results_.size()");
  mended->count_down();
  Await();
}

TEST_F(ThreadLanesTest, ScoresEachItemOnceInChunksThatGrow) {
  int next = 0;
  int calls = 0;
  lanes_->Run(Now(), 0, MakeCall(100'000, std::chrono::hours(1), [&](int begin, int end) {
                EXPECT_EQ(std::exchange(next, end), begin);
                ++calls;
                return absl::OkStatus();
              }));
  EXPECT_EQ(Await().scored, 100'000);
  EXPECT_EQ(next, 100'000);
  EXPECT_LT(calls, 10'000);
}

TEST_F(ThreadLanesTest, KeepsToTheLimitThoughTheEstimateIsTenTimesTooLow) {
  Call call = MakeCall(1000, milliseconds(20), Burn);
  call.batches[0].expected = milliseconds(100);
  lanes_->Run(Now(), 0, call);
  const BatchResult result = Await();
  EXPECT_GE(result.scored, 1);
  EXPECT_LE(result.scored, 20);
  EXPECT_GE(result.took, milliseconds(result.scored));
}

TEST_F(ThreadLanesTest, KeepsToTheLimitOfAScorerThatItHasTimedWhateverTheEstimate) {
  lanes_->Run(Now(), 0, MakeCall(2, kWindow, Burn));
  Await();
  Call call = MakeCall(1000, milliseconds(5), Burn);
  call.batches[0].expected = Duration(1);
  lanes_->Run(Now(), 0, call);
  EXPECT_LE(Await(2).scored, 5);
}

TEST_F(ThreadLanesTest, StopsAfterTheChunkItIsOnWhenInterrupted) {
  std::latch entered(1);
  std::latch interrupted(1);
  lanes_->Run(Now(), 0, MakeCall(1000, std::chrono::hours(1), [&](int, int) {
                entered.count_down();
                interrupted.wait();
                return absl::OkStatus();
              }));
  entered.wait();
  lanes_->Interrupt(Now(), 0);
  interrupted.count_down();
  EXPECT_EQ(Await().scored, 1);
}

TEST_F(ThreadLanesTest, ErrorsAndExceptionsFailTheBatch) {
  lanes_->Run(Now(), 0, MakeCall(5, kWindow, [](int, int) { return absl::InternalError("no model"); }));
  lanes_->Run(Now(), 1,
              MakeCall(5, kWindow, [](int, int) -> absl::Status { throw std::runtime_error("oops"); }));
  Await(2);
  for (const BatchResult& result : results_) {
    EXPECT_TRUE(result.failed);
    EXPECT_EQ(result.scored, 0);
    EXPECT_EQ(result.malformed, "");
  }
}

TEST_F(ThreadLanesTest, AThrowOfAnyTypeFailsTheBatchButKeepsTheItemsBeforeIt) {
  int reached = 0;
  lanes_->Run(Now(), 0, MakeCall(100, std::chrono::hours(1), [&](int begin, int end) {
                reached = begin;
                return end > 70 ? throw 7 : absl::OkStatus();
              }));
  const BatchResult result = Await();
  EXPECT_TRUE(result.failed);
  EXPECT_GT(reached, 0);
  EXPECT_EQ(result.scored, reached);
}

TEST_F(ThreadLanesTest, InvalidArgumentBlamesTheRequest) {
  lanes_->Run(Now(), 0, MakeCall(5, kWindow, [](int, int) { return absl::InvalidArgumentError("bad"); }));
  EXPECT_EQ(Await().malformed, "the ranker rejects the request: bad");
}

TEST_F(ThreadLanesTest, AHungRankerHoldsUpNeitherOtherLanesNorTheExit) {
  std::promise<void> release;
  const auto entered = std::make_shared<std::latch>(1);
  lanes_->Run(Now(), 0, MakeCall(5, kWindow, [entered, released = release.get_future().share()](int, int) {
                entered->count_down();
                released.wait();
                return absl::OkStatus();
              }));
  entered->wait();
  lanes_->Run(Now(), 1, MakeCall(2, std::chrono::hours(1), Burn));
  EXPECT_EQ(Await().scored, 2);
  lanes_.reset();
  release.set_value();
  // The thread that was left behind lets go of its batch.
  while (entered.use_count() > 1) std::this_thread::yield();
  EXPECT_EQ(results_.size(), 1U);
}

TEST_F(ThreadLanesTest, WaitingForAnAcceleratorIsLaneTime) {
  lanes_->Run(Now(), 0, MakeCall(1, kWindow, [](int, int) {
                std::this_thread::sleep_for(milliseconds(100));
                return absl::OkStatus();
              }));
  EXPECT_GE(Await().took, milliseconds(100));
}

TEST_F(ThreadLanesTest, AnOverrunIsChargedThoughTheLoopIsHeldUp) {
  lanes_->Run(Now(), 0, MakeCall(1, milliseconds(1), [](int, int) {
                std::this_thread::sleep_for(milliseconds(300));
                return absl::OkStatus();
              }));
  std::this_thread::sleep_for(milliseconds(400));
  // Not all of it, since a busy machine may look paused for a while.
  EXPECT_GE(Await().took, milliseconds(50));
}

TEST_F(ThreadLanesTest, RestsUntilTheCallsStartUnlessItIsInterrupted) {
  Call call = MakeCall(1, kWindow, Burn);
  call.start = Now() + milliseconds(20);
  lanes_->Run(Now(), 0, call);
  EXPECT_GE(Await().started, call.start);
  call.start += std::chrono::hours(1);
  lanes_->Run(Now(), 0, call);
  lanes_->Interrupt(Now(), 0);
  EXPECT_EQ(Await(2).scored, 0);
  EXPECT_EQ(results_[1].took, Duration::zero());
}

class SharedCallTest : public ThreadLanesTest {
 protected:
  SharedCallTest() : ThreadLanesTest(100) {}

  // Of 10, 30 and 60 items.
  void RunThree() {
    Call call = MakeCall(10, kWindow, Burn);
    for (const int items : {30, 60}) call.batches.push_back(MakeCall(items, kWindow, Burn).batches[0]);
    lanes_->Run(Now(), 0, call);
    Await(3);
  }
};

TEST_F(SharedCallTest, EachRequestPaysForItsOwnItemsAndItsPartOfTheRest) {
  EXPECT_FALSE(lanes_->interruptible());
  ranker_->score = [](std::span<Slice> slices) {
    slices[0].took = milliseconds(5);
    slices[1].status = absl::InvalidArgumentError("bad");
    std::this_thread::sleep_for(milliseconds(15));
  };
  RunThree();
  const Duration rest = results_[0].took + results_[1].took + results_[2].took - milliseconds(5);
  EXPECT_GE(rest, milliseconds(10));
  EXPECT_EQ(results_[0].took, milliseconds(5) + rest / 10);
  EXPECT_EQ(results_[1].started, results_[0].started + results_[0].took);
  EXPECT_EQ(results_[2].started, results_[0].started + milliseconds(5) + rest * 4 / 10);
  EXPECT_EQ(results_[0].scored, 10);
  EXPECT_EQ(results_[1].malformed, "the ranker rejects the request: bad");
  EXPECT_EQ(results_[2].scored, 60);
}

TEST_F(SharedCallTest, ARankerThatReordersItsSlicesFailsThemAll) {
  ranker_->score = [](std::span<Slice> slices) { std::ranges::reverse(slices); };
  RunThree();
  EXPECT_EQ(std::ranges::count(results_, true, &BatchResult::failed), 3);
}

TEST_F(SharedCallTest, ARankersWrongTimesDoNotChangeWhatTheCallIsCharged) {
  ranker_->score = [](std::span<Slice> slices) {
    slices[0].took = slices[1].took = std::chrono::hours(1);
    slices[2].took = -std::chrono::hours(1);
  };
  const Time before = Now();
  RunThree();
  EXPECT_LE(results_[2].started + results_[2].took, Now());
  for (const BatchResult& result : results_) EXPECT_GE(result.started, before);
  EXPECT_EQ(results_[2].took, Duration::zero());
}

TEST(ThreadLanes, EachLaneWarmsUpOnItsOwnThread) {
  const auto ranker = std::make_shared<SharingRanker>(0);
  std::latch all(3);
  std::atomic<int> warm = 0;
  ranker->warm_up = [&] {
    all.arrive_and_wait();
    ++warm;
  };
  ThreadLanes lanes(3, milliseconds(1), ranker);
  EXPECT_TRUE(lanes.AwaitWarm().ok());
  EXPECT_EQ(warm, 3);

  ranker->warm_up = [] { throw std::runtime_error("no device"); };
  EXPECT_FALSE(ThreadLanes(2, milliseconds(1), ranker).AwaitWarm().ok());
}

TEST_F(SharedCallTest, AWaitForADeviceIsNotCharged) {
  Time served_from;
  ranker_->score = [&](std::span<Slice> slices) {
    const Time asked = Now();
    std::this_thread::sleep_for(milliseconds(100));
    served_from = Now();
    slices.back().waited = served_from - asked;
  };
  const Time before = Now();
  RunThree();
  EXPECT_GE(results_.front().started, before + milliseconds(90));
  EXPECT_LE(results_.back().started + results_.back().took, Now());
}

// In milliseconds, what a child process is charged for work in which it is paused for 400.
int ChargeOfAPause(Duration limit) {
  const pid_t child = fork();
  if (child == 0) {
    PauseClock pauses;
    const LaneStopwatch watch(pauses);
    raise(SIGSTOP);
    _exit(static_cast<int>(std::min(Millis(watch.Read(limit)), 255.F)));
  }
  int status = 0;
  waitpid(child, &status, WUNTRACED);
  std::this_thread::sleep_for(milliseconds(400));
  kill(child, SIGCONT);
  waitpid(child, &status, 0);
  return WEXITSTATUS(status);
}

TEST(LaneStopwatch, WorkThatMeetsAPauseIsChargedItsLimit) { EXPECT_EQ(ChargeOfAPause(milliseconds(30)), 30); }

}  // namespace
}  // namespace tariff
