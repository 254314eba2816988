#include <gtest/gtest-spi.h>

#include <random>
#include <thread>

#include "net/calls.h"
#include "net/harness.h"
#include "tariff/net/grpc_channel.h"
#include "tariff/net/grpc_connection.h"
#include "tariff/net/grpc_front.h"
#include "tariff/net/grpc_link.h"

namespace tariff {
namespace {

using absl::StatusCode;
using testing::IsEmpty;

class GrpcTest : public NetTest {
 protected:
  void Echo() {
    gateway_.on_message = [this](LinkId link, const wire::Message& message) {
      gateway_.board.Send(link, Answer(message.call(), true));
      gateway_.board.Send(link, Answer(message.call()));
    };
  }

  absl::StatusOr<v1::RankResponse> Rank(const v1::RankRequest& request, Time deadline = kNever,
                                        std::string_view method = kRankMethod) {
    std::optional<absl::StatusOr<std::string>> result;
    channel_->Call(method, request, deadline, [&](Time, auto response) { result = std::move(response); });
    EXPECT_TRUE(RunUntil([&] { return result.has_value(); }));
    if (!result->ok()) return result->status();
    v1::RankResponse response;
    EXPECT_TRUE(response.ParseFromString(**result));
    return response;
  }

  const StreamOptions as_client_{As("client"), {Kind::kRouter}};
  End gateway_{loop_, nullptr};
  std::unique_ptr<GrpcFront> front_ = GrpcFront::Open(gateway_.board, "127.0.0.1:0", As("router")).value();
  const std::string address_ = front_->address();
  std::unique_ptr<GrpcChannel> channel_ = std::make_unique<GrpcChannel>(loop_, address_, as_client_);
};

TEST_F(GrpcTest, AUnaryCallGetsOnlyTheFinalResponseAndLeavesNothing) {
  Echo();
  v1::RankRequest request = Request(7, 900'000);
  request.set_provisional(true);
  request.set_ping(true);
  const v1::RankResponse response = Rank(request).value();
  EXPECT_FALSE(response.provisional());
  EXPECT_EQ(response.answer().payload(), request.payload());
  EXPECT_EQ(gateway_.messages[0].call().SerializeAsString(), Request(7, 900'000).SerializeAsString());
  EXPECT_EQ(gateway_.peers[0].kind, Kind::kClient);
  EXPECT_EQ(gateway_.closed, gateway_.opened);
  EXPECT_EQ(gateway_.board.size(), 0);
}

TEST_F(GrpcTest, ALongAnswerArrivesWithAllItsFields) {
  wire::Message answer = Answer(Request(7, 3 << 20));
  answer.mutable_response()->set_received(1);
  answer.mutable_response()->mutable_answer()->add_items(5);
  answer.mutable_response()->mutable_answer()->set_warning("long");
  gateway_.on_message = [&](LinkId link, const wire::Message&) {
    wire::Message copy = answer;
    copy.mutable_response()->mutable_answer()->mutable_payload()->reserve(16 << 20);
    gateway_.board.Send(link, std::move(copy));
  };
  EXPECT_TRUE(Rank(Request(7)).value().SerializeAsString() == answer.response().SerializeAsString());
  const auto connection = GrpcConnection::Dial(loop_, address_, as_client_);
  const auto call = Start(*connection, kRankStreamMethod);
  for (int sent = 0; sent < 2; ++sent) call->Write(Request(7));
  ASSERT_TRUE(RunUntil([&] { return call->responses == 2; }));
  EXPECT_TRUE(call->last.SerializeAsString() == answer.response().SerializeAsString());
}

TEST_F(GrpcTest, ALongAnswerIsSentFromWhereItLies) {
  gateway_.on_message = [&](LinkId link, const wire::Message&) {
    wire::Message answer = Answer(Request(1, 15 << 20));
    char& last = answer.mutable_response()->mutable_answer()->mutable_payload()->back();
    gateway_.board.Send(link, std::move(answer));
    last = '!';
  };
  EXPECT_EQ(Rank(Request(1)).value().answer().payload().back(), '!');
}

using KnownBugOfLongAnswers = GrpcTest;

// Between nodes an answer goes in parts of the smaller size.
TEST_F(KnownBugOfLongAnswers, OneHoldsAProxysThreadWhileItIsCopiedWhole) {
  End proxy(loop_, RankStreamDialler(as_client_));
  proxy.board.Dial(address_);
  ASSERT_TRUE(RunUntil([&] { return !proxy.opened.empty() && !gateway_.opened.empty(); }));
  const auto least_time = [&](size_t bytes) {
    Duration least = Duration::max();
    proxy.on_message = [&](LinkId, const wire::Message&) { least = std::min(least, Now() - proxy.latest); };
    for (int run = 0; run < 3; ++run) {
      proxy.messages.clear();
      gateway_.board.Send(gateway_.opened[0], Answer(Request(1, bytes)));
      EXPECT_TRUE(RunUntil([&] { return !proxy.messages.empty(); }));
    }
    proxy.on_message = nullptr;
    return least;
  };
  const Duration part = least_time(256 << 10);
  const Duration whole = least_time(15 << 20);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(whole, 3 * part), "whole");
}

TEST_F(GrpcTest, TheTimeoutOnlyShortensTheTimeLeft) {
  Echo();
  v1::RankRequest request = Request(1);
  ASSERT_TRUE(Rank(request, Now() + FromSeconds(50)).ok());
  request.set_time_left_us(123);
  ASSERT_TRUE(Rank(request, Now() + FromSeconds(50)).ok());
  EXPECT_NEAR(gateway_.messages[0].call().time_left_us(), 25e6, 25e6);
  EXPECT_EQ(gateway_.messages[1].call().time_left_us(), 123);
}

TEST_F(GrpcTest, ACallIsAsOldAsTheStallThatItWaitedThroughButNotAsTheQuietBefore) {
  Echo();
  ASSERT_TRUE(Rank(Request(1)).ok());
  const Time quiet_until = Now() + 100ms;
  RunUntil([&] { return Now() > quiet_until; });
  const Time sent = Now();
  // The call is in the socket by the time that this runs.
  channel_->Call(kRankMethod, Request(2), kNever, [](Time, const auto&) {});
  loop_.Defer([] { std::this_thread::sleep_for(50ms); });
  ASSERT_TRUE(RunUntil([&] { return gateway_.messages.size() == 2; }));
  EXPECT_GE(Duration(gateway_.messages[1].waited_us()), 50ms);
  EXPECT_LT(Duration(gateway_.messages[1].waited_us()), Now() - sent + 100ms);
}

TEST_F(GrpcTest, ARequestOnASocketThatIsNeverEmptyIsNoOlderThanItsQueue) {
  constexpr size_t kQueue = 50;
  constexpr size_t kRequests = 1500;
  const auto connection = GrpcConnection::Dial(loop_, address_, as_client_);
  const auto call = Start(*connection, kRankStreamMethod);
  std::vector<Time> sent;
  std::vector<Time> dated;
  const auto send = [&] {
    sent.push_back(Now());
    call->Write(Request(1, 1000));
  };
  gateway_.on_message = [&](LinkId, const wire::Message& message) {
    dated.push_back(gateway_.latest - Duration(message.waited_us()));
    std::this_thread::sleep_for(Duration(100));
    send();
  };
  while (sent.size() < kQueue) send();
  ASSERT_TRUE(RunUntil([&] { return dated.size() >= kRequests; }));
  gateway_.on_message = nullptr;
  size_t judged = 0;
  size_t too_old = 0;
  // A machine that takes 50 ms over one buffer makes a long backlog of it. ArrivalMarks has the tests of
  // those.
  for (size_t at = 3 * kQueue, judged_from = kRequests / 2; at < kRequests; ++at) {
    if (sent[at + kQueue] - sent[at - 2 * kQueue] >= 50ms)
      judged_from = std::max(judged_from, at + 8 * kQueue);
    judged += at >= judged_from ? 1 : 0;
    too_old += at >= judged_from && dated[at] < sent[at - 6 * kQueue] ? 1 : 0;
  }
  EXPECT_EQ(too_old, 0);
  if (judged == 0) GTEST_SKIP() << "the machine was too busy";
}

TEST_F(GrpcTest, ACallThatMayHaveOutwaitedItsTimeoutIsLeftToTheGatewayToRefuse) {
  Echo();
  ASSERT_TRUE(Rank(Request(1)).ok());
  channel_->Call(kRankMethod, Request(2), Now() + 40ms, [](Time, const auto&) {});
  loop_.Defer([] { std::this_thread::sleep_for(50ms); });
  ASSERT_TRUE(RunUntil([&] { return gateway_.messages.size() == 2; }));
  EXPECT_GT(gateway_.messages[1].waited_us(), gateway_.messages[1].call().time_left_us());
}

TEST_F(GrpcTest, ACallWhoseMessageIsHeldUpIsRefusedBeforeItsTimeout) {
  const auto connection = GrpcConnection::Dial(loop_, address_, as_client_);
  const auto call = std::make_shared<ClientCall>();
  const Time deadline = Now() + FromSeconds(2);
  connection->Call(kRankMethod, deadline, call);
  ASSERT_TRUE(RunUntil([&] { return call->status.has_value() || Now() > deadline; }));
  EXPECT_EQ(call->status, absl::OkStatus());
  EXPECT_EQ(call->responses, 1);
  EXPECT_EQ(call->last.refusal().reason(), v1::Refusal::NO_TIME);
  EXPECT_THAT(gateway_.messages, IsEmpty());
}

TEST_F(GrpcTest, AnUploadLeavesTimersTheirTurns) {
  const auto connection = GrpcConnection::Dial(loop_, address_, as_client_);
  const auto call = Start(*connection, kRankStreamMethod);
  call->Write(Request(0));
  ASSERT_TRUE(RunUntil([&] { return gateway_.messages.size() == 1; }));
  for (uint64_t id = 1; id <= 100; ++id) call->Write(Request(id, 200'000));
  size_t queued = call->queued();
  Timer turn(loop_, [&](Time now) {
    EXPECT_LT(std::exchange(queued, call->queued()) - call->queued(), 3 * (2100 << 10));
    turn.Set(now);
  });
  turn.Set(Now());
  ASSERT_TRUE(RunUntil([&] { return gateway_.messages.size() == 101; }));
}

TEST_F(GrpcTest, FailuresHaveTheirCodesAndSpareTheConnection) {
  gateway_.on_message = [&](LinkId link, const wire::Message&) {
    wire::Message message;
    message.mutable_response()->set_error("value is NaN");
    gateway_.board.Send(link, std::move(message));
  };
  EXPECT_EQ(Rank(Request(1)).status(), absl::InvalidArgumentError("value is NaN"));
  EXPECT_EQ(Rank(Request(1, kMaxGrpcRequestBytes)).status().code(), StatusCode::kResourceExhausted);
  EXPECT_EQ(Rank(Request(1), kNever, "/no.Such/Method").status().code(), StatusCode::kUnimplemented);
  gateway_.on_message = [&](LinkId link, const wire::Message&) { gateway_.board.Close(link); };
  EXPECT_EQ(Rank(Request(1)).status().code(), StatusCode::kUnavailable);
  gateway_.on_message = nullptr;
  EXPECT_EQ(Rank(Request(1), Now() + 20ms).status().code(), StatusCode::kDeadlineExceeded);
  Echo();
  EXPECT_TRUE(Rank(Request(1)).ok());
  EXPECT_EQ(gateway_.board.size(), 0);
}

TEST_F(GrpcTest, AHostMayNotCall) {
  Echo();
  channel_ = std::make_unique<GrpcChannel>(loop_, address_, StreamOptions{As("host"), {Kind::kRouter}});
  EXPECT_EQ(Rank(Request(1)).status().code(), StatusCode::kUnavailable);
  EXPECT_THAT(gateway_.opened, IsEmpty());
}

TEST_F(GrpcTest, AChannelConnectsAgain) {
  Echo();
  ASSERT_TRUE(Rank(Request(1)).ok());
  front_.reset();
  EXPECT_EQ(Rank(Request(2)).status().code(), StatusCode::kUnavailable);
  front_ = GrpcFront::Open(gateway_.board, address_, As("router")).value();
  EXPECT_TRUE(Rank(Request(3)).ok());
}

TEST_F(GrpcTest, AStreamCarriesMoreThanItsWindowAndOutlastsADrain) {
  Echo();
  End caller(loop_, RankStreamDialler(as_client_));
  const LinkId link = caller.board.Dial(address_);
  ASSERT_TRUE(RunUntil([&] { return !caller.opened.empty() && !gateway_.opened.empty(); }));
  front_->Drain();
  for (int id = 0; id < 200; ++id) {
    wire::Message message;
    *message.mutable_call() = Request(id, 60'000);
    caller.board.Send(link, std::move(message));
  }
  EXPECT_TRUE(caller.board.BackedUp(link));
  ASSERT_TRUE(RunUntil([&] { return caller.messages.size() == 400; }));
  EXPECT_FALSE(caller.board.BackedUp(link));
  EXPECT_EQ(caller.messages.back().response().request_id(), 199);
  caller.board.Close(link);
  EXPECT_TRUE(RunUntil([&] { return gateway_.closed.size() == 1 && front_->connections() == 0; }));
  EXPECT_THAT(caller.closed, IsEmpty());
}

TEST_F(GrpcTest, ANodeThatStartsTakesNoCallUntilItServesOrHasHadTimeTo) {
  Echo();
  gateway_.serving = false;
  const Time began = Now();
  front_->AwaitRole();
  EXPECT_TRUE(Rank(Request(1)).ok());
  EXPECT_GE(Now() - began, 500ms);

  front_->AwaitRole();
  channel_ = std::make_unique<GrpcChannel>(loop_, address_, as_client_);
  Timer serve(loop_, [&](Time) { gateway_.serving = true; });
  serve.Set(Now() + 100ms);
  EXPECT_TRUE(Rank(Request(2)).ok());
  EXPECT_TRUE(gateway_.serving);
}

TEST_F(GrpcTest, ADrainEndsAStreamAfterAllThatWasWrittenToIt) {
  Echo();
  const auto connection = GrpcConnection::Dial(loop_, address_, as_client_);
  const auto call = Start(*connection, kRankStreamMethod);
  for (uint64_t id = 0; id < 20; ++id) call->Write(Request(id, 500'000));
  ASSERT_TRUE(RunUntil([&] { return gateway_.messages.size() == 20; }));
  front_->Drain();
  ASSERT_TRUE(RunUntil([&] { return front_->WindUp(); }));
  ASSERT_TRUE(RunUntil([&] { return call->status.has_value(); }));
  EXPECT_EQ(call->responses, 40);
  EXPECT_EQ(call->status, absl::UnavailableError("the server has drained, and stops"));
}

TEST_F(GrpcTest, ARequestWithBadTextIsNamedAndCounted) {
  Echo();
  End caller(loop_, RankStreamDialler(as_client_));
  const LinkId link = caller.board.Dial(address_);
  for (const char* surface : {"\xff", "feed"}) {
    wire::Message message;
    message.mutable_call()->set_surface(surface);
    message.mutable_call()->set_tag(9);
    caller.board.Send(link, std::move(message));
  }
  ASSERT_TRUE(RunUntil([&] { return caller.messages.size() == 3; }));
  EXPECT_TRUE(caller.messages[0].response().has_error());
  EXPECT_EQ(caller.messages[0].response().tag(), 9);
  // The stand-in for the gateway counts none itself.
  EXPECT_EQ(caller.messages[2].response().received(), 1);
}

TEST_F(GrpcTest, AHalfClosedStreamEndsWithItsLastFinalResponse) {
  const auto connection = GrpcConnection::Dial(loop_, address_, as_client_);
  const auto call = std::make_shared<ClientCall>();
  connection->Call(kRankStreamMethod, kNever, call);
  for (const int id : {1, 2}) call->Write(Request(id));
  call->Finish();
  ASSERT_TRUE(RunUntil([&] { return gateway_.messages.size() == 2; }));
  gateway_.board.Send(gateway_.opened[0], Answer(Request(1)));
  gateway_.board.Send(gateway_.opened[0], Answer(Request(2), true));
  ASSERT_TRUE(RunUntil([&] { return call->responses == 2; }));
  EXPECT_FALSE(call->status);
  gateway_.board.Send(gateway_.opened[0], Answer(Request(2)));
  ASSERT_TRUE(RunUntil([&] { return call->status.has_value(); }));
  EXPECT_EQ(call->status, absl::OkStatus());
  EXPECT_EQ(call->responses, 3);
}

TEST_F(GrpcTest, AnOversizedRequestEndsItsStreamOnlyOnceTheOthersAreAnswered) {
  const auto connection = GrpcConnection::Dial(loop_, address_, as_client_);
  const auto call = Start(*connection, kRankStreamMethod);
  for (const size_t payload : {size_t{0}, 2 * kMaxGrpcRequestBytes, size_t{0}})
    call->Write(Request(1, payload));
  const auto later = Start(*connection, kRankMethod);
  later->Write(Request(2, 3 * kMaxGrpcRequestBytes));
  ASSERT_TRUE(RunUntil([&] { return later->status && !gateway_.messages.empty(); }));
  EXPECT_FALSE(call->status);
  gateway_.board.Send(gateway_.opened[0], Answer(Request(1)));
  ASSERT_TRUE(RunUntil([&] { return call->status.has_value(); }));
  EXPECT_EQ(call->responses, 1);
  EXPECT_EQ(call->status->code(), StatusCode::kResourceExhausted);
  EXPECT_EQ(gateway_.messages.size(), 1);
}

TEST_F(GrpcTest, CancelsAtAnyMomentAndRateHarmNoOtherCallAndLeaveNothing) {
  const auto connection = GrpcConnection::Dial(loop_, address_, as_client_);
  const auto kept = Start(*connection, kRankStreamMethod);
  std::mt19937 random(1);
  gateway_.on_message = [&](LinkId link, const wire::Message& message) {
    if (message.call().request_id() == 1) gateway_.board.Send(link, Answer(message.call()));
  };
  std::vector<std::shared_ptr<ClientCall>> calls;
  for (int round = 1; round <= 60; ++round) {
    for (const auto& call : std::exchange(calls, {})) call->Cancel();
    for (int count = 0; count < 100; ++count) {
      ClientCall& call =
          *calls.emplace_back(Start(*connection, random() % 2 == 0 ? kRankMethod : kRankStreamMethod));
      if (random() % 4 > 0) call.Write(Request(random() % 2, random() % 50 == 0 ? 200'000 : 0));
      if (random() % 2 > 0) call.Finish();
      if (random() % 4 == 0) call.Cancel();
    }
    kept->Write(Request(1));
    ASSERT_TRUE(RunUntil([&] { return kept->responses == round || kept->status; }));
  }
  EXPECT_TRUE(connection->Usable() && !kept->status);
  for (const auto& call : calls) call->Cancel();
  kept->Cancel();
  EXPECT_TRUE(
      RunUntil([&] { return gateway_.board.size() + front_->buffered() + front_->in_flight() == 0; }));
}

TEST_F(GrpcTest, ALinkDoesNotOpenToAServerThatOnlyAccepts) {
  std::unique_ptr<Stream> frozen;
  const auto listener =
      Listener::Open(loop_, "127.0.0.1:0", {}, [&](auto one) { frozen = std::move(one); }).value();
  End caller(loop_, RankStreamDialler({}));
  caller.board.Dial(listener->address());
  const Time until = Now() + 50ms;
  ASSERT_TRUE(RunUntil([&] { return frozen && Now() > until; }));
  frozen.reset();
  ASSERT_TRUE(RunUntil([&] { return caller.closed.size() == 1; }));
  EXPECT_THAT(caller.opened, IsEmpty());
}

}  // namespace
}  // namespace tariff
