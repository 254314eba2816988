// A host's scheduler on one emulated lane that follows plans.
#include <gtest/gtest.h>

#include <cmath>
#include <map>
#include <set>

#include "fennel/emulated_lanes.h"
#include "fennel/fixtures.h"
#include "fennel/ranker.h"
#include "tariff/economy/estimate.h"
#include "tariff/economy/random.h"
#include "tariff/host/scheduler.h"
#include "tariff/mesh/silence.h"
#include "tariff/policy/allowances.h"
#include "tariff/policy/file/policy_file.h"

namespace fennel {
namespace {

using namespace std::chrono_literals;
using tariff::Duration;
using tariff::Job;
using tariff::Time;

constexpr Time kStart{10s};
constexpr Duration kDeadline = 180ms;
constexpr Duration kPulse = tariff::Rhythm::For(kDeadline).pulse;

tariff::SnapshotPtr OwnState() {
  tariff::wire::Policy policy = tariff::LoadPolicyFile(TARIFF_SOURCE_DIR "/tests/net/policy.toml").value();
  FillCatalog(policy);
  return tariff::Snapshot::Make(tariff::FirstState(policy)).value();
}

// Hides that the lane can follow a plan.
class BatchByBatch final : public tariff::Lanes {
 public:
  explicit BatchByBatch(Lanes& lanes) : lanes_(lanes) {}
  int count() const override { return 1; }
  bool interruptible() const override { return true; }
  void Run(Time now, int lane, tariff::Batch batch) override { lanes_.Run(now, lane, std::move(batch)); }
  void Interrupt(Time now, int lane) override { lanes_.Interrupt(now, lane); }

 private:
  Lanes& lanes_;
};

class Rig final : tariff::Scheduler::Listener, tariff::Ledger {
 public:
  struct Sent {
    Time at;
    bool provisional = false;
    tariff::v1::Answer answer;
  };

  explicit Rig(double allowance, bool plans = true)
      : scheduler_(plans ? static_cast<tariff::Lanes&>(lanes_) : single_, *this, this) {
    scheduler_.pace().Reset(std::vector<float>(kScorerCount, 1), kLight);
    scheduler_.SetTerms(kDeadline, {});
    scheduler_.SetCellPrice({0.03F}, 1);
    scheduler_.lanes().Open(kStart - tariff::kWindow);
    scheduler_.lanes().SetAllowance(kStart - tariff::kWindow, allowance, allowance);
  }

  void Send(uint64_t id, float value, std::optional<int> fixed_depth = std::nullopt) {
    tariff::wire::Work work;
    tariff::MakeBlind(state_->catalog(), work);
    work.set_value(value);
    if (fixed_depth) work.set_fixed_depth(*fixed_depth);
    ++wake_ups;
    scheduler_.CatchUp(now);
    auto job = std::make_shared<Job>(Job::Origin{.id = id, .request_id = id}, now + kDeadline, state_,
                                     *Ranker().Begin(Request(id, {}), state_->catalog()), work,
                                     state_->catalog().enabled(), scheduler_.pace());
    scheduler_.lanes().Lease(job->due() + tariff::kLease);
    scheduler_.Admit(now, std::move(job), false);
  }

  void Wake() {
    ++wake_ups;
    while (const auto finished = lanes_.TakeFinished(now)) scheduler_.OnBatchDone(now, 0, finished->result);
    if (scheduler_.NextWake() <= now) scheduler_.Advance(now);
  }

  void RunFor(Duration span) {
    const Time until = now + span;
    for (; NextWake() <= until; Wake()) now = std::max(now, NextWake());
    now = until;
  }

  // Requests at random times and of random values. Returns their number.
  uint64_t Play(uint64_t seed, double rate, Duration span) {
    tariff::Random random(seed);
    uint64_t id = 0;
    while (now < kStart + span) {
      Send(++id, static_cast<float>(std::exp(4 * random.Uniform() - 2)));
      RunFor(tariff::FromSeconds(-std::log(1 - random.Uniform()) / rate));
    }
    RunFor(kDeadline);
    return id;
  }

  Duration SpentIn(Time from, Time to) const {
    Duration spent{};
    for (const Grant& grant : grants) {
      spent += std::max(std::min(grant.start + grant.duration, to) - std::max(grant.start, from), Duration{});
    }
    return spent;
  }

  Time now = kStart;
  int wake_ups = 0;
  std::map<uint64_t, std::vector<Sent>> answers;
  std::vector<uint64_t> refused;
  std::vector<Grant> grants;

 private:
  Time NextWake() const { return std::min(scheduler_.NextWake(), lanes_.NextFinish()); }

  void OnAnswer(Time at, Job& job, bool first, bool provisional) override {
    std::vector<Sent>& sent = answers[job.origin().id];
    EXPECT_EQ(first, sent.empty());
    EXPECT_LE(at, job.due());
    job.Answer(provisional ? tariff::kBaseline : job.best(), sent.emplace_back(Sent{at, provisional}).answer);
  }
  void OnRefusal(Time /*now*/, const Job& job, tariff::v1::Refusal::Reason /*reason*/) override {
    refused.push_back(job.origin().id);
  }
  void OnMalformed(Time /*now*/, const Job::Origin& /*origin*/, std::string /*cause*/) override { FAIL(); }
  void OnGrant(const Grant& grant) override {
    EXPECT_LE(grant.start + grant.duration, now);
    EXPECT_GE(grant.start, grants.empty() ? kStart : grants.back().start + grants.back().duration);
    grants.push_back(grant);
  }
  void OnVersion(Time /*now*/, tariff::Version /*version*/, double /*allowance*/) override {}
  void OnRefusal(Time /*now*/, const Refusal& /*refusal*/) override {}
  void OnCut(Time /*now*/, std::span<const tariff::Compute> /*rooms*/,
             std::span<const Step> /*steps*/) override {}

  tariff::SnapshotPtr state_ = OwnState();
  EmulatedLanes lanes_{{}};
  BatchByBatch single_{lanes_};
  tariff::Scheduler scheduler_;
};

TEST(PlannedLane, EveryAnswerIsRightAndNoWindowPassesTheHardLimit) {
  for (uint64_t seed = 0; seed < 24; ++seed) {
    SCOPED_TRACE(seed);
    const double allowance = 0.125 * static_cast<double>(1 + seed % 8);
    Rig rig(allowance);
    const uint64_t sent = rig.Play(seed, 30 * std::pow(3, seed / 8), 3s);
    EXPECT_EQ(rig.answers.size() + rig.refused.size(), sent);
    for (const auto& [id, answers] : rig.answers) {
      EXPECT_FALSE(answers.back().provisional);
      for (const Rig::Sent& one : answers) {
        const tariff::Ranked right = Rank(id, {}, Depths()[FindDepth(one.answer.depth()).value_or(0)]);
        EXPECT_TRUE(std::ranges::equal(one.answer.items(), right.items));
      }
    }
    for (const auto& grant : rig.grants) {
      ASSERT_LE(tariff::Seconds(rig.SpentIn(grant.start, grant.start + tariff::kWindow)), 1.05 * allowance);
    }
  }
}

TEST(PlannedLane, SavesAThirdOfTheWakeUpsAndSpendsAsMuch) {
  Rig planned(0.9);
  Rig single(0.9, false);
  planned.Play(1, 50, 10s);
  single.Play(1, 50, 10s);
  EXPECT_LT(planned.wake_ups, single.wake_ups * 2 / 3);
  EXPECT_GT(planned.SpentIn(kStart, planned.now), single.SpentIn(kStart, single.now) * 0.98);
}

TEST(PlannedLane, ABaselineWaitsAPulseAtMostAndAFinalAnswerSharesItsWrite) {
  Rig rig(0.9);
  rig.Play(2, 50, 10s);
  std::map<std::pair<uint64_t, bool>, Time> ends;
  for (const auto& grant : rig.grants)
    ends[{grant.request_id, grant.optional}] = grant.start + grant.duration;
  std::set<Time> baseline_writes;
  for (const auto& [id, answers] : rig.answers) baseline_writes.insert(answers.front().at);
  int finals = 0;
  int prompt = 0;
  int shared = 0;
  for (const auto& [id, answers] : rig.answers) {
    EXPECT_LE(answers.front().at - (ends[{id, false}]), kPulse);
    if (answers.back().answer.depth() == Depths()[0].name) continue;
    ++finals;
    // Its end was known only as well as its cost, and its next step may have been waiting for a turn.
    prompt += answers.back().at - ends[{id, true}] <= 7 * kPulse ? 1 : 0;
    shared += baseline_writes.contains(answers.back().at) ? 1 : 0;
  }
  EXPECT_GT(finals, 100);
  EXPECT_GT(prompt, 0.98 * finals);
  EXPECT_GT(shared, finals / 4);
}

TEST(PlannedLane, TheLastAnswerOfAnIdleHostDoesNotWait) {
  Rig rig(0.9);
  rig.Send(1, 1, FindDepth("400_medium_rerank"));
  rig.RunFor(kDeadline);
  EXPECT_EQ(rig.answers[1].back().answer.depth(), "400_medium_rerank");
  EXPECT_EQ(rig.answers[1].back().at, rig.grants.back().start + rig.grants.back().duration);
  // For the request, its baseline and its final answer, though there are four batches.
  EXPECT_EQ(rig.wake_ups, 3);
  EXPECT_EQ(rig.grants.size(), 4);
}

TEST(PlannedLane, APausedHostSpendsNoMoreThanTheBatchThatWasRunning) {
  Rig rig(0.9);
  for (uint64_t id = 1; id <= 2; ++id) rig.Send(id, 1, FindDepth("400_medium"));
  rig.now += 100ms;
  rig.Wake();
  EXPECT_EQ(rig.grants.size(), 1);
  rig.RunFor(kDeadline);
  EXPECT_EQ(rig.answers[2].back().answer.depth(), "400_medium");
}

TEST(SeveralLanes, ShareAStageOnlyAsItsDeadlineNears) {
  const tariff::SnapshotPtr state = OwnState();
  tariff::wire::Work work;
  tariff::MakeBlind(state->catalog(), work);
  work.set_fixed_depth(FindDepth("800_none").value_or(0));
  tariff::Pace pace;
  pace.Reset(std::vector<float>(kScorerCount, 1), kLight);
  Job job({}, kStart + kDeadline, state, *Ranker().Begin(Request(1, {}), state->catalog()), work,
          state->catalog().enabled(), pace);
  const auto next = [&](Time now, int lanes) { return job.Peek(now, lanes, true).value_or(tariff::Batch{}); };
  const tariff::Batch baseline = next(kStart, 1);
  job.Take(baseline);
  job.Return(baseline, {.scored = baseline.end, .started = kStart, .took = baseline.limit});
  job.Aim(static_cast<int>(job.StepsWithin({100}).size()), tariff::v1::Explanation::DEEPEST, {});
  EXPECT_EQ(next(kStart, 8).end, 800);
  EXPECT_NEAR(next(job.due() - 10ms, 8).end, 400, 5);
}

}  // namespace
}  // namespace fennel
