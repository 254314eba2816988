// A whole host, with a test in place of its matcher.
#include <gtest/gtest.h>

#include <deque>
#include <functional>

#include "fennel/emulated_host.h"
#include "tariff/economy/estimate.h"
#include "tariff/frame/kept.h"
#include "tariff/mesh/mesh_role.h"
#include "tariff/policy/file/policy_file.h"
#include "tariff/policy/succession.h"

namespace tariff {
namespace {

constexpr LinkId kLink{1};

class LoneHost : public testing::Test, public Network, public Ranker {
 protected:
  // Answers with its request's id and payload.
  struct Echo final : fennel::Ranking {
    Echo(const v1::RankRequest& request, const Catalog& catalog)
        : Ranking({request.request_id(), 0, 100, {}}, catalog), payload(request.payload()) {}
    void Open(const Depth& /*depth*/, int /*stage*/) override {}
    absl::Status Score(int /*stage*/, int /*begin*/, int /*end*/) override { return absl::OkStatus(); }
    Ranked Conclude(const Depth& /*depth*/) override {
      return {.items = {subject().request_id}, .payload = payload};
    }
    DepthSet Excluded() const noexcept override { return payload == "bare" ? ~DepthSet{1} : 0; }

    std::string payload;
  };

  explicit LoneHost(const fennel::Hardware& hardware = {.lanes = 4})
      : host_({.region = "east", .hardware = "plain", .matchers = {"matcher:1"}}, hardware, *this, *this,
              nullptr) {}

  void SetUp() override {
    const wire::Policy policy = ParsePolicy(deadline_ + scorer_keys_ + R"(
        format = 1
        scorers.light.item_cost_us = 50
        depths.base = { stages = [{ light = 100 }], quality = 1 }
        classes.plain = { lanes = 4 }
        regions.east = {})" + more_policy_,
                                            "test")
                                    .value();
    snapshot_ = Snapshot::Make(FirstState(policy)).value();
    host_.Start(now_);
    while (host_.NextWake() <= now_) host_.OnWake(now_);
    host_.OnOpen(now_, kLink, {Credential::Kind::kRouter, ""});
    wire::Message greeting;
    wire::Hello& hello = *greeting.mutable_hello();
    hello.set_kind(wire::Hello::MATCHER);
    hello.set_name("matcher");
    hello.set_address("matcher:1");
    hello.set_protocol(kProtocol);
    hello.set_release(kRelease);
    hello.set_version(Number(snapshot_->version()));
    hello.set_sent_us(Stamp(now_));
    host_.OnMessage(now_, kLink, std::move(greeting));
    host_.OnState(now_, kLink, snapshot_->SliceFor(0));
    wire::Message read;
    read.mutable_read_reply()->mutable_proof()->set_fleet(snapshot_->state().fleet());
    host_.OnMessage(now_, kLink, std::move(read));
    RunFor(kWindow);
    ASSERT_TRUE(host_.Serving());
  }

  void RunFor(Duration length) {
    const Time until = now_ + length;
    while (host_.NextWake() <= until) host_.OnWake(now_ = std::max(now_, host_.NextWake()));
    now_ = until;
  }

  // Copies of one request have the same `key`. Returns the attempt's id.
  uint64_t SendWork(
      uint64_t key, const std::function<void(frame::Work&)>& edit = [](frame::Work&) {}) {
    frame::Work work{.attempt = {.id = ++sent_, .key = key, .sent_at = now_, .time_left = FromMillis(150)}};
    MakeBlind(snapshot_->pipelines().first().catalog(), work.bid);
    work.request.request_id = key;
    edit(work);
    host_.OnFrame(now_, kLink, &work);
    return sent_;
  }

  LinkId Dial(const std::string& /*address*/) override { return kLink; }
  void Send(LinkId /*link*/, wire::Message&& message) override {
    if (message.has_beat()) beat_ = message.beat();
  }
  void SendFrame(LinkId /*link*/, frame::AnyConst frame) override {
    replies_.emplace_back(*std::get<const frame::Reply*>(frame));
  }
  void SendState(LinkId /*link*/, const SnapshotPtr& /*snapshot*/) override {}
  void Close(LinkId /*link*/) override { ADD_FAILURE() << "the host has closed its link"; }

  std::vector<std::string> Scorers() const override { return {}; }
  absl::StatusOr<std::unique_ptr<Ranking>> Begin(const v1::RankRequest& request,
                                                 const Catalog& catalog) override {
    begun_.push_back(request);
    return std::make_unique<Echo>(request, catalog);
  }

  std::string deadline_ = "deadline_ms = 180\n";
  std::string scorer_keys_;
  Time now_{std::chrono::seconds(100)};
  std::string more_policy_;
  SnapshotPtr snapshot_;
  uint64_t sent_ = 0;
  std::vector<v1::RankRequest> begun_;
  std::deque<frame::Kept<frame::Reply>> replies_;
  wire::Beat beat_;
  fennel::EmulatedHost host_;
};

class LoneHostOfTwoDepths : public LoneHost {
 protected:
  LoneHostOfTwoDepths() { more_policy_ = "\ndepths.wide = { stages = [{ light = 200 }], quality = 2 }"; }
};

TEST_F(LoneHostOfTwoDepths, NamesTheDepthsThatItsRankerExcludedIfAReceiptIsWanted) {
  const auto excluded = [&](std::string_view payload, bool receipt) {
    SendWork(sent_ + 1, [&](frame::Work& work) {
      work.request.payload = payload;
      work.request.receipt = receipt;
    });
    RunFor(FromMillis(180));
    return replies_.back().outcome.answer.value().tail->measured().excluded_depths();
  };
  EXPECT_EQ(excluded("bare", true), 2);
  EXPECT_EQ(excluded("bare", false), 0);
  EXPECT_EQ(excluded("full", true), 0);
}

TEST_F(LoneHost, ShowsItsRankerNothingOfAnEarlierRequest) {
  v1::Candidates candidates;
  candidates.add_ids(5);
  const std::string packed = candidates.SerializeAsString();
  const std::vector<double> features{1, 2};
  SendWork(1, [&](frame::Work& work) {
    work.entry.short_timeout = FromMillis(90);
    work.request = {.request_id = 1,
                    .user_id = 7,
                    .answer_items = 3,
                    .explain = true,
                    .surface = "feed",
                    .features = frame::Packed<double>::Of(features),
                    .candidates = packed,
                    .payload = "secret"};
  });
  SendWork(2);
  ASSERT_EQ(begun_.size(), 2);
  EXPECT_EQ(begun_[0].ShortDebugString(),
            R"(request_id: 1 user_id: 7 surface: "feed" features: 1 features: 2 payload: "secret" )"
            "time_left_us: 90000 explain: true candidates { ids: 5 } answer_items: 3");
  EXPECT_EQ(begun_[1].ShortDebugString(), "request_id: 2");

  RunFor(FromMillis(100));
  ASSERT_EQ(replies_.size(), 2);
  for (const frame::Reply& reply : replies_) {
    const frame::Answer answer = reply.outcome.answer.value_or(frame::Answer());
    EXPECT_EQ(answer.payload, reply.id == 1 ? "secret" : "");
    EXPECT_EQ(answer.tail->has_explanation(), reply.id == 1);
  }
}

TEST_F(LoneHost, GivesALateCopyTheSameAnswerWithoutASecondRun) {
  for (const size_t bytes : {0, 2'000, 100'000}) {
    replies_.clear();
    begun_.clear();
    const std::string payload(bytes, 'p');
    const uint64_t key = 1'000'000 + bytes;
    SendWork(key, [&](frame::Work& work) { work.request.payload = payload; });
    RunFor(FromMillis(30));
    // These reuse the first one's job, and make the ring of runs grow.
    for (int other = 0; other < 9; ++other)
      SendWork(sent_ + 1, [](auto& work) { work.request.payload = "q"; });
    RunFor(FromMillis(70));
    const uint64_t copy = SendWork(key);
    EXPECT_EQ(begun_.size(), 10);
    EXPECT_EQ(replies_.back().id, copy);
    EXPECT_TRUE(replies_.back().load);
    EXPECT_EQ(replies_.back().outcome, replies_.front().outcome);
    EXPECT_EQ(replies_.back().outcome.answer.value_or(frame::Answer()).payload, payload);
    wire::Message beat;
    beat.mutable_beat()->set_sent_us(Stamp(now_));
    host_.OnMessage(now_, kLink, std::move(beat));
  }
}

TEST_F(LoneHost, OnceDenseItSendsItsLoadOnlyWithTheFirstAnswerOfEachWrite) {
  host_.SetSpeedFactor(100);
  const auto brief = [](frame::Work& work) {
    work.bid.item_cost_us[0] = 0.15F;
    work.terms.hold_after = Duration::zero();
  };
  for (int ms = 0; ms < 600; ++ms) {
    if (ms == 500) replies_.clear();
    for (int request = 0; request < 10; ++request) SendWork(sent_ + 1, brief);
    RunFor(FromMillis(1));
  }
  ASSERT_GT(replies_.size(), 800);
  Time wrote_at = kLongAgo;
  for (const frame::Reply& reply : replies_) {
    ASSERT_TRUE(reply.outcome.answer);
    EXPECT_EQ(reply.load.has_value(), std::exchange(wrote_at, reply.sent_at) != reply.sent_at) << reply.id;
  }
}

class LoneHostWithoutSecondCalls : public LoneHost {
 protected:
  LoneHostWithoutSecondCalls() {
    scorer_keys_ = "scorers.light.one_call = true\nscorers.light.second_calls = false";
  }
};

TEST_F(LoneHostWithoutSecondCalls, RunsNoCopyThatARouterOfAnOlderVersionSends) {
  SendWork(1, [](frame::Work& work) { work.attempt.retry = true; });
  EXPECT_TRUE(begun_.empty());
  ASSERT_EQ(replies_.size(), 1);
  EXPECT_TRUE(replies_.back().outcome.refusal);
}

TEST_F(LoneHostWithoutSecondCalls, SaysOfWorkThatItHandsBackThatItCalledNoRanker) {
  for (uint64_t key = 1; key <= 200; ++key) SendWork(key);
  ASSERT_FALSE(replies_.empty());
  for (const frame::Reply& reply : replies_) EXPECT_TRUE(reply.outcome.refusal && reply.tail->uncalled());
}

class LoneHostOfLongCalls : public LoneHost {
 protected:
  LoneHostOfLongCalls() : LoneHost({.lanes = 4, .call_us = 500'000}) { deadline_ = "deadline_ms = 5000\n"; }

  // The matcher beats meanwhile, so that the link lasts.
  void Pass(Duration length) {
    for (const Time until = now_ + length; now_ < until; RunFor(FromMillis(50))) {
      wire::Message message;
      message.mutable_beat()->set_version(Number(snapshot_->version()));
      message.mutable_beat()->set_sent_us(Stamp(now_));
      message.mutable_beat()->set_urgent(true);
      host_.OnMessage(now_, kLink, std::move(message));
    }
  }
  void Call() {
    SendWork(sent_ + 1, [](frame::Work& work) { work.attempt.time_left = FromMillis(4900); });
  }
  // Returns the new version.
  uint64_t SetBudget(double host_budget) {
    wire::State state = snapshot_->state();
    state.mutable_policy()->set_host_budget(host_budget);
    state.set_version(state.version() + 1);
    snapshot_ = Snapshot::Make(state).value();
    host_.OnState(now_, kLink, snapshot_->SliceFor(0));
    Pass(FromMillis(100));
    return state.version();
  }
};

TEST_F(LoneHostOfLongCalls, StatesACutOnlyOnceTheCallsThatItCannotStopHaveEnded) {
  for (int request = 0; request < 10; ++request) {
    Call();
    Pass(3 * kWindow);
  }
  Call();
  const uint64_t raised = SetBudget(0.95);
  EXPECT_EQ(beat_.version(), raised);
  const uint64_t cut = SetBudget(0.1);
  EXPECT_EQ(beat_.version(), raised);
  Pass(kWindow / 2);
  EXPECT_EQ(beat_.version(), cut);
}

}  // namespace
}  // namespace tariff
