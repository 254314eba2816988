#include <asio/ip/tcp.hpp>
#include <list>

#include "absl/strings/str_cat.h"
#include "net/calls.h"
#include "net/harness.h"
#include "tariff/net/frame_link.h"
#include "tariff/net/grpc_front.h"
#include "tariff/net/grpc_link.h"

namespace tariff {
namespace {

using std::string_literals::operator""s;

constexpr size_t kCapMb = 32;
constexpr size_t kQuarter = (kCapMb << 20) / 4;

std::string Frame(char type, char flags, int stream, const std::string& body) {
  const auto byte = [](size_t number, int place) { return static_cast<char>(number >> (8 * place)); };
  const size_t size = body.size();
  return std::string{byte(size, 2),   byte(size, 1),  byte(size, 0), type, flags, 0, 0,
                     byte(stream, 1), byte(stream, 0)} +
         body;
}

const std::string kPreface = "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + Frame(4, 0, 0, "");

// Opens a RankStream. In HPACK: POST, http, the authority, the path and the content type.
std::string Opening(int stream) {
  return Frame(1, 4, stream,
               "\x83\x86\x01\x01x\x04"s + static_cast<char>(kRankStreamMethod.size()) +
                   std::string(kRankStreamMethod) + "\x0f\x10\x10" + "application/grpc");
}

std::string Sending(int stream, const v1::RankRequest& request) {
  std::string message;
  AppendFrame(message, 0, request);
  return Frame(0, 0, stream, message);
}

// So many requests for a large answer, on a stream whose window stays at its first 64 KiB.
std::string Unread(size_t requests) {
  std::string bytes = kPreface + Opening(1);
  for (size_t count = 0; count < requests; ++count) bytes += Sending(1, Request(2));
  return bytes;
}

bool IsShed(const RawPeer& peer) {
  return peer.ended || peer.heard.find(Frame(3, 0, 1, "\0\0\0\x0b"s)) != std::string::npos;
}

class MemoryTest : public NetTest {
 protected:
  MemoryTest() {
    // Request 1 is answered, request 2 gets a large answer, and others wait.
    gateway_.on_message = [this](LinkId link, const wire::Message& message) {
      most_buffered_ = std::max(most_buffered_, front_->buffered());
      const uint64_t id = message.call().request_id();
      if (id == 1) gateway_.board.Send(link, Answer(message.call()));
      if (id == 2) gateway_.board.Send(link, Answer(Request(2, 100'000)));
    };
  }

  bool IsAnswered(size_t payload) {
    const int before = bystander_->responses;
    bystander_->Write(Request(1, payload));
    return RunUntil([&] { return bystander_->responses > before || bystander_->status; }) &&
           !bystander_->status && bystander_->last.has_answer();
  }

  End gateway_{loop_, nullptr};
  const std::unique_ptr<GrpcFront> front_ =
      GrpcFront::Open(gateway_.board, "127.0.0.1:0", nullptr, kCapMb).value();
  const std::shared_ptr<GrpcConnection> connection_ = GrpcConnection::Dial(loop_, front_->address(), {});
  const std::shared_ptr<ClientCall> bystander_ = Start(*connection_, kRankStreamMethod);
  size_t most_buffered_ = 0;
};

TEST_F(MemoryTest, HeldAnswersShareTheCapAndLeaveRoomForRequests) {
  std::vector<Charge> held;
  gateway_.on_message = [&](LinkId link, const wire::Message& message) {
    while (held.size() < 1000) {
      std::optional<Charge> charge = gateway_.board.ChargeFor(link, 1 << 20);
      if (!charge) break;
      held.push_back(*std::move(charge));
    }
    gateway_.board.Send(link, Answer(message.call()));
  };
  for (int round = 0; round < 2; ++round) {
    EXPECT_TRUE(IsAnswered(10));
    EXPECT_EQ(held.size(), (kQuarter >> 20) / 2 - 1);
    EXPECT_TRUE(IsAnswered(200'000));
    held.clear();
  }
}

TEST_F(MemoryTest, ALinkWhosePeerDoesNotReadEndsWithinTheCap) {
  End gateway(loop_, FrameDialler({}));
  const GrpcFront front(gateway.board, kCapMb);
  asio::io_context context;
  const asio::ip::tcp::acceptor paused(context, {asio::ip::address_v4::loopback(), 0});
  const std::string address = absl::StrCat("127.0.0.1:", paused.local_endpoint().port());
  const LinkId busy = gateway.board.Dial(address);
  const LinkId quiet = gateway.board.Dial(address);
  ASSERT_TRUE(RunUntil([&] { return gateway.opened.size() == 2; }));
  wire::Message work;
  *work.mutable_work()->mutable_request() = Request(1, 1 << 20);
  for (size_t sent = 0; sent < kCapMb; ++sent) gateway.board.SendCopy(busy, work);
  gateway.board.SendCopy(quiet, work);
  ASSERT_TRUE(RunUntil([&] { return !gateway.closed.empty(); }));
  EXPECT_THAT(gateway.closed, testing::ElementsAre(busy));
}

TEST_F(MemoryTest, UnfinishedUploadsOnManyConnectionsShareOneCap) {
  std::string uploads = kPreface;
  for (int stream = 1; stream < 40; stream += 2)
    uploads += Opening(stream) + Frame(0, 0, stream, "\0\0\x0f\0\0part"s);
  std::list<RawPeer> hogs;
  for (int count = 1; count <= 30; ++count) {
    const RawPeer& hog = hogs.emplace_back(loop_, front_->address(), StreamOptions{}, uploads);
    ASSERT_TRUE(RunUntil([&] { return hog.heard.size() > 100; }));
    ASSERT_TRUE(IsAnswered(100'000));
  }
  EXPECT_LE(most_buffered_, kQuarter);
  hogs.clear();
  EXPECT_TRUE(RunUntil([&] { return front_->buffered() < 2000; }));
}

TEST_F(MemoryTest, TheFrontsOfAProcessShareTheCapAndTheOneWithMostGivesWay) {
  GrpcFront second(gateway_.board, front_->shared());
  ASSERT_TRUE(IsAnswered(0));
  std::string uploads = kPreface;
  for (int stream = 1; stream < 6; stream += 2)
    uploads += Opening(stream) + Frame(0, 0, stream, "\0\0\x0f\0\0part"s);
  std::list<RawPeer> hogs;
  for (int count = 1; count <= 3; ++count) {
    if (count == 3) front_->listener()->deal = std::bind_front(&Listener::Take, second.listener());
    hogs.emplace_back(loop_, front_->address(), StreamOptions{}, uploads);
    ASSERT_TRUE(RunUntil(
        [&] { return count < 3 ? front_->buffered() > count * 2'900'000U : second.buffered() > 2'900'000; }));
  }
  EXPECT_TRUE(RunUntil([&] { return front_->buffered() + second.buffered() <= kQuarter; }));
  EXPECT_GT(second.buffered(), 2'900'000);
  EXPECT_TRUE(IsAnswered(0));
}

TEST(RequestMemory, CountsWhatOtherThreadsHold) {
  const SharedSum::Total total = SharedSum::NewTotal();
  RequestMemory::Account first(RequestMemory(kQuarter, total).NewShare());
  RequestMemory::Account second(RequestMemory(kQuarter, total).NewShare());
  ASSERT_TRUE(first.Take(kQuarter / 2));
  EXPECT_FALSE(second.Take(kQuarter / 2));
  first.Return(kQuarter / 2);
  EXPECT_TRUE(second.Take(kQuarter / 2));
}

TEST_F(MemoryTest, AStreamThatNeverReadsIsEndedAloneOnItsConnection) {
  // It opens no window beyond the first 64 KiB.
  std::string requests = kPreface + Opening(1) + Opening(3);
  for (int count = 0; count < 150; ++count) requests += Sending(1, Request(2));
  const RawPeer deaf(loop_, front_->address(), {}, requests);
  ASSERT_TRUE(RunUntil([&] { return deaf.heard.find(Frame(3, 0, 1, "\0\0\0\x0b"s)) != std::string::npos; }));
  deaf.stream->Output() += Sending(3, Request(77));
  EXPECT_TRUE(RunUntil([&] { return gateway_.messages.back().call().request_id() == 77; }));
  EXPECT_FALSE(deaf.ended);
  EXPECT_LT(front_->buffered(), 10'000);
  EXPECT_TRUE(IsAnswered(0));
}

TEST_F(MemoryTest, AStreamThatReadsLosesOnlyTheAnswersThatDoNotFit) {
  for (const size_t bytes : {kQuarter / 20, kQuarter / 3, kQuarter + 1}) {
    gateway_.on_message = [&](LinkId link, const wire::Message& message) {
      gateway_.board.Send(link,
                          Answer(message.call().request_id() == 1 ? message.call() : Request(2, bytes)));
    };
    gateway_.unseen_refusals = 0;
    bystander_->responses = 0;
    const int burst = static_cast<int>(kQuarter / bytes) + 2;
    for (int count = 0; count < burst; ++count) bystander_->Write(Request(2));
    bystander_->Write(Request(1));
    ASSERT_TRUE(RunUntil([&] { return bystander_->responses > burst || bystander_->status; }));
    ASSERT_FALSE(bystander_->status) << bytes;
    EXPECT_TRUE(bystander_->last.has_answer());
    EXPECT_GT(gateway_.unseen_refusals, 0);
    EXPECT_EQ(std::cmp_less(gateway_.unseen_refusals, burst), bytes < kQuarter);
  }
}

TEST_F(MemoryTest, AStreamsBacklogMayFillTheQuarterAndIsNotShedForAnothersAnswer) {
  const size_t answers = kQuarter / 101'000;
  const RawPeer slow(loop_, front_->address(), {}, Unread(answers));
  ASSERT_TRUE(RunUntil([&] { return gateway_.messages.size() == answers; }));
  EXPECT_EQ(gateway_.unseen_refusals, 0);
  EXPECT_TRUE(IsAnswered(900'000));
  EXPECT_GT(front_->buffered(), kQuarter * 9 / 10);
}

TEST_F(MemoryTest, BacklogsTogetherBorrowNoMoreThanAQuarter) {
  std::list<RawPeer> slow;
  for (size_t count = 1; count <= 12; ++count) {
    slow.emplace_back(loop_, front_->address(), StreamOptions{}, Unread(100));
    ASSERT_TRUE(RunUntil([&] { return gateway_.messages.size() == 100 * count; }));
  }
  EXPECT_LE(most_buffered_, 2 * kQuarter);
}

TEST_F(MemoryTest, BacklogsGiveBackWhatConnectionsNeed) {
  constexpr size_t kSmallQuarter = 2 << 20;
  const auto front = GrpcFront::Open(gateway_.board, "127.0.0.1:0", nullptr, 4 * kSmallQuarter >> 20).value();
  std::list<RawPeer> peers;
  for (int count = 0; count < 2; ++count)
    peers.emplace_back(loop_, front->address(), StreamOptions{}, Unread(13));
  ASSERT_TRUE(RunUntil([&] { return front->buffered() > kSmallQuarter * 11 / 10; }));
  while (front->connections() < 2 * kSmallQuarter / (48 << 10)) {
    peers.emplace_back(loop_, front->address(), StreamOptions{});
    ASSERT_TRUE(RunUntil([&] { return !peers.back().heard.empty(); }));
  }
  EXPECT_LE(front->buffered(), kSmallQuarter + (48 << 10));
}

// The stream that never reads is judged last, so its end shows that the others have been.
TEST_F(MemoryTest, AFullStreamEndsOnlyIfItHasReadNothingAndStillHasNoRoom) {
  const std::string window = "\0\x02\0\0"s;
  std::list<RawPeer> peers;
  const auto fill = [&](size_t bytes, const std::string& requests) -> const RawPeer& {
    gateway_.on_message = [&, bytes](LinkId link, const wire::Message& message) {
      gateway_.board.Send(link, Answer(Request(2, message.call().request_id() == 2 ? bytes : kQuarter)));
    };
    gateway_.unseen_refusals = 0;
    const RawPeer& peer = peers.emplace_back(loop_, front_->address(), StreamOptions{}, requests);
    EXPECT_TRUE(RunUntil([&] { return gateway_.unseen_refusals > 0; }));
    return peer;
  };
  const RawPeer& has_room = fill(100'000, Unread(3) + Sending(1, Request(3)));
  const RawPeer& reads = fill(kQuarter / 4, Unread(4));
  reads.stream->Output() += Frame(8, 0, 0, window) + Frame(8, 0, 1, window);
  const RawPeer& deaf = fill(kQuarter / 4, Unread(4));
  ASSERT_TRUE(RunUntil([&] { return IsShed(deaf); }));
  EXPECT_FALSE(IsShed(has_room));
  EXPECT_FALSE(IsShed(reads));
}

TEST_F(MemoryTest, RequestsInFlightLeaveRoomForAnotherCaller) {
  std::vector<std::shared_ptr<GrpcConnection>> floods;
  for (int count = 0; count < 2; ++count) {
    const auto flood =
        Start(*floods.emplace_back(GrpcConnection::Dial(loop_, front_->address(), {})), kRankStreamMethod);
    for (int request = 0; request < 50; ++request) flood->Write(Request(3, 200'000));
    flood->Write(Request(1));
    ASSERT_TRUE(RunUntil([&] { return flood->responses > 0 && flood->last.request_id() == 1; }));
    EXPECT_GT(flood->responses, 10);
  }
  EXPECT_THAT(front_->in_flight(), testing::AllOf(testing::Gt(kQuarter * 3 / 4), testing::Lt(kQuarter)));
  const auto unary = Start(*floods[0], kRankMethod);
  unary->Write(Request(1));
  ASSERT_TRUE(RunUntil([&] { return unary->status.has_value(); }));
  EXPECT_EQ(unary->last.refusal().reason(), v1::Refusal::TOO_MANY_REQUESTS);
  EXPECT_GT(gateway_.unseen_refusals, 20);
  EXPECT_TRUE(IsAnswered(200'000));
  floods.clear();
  EXPECT_TRUE(RunUntil([&] { return front_->in_flight() == 0; }));
}

using MemoryOfAProxy = NetTest;

TEST_F(MemoryOfAProxy, ALinkToAGatewayRefusesALongAnswerThatItHasNoMemoryFor) {
  End gateway(loop_, nullptr);
  gateway.on_message = [&](LinkId link, const wire::Message& asked) {
    const uint64_t tag = asked.call().request_id();
    wire::Message answer = Answer(Request(tag, tag == 1 ? 3 << 20 : 500'000));
    answer.mutable_response()->set_tag(tag);
    gateway.board.Send(link, std::move(answer));
  };
  const std::unique_ptr<GrpcFront> front = GrpcFront::Open(gateway.board, "127.0.0.1:0", nullptr).value();
  End proxy(loop_, RankStreamDialler({}));
  proxy.board.set_link_memory(std::make_shared<LinkMemory>([] { return size_t{1} << 20; }));
  const LinkId link = proxy.board.Dial(front->address());
  ASSERT_TRUE(RunUntil([&] { return !proxy.opened.empty(); }));
  wire::Message call;
  *call.mutable_call() = Request(1);
  proxy.board.SendCopy(link, call);
  ASSERT_TRUE(RunUntil([&] { return !proxy.messages.empty(); }));
  const size_t taken = proxy.messages.back().response().answer().payload().size();
  EXPECT_LE(taken, size_t{1} << 20);
  EXPECT_EQ(proxy.messages.back().response().tag(), 1);
  EXPECT_EQ(proxy.messages.back().response().refusal().reason(), v1::Refusal::TOO_MANY_REQUESTS);

  *call.mutable_call() = Request(2);
  proxy.board.SendCopy(link, call);
  ASSERT_TRUE(RunUntil([&] { return proxy.messages.size() == 2; }));
  EXPECT_EQ(proxy.messages.back().response().answer().payload().size(), 500'000);
  EXPECT_EQ(proxy.board.link_memory()->held(), 0);
}

}  // namespace
}  // namespace tariff
