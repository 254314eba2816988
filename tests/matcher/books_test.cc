#include "tariff/matcher/books.h"

#include <gtest/gtest.h>

#include <deque>

#include "policy/sample_policy.h"
#include "tariff/economy/estimate.h"

namespace tariff {
namespace {

// The sample policy states no qualities.
class MatchersBooks : public testing::Test {
 protected:
  MatchersBooks() { books_.Adopt(snapshot_, 0); }

  Order& Take(Duration at, float gain, bool blind, uint64_t model = 0) {
    Order& order = orders_.emplace_back();
    order.product = snapshot_->pipelines().first().product();
    frame::Work& work = order.work;
    MakeBlind(snapshot_->pipelines().first().catalog(), work.bid);
    work.bid.gain[1] = gain;
    work.bid.blind = blind;
    work.bid.model = model;
    books_.OnOrder(Time(at), order);
    return order;
  }
  float GainOf(Duration at, float gain, bool blind, uint64_t model = 0) {
    return Take(at, gain, blind, model).work.bid.gain[1];
  }

  SnapshotPtr snapshot_ = SampleSnapshot();
  MatcherConfig config_;
  std::deque<Order> orders_;
  std::unique_ptr<Market> market_ = MakePricedMarket();
  Books books_{config_, *market_};
};

TEST_F(MatchersBooks, AGuessNeverCompetesWithASuppliedOrLearnedEstimate) {
  EXPECT_EQ(GainOf({}, 2, true), 2);
  EXPECT_EQ(GainOf({}, 0.001F, false), 0.001F);
  EXPECT_EQ(GainOf({}, 0.003F, true, 7), 0.003F);
  EXPECT_FLOAT_EQ(GainOf(std::chrono::seconds(1), 2, true), 0.002F);
  EXPECT_EQ(GainOf(std::chrono::minutes(5), 2, true), 2);
}

TEST_F(MatchersBooks, ASampledRefusalIsLoggedWithItsReason) {
  int logged = 0;
  config_.on_decision = [&](const Decision& decision) {
    EXPECT_EQ(decision.refusal, v1::Refusal::NO_TIME);
    ++logged;
  };
  for (int request = 0; request < 10'000; ++request)
    books_.OnRefusal(Take({}, 1, true), v1::Refusal::NO_TIME);
  EXPECT_NEAR(logged, 10, 2);
}

TEST_F(MatchersBooks, ARejectionAfterAReportComesOffTheNext) {
  const auto reported = [&] {
    wire::CellReport report;
    books_.Flush(std::chrono::seconds(1), report);
    return report.demand().requests().at(0);
  };
  Order& rejected = Take({}, 1, true);
  EXPECT_EQ(reported(), 1);
  frame::Reply reply;
  reply.lane_time = Duration{};
  books_.OnRejection(rejected, reply);
  for (int request = 0; request < 3; ++request) Take({}, 1, true);
  EXPECT_EQ(reported(), 2);
}

TEST_F(MatchersBooks, RejectionsAndFailuresCountForTheLaneTimeThatTheyTook) {
  const auto counted = [&](std::optional<uint32_t> lane_us) {
    frame::Reply reply;
    if (lane_us) reply.lane_time = Duration(*lane_us);
    for (int request = 0; request < 100; ++request) {
      Order& order = Take({}, 1, true);
      order.match.baseline_cost = {4};
      order.reason = v1::Refusal::RANKER_FAILED;
      if (request % 2 == 0) {
        books_.OnRejection(order, reply);
      } else {
        books_.OnRankerFailure(order, reply);
        books_.OnUnanswered({}, order);
      }
    }
    wire::CellReport report;
    books_.Flush(std::chrono::seconds(1), report);
    return report.demand().requests().at(0);
  };
  Order& sound = Take({}, 1, true);
  frame::Reply answer{.outcome = {.answer = frame::Answer{}}};
  books_.OnAnswer({}, sound, answer);
  EXPECT_EQ(counted(0), 1);
  EXPECT_NEAR(counted(1000), 25, 1);
  EXPECT_EQ(counted(9000), 100);
  EXPECT_EQ(counted(std::nullopt), 100);
}

TEST_F(MatchersBooks, ARequestThatWaitedStaysDemandHoweverItEnds) {
  const Time later(snapshot_->deadline() / 2);
  Order& answered = Take({}, 1, true);
  frame::Reply reply{.outcome = {.answer = frame::Answer{}}};
  books_.OnAnswer(later, answered, reply);
  Order& cancelled = Take({}, 1, true);
  EXPECT_FALSE(books_.OnCancel(later, cancelled));
  for (const auto reason : {v1::Refusal::OVER_HARD_LIMIT, v1::Refusal::NO_TIME}) {
    Order& refused = Take({}, 1, true);
    refused.work.entry.time_left = snapshot_->deadline();
    refused.reason = reason;
    books_.OnUnanswered(later, refused);
  }
  wire::CellReport report;
  books_.Flush(std::chrono::seconds(1), report);
  EXPECT_EQ(report.demand().requests().at(0), 4);
}

TEST_F(MatchersBooks, AnExplanationMadeForTheLogStaysHereThoughTheDepthsHaveChanged) {
  Order& order = Take({}, 1, true);
  frame::Work& work = order.work;
  work.bid.study.Edit().set_explained_for_log(true);
  ++work.bid.layout;
  frame::Reply reply;
  reply.outcome.answer.emplace().host = "east/gen1/0";
  reply.outcome.answer->tail.Edit().mutable_explanation()->set_cell_price(1);
  books_.OnAnswer(Time{}, order, reply);
  EXPECT_FALSE(reply.outcome.answer->tail->has_explanation());
}

TEST_F(MatchersBooks, AnExplanationsTimesNestThoughTheHostBeganForAnotherMatcher) {
  Order& order = Take({}, 1, true);
  order.work.request.explain = true;
  order.started = Time{};
  order.matched_at = Time(FromMillis(2));
  frame::Reply reply;
  reply.outcome.answer.emplace().host = "east/gen1/0";
  reply.outcome.answer->tail.Edit().mutable_explanation()->set_host_ms(40);
  books_.OnAnswer(Time(FromMillis(10)), order, reply);
  const v1::Explanation& times = reply.outcome.answer->tail->explanation();
  EXPECT_FLOAT_EQ(times.matcher_ms(), 10);
  EXPECT_FLOAT_EQ(times.earlier_ms() + times.host_ms(), 10);
}

TEST_F(MatchersBooks, AnExplanationMadeForAnotherCopysLogStaysHere) {
  Order& order = Take({}, 1, true);
  order.work.request.explain = false;
  frame::Reply reply;
  reply.outcome.answer.emplace().host = "east/gen1/0";
  reply.outcome.answer->tail.Edit().mutable_explanation()->set_cell_price(1);
  books_.OnAnswer(Time{}, order, reply);
  EXPECT_FALSE(reply.outcome.answer->tail->has_explanation());
}

}  // namespace
}  // namespace tariff
