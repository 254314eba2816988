// A host's scheduler on emulated lanes.
#include <gtest/gtest.h>

#include <cmath>
#include <map>

#include "fennel/emulated_lanes.h"
#include "fennel/fixtures.h"
#include "fennel/ranker.h"
#include "tariff/economy/estimate.h"
#include "tariff/economy/random.h"
#include "tariff/frame/public_api.h"
#include "tariff/host/scheduler.h"
#include "tariff/mesh/silence.h"
#include "tariff/policy/file/policy_file.h"
#include "tariff/policy/succession.h"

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

class Rig final : tariff::Scheduler::Listener, tariff::Ledger {
 public:
  struct Sent {
    Time at;
    bool provisional = false;
    tariff::v1::Answer answer;
  };

  explicit Rig(double allowance, const Hardware& hardware = {})
      : lanes_(hardware), scheduler_(lanes_, *this, this) {
    scheduler_.pace(*state_->pipelines().all().front())
        .Adopt(kStart, OwnCatalog(), std::vector<float>(hardware.speed.begin(), hardware.speed.end()));
    scheduler_.SetTerms(kStart, kDeadline, kDeadline, {});
    scheduler_.SetCellPrice({0.03F}, 1);
    scheduler_.lanes().Open(kStart - tariff::kWindow);
    scheduler_.lanes().SetAllowance(kStart - tariff::kWindow, allowance);
  }

  void Send(uint64_t id, float value, std::optional<int> fixed_depth = std::nullopt) {
    tariff::frame::Work work;
    tariff::MakeBlind(state_->pipelines().first().catalog(), work.bid);
    work.bid.value = value;
    if (fixed_depth) work.terms.fixed_depth = *fixed_depth;
    auto job = tariff::MakeJob(
        Job::Origin{.id = id, .request_id = id}, now + kDeadline, state_, *state_->pipelines().all().front(),
        *Ranker().Begin(Request(id, {}), state_->pipelines().first().catalog()), work,
        state_->pipelines().first().catalog().enabled(), scheduler_.pace(*state_->pipelines().all().front()));
    scheduler_.lanes().Lease(job->due() + tariff::kLease);
    scheduler_.Admit(now, std::move(job), false, false);
  }

  void Cancel(uint64_t id) { scheduler_.Cancel(now, {.id = id}); }
  void Slow(double factor) { lanes_.SetSpeedFactor(1 / factor); }
  uint64_t calls() const { return scheduler_.totals().calls; }

  void RunFor(Duration span) {
    const Time until = now + span;
    while (NextWake() <= until) {
      now = std::max(now, NextWake());
      if (const auto finished = lanes_.TakeFinished(now)) {
        scheduler_.OnCallDone(now, finished->lane, finished->result);
      } else {
        scheduler_.Advance(now);
      }
    }
    now = until;
  }

  // Requests at random times and of random values. Returns their number.
  uint64_t Play(uint64_t seed, double rate, Duration span) {
    tariff::Random random(seed);
    for (const Time until = now + span; now < until;) {
      Send(++last_id_, static_cast<float>(std::exp(4 * random.Uniform() - 2)));
      RunFor(tariff::FromSeconds(-std::log(1 - random.Uniform()) / rate));
    }
    return last_id_;
  }

  Duration SpentIn(Time from, Time to) const {
    Duration spent{};
    for (const Grant& grant : grants) {
      spent += std::max(std::min(grant.start + grant.duration, to) - std::max(grant.start, from), Duration{});
    }
    return spent;
  }

  // As a share of one lane.
  double BusiestSecond() const {
    Duration most{};
    for (Time from = kStart; from < now; from += 5ms) most = std::max(most, SpentIn(from, from + 1s));
    return tariff::Seconds(most);
  }

  Time now = kStart;
  std::map<uint64_t, std::vector<Sent>> answers;
  std::vector<uint64_t> refused;
  std::vector<Grant> grants;

 private:
  Time NextWake() const { return std::min(scheduler_.NextWake(), lanes_.NextFinish()); }

  void OnAnswer(Time at, Job& job, bool provisional) override {
    std::vector<Sent>& sent = answers[job.origin().id];
    EXPECT_TRUE(sent.empty() || (sent.back().provisional && !provisional));
    EXPECT_LE(at, job.due());
    tariff::frame::Answer answer;
    job.Answer(answer);
    tariff::frame::Fill(answer, sent.emplace_back(Sent{at, provisional}).answer);
  }
  void OnRefusal(Time /*now*/, const Job& job, tariff::v1::Refusal::Reason /*reason*/) override {
    refused.push_back(job.origin().id);
  }
  void OnMalformed(Time /*now*/, const Job::Origin& /*origin*/, std::string /*cause*/,
                   Duration /*spent*/) override {
    FAIL();
  }
  void OnRankerError(Time /*now*/, const absl::Status& error) override { FAIL() << error; }
  void OnGrant(const Grant& grant) override {
    EXPECT_LE(grant.start + grant.duration, now);
    grants.push_back(grant);
  }
  void OnVersion(Time /*now*/, tariff::Version /*version*/, double /*allowance*/) override {}
  void OnRefusal(Time /*now*/, const Refusal& /*refusal*/) override {}
  void OnCut(Time /*now*/, std::span<const tariff::Compute> /*rooms*/,
             std::span<const Step> /*steps*/) override {}

  tariff::SnapshotPtr state_ = OwnState();
  uint64_t last_id_ = 0;
  EmulatedLanes lanes_;
  tariff::Scheduler scheduler_;
};

const Hardware kAccelerator{.speed = {10, 18, 30, 35}, .call_us = 2000, .batch_items = 16384};

TEST(Scheduler, EveryAnswerIsRightAndNoWindowPassesTheHardLimit) {
  const std::array<Hardware, 5> kinds{Hardware{},
                                      {.lanes = 3},
                                      {.call_us = 1000},
                                      kAccelerator,
                                      {.lanes = 2, .call_us = 500, .batch_items = 150}};
  for (uint64_t seed = 0; seed < 40; ++seed) {
    SCOPED_TRACE(seed);
    const double allowance = 0.125 * static_cast<double>(1 + seed % 8);
    const Hardware& hardware = kinds[seed % kinds.size()];
    Rig rig(allowance, hardware);
    const uint64_t sent = rig.Play(seed, 30 * std::pow(3, seed % 3), 2s);
    rig.RunFor(kDeadline);
    EXPECT_EQ(rig.answers.size() + rig.refused.size(), sent);
    for (const auto& [id, answers] : rig.answers) {
      EXPECT_FALSE(answers.back().provisional);
      for (const Rig::Sent& one : answers) {
        const tariff::Ranked right = Rank(id, {}, Depths()[FindDepth(one.answer.depth()).value_or(0)]);
        EXPECT_TRUE(std::ranges::equal(one.answer.items(), right.items));
      }
    }
    EXPECT_LE(rig.BusiestSecond(), 1.05 * allowance * hardware.lanes);
  }
}

TEST(Scheduler, ABaselineLeavesWithinAPulseAndAFinalAnswerAtOnce) {
  Rig rig(0.9);
  rig.Send(1, 1, FindDepth("400_medium_rerank"));
  rig.RunFor(kDeadline);
  EXPECT_EQ(rig.answers[1].front().at, kStart + kPulse);
  EXPECT_EQ(rig.answers[1].back().answer.depth(), "400_medium_rerank");
  EXPECT_EQ(rig.answers[1].back().at, rig.grants.back().start + rig.grants.back().duration);
  EXPECT_EQ(rig.calls(), 4);
}

TEST(Scheduler, ShortWorkGoesFirstWhileLongWorkHasHalfADeadlineToSpare) {
  for (const auto& [long_work, short_first] :
       {std::pair{"800_large_rerank", true}, {"3200_large_rerank", false}}) {
    Rig rig(1, {.cost_jitter = 0});
    rig.Send(1, 1, FindDepth(long_work));
    rig.RunFor(10ms);
    rig.Send(2, 1, FindDepth("200_medium"));
    rig.RunFor(kDeadline);
    EXPECT_EQ(rig.answers[1].back().answer.depth(), long_work);
    EXPECT_EQ(rig.answers[2].back().at < rig.answers[1].back().at, short_first);
  }
}

TEST(Scheduler, ACancelledRequestSpendsOneMoreItemAndSaysNoMore) {
  Rig rig(0.9);
  rig.Send(1, 1, FindDepth("3200_large_rerank"));
  rig.RunFor(20ms);
  rig.Cancel(1);
  rig.RunFor(kDeadline);
  EXPECT_LT(rig.SpentIn(kStart + 20ms, rig.now), 20us);
  EXPECT_EQ(rig.answers[1].size(), 1);
}

TEST(Scheduler, ACostlyCallHoldsAWholeStage) {
  Rig rig(0.9, {.call_us = 1000});
  rig.Play(1, 20, 1s);
  rig.RunFor(kDeadline);
  const uint64_t before = rig.calls();
  rig.Send(1000, 1, FindDepth("800_large_rerank"));
  rig.RunFor(kDeadline);
  EXPECT_EQ(rig.calls() - before, 4);
}

TEST(Scheduler, ABusyAcceleratorFillsItsCallsAndAnIdleOneDoesNotWait) {
  Rig rig(0.9, kAccelerator);
  const uint64_t sent = rig.Play(1, 800, 2s);
  rig.RunFor(kDeadline);
  EXPECT_TRUE(rig.refused.empty());
  EXPECT_GT(rig.grants.size(), 10 * rig.calls());
  const Time idle_at = rig.now += 1s;
  rig.Send(sent + 1, 1, FindDepth("200_medium"));
  rig.RunFor(kDeadline);
  EXPECT_LT(rig.answers[sent + 1].back().at - idle_at, 6ms);
}

}  // namespace
}  // namespace fennel
