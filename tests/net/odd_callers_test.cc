// What stock gRPC clients may send, in raw HTTP/2 frames. One odd call must not harm the others.
#include <nghttp2/nghttp2.h>

#include <map>

#include "absl/strings/match.h"
#include "absl/strings/str_cat.h"
#include "net/calls.h"
#include "net/harness.h"
#include "tariff/net/endpoint.h"
#include "tariff/net/frame_filter.h"
#include "tariff/net/grpc_front.h"
#include "tariff/net/grpc_link.h"
#include "tariff/net/request_parts.h"

namespace tariff {
namespace {

using Metadata = std::vector<std::pair<std::string, std::string>>;

constexpr size_t kFrameBytes = 16 << 10;

std::string Frame(uint8_t type, uint8_t flags, uint8_t stream, const std::string& body = "") {
  const auto byte = [](size_t number) { return static_cast<char>(number); };
  return std::string{0,           byte(body.size() >> 8), byte(body.size()), byte(type), byte(flags), 0, 0, 0,
                     byte(stream)} +
         body;
}

std::string Preface() { return NGHTTP2_CLIENT_MAGIC + Frame(NGHTTP2_SETTINGS, 0, 0); }
std::string Reset(uint8_t stream) {
  return Frame(NGHTTP2_RST_STREAM, 0, stream, std::string("\0\0\0\10", 4));
}

class OddCaller : public NetTest {
 protected:
  OddCaller() { nghttp2_hd_deflate_new(&deflater_, 4096); }
  ~OddCaller() override { nghttp2_hd_deflate_del(deflater_); }

  std::string Headers(uint8_t stream, std::string_view method, const Metadata& metadata = {}) {
    Metadata all = {{":method", "POST"},
                    {":scheme", "http"},
                    {":path", std::string(method)},
                    {":authority", "localhost"},
                    {"content-type", "application/grpc"}};
    all.insert(all.end(), metadata.begin(), metadata.end());
    std::vector<nghttp2_nv> fields;
    for (auto& [name, value] : all) {
      fields.push_back({reinterpret_cast<uint8_t*>(name.data()), reinterpret_cast<uint8_t*>(value.data()),
                        name.size(), value.size(), 0});
    }
    std::string block(nghttp2_hd_deflate_bound(deflater_, fields.data(), fields.size()), 0);
    block.resize(nghttp2_hd_deflate_hd(deflater_, reinterpret_cast<uint8_t*>(block.data()), block.size(),
                                       fields.data(), fields.size()));
    std::string frames;
    for (size_t at = 0; at < block.size(); at += kFrameBytes) {
      frames += Frame(at == 0 ? NGHTTP2_HEADERS : NGHTTP2_CONTINUATION,
                      at + kFrameBytes >= block.size() ? NGHTTP2_FLAG_END_HEADERS : 0, stream,
                      block.substr(at, kFrameBytes));
    }
    return frames;
  }

  // A whole call of Rank, whose request has the stream's number for its id.
  std::string Call(uint8_t stream, const Metadata& metadata = {}, const std::string& more_fields = "") {
    std::string message;
    AppendFrame(message, 0, Request(stream).SerializeAsString() + more_fields);
    return Headers(stream, kRankMethod, metadata) +
           Frame(NGHTTP2_DATA, NGHTTP2_FLAG_END_STREAM, stream, message);
  }

  // The requests that reach the role, of these frames and of a sound call after them.
  std::vector<uint64_t> Served(const std::string& frames) {
    const RawPeer peer(loop_, front_->address(), {}, Preface() + frames + Call(99));
    RunUntil([&] {
      return peer.ended || (!gateway_.messages.empty() && gateway_.messages.back().call().request_id() == 99);
    });
    std::vector<uint64_t> ids;
    ids.reserve(gateway_.messages.size());
    for (const wire::Message& message : gateway_.messages) ids.push_back(message.call().request_id());
    return ids;
  }

  End gateway_{loop_, nullptr};
  std::unique_ptr<GrpcFront> front_ = GrpcFront::Open(gateway_.board, "127.0.0.1:0", nullptr).value();
  nghttp2_hd_deflater* deflater_ = nullptr;
};

using testing::ElementsAre;

// Calls of a gateway that refuses each at once.
class RefusedCaller : public OddCaller {
 protected:
  RefusedCaller() {
    refusal_.mutable_refusal()->set_reason(v1::Refusal::NO_HOST);
    refusal_.mutable_refusal()->set_gateway_cut_off(true);
    gateway_.serving = false;
    gateway_.longest_request = std::chrono::minutes(1);
    gateway_.on_message = [this](LinkId link, const wire::Message&) {
      wire::Message message;
      *message.mutable_response() = refusal_;
      gateway_.board.Send(link, std::move(message));
    };
  }

  // What a call on a new connection gets.
  std::string Outcome(const std::string& settings, const Metadata& metadata = {}) {
    nghttp2_hd_deflate_del(deflater_);
    nghttp2_hd_deflate_new(&deflater_, 4096);
    const RawPeer peer(loop_, front_->address(), {},
                       NGHTTP2_CLIENT_MAGIC + Frame(NGHTTP2_SETTINGS, 0, 0, settings) + Call(1, metadata));
    const std::map<std::string, std::string> signs = {
        {"refusal", refusal_.SerializeAsString()},
        {"503", "\003503"},
        {"reset", Frame(NGHTTP2_RST_STREAM, 0, 1, std::string{0, 0, 0, NGHTTP2_REFUSED_STREAM})}};
    std::string outcome;
    RunUntil([&] {
      for (const auto& [name, bytes] : signs) {
        if (absl::StrContains(peer.heard, bytes)) outcome = name;
      }
      return !outcome.empty();
    });
    return outcome;
  }

  v1::RankResponse refusal_;
  // No header table, no push, and the largest window.
  const std::string nginx_{"\0\1\0\0\0\0\0\2\0\0\0\0\0\4\x7f\xff\xff\xff", 18};
};

TEST_F(RefusedCaller, IsSentAwayByACutOffGatewayOnlyThroughAProxy) {
  EXPECT_EQ(Outcome(""), "refusal");
  EXPECT_EQ(Outcome(nginx_), "reset");
  EXPECT_EQ(Outcome("", {{"x-forwarded-proto", "http"}}), "503");
}

TEST_F(RefusedCaller, IsNotSentAwayByAGatewayThatServesSome) {
  gateway_.serving = true;
  EXPECT_EQ(Outcome(nginx_), "refusal");
}

TEST_F(RefusedCaller, IsNotSentAwayIfNoGatewayHasHosts) {
  refusal_.mutable_refusal()->set_gateway_cut_off(false);
  EXPECT_EQ(Outcome(nginx_), "refusal");
}

TEST_F(RefusedCaller, IsNotSentAwayWithoutTheTimeToTryAnotherGateway) {
  gateway_.longest_request = Duration(1);
  EXPECT_EQ(Outcome(nginx_), "refusal");
}

TEST_F(OddCaller, MayPutASpaceAtEitherEndOfAValue) {
  EXPECT_THAT(Served(Call(1, {{"x-trace", "abc "}, {"user-agent", " mine"}})), ElementsAre(1, 99));
}

TEST_F(OddCaller, MayCancelACallThatItNeverOpened) {
  EXPECT_THAT(Served(Call(1) + Reset(3)), ElementsAre(1, 99));
}

TEST_F(OddCaller, LosesOnlyTheCallThatHasTooMuchMetadata) {
  EXPECT_THAT(Served(Call(1, Metadata(100, {"baggage", std::string(5000, 'z')}))), ElementsAre(99));
}

TEST_F(OddCaller, LosesOnlyTheCallsThatHaveOneFieldTooLongToDecode) {
  const Metadata kept = {{"tenant", "in the table of fields"}};
  std::string frames = Call(1, kept);
  uint8_t stream = 3;
  // The first is shorter in Huffman's code, and the second is not.
  for (const char letter : {'z', '~'}) {
    for (const size_t length : {65'537, 80'000, 3'000'000}) {
      frames += Call(stream += 2, {kept[0], {"baggage", std::string(length, letter)}, {"after", "it"}});
      frames += Call(stream += 2, {{std::string(length, letter), std::string(length, letter)}, kept[0]});
    }
  }
  EXPECT_THAT(Served(frames + Call(97, {kept[0], {"long", std::string(60'000, '~')}})),
              ElementsAre(1, 97, 99));
}

TEST_F(OddCaller, IsToldThatANameTooLongToDecodeIsOverTheLimit) {
  std::string frames = Preface() + Call(1, {{std::string(80'000, 'z'), "x"}});
  frames += Call(3, {{std::string(80'000, '~'), "x"}});
  const RawPeer peer(loop_, front_->address(), {}, frames);
  for (const uint8_t stream : {1, 3}) {
    // The response's headers end the stream. A reset would come instead.
    const auto has = [&](uint8_t type, uint8_t flags) {
      return peer.heard.find(Frame(type, flags, stream).substr(3)) != std::string::npos;
    };
    const uint8_t whole = NGHTTP2_FLAG_END_STREAM | NGHTTP2_FLAG_END_HEADERS;
    RunUntil([&] { return has(NGHTTP2_HEADERS, whole) || has(NGHTTP2_RST_STREAM, 0); });
    EXPECT_TRUE(has(NGHTTP2_HEADERS, whole)) << int{stream};
  }
}

TEST_F(OddCaller, CostsFewFieldsToDecodeHoweverLongOneIs) {
  // A field whose value has 2 to the 22nd bytes, and 127 more.
  const std::string block =
      LongFields().Replace(std::string("\0\1a\x7f\x80\x80\x80\2", 8) + std::string((1 << 22) + 127, 'x'));
  nghttp2_hd_inflater* inflater = nullptr;
  nghttp2_hd_inflate_new(&inflater);
  int fields = 0;
  for (size_t at = 0; at < block.size(); ++fields) {
    nghttp2_nv field;
    int flags = 0;
    const ssize_t read = nghttp2_hd_inflate_hd2(
        inflater, &field, &flags, reinterpret_cast<const uint8_t*>(&block[at]), block.size() - at, 1);
    ASSERT_GT(read, 0);
    at += read;
  }
  nghttp2_hd_inflate_del(inflater);
  EXPECT_LT(fields, 6000);
}

TEST(Footprint, OfAShortReportIsWhatItsPartsTake) {
  v1::RankRequest request;
  for (int outcome = 0; outcome < 1000; ++outcome) request.mutable_report()->add_outcomes();
  EXPECT_GT(Footprint(request.SerializeAsString(), request), 1000 * sizeof(request.report().outcomes(0)));
}

TEST_F(OddCaller, IsRejectedUnparsedForAHeapOfTinyPartsButNotForAFullReport) {
  const auto connection = GrpcConnection::Dial(loop_, front_->address(), {});
  const auto call = Start(*connection, kRankStreamMethod);
  v1::RankRequest names = Request(1), empty = Request(2), full = Request(3);
  for (int name = 0; name < 50'000; ++name)
    (*names.mutable_estimate()->mutable_quality())[absl::StrCat(name)] = 1;
  for (int outcome = 0; outcome < 400'000; ++outcome) empty.mutable_report()->add_outcomes();
  for (int outcome = 0; outcome < 33'000; ++outcome) {
    full.mutable_report()->add_outcomes()->set_receipt(std::string(22, 'r'));
    full.mutable_report()->mutable_outcomes(outcome)->set_quality(1);
  }
  for (const v1::RankRequest& request : {names, empty, full}) call->Write(request);
  ASSERT_TRUE(RunUntil([&] { return !gateway_.messages.empty(); }));
  ASSERT_EQ(gateway_.messages[0].call().request_id(), 3);
  ASSERT_TRUE(RunUntil([&] { return call->responses == 2; }));
  EXPECT_EQ(call->last.request_id(), 2);
  EXPECT_THAT(call->last.error(), testing::HasSubstr("far more"));
}

TEST_F(OddCaller, MayFillItsMessageWithShortStringsOfCandidates) {
  const auto connection = GrpcConnection::Dial(loop_, front_->address(), {});
  const auto call = Start(*connection, kRankStreamMethod);
  v1::RankRequest request = Request(1);
  v1::Values& tags = (*request.mutable_candidates()->mutable_features())["tags"];
  for (int tag = 0; tag < 250'000; ++tag) tags.add_strings("a");
  call->Write(request);
  ASSERT_TRUE(RunUntil([&] { return !gateway_.messages.empty() || call->responses > 0; }));
  EXPECT_EQ(call->last.error(), "");
}

TEST_F(OddCaller, ThatUploadsSlowlyIsRefusedByThePolicysDeadlineUnlessItReports) {
  gateway_.longest_request = 50ms;
  v1::RankRequest large;
  large.mutable_report()->add_outcomes()->set_receipt(std::string(9000, 'r'));
  const std::string report = Call(1, {}, large.SerializeAsString());
  const std::string request = Call(3, {}, Request(3, 9000).SerializeAsString());
  // A frame must arrive whole before the next, so the report's end is held back in a frame of its own.
  const auto beginning = [](const std::string& call, uint8_t stream) {
    const size_t data = 9 + static_cast<uint8_t>(call[2]);
    return call.substr(0, data) + Frame(NGHTTP2_DATA, 0, stream, call.substr(data + 9, 1000));
  };
  const RawPeer peer(loop_, front_->address(), {}, Preface() + beginning(report, 1) + beginning(request, 3));
  const auto responded = [&](uint8_t stream) {
    return peer.heard.find(Frame(NGHTTP2_HEADERS, NGHTTP2_FLAG_END_HEADERS, stream).substr(3)) !=
           std::string::npos;
  };
  EXPECT_TRUE(RunUntil([&] { return responded(3); }));
  EXPECT_FALSE(responded(1));
}

TEST_F(OddCaller, LosesNoResponseToADrainByReadingSlowlyAndWritingOn) {
  gateway_.on_message = [this](LinkId link, const wire::Message&) {
    gateway_.board.Send(link, Answer(Request(1, 60'000)));
  };
  const Descriptor socket(::socket(AF_INET, SOCK_STREAM, 0));
  SetSocketOption(socket.get(), SOL_SOCKET, SO_RCVBUF, 2048);
  const Endpoint server = Resolve(front_->address())->front();
  ASSERT_EQ(connect(socket.get(), server.data(), server.size()), 0);
  const auto write = [&](const std::string& bytes) {
    send(socket.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
  };
  write(Preface() + Call(1));
  ASSERT_TRUE(RunUntil([&] { return !gateway_.messages.empty(); }));
  front_->Drain();
  size_t heard = 0;
  RunUntil([&] {
    if (front_ && front_->WindUp()) front_.reset();
    write(Frame(NGHTTP2_PING, NGHTTP2_FLAG_ACK, 0, "12345678"));
    std::array<char, 1024> some{};
    const ssize_t size = recv(socket.get(), some.data(), some.size(), MSG_DONTWAIT);
    heard += std::max<ssize_t>(size, 0);
    return size == 0 || (size < 0 && errno != EAGAIN);
  });
  EXPECT_GT(heard, 60'000);
}

class DrainedMidUpload : public OddCaller {
 protected:
  // Sends a request's first half, and starts the drain.
  void Begin(std::string_view method) {
    gateway_.longest_request = FromSeconds(50);
    AppendFrame(message_, 0, Request(1, 1000).SerializeAsString());
    std::string frames = Preface() + Headers(1, method) + Frame(NGHTTP2_DATA, 0, 1, message_.substr(0, 500));
    frames += Call(3);
    peer_.emplace(loop_, front_->address(), StreamOptions{}, frames);
    ASSERT_TRUE(RunUntil([&] { return !gateway_.messages.empty(); }));
    front_->Drain();
    front_->WindUp();
  }
  void WindUp() {
    ASSERT_TRUE(RunUntil([&] { return front_->WindUp(); }));
    front_.reset();
    ASSERT_TRUE(RunUntil([&] { return peer_->ended.has_value(); }));
  }

  std::string message_;
  std::optional<RawPeer> peer_;
};

TEST_F(DrainedMidUpload, ACallIsRefused) {
  Begin(kRankMethod);
  WindUp();
  v1::RankResponse refusal;
  refusal.mutable_refusal()->set_reason(v1::Refusal::DRAINING);
  std::string frame;
  AppendFrame(frame, 0, refusal);
  EXPECT_THAT(peer_->heard, testing::HasSubstr(frame));
}

TEST_F(DrainedMidUpload, AStreamIsReadToTheEndOfThatRequestOnly) {
  Begin(kRankStreamMethod);
  peer_->stream->Output() += Frame(NGHTTP2_DATA, 0, 1, message_.substr(500) + message_.substr(0, 500));
  const Time began = Now();
  WindUp();
  EXPECT_EQ(gateway_.messages.size(), 2);
  EXPECT_LT(Now() - began, FromSeconds(30));
}

TEST_F(DrainedMidUpload, AStreamThatStallsIsEndedAtThatRequestsDeadline) {
  Begin(kRankStreamMethod);
  gateway_.longest_request = 50ms;
  WindUp();
}

TEST_F(OddCaller, CannotNestUnknownFieldsTooDeepForTheNextHop) {
  std::string opening, closing;
  for (int level = 0; level < 99; ++level) {
    opening += "\xbb\x3e";  // of a group numbered 999
    closing += "\xbc\x3e";
  }
  ASSERT_THAT(Served(Call(1, {}, opening + closing)), ElementsAre(1, 99));
  wire::Message passed_on;
  *passed_on.mutable_work()->mutable_request() = gateway_.messages[0].call();
  EXPECT_TRUE(wire::Message().ParseFromString(passed_on.SerializeAsString()));
}

TEST_F(OddCaller, ThatUploadsSlowlyHasWaitedButNotInTheGatewaysSocket) {
  const std::string call = Call(1);
  RawPeer peer(loop_, front_->address(), {}, Preface() + call.substr(0, call.size() - 1));
  ASSERT_TRUE(RunUntil([&] { return front_->buffered() > 0; }));
  RunUntil([until = Now() + 200ms] { return Now() > until; });
  peer.stream->Output() += call.back();
  ASSERT_TRUE(RunUntil([&] { return !gateway_.messages.empty(); }));
  EXPECT_GT(Duration(gateway_.messages[0].waited_us() - gateway_.messages[0].unread_us()), 100ms);
}

TEST_F(OddCaller, OnlyTheResetsOfUnopenedCallsAreTakenOutHoweverTheBytesAreSplit) {
  const std::string before = Preface() + Call(1) + Frame(NGHTTP2_DATA, 0, 1, Reset(7));
  const std::string after = Reset(1) + Call(5) + Reset(5);
  const std::string sent = before + Reset(3) + after + Reset(7);
  for (size_t piece = 1; piece <= sent.size(); ++piece) {
    FrameFilter filter;
    std::string passed;
    for (size_t at = 0; at < sent.size(); at += piece) {
      filter.Filter(std::string_view(sent).substr(at, piece), [&](std::string_view some) {
        passed += some;
        return true;
      });
    }
    ASSERT_EQ(passed, before + after) << piece;
  }
}

}  // namespace
}  // namespace tariff
