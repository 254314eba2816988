// What a gateway counts for the two sides of a staged change.
#include "tariff/gateway/split.h"
#include "gateway/one_gateway.h"
#include "tariff/gateway/outcome_sieve.h"
#include "tariff/stage/arm_sums.h"
#include "tariff/stage/step_book.h"

namespace tariff {
namespace {

class StagedGateway : public OneGateway {
 protected:
  static constexpr uint64_t kUsers = 400;

  StagedGateway() {
    wire::Rollout& rollout = *products_.mutable_rollout();
    rollout.set_id(7);
    rollout.set_share(0.5);
    rollout.set_region("east");
    rollout.set_step(wire::Rollout::USERS);
    rollout.set_step_s(10);
    candidate() = TopLevelProduct(snapshot_->policy());
  }

  wire::Policy::Product& candidate() { return *products_.mutable_rollout()->mutable_candidate(); }
  void Serve(uint64_t user, v1::RankRequest request) {
    request.set_user_id(user);
    works_.clear();
    Ask(caller_, std::move(request));
    if (!works_.empty()) Answer();
  }
  double Refused(bool of_candidate) {
    Wait(1500ms);
    ArmSums sums;
    for (const wire::GatewayReport& report : reports_) {
      for (const wire::ArmReport& arms : report.arms()) sums.Merge(arms);
    }
    return sums.Of(of_candidate, ArmSums::kRefusals).mean();
  }

  const LinkId caller_ = Connect();
};

TEST_F(StagedGateway, CountsAnErrorThatTheChangeCausesBeforeAnyEstimate) {
  candidate().mutable_depths(kBaseline)->set_name("renamed");
  Change(kWide);
  v1::RankRequest request;
  (*request.mutable_estimate()->mutable_quality())["base"] = 1;
  for (uint64_t user = 1; user <= kUsers; ++user) Serve(user, user % 2 == 0 ? request : v1::RankRequest());
  EXPECT_NEAR(Refused(true), 0.5, 0.1);
  EXPECT_EQ(Refused(false), 0);
}

TEST_F(StagedGateway, CountsAServicesRejectionAsAnError) {
  Change(kWide);
  for (uint64_t user = 1; user <= kUsers; ++user) {
    v1::RankRequest request;
    request.set_user_id(user);
    Ask(caller_, request);
    // The rest get an empty list, which is an answer.
    const std::string_view payload = works_.back().bid.study->candidate() ? "HTTP/1.1 400 \r\n\r\n" : "";
    Reply({.empty = true, .outcome = {.answer = frame::Answer{.depth = "wide", .payload = payload}}});
  }
  EXPECT_EQ(Refused(true), 1);
  EXPECT_EQ(Refused(false), 0);
}

TEST_F(StagedGateway, CountsTheLastRequestOfAPageViewAsOftenAsTheFirst) {
  Change(kWide);
  v1::RankRequest malformed;
  malformed.set_value(-1);
  for (int view = 0; view < 8; ++view) {
    for (uint64_t user = 1; user <= kUsers; ++user) {
      for (const v1::RankRequest& request : {{}, {}, {}, malformed}) Serve(user, request);
    }
    Wait(4s);
  }
  EXPECT_NEAR(Refused(true), 0.25, 0.03);
}

TEST_F(StagedGateway, ABusyUserDoesNotDecideTheResult) {
  Change(kWide);
  v1::RankRequest malformed;
  malformed.set_value(-1);
  for (uint64_t user = 1; user <= 2 * kUsers; ++user) {
    Serve(user, {});
    for (int flood = 0; flood < 20; ++flood) Serve(10 * kUsers, malformed);
  }
  EXPECT_LT(Refused(true) + Refused(false), 0.15);
}

TEST_F(StagedGateway, PublishesItsDrawAndCountsWhatCallersRefuseForAStagedDeadline) {
  candidate().set_deadline_ms(30);
  Change(kWide);
  Ping(caller_);
  const v1::Deadlines::Product told = responses_[caller_].back().pulse().deadlines().products().at(0);
  EXPECT_EQ(told.deadline_us(), 180'000);
  EXPECT_EQ(told.staged_deadline_us(), 30'000);
  v1::RankRequest ping;
  ping.set_ping(true);
  for (uint64_t user = 1; user <= kUsers; ++user) {
    v1::RankRequest anonymous;
    anonymous.set_copy_key(user);
    Serve(0, anonymous);
    const bool staged = responses_[caller_].back().answer().staged();
    ASSERT_EQ(staged, (UserDraw{told.salt(), told.staged_share()}.Has(user)));
    if (staged) ping.mutable_own_refusals()->add_staged()->set_user(user);
  }
  Ask(caller_, ping);
  EXPECT_NEAR(Refused(true), 0.5, 0.01);
  EXPECT_EQ(Refused(false), 0);
}

// A host of 0.6.0 leaves a name unmarked if both sides share it under its own version, which may be an
// earlier one.
TEST_F(StagedGateway, PassesOnTheNameThatTheHostGave) {
  candidate().mutable_depths(1)->set_name("renamed");
  Change(kWide);
  for (uint64_t user = 1; user <= 40; ++user) {
    v1::RankRequest request;
    request.set_user_id(user);
    Ask(caller_, request);
    const bool staged = works_.back().bid.study->candidate();
    const bool marked = staged && user % 2 == 0;
    Answer(marked ? "renamed~new" : "wide");
    EXPECT_EQ(responses_[caller_].back().answer().depth(), marked ? "renamed" : "wide");
  }
}

TEST_F(StagedGateway, AnOutcomeThatIsReportedToTwoGatewaysCountsOnce) {
  Change(kWide);
  const wire::Rollout& rollout = products_.rollout();
  StepBook book;
  for (const uint64_t gateway : {1, 2}) {
    Split split(gateway);
    split.Adopt(snapshot_->pipelines().all().front(), "east");
    // The second gets only the good ones.
    for (uint64_t id = 0; id < 100; id += gateway) {
      wire::Sample sample;
      sample.set_id(id + 1);
      sample.set_step(StepKey(rollout, wire::Rollout::USERS));
      sample.set_candidate(id < 50);
      sample.set_user_bucket(id % 5);
      sample.set_value(1);
      sample.set_quality(id % 2 == 0 ? 1 : 0);
      split.OnOutcome(sample);
    }
    wire::GatewayReport report;
    split.Flush(Time(), report);
    book.Add(Time(), rollout, report.arms(0));
  }
  EXPECT_NEAR(book.Findings(rollout).quality().candidate(), 0.5, 1e-6);
}

TEST_F(StagedGateway, EachOutcomeOfALargeBatchThatTwoGatewaysGetCountsOnce) {
  Change(kWide);
  const wire::Rollout& rollout = products_.rollout();
  StepBook book;
  for (const uint64_t gateway : {1, 2}) {
    Split split(gateway);
    split.Adopt(snapshot_->pipelines().all().front(), "east");
    // The second gets only the good ones.
    for (uint64_t id = 0; id < 4000; id += gateway) {
      wire::Sample sample;
      sample.set_id(Random::Mix(id + 1));
      sample.set_step(StepKey(rollout, wire::Rollout::USERS));
      sample.set_candidate(id >= 2000);
      sample.set_user_bucket(id % 5);
      sample.set_value(1);
      sample.set_quality(id % 2 == 0 ? 1 : 0);
      split.OnOutcome(sample);
    }
    for (int second = 0; second < 10; ++second) {
      wire::GatewayReport report;
      split.Flush(Time(), report);
      for (const wire::ArmReport& arms : report.arms()) book.Add(Time(), rollout, arms);
    }
  }
  EXPECT_NEAR(book.Findings(rollout).quality().candidate(), 0.5, 1e-6);
}

TEST(OutcomeSieve, DropsRepeatsAndAbsurdOutcomesButNotARareLossOfAllQuality) {
  OutcomeSieve sieve;
  for (int report = 0; report < 2; ++report) {
    for (uint64_t id = 1; id <= 200; ++id) {
      const float quality = id % 100 == 0 ? 0 : 5 + static_cast<float>(id % 7) / 1000;
      sieve.Add({.id = id, .quality = quality, .expected = 5});
    }
  }
  sieve.Add({.id = 999, .quality = 1e6});
  const std::vector<OutcomeSieve::Outcome> sound = sieve.Take(1);
  EXPECT_EQ(sound.size(), 200U);
  EXPECT_EQ(std::ranges::count_if(sound, [](const auto& outcome) { return outcome.quality == 0; }), 2);
}

}  // namespace
}  // namespace tariff
