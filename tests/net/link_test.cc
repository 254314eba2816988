#include <fstream>
#include <random>
#include <thread>

#include "net/harness.h"
#include "tariff/net/frame_link.h"
#include "tariff/net/frames.h"
#include "tariff/net/operator_call.h"
#include "tariff/net/state_frames.h"
#include "tariff/policy/file/policy_file.h"
#include "tariff/policy/succession.h"

namespace tariff {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;

wire::Message Work(uint64_t id, size_t payload = 0) {
  wire::Message message;
  message.mutable_work()->set_id(id);
  message.mutable_work()->mutable_request()->set_payload(std::string(payload, 'x'));
  return message;
}

SnapshotPtr MakeVersion(uint64_t version) {
  wire::State state = FirstState(LoadPolicyFile(TARIFF_SOURCE_DIR "/tests/net/policy.toml").value());
  state.set_version(version);
  return Snapshot::Make(state).value();
}

class LinkTest : public NetTest {
 protected:
  std::string Listen(const char* as, std::vector<Kind> peers, ListenLimits limits = {}) {
    listeners_.push_back(
        ListenForFrames(server_.board, "127.0.0.1:0", {As(as), std::move(peers)}, std::move(limits)).value());
    return listeners_.back()->address();
  }

  LinkId Connect() {
    const size_t before = server_.opened.size();
    const LinkId link = host_.board.Dial(address_);
    EXPECT_TRUE(RunUntil([&] { return server_.opened.size() > before && host_.opened.size() > before; }));
    return link;
  }

  // From then on, that end of the link decrypts payloads.
  void GreetAsHost(End& from, LinkId link, End& to) {
    wire::Message message;
    message.mutable_hello()->set_kind(wire::Hello::HOST);
    from.board.Send(link, std::move(message));
    ASSERT_TRUE(RunUntil([&] { return to.messages.size() == 1; }));
    to.messages.clear();
  }

  // Why a connection with these options ends.
  std::string Refusal(const std::string& address, const StreamOptions& options,
                      const std::string& bytes = "") {
    const RawPeer peer(loop_, address, options, bytes);
    EXPECT_TRUE(RunUntil([&] { return peer.ended.has_value(); }));
    return peer.ended.value_or("");
  }

  const StreamOptions as_host_{As("host"), {Kind::kRouter}};
  End server_{loop_, nullptr};
  End host_{loop_, FrameDialler(as_host_)};
  std::vector<std::unique_ptr<Listener>> listeners_;
  const std::string address_ = Listen("router", {Kind::kHost});
};

TEST_F(LinkTest, CarriesMessagesOfAnySizeInOrderBothWays) {
  const LinkId link = Connect();
  EXPECT_EQ(server_.peers[0].kind, Kind::kHost);
  EXPECT_EQ(host_.peers[0].kind, Kind::kRouter);
  GreetAsHost(host_, link, server_);
  server_.on_message = [&](LinkId from, wire::Message message) {
    server_.board.Send(from, std::move(message));
  };
  const auto size = [](uint64_t id) { return id % 100 == 7 ? 2'000'000 : id; };
  for (uint64_t id = 0; id < 1000; ++id) host_.board.Send(link, Work(id, size(id)));
  ASSERT_TRUE(RunUntil([&] { return host_.messages.size() == 1000; }));
  for (uint64_t id = 0; id < 1000; ++id) {
    ASSERT_EQ(host_.messages[id].SerializeAsString(), Work(id, size(id)).SerializeAsString()) << id;
  }
}

TEST_F(LinkTest, AHeldRequestKeepsItsPayloadAndCanBeSentAgain) {
  const LinkId link = Connect();
  GreetAsHost(server_, server_.opened[0], host_);
  std::mt19937 random(1);
  std::vector<wire::Message> held;
  for (uint64_t id = 0; id < 100; ++id) {
    std::string& payload = *held.emplace_back(Work(id)).mutable_work()->mutable_request()->mutable_payload();
    std::generate_n(std::back_inserter(payload), random() % (id % 2 == 0 ? 8000 : 70'000), std::ref(random));
    for (int copy = 0; copy < 2; ++copy) host_.board.SendCopy(link, held.back());
  }
  ASSERT_TRUE(RunUntil([&] { return server_.messages.size() == 200; }));
  for (size_t at = 0; at < 200; ++at) {
    ASSERT_EQ(server_.messages[at].SerializeAsString(), held[at / 2].SerializeAsString()) << at;
  }
  EXPECT_GT(held[1].work().request().payload().size() + held[3].work().request().payload().size(), 8000);
}

TEST_F(LinkTest, ALargePayloadPassesARouterEncryptedAndCannotBeChangedThere) {
  const LinkId link = Connect();
  GreetAsHost(host_, link, server_);
  wire::Message sent = Work(1, 50'000);
  sent.mutable_work()->set_time_left_us(1000);
  for (int copy = 0; copy < 2; ++copy) host_.board.SendCopy(link, sent);
  ASSERT_TRUE(RunUntil([&] { return server_.messages.size() == 2; }));
  EXPECT_EQ(server_.messages[0].work().request().payload().find("xxxxxxxx"), std::string::npos);
  EXPECT_NE(server_.messages[0].work().payload_key(), server_.messages[1].work().payload_key());

  server_.messages[0].mutable_work()->mutable_request()->mutable_payload()->at(777) ^= 1;
  for (const wire::Message& message : server_.messages) server_.board.SendCopy(server_.opened[0], message);
  ASSERT_TRUE(RunUntil([&] { return host_.messages.size() == 2; }));
  EXPECT_EQ(host_.messages[0].work().request().payload(), "");
  EXPECT_EQ(host_.messages[0].work().time_left_us(), 0);
  EXPECT_EQ(host_.messages[1].SerializeAsString(), sent.SerializeAsString());
}

// An end that has sent no hello has stated no layout, and is sent messages.
TEST_F(LinkTest, PayloadsAndCandidatesPassARouterBetweenFramesAndMessages) {
  for (const bool router_reads_frames : {false, true}) {
    const LinkId link = Connect();
    GreetAsHost(host_, link, server_);
    if (router_reads_frames) {
      wire::Message hello;
      hello.mutable_hello()->set_kind(wire::Hello::MATCHER);
      server_.board.Send(server_.opened.back(), std::move(hello));
      ASSERT_TRUE(RunUntil([&] { return host_.messages.size() == 1; }));
    }
    server_.on_message = [&](LinkId from, const wire::Message& message) {
      server_.board.SendCopy(from, message);
    };
    for (const auto& [payload, candidates] :
         {std::pair(10, 20), {0, 30'000}, {30'000, 0}, {20'000, 40'000}}) {
      wire::Message sent = Work(1, payload);
      sent.mutable_work()->mutable_request()->mutable_payload()->append(candidates, 'c');
      sent.mutable_work()->set_candidates_bytes(candidates);
      host_.messages.clear();
      host_.board.SendCopy(link, sent);
      ASSERT_TRUE(RunUntil([&] { return host_.messages.size() == 1; }));
      EXPECT_EQ(host_.messages[0].SerializeAsString(), sent.SerializeAsString())
          << payload << " " << candidates;
    }
    server_.on_message = nullptr;
    server_.messages.clear();
    host_.messages.clear();
  }
}

TEST_F(LinkTest, ADamagedFrameClosesItsLink) {
  std::string bytes;
  AppendFrame(bytes, static_cast<uint8_t>(frame::Type::kWork), "short");
  Refusal(address_, as_host_, bytes);
  EXPECT_EQ(server_.closed.size(), 1);
  EXPECT_THAT(server_.messages, IsEmpty());
}

TEST_F(LinkTest, CloseSendsWhatWasWrittenAndTellsOnlyTheOtherEnd) {
  const LinkId link = Connect();
  host_.board.Send(link, Work(1));
  host_.board.Close(link);
  host_.board.Send(link, Work(2));
  ASSERT_TRUE(RunUntil([&] { return server_.closed.size() == 1; }));
  EXPECT_EQ(server_.messages.size(), 1);
  EXPECT_THAT(host_.closed, IsEmpty());
  EXPECT_EQ(host_.board.size() + server_.board.size(), 0);
}

TEST_F(LinkTest, NothingIsHeardAfterClosingInsideACallback) {
  const LinkId link = Connect();
  server_.on_message = [&](LinkId from, const wire::Message&) { server_.board.Close(from); };
  for (int id = 0; id < 3; ++id) host_.board.Send(link, Work(id, 20'000));
  ASSERT_TRUE(RunUntil([&] { return host_.closed.size() == 1; }));
  EXPECT_EQ(server_.messages.size(), 1);
  EXPECT_THAT(server_.closed, IsEmpty());
}

TEST_F(LinkTest, AStateFromSeveralLinksIsParsedOnce) {
  for (const LinkId link : {Connect(), Connect()}) host_.board.SendState(link, MakeVersion(7));
  ASSERT_TRUE(RunUntil([&] { return server_.states.size() == 2; }));
  EXPECT_EQ(server_.states[0]->version(), Version{7});
  EXPECT_EQ(server_.states[0], server_.states[1]);
}

TEST_F(LinkTest, InputThatWaitedThroughAStallComesBeforeTheWake) {
  std::vector<LinkId> links(300);
  for (LinkId& link : links) link = Connect();
  loop_.Post([&] {
    for (const LinkId link : links) host_.board.Send(link, Work(1));
    loop_.Defer([&] {
      server_.wake_at = Now() + 1ms;
      std::this_thread::sleep_for(200ms);
    });
  });
  ASSERT_TRUE(RunUntil([&] { return !server_.messages_at_wake.empty(); }));
  EXPECT_EQ(server_.messages_at_wake[0], links.size());
}

TEST_F(LinkTest, AFailedDialClosesLater) {
  listeners_.clear();
  for (const std::string& address : {address_, std::string("no port")}) host_.board.Dial(address);
  EXPECT_THAT(host_.closed, IsEmpty());
  EXPECT_TRUE(RunUntil([&] { return host_.closed.size() == 2; }));
  EXPECT_THAT(host_.opened, IsEmpty());
}

TEST_F(LinkTest, DialsANameFromTheGivenSource) {
  std::string source;
  const auto listener =
      Listener::Open(loop_, "localhost:0", {}, [&](auto stream) { source = stream->address(); }).value();
  Refusal("localhost:" + std::to_string(ParseAddress(listener->address())->port), {.bind = "127.0.0.9"});
  EXPECT_EQ(source, "127.0.0.9");
}

TEST_F(LinkTest, RefusesTheWrongCredentials) {
  Refusal(address_, {As("client"), {Kind::kRouter}});
  Refusal(address_, {}, "GET / HTTP/1.1\r\n\r\n");
  ASSERT_TRUE(MakeCertificates(folder_ / "other").ok());
  EXPECT_THAT(Refusal(address_, {Tls::Load(folder_ / "other", "host").value(), {Kind::kRouter}}),
              HasSubstr("bad certificate"));
  EXPECT_THAT(server_.opened, IsEmpty());
  EXPECT_THAT(server_.closed, IsEmpty());
}

TEST_F(LinkTest, AFleetCanTrustTwoAuthoritiesWhileItChangesKeys) {
  ASSERT_TRUE(MakeCertificates(folder_ / "new").ok());
  std::ofstream(folder_ / "ca.crt", std::ios::app) << std::ifstream(folder_ / "new/ca.crt").rdbuf();
  const RawPeer renewed(loop_, Listen("router", {Kind::kHost}), {As("new/host"), {Kind::kRouter}});
  EXPECT_TRUE(RunUntil([&] { return renewed.ended || !server_.opened.empty(); }));
  EXPECT_EQ(server_.opened.size(), 1);
}

TEST_F(LinkTest, ADiallerChecksTheKindOfTheOtherEnd) {
  EXPECT_THAT(Refusal(Listen("host", {Kind::kHost}), as_host_), HasSubstr("bad certificate"));
  EXPECT_THAT(Refusal(Listen("coordinator", {Kind::kHost}), as_host_),
              HasSubstr("kind coordinator is refused"));
}

TEST_F(LinkTest, PlaintextListensOnlyOnLoopback) {
  EXPECT_THAT(Listener::Open(loop_, "0.0.0.0:0", {}, nullptr).status().ToString(),
              HasSubstr("requires mutual TLS"));
  EXPECT_THAT(Listener::Open(loop_, address_, {}, nullptr).status().ToString(), HasSubstr("already in use"));
}

TEST_F(LinkTest, AMalformedFrameClosesOnlyItsLink) {
  const LinkId good = Connect();
  std::array<std::string, 4> frames = {"\x10\x01\x01\x01\x01"};
  AppendFrame(frames[1], 0x20, "");
  AppendFrame(frames[2], kMessageFrame, "\xff");
  AppendFrame(frames[3], kStateFrame, "");
  for (const std::string& frame : frames) Refusal(address_, as_host_, frame);
  EXPECT_EQ(server_.closed.size(), frames.size());
  host_.board.Send(good, Work(1));
  EXPECT_TRUE(RunUntil([&] { return server_.messages.size() == 1; }));
}

TEST_F(LinkTest, LimitsConnections) {
  const std::string address = Listen("router", {Kind::kHost}, {.connections = 1});
  auto first = std::make_unique<RawPeer>(loop_, address, as_host_);
  ASSERT_TRUE(RunUntil([&] { return first->ready && server_.board.size() == 1; }));
  const RawPeer second(loop_, address, as_host_);
  ASSERT_TRUE(RunUntil([&] { return second.ended.has_value(); }));
  EXPECT_FALSE(second.ready);
  first.reset();
  ASSERT_TRUE(RunUntil([&] { return server_.board.size() == 0; }));
  first = std::make_unique<RawPeer>(loop_, address, as_host_);
  EXPECT_TRUE(RunUntil([&] { return first->ready; }));
}

TEST_F(LinkTest, AtTheLimitOfHandshakesAnIdleOneMakesRoom) {
  const std::string address = Listen("router", {Kind::kHost}, {.handshakes = 1});
  const RawPeer verified(loop_, address, as_host_);
  ASSERT_TRUE(RunUntil([&] { return server_.opened.size() == 1; }));
  const RawPeer idle(loop_, address, {});
  ASSERT_TRUE(RunUntil([&] { return server_.board.size() == 2; }));
  const RawPeer newcomer(loop_, address, as_host_);
  ASSERT_TRUE(RunUntil([&] { return server_.opened.size() == 2 || newcomer.ended; }));
  EXPECT_FALSE(newcomer.ended || verified.ended);
  EXPECT_EQ(server_.board.size(), 2);
  EXPECT_TRUE(RunUntil([&] { return idle.ended.has_value(); }));
}

TEST_F(LinkTest, AttemptsThatWereGivenUpDuringAPauseCostNoHandshake) {
  int accepted = 0;
  const auto listener =
      Listener::Open(loop_, "127.0.0.1:0", {As("router")}, [&](auto) { ++accepted; }).value();
  for (int attempt = 0; attempt < 20; ++attempt) {
    Loop other;
    const RawPeer gone(other, listener->address(), {}, "hello");
    Timer stop(other, [&](Time now) { gone.ready ? other.Stop() : stop.Set(now); });
    stop.Set(Now());
    other.Run();
  }
  Refusal(listener->address(), as_host_);
  EXPECT_EQ(accepted, 1);
}

TEST_F(LinkTest, APeerThatStopsReadingIsDropped) {
  std::unique_ptr<Stream> deaf;
  const auto listener =
      Listener::Open(loop_, "127.0.0.1:0", {}, [&](auto stream) { deaf = std::move(stream); }).value();
  EXPECT_EQ(Refusal(listener->address(), {}, std::string(kMaxUnsentBytes * 3 / 2, 'x')),
            "the peer has stopped reading");
}

TEST_F(LinkTest, ABurstOfLargeAnswersFailsOnlySomeOfThem) {
  const LinkId link = Connect();
  constexpr size_t kLarge = 8;
  for (uint64_t id = 0; id <= kLarge; ++id) {
    wire::Message message;
    message.mutable_reply()->set_id(id);
    message.mutable_reply()->mutable_answer()->mutable_payload()->resize(id < kLarge ? 15 << 20 : 10);
    host_.board.Send(link, std::move(message));
  }
  ASSERT_TRUE(RunUntil([&] { return server_.messages.size() > kLarge || !host_.closed.empty(); }));
  ASSERT_THAT(host_.closed, IsEmpty());
  EXPECT_TRUE(server_.messages.front().reply().has_answer());
  EXPECT_EQ(server_.messages[kLarge - 1].reply().id(), kLarge - 1);
  EXPECT_EQ(server_.messages[kLarge - 1].reply().refusal().reason(), v1::Refusal::TOO_MANY_REQUESTS);
  EXPECT_TRUE(server_.messages.back().reply().has_answer());
}

class OperatorCallTest : public LinkTest {
 protected:
  absl::StatusOr<wire::Message> Call(std::vector<std::string> addresses, Duration timeout) {
    absl::StatusOr<wire::Message> reply;
    std::atomic<bool> done = false;
    const std::jthread thread([&] {
      reply = CallCoordinator({std::move(addresses), As("operator-ann"), "", timeout}, Work(5));
      done = true;
    });
    EXPECT_TRUE(RunUntil([&] { return done.load(); }));
    return reply;
  }
};

TEST_F(OperatorCallTest, PassesOverTheDeadTheSilentAndImpostors) {
  std::vector<std::unique_ptr<Stream>> ignored;
  const auto silent =
      Listener::Open(loop_, "127.0.0.1:0", {}, [&](auto one) { ignored.push_back(std::move(one)); });
  const std::string dead = Listener::Open(loop_, "127.0.0.7:0", {}, nullptr).value()->address();
  server_.on_message = [&](LinkId from, const wire::Message&) { server_.board.Send(from, Work(6)); };
  const auto reply = Call({dead, (*silent)->address(), Listen("router", {Kind::kOperator}),
                           Listen("coordinator", {Kind::kOperator})},
                          FromSeconds(50));
  EXPECT_EQ(reply.value().work().id(), 6);
  EXPECT_EQ(server_.messages.size(), 1);
  EXPECT_EQ(server_.peers.back().name, "ann");
  EXPECT_THAT(Call({dead}, FromSeconds(50)).status().ToString(),
              HasSubstr("UNAVAILABLE: no coordinator answers (" + dead));
}

TEST_F(OperatorCallTest, SaysWhenTheRequestMayHaveBeenCarriedOut) {
  server_.on_message = [&](LinkId from, const wire::Message&) { server_.board.Close(from); };
  EXPECT_TRUE(
      absl::IsDeadlineExceeded(Call({Listen("coordinator", {Kind::kOperator})}, FromSeconds(50)).status()));
}

}  // namespace
}  // namespace tariff
