#include "tariff/node/host/remote_lanes.h"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <atomic>
#include <memory>
#include <thread>

#include "host_node/parse.h"
#include "tariff/net/grpc_connection.h"
#include "tariff/net/listener.h"
#include "tariff/node/host/remote_ranker.h"

namespace tariff {
namespace {

using std::chrono::milliseconds;
using testing::ElementsAre;

// A ranker on a thread of its own.
class ScriptedServer {
 public:
  using Script = std::function<void(GrpcCall& call, std::string_view message)>;

  explicit ScriptedServer(Script script, std::string address = "127.0.0.1:0")
      : script_(std::move(script)), wanted_(std::move(address)) {}
  ~ScriptedServer() { loop_.Stop(); }

  const std::string& address() const { return listener_->address(); }
  // Only from its script.
  void GoAway() { connections_.back()->GoAway(); }
  // What Describe ends with.
  std::atomic<absl::StatusCode> health = absl::StatusCode::kOk;
  std::atomic<int> describe_ms = 0;
  std::atomic<int> described = 0;
  std::atomic<const char*> scorer = "a";
  std::atomic<bool> listwise = false;
  std::atomic<uint64_t> identity = 0;
  // It sends the next connection away without beginning any call.
  std::atomic<bool> stopping = false;
  // It does that by a GOAWAY that names no last stream, and then closes.
  void StopAbruptly() { stopping = dismissed_.closes = true; }
  size_t connections() const { return connections_.size(); }

 private:
  struct Served final : GrpcCall {
    explicit Served(const Script& to_follow) : script(to_follow) {}
    void OnMessage(Time /*now*/, std::string_view message) override { script(*this, message); }
    const Script& script;
  };

  struct Dismissed final : Stream::Handler {
    void OnReady(Time /*now*/, const Credential& /*peer*/) override {}
    // An empty SETTINGS, and a GOAWAY whose last stream is 0.
    void OnBytes(Time /*now*/, std::string_view /*bytes*/) override {
      std::string frames("\0\0\0\4\0\0\0\0\0\0\0\10\7\0\0\0\0\0\0\0\0\0\0\0\0\0", 26);
      if (closes) frames.replace(18, 4, "\177\377\377\377");
      stream->Write(frames);
      if (closes) stream->Finish();
    }
    void OnEnd(Time /*now*/, std::string_view /*why*/) override {}
    std::unique_ptr<Stream> stream;
    std::atomic<bool> closes = false;
  };

  Script script_;
  const std::string wanted_;
  Script describe_ = [this](GrpcCall& call, std::string_view /*message*/) {
    ++described;
    std::this_thread::sleep_for(milliseconds(describe_ms));
    v1::DescribeResponse description;
    description.add_scorers(scorer.load());
    if (listwise) description.add_listwise_scorers(scorer.load());
    description.set_identity(identity);
    call.Write(description);
    call.Finish({health, ""});
  };
  Loop loop_;
  std::vector<std::shared_ptr<GrpcConnection>> connections_;
  Dismissed dismissed_;
  std::unique_ptr<Listener> listener_ =
      *Listener::Open(loop_, wanted_, {}, [this](std::unique_ptr<Stream> stream) {
        if (stopping.exchange(false)) return (dismissed_.stream = std::move(stream))->Start(dismissed_);
        const auto route = [this](std::string_view method, const auto& /*peer*/) {
          return std::make_shared<Served>(method.ends_with("Describe") ? describe_ : script_);
        };
        connections_.push_back(
            std::make_shared<GrpcConnection>(std::move(stream), GrpcConnection::Server{route}));
      });
  std::jthread thread_{[this] { loop_.Run(); }};
};

class RemoteLanesTest : public testing::Test {
 protected:
  void Connect(ScriptedServer::Script script, Duration patience = std::chrono::seconds(60)) {
    server_.emplace(std::move(script));
    lanes_.emplace(loop_, 2, server_->address(), ranker_, patience, 100'000);
    lanes_->ReportTo([this](int /*lane*/, const CallResult& result) {
      result_ = result;
      loop_.Stop();
    });
  }

  Duration stated_{};
  Duration expected_{};

  // Makes one call, for an item of each of these requests.
  CallResult Score(const std::vector<uint64_t>& request_ids, size_t payload_bytes = 0) {
    Call call{.limit = milliseconds(1) + 2 * expected_, .stated = stated_};
    for (const uint64_t id : request_ids) {
      v1::RankRequest request;
      request.set_request_id(id);
      request.mutable_payload()->resize(payload_bytes);
      rankings_.push_back(std::make_shared<RemoteRanking>(request, *product_, ranker_, id));
      rankings_.back()->Open(catalog_.depths()[0], 0);
      call.batches.push_back({.ranking = rankings_.back(), .end = 1, .expected = expected_});
    }
    lanes_->Run(Now(), 0, call);
    loop_.Run();
    return result_;
  }

  // One more call for the latest request.
  BatchResult ScoreNextPiece(int lane = 0) {
    lanes_->Run(Now(), lane, {.batches = {{.ranking = rankings_.back(), .begin = 1, .end = 2}}});
    loop_.Run();
    return result_[0];
  }

  bool BecomesConnected(bool wanted) {
    const Time until = Now() + std::chrono::seconds(30);
    Timer look(loop_, [&](Time now) {
      lanes_->connected() == wanted || now > until ? loop_.Stop() : look.Set(now + milliseconds(1));
    });
    look.Set(Now());
    loop_.Run();
    return lanes_->connected() == wanted;
  }

  std::vector<uint64_t> Answer(size_t ranking) {
    return rankings_[ranking]->Conclude(catalog_.depths()[0]).items;
  }

  // The charge for a call that was expected to take 1 ms and takes 100, while the host stands still.
  Duration ChargeOfAStalledCall(uint32_t took_us) {
    Connect([this, took_us](GrpcCall& call, std::string_view /*message*/) {
      loop_.Post([] { std::this_thread::sleep_for(milliseconds(150)); });
      std::this_thread::sleep_for(milliseconds(100));
      v1::ScoreResponse response;
      response.set_took_us(took_us);
      call.Write(response);
      call.Finish();
    });
    EXPECT_FALSE(Score({1})[0].failed);
    EXPECT_GE(result_[0].took + result_[0].uncharged, milliseconds(100));
    return result_[0].took;
  }

  const Catalog catalog_{
      Parse<wire::Policy>(R"(scorers { name: "a" } depths { stages { scorer: "a" items: 1 } })")};
  const Catalog* product_ = &catalog_;
  v1::DescribeResponse ranker_ = Parse<v1::DescribeResponse>("answer_items: 1");
  Loop loop_;
  std::optional<ScriptedServer> server_;
  std::optional<RemoteLanes> lanes_;
  std::vector<std::shared_ptr<RemoteRanking>> rankings_;
  CallResult result_;
};

TEST_F(RemoteLanesTest, WorkDoneWhileTheHostStoodStillIsCharged) {
  EXPECT_GE(ChargeOfAStalledCall(0), milliseconds(100));
}

TEST_F(RemoteLanesTest, ARankerThatTimesItselfIsChargedThat) {
  EXPECT_EQ(ChargeOfAStalledCall(100'000), milliseconds(100));
}

TEST_F(RemoteLanesTest, NoCallIsChargedMoreThanItLasted) {
  EXPECT_LT(ChargeOfAStalledCall(4'000'000'000), std::chrono::seconds(60));
}

TEST_F(RemoteLanesTest, ACallIsLostIfItLeavesItsRankerUnavailableWhichIsThenAskedUntilItIsBack) {
  Connect([this](GrpcCall& call, std::string_view message) {
    v1::ScoreRequest asked;
    asked.ParseFromArray(message.data(), static_cast<int>(message.size()));
    if (asked.request().request_id() == 666) server_->health = absl::StatusCode::kUnavailable;
    call.Write(v1::ScoreResponse());
    call.Finish({server_->health, ""});
  });
  for (int round = 0; round < 2; ++round) {
    EXPECT_FALSE(Score({1})[0].failed);
    EXPECT_TRUE(Score({666})[0].lost);
    EXPECT_TRUE(Score({1})[0].failed);
    EXPECT_FALSE(result_[0].lost);
    EXPECT_TRUE(BecomesConnected(false));
    server_->health = absl::StatusCode::kOk;
    EXPECT_TRUE(BecomesConnected(true));
  }
  server_.reset();
  EXPECT_TRUE(Score({1})[0].failed);
  EXPECT_TRUE(BecomesConnected(false));
}

TEST_F(RemoteLanesTest, TheFirstCallAfterARankersReturnCanBeLost) {
  Connect([](GrpcCall& call, std::string_view /*message*/) { call.Finish(absl::UnavailableError("")); });
  server_->health = absl::StatusCode::kUnavailable;
  Score({1});
  EXPECT_TRUE(BecomesConnected(false));
  EXPECT_FALSE(Score({2})[0].lost);
  server_->health = absl::StatusCode::kOk;
  EXPECT_TRUE(BecomesConnected(true));
  EXPECT_TRUE(Score({666})[0].lost);
}

// A ranker may admit no more calls at once than its host has lanes.
TEST_F(RemoteLanesTest, ARankerThatComesBackWithAnotherProductGetsNoRequest) {
  ranker_.add_scorers("ads/a");
  const auto scored = std::make_shared<std::atomic<int>>(0);
  Connect([this, scored](GrpcCall& call, std::string_view /*message*/) {
    ++*scored;
    server_->GoAway();
    call.Write(v1::ScoreResponse());
    call.Finish();
  });
  server_->scorer = "ads/a";
  EXPECT_FALSE(Score({1})[0].failed);
  server_->scorer = "search/a";
  EXPECT_TRUE(Score({2})[0].failed);
  EXPECT_TRUE(BecomesConnected(false));
  EXPECT_EQ(*scored, 1);
  server_->scorer = "*/a";
  EXPECT_TRUE(BecomesConnected(true));
  EXPECT_FALSE(Score({3})[0].failed);
}

TEST_F(RemoteLanesTest, AnIdleRankerIsNotCalled) {
  Connect([](GrpcCall& call, std::string_view /*message*/) { call.Finish(absl::UnavailableError("")); });
  Timer idle(loop_, [&](Time) { loop_.Stop(); });
  idle.Set(Now() + milliseconds(400));
  loop_.Run();
  EXPECT_EQ(server_->described, 0);
  EXPECT_TRUE(Score({1})[0].lost);
}

TEST_F(RemoteLanesTest, ACallThatTestsAUnitIsAwaitedForAsLongAsItsCallerSaid) {
  Connect(
      [](GrpcCall& call, std::string_view /*message*/) {
        std::this_thread::sleep_for(milliseconds(400));
        call.Write(v1::ScoreResponse());
        call.Finish(absl::OkStatus());
      },
      milliseconds(100));
  stated_ = std::chrono::seconds(30);
  EXPECT_FALSE(Score({1})[0].failed);
}

TEST_F(RemoteLanesTest, ARankerThatIsBackMayTakeLongerToDescribeItselfThanToScore) {
  Connect(
      [this](GrpcCall& call, std::string_view /*message*/) {
        call.Write(v1::ScoreResponse());
        call.Finish({server_->health, ""});
      },
      milliseconds(200));
  server_->health = absl::StatusCode::kUnavailable;
  EXPECT_TRUE(Score({1})[0].failed);
  EXPECT_TRUE(BecomesConnected(false));
  server_->describe_ms = 400;
  server_->health = absl::StatusCode::kOk;
  EXPECT_TRUE(BecomesConnected(true));
  EXPECT_FALSE(Score({2})[0].failed);
}

// What the stream's ranker does for these requests. Any other gets its own id as its item.
enum : uint64_t { kRejected = 1, kHangs, kEndsTheStream, kLeftOut, kAnsweredTwice, kSound };

void Respond(GrpcCall& stream, std::string_view message) {
  v1::ScoreCall call;
  ASSERT_TRUE(call.ParseFromString(std::string(message)));
  v1::ScoreCallResponse all;
  for (const v1::ScoreRequest& request : call.requests()) {
    const uint64_t id = request.request().request_id();
    if (id == kHangs) return;
    if (id == kEndsTheStream) return stream.Finish(absl::InvalidArgumentError("bad"));
    if (id == kLeftOut) continue;
    v1::ScoreResponse& response = *all.add_responses();
    response.add_ids(id);
    response.add_scores(1);
    if (id == kRejected) response.set_error_code(static_cast<int>(absl::StatusCode::kInvalidArgument));
    if (id == kAnsweredTwice) stream.Write(all);
  }
  stream.Write(all);
}

TEST_F(RemoteLanesTest, ACallThatCrossesAGoAwayIsMadeAgain) {
  for (const auto& kind : {std::pair{false, false}, {false, true}, {true, false}, {true, true}}) {
    const bool streams = kind.first;
    ranker_.set_streams(streams);
    Connect([streams](GrpcCall& call, std::string_view message) {
      if (streams) return Respond(call, message);
      call.Write(v1::ScoreResponse());
      call.Finish();
    });
    server_->stopping = true;
    if (kind.second) server_->StopAbruptly();
    EXPECT_FALSE(Score({kSound})[0].failed) << streams;
    EXPECT_FALSE(result_[0].lost);
  }
}

TEST_F(RemoteLanesTest, LargeResponsesOnManyLanesAtOnceAllArrive) {
  constexpr int kLanes = 8;
  std::vector<GrpcCall*> waiting;
  const ScriptedServer server([&](GrpcCall& call, std::string_view /*message*/) {
    waiting.push_back(&call);
    if (waiting.size() < kLanes) return;
    v1::ScoreResponse response;
    response.mutable_preface()->resize(12 << 20);
    for (GrpcCall* each : waiting) {
      each->Write(response);
      each->Finish();
    }
  });
  RemoteLanes lanes(loop_, kLanes, server.address(), ranker_, std::chrono::seconds(60));
  int done = 0;
  lanes.ReportTo([&](int /*lane*/, const CallResult& result) {
    EXPECT_FALSE(result[0].failed);
    EXPECT_EQ(result[0].returned, 0);
    if (++done == kLanes) loop_.Stop();
  });
  for (int lane = 0; lane < kLanes; ++lane) {
    const auto ranking = std::make_shared<RemoteRanking>(v1::RankRequest(), catalog_, ranker_, lane);
    ranking->Open(catalog_.depths()[0], 0);
    lanes.Run(Now(), lane, {.batches = {{.ranking = ranking, .end = 1}}});
  }
  loop_.Run();
}

class StreamTest : public RemoteLanesTest {
 protected:
  StreamTest() { ranker_.set_streams(true); }
};

TEST_F(StreamTest, RequestsShareACallAndFailAlone) {
  Connect(Respond);
  const CallResult result = Score({kSound, kRejected, kSound + 1});
  EXPECT_THAT(Answer(0), ElementsAre(kSound));
  EXPECT_THAT(Answer(1), ElementsAre());
  EXPECT_THAT(Answer(2), ElementsAre(kSound + 1));
  EXPECT_FALSE(result[0].failed);
  EXPECT_NE(result[1].malformed, "");
}

TEST_F(StreamTest, ResourceExhaustedMeansBusyUnlessAMessageWasTooLarge) {
  // The server's thread reads the cause, and outlives this body.
  const auto cause = std::make_shared<std::atomic<const char*>>("too much work");
  Connect([cause](GrpcCall& call, std::string_view /*message*/) {
    call.Finish(absl::ResourceExhaustedError(cause->load()));
  });
  EXPECT_TRUE(std::ranges::all_of(Score({kSound, kSound + 1}), &BatchResult::busy));
  *cause = "Received message larger than max (5000000 vs. 4194304)";
  const BatchResult result = Score({kSound})[0];
  EXPECT_TRUE(result.failed);
  EXPECT_FALSE(result.busy);
}

TEST_F(StreamTest, RequestsThatWouldMakeACallTooLargeGoBackUnscored) {
  Connect(Respond);
  const CallResult result = Score(std::vector<uint64_t>(20, kSound), 9000);
  EXPECT_EQ(std::ranges::count(result, 1, &BatchResult::scored), 12);
  EXPECT_EQ(std::ranges::count(result, true, &BatchResult::failed), 0);
  EXPECT_EQ(result.back().took, Duration::zero());
}

TEST_F(StreamTest, ALaneCarriesOnAfterEachKindOfFailureAndCallsNoRequestMalformed) {
  Connect(Respond, milliseconds(500));
  for (const uint64_t fault : {kHangs, kEndsTheStream, kLeftOut}) {
    for (const BatchResult& result : Score({kSound, fault})) {
      EXPECT_TRUE(result.failed) << fault;
      EXPECT_EQ(result.malformed, "") << fault;
    }
    EXPECT_FALSE(Score({kSound})[0].failed) << fault;
  }
}

TEST_F(StreamTest, ACallIsLostIfItsRankerHangsOrDiesUnderItButNotIfThatWasGone) {
  constexpr uint64_t kDeadly = 666;
  Connect(
      [this](GrpcCall& call, std::string_view message) {
        v1::ScoreCall asked;
        asked.ParseFromArray(message.data(), static_cast<int>(message.size()));
        if (asked.requests(0).request().request_id() != kDeadly) return Respond(call, message);
        loop_.Post([this] { server_.reset(); });
      },
      milliseconds(500));
  EXPECT_TRUE(Score({kHangs})[0].lost);
  EXPECT_FALSE(Score({kEndsTheStream})[0].lost);
  EXPECT_TRUE(Score({kDeadly})[0].lost);
  EXPECT_TRUE(Score({kSound})[0].failed);
  EXPECT_FALSE(result_[0].lost);
}

TEST_F(StreamTest, ALaneLeavesAStreamWhoseRankerSaysGoAwayOnceItHasItsResponse) {
  std::atomic<size_t> connections = 0;
  Connect([&](GrpcCall& call, std::string_view message) {
    connections = server_->connections();
    server_->GoAway();
    Respond(call, message);
  });
  for (size_t calls = 1; calls <= 3; ++calls) {
    EXPECT_FALSE(Score({kSound})[0].failed);
    EXPECT_EQ(connections, calls);
  }
}

TEST_F(RemoteLanesTest, ARankerThatComesBackWithAScorerMadeListwiseGetsNoRequest) {
  ranker_.add_scorers("a");
  for (const bool streams : {false, true}) {
    SCOPED_TRACE(streams);
    ranker_.set_streams(streams);
    const auto scored = std::make_shared<std::atomic<int>>(0);
    Connect([this, scored, streams](GrpcCall& call, std::string_view message) {
      ++*scored;
      server_->GoAway();
      if (streams) return Respond(call, message);
      call.Write(v1::ScoreResponse());
      call.Finish();
    });
    EXPECT_FALSE(Score({kSound})[0].failed);
    server_->listwise = true;
    EXPECT_TRUE(Score({kSound})[0].failed);
    EXPECT_TRUE(BecomesConnected(false));
    EXPECT_EQ(*scored, 1);
    server_->scorer = "new";
    EXPECT_TRUE(BecomesConnected(true));
    EXPECT_TRUE(Score({kSound})[0].failed);
    EXPECT_EQ(*scored, 1);
    server_->listwise = false;
    server_->scorer = "a";
    EXPECT_FALSE(Score({kSound})[0].failed);
  }
}

// A proxy keeps the connection while its ranker restarts.
TEST_F(StreamTest, NorDoesOneThatComesBackOnTheSameConnection) {
  ranker_.add_scorers("a");
  Connect(Respond);
  EXPECT_TRUE(Score({kEndsTheStream})[0].failed);
  server_->listwise = true;
  EXPECT_TRUE(Score({kSound})[0].failed);
  EXPECT_THAT(Answer(1), ElementsAre());
}

void RespondAs(uint64_t identity, GrpcCall& call) {
  v1::ScoreResponse response;
  response.add_ids(7);
  response.add_scores(1);
  response.set_identity(identity);
  call.Write(response);
  call.Finish();
}

TEST_F(RemoteLanesTest, ARequestTakesNoScoresFromARankerOfAnotherIdentity) {
  Connect([this](GrpcCall& call, std::string_view /*message*/) { RespondAs(server_->identity, call); });
  server_->identity = 1;
  EXPECT_EQ(Score({1})[0].scored, 1);
  EXPECT_EQ(ScoreNextPiece(1).scored, 1);
  server_->identity = 2;
  EXPECT_EQ(ScoreNextPiece().scored, 0);
  EXPECT_TRUE(ScoreNextPiece().failed);
  EXPECT_EQ(Score({2})[0].scored, 1);
  EXPECT_EQ(ScoreNextPiece(1).scored, 1);
}

TEST_F(RemoteLanesTest, NorFromOneThatHasTakenOverTheAddressAndStatesNone) {
  Connect([](GrpcCall& call, std::string_view /*message*/) { RespondAs(0, call); });
  EXPECT_EQ(Score({1})[0].scored, 1);
  const std::string address = server_->address();
  server_.emplace([](GrpcCall& call, std::string_view /*message*/) { RespondAs(0, call); }, address);
  EXPECT_TRUE(ScoreNextPiece(1).failed);
  EXPECT_EQ(Score({2})[0].scored, 1);
  EXPECT_EQ(ScoreNextPiece(1).scored, 1);
}

using KnownBugOfRankers = RemoteLanesTest;

TEST_F(KnownBugOfRankers, NewWeightsUnderOneSocketAndNoIdentityAreMixedWithTheOld) {
  Connect([weight = 0.F](GrpcCall& call, std::string_view /*message*/) mutable {
    v1::ScoreResponse response;
    response.add_ids(7);
    response.add_scores(++weight);
    call.Write(response);
    call.Finish();
  });
  EXPECT_EQ(Score({1})[0].scored, 1);
  const int joined = ScoreNextPiece().scored;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(joined, 0), "joined");
}

TEST_F(RemoteLanesTest, ANewConnectionToTheSameRankerCostsARequestNothing) {
  Connect([this](GrpcCall& call, std::string_view /*message*/) {
    server_->GoAway();
    RespondAs(0, call);
  });
  EXPECT_EQ(Score({1})[0].scored, 1);
  EXPECT_EQ(ScoreNextPiece().scored, 1);
}

TEST_F(RemoteLanesTest, APieceIsDroppedIfAProxyHasGivenItToAListwiseRanker) {
  ranker_.add_scorers("a");
  const auto away = std::make_shared<std::atomic<bool>>();
  Connect([this, away](GrpcCall& call, std::string_view /*message*/) {
    if (away->exchange(false)) server_->GoAway();
    RespondAs(0, call);
  });
  // The host must have seen a quick description, and this machine may be busy.
  for (int before = 0; before == 0 || server_->described == before; ScoreNextPiece()) {
    *away = true;
    Score({1});
    Score({1});
    before = server_->described;
  }
  EXPECT_EQ(Score({2})[0].scored, 1);
  server_->listwise = true;
  EXPECT_EQ(ScoreNextPiece().scored, 0);
  EXPECT_TRUE(ScoreNextPiece().failed);
}

TEST_F(RemoteLanesTest, ACallThatAStoppingRankerCutsOffIsChargedAndNotSentAgain) {
  const Catalog once(Parse<wire::Policy>(R"(scorers { name: "a" one_call: true no_second_calls: true }
                                            depths { stages { scorer: "a" items: 1 } })"));
  expected_ = milliseconds(30);
  for (const auto& [streams, product] : {std::pair{false, &once}, {true, &once}, {true, &catalog_}}) {
    ranker_.set_streams(streams);
    product_ = product;
    const auto calls = std::make_shared<std::atomic<int>>(0);
    Connect([this, calls](GrpcCall& call, std::string_view /*message*/) {
      ++*calls;
      server_->GoAway();
      call.Finish(absl::UnavailableError("its grace has ended"));
    });
    const BatchResult result = Score({1})[0];
    EXPECT_EQ(*calls, 1);
    EXPECT_EQ(result.scored, 0);
    EXPECT_EQ(result.failed, product == &once);
    EXPECT_GE(result.took, expected_);
  }
}

TEST_F(RemoteLanesTest, ALongCallThatIsOnTimeIsNotCancelled) {
  Connect(
      [](GrpcCall& call, std::string_view /*message*/) {
        std::this_thread::sleep_for(milliseconds(1200));
        RespondAs(0, call);
      },
      milliseconds(100));
  expected_ = std::chrono::seconds(10);
  EXPECT_FALSE(Score({1})[0].failed);
}

TEST_F(StreamTest, ACallThatTheHostWasSlowToSendDoesNotFail) {
  Connect(Respond, milliseconds(300));
  loop_.Defer([] { std::this_thread::sleep_for(milliseconds(400)); });
  EXPECT_FALSE(Score({kSound})[0].failed);
}

TEST_F(StreamTest, AResponseToAnIdleLaneIsDropped) {
  Connect(Respond);
  Score({kAnsweredTwice});
  Score({kSound});
  EXPECT_THAT(Answer(1), ElementsAre(kSound));
}

}  // namespace
}  // namespace tariff
