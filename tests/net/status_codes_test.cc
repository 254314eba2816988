// The codes that gRPC's documents fix for faults of the transport.
#include <nghttp2/nghttp2.h>

#include "net/calls.h"
#include "net/harness.h"
#include "tariff/net/grpc_channel.h"
#include "tariff/net/grpc_front.h"
#include "tariff/net/grpc_link.h"

namespace tariff {
namespace {

using absl::StatusCode;

std::string Frame(char type, char flags, char stream, const std::string& body = "") {
  return std::string{0, 0, static_cast<char>(body.size()), type, flags, 0, 0, 0, stream} + body;
}

std::string Field(const std::string& name, const std::string& value) {
  return std::string{0, static_cast<char>(name.size())} + name + static_cast<char>(value.size()) + value;
}

std::string Headers(const std::string& fields, bool last = false) {
  return Frame(NGHTTP2_HEADERS, last ? 5 : 4, 1, fields);
}

class StatusCodes : public NetTest, Stream::Handler {
 protected:
  // Of a unary call to a server that responds with these frames.
  StatusCode After(const std::string& frames) {
    frames_ = Frame(NGHTTP2_SETTINGS, 0, 0) + frames;
    const auto listener = Listener::Open(loop_, "127.0.0.1:0", {}, [this](std::unique_ptr<Stream> stream) {
      server_ = std::move(stream);
      server_->Start(*this);
    });
    GrpcChannel channel(loop_, (*listener)->address());
    std::optional<StatusCode> code;
    channel.Call(kRankMethod, Request(1), kNever, [&](Time, const auto& got) { code = got.status().code(); });
    EXPECT_TRUE(RunUntil([&] { return code.has_value(); }));
    return code.value_or(StatusCode::kDataLoss);
  }

  void OnReady(Time /*now*/, const Credential& /*peer*/) override {}
  void OnBytes(Time /*now*/, std::string_view /*bytes*/) override {
    server_->Write(std::exchange(frames_, ""));
  }
  void OnEnd(Time /*now*/, std::string_view /*why*/) override {}

  std::string frames_;
  std::unique_ptr<Stream> server_;
  const std::string head_ = Headers(Field(":status", "200") + Field("content-type", "application/grpc"));
  const std::string message_ = Frame(NGHTTP2_DATA, 0, 1, std::string(5, 0));
  const std::string trailers_ = Headers(Field("grpc-status", "0"), /*last=*/true);
};

TEST_F(StatusCodes, AResponseWithoutOneGoesByItsHttpStatus) {
  const auto of = [&](const char* status) { return After(Headers(Field(":status", status), /*last=*/true)); };
  EXPECT_EQ(of("404"), StatusCode::kUnimplemented);
  EXPECT_EQ(of("403"), StatusCode::kPermissionDenied);
  EXPECT_EQ(of("503"), StatusCode::kUnavailable);
  EXPECT_EQ(of("500"), StatusCode::kUnknown);
  EXPECT_EQ(After(head_ + message_ + Frame(NGHTTP2_DATA, NGHTTP2_FLAG_END_STREAM, 1)), StatusCode::kUnknown);
  EXPECT_EQ(After(Headers(Field(":status", "103")) + head_ + message_ + trailers_), StatusCode::kOk);
}

TEST_F(StatusCodes, AUnaryCallTakesOneResponse) {
  EXPECT_EQ(After(head_ + message_ + trailers_), StatusCode::kOk);
  EXPECT_EQ(After(head_ + trailers_), StatusCode::kUnimplemented);
  EXPECT_EQ(After(head_ + message_ + message_ + trailers_), StatusCode::kUnimplemented);
}

TEST_F(StatusCodes, AUnaryCallTakesOneRequest) {
  End gateway(loop_, nullptr);
  const auto front = GrpcFront::Open(gateway.board, "127.0.0.1:0", nullptr).value();
  const auto connection = GrpcConnection::Dial(loop_, front->address(), {});
  for (const int count : {0, 2}) {
    const auto call = Start(*connection, kRankMethod);
    for (int request = 0; request < count; ++request) call->Write(Request(1));
    call->Finish();
    ASSERT_TRUE(RunUntil([&] { return call->status.has_value(); }));
    EXPECT_EQ(call->status->code(), StatusCode::kUnimplemented) << count;
  }
}

}  // namespace
}  // namespace tariff
