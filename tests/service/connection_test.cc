#include <deque>
#include <utility>

#include "net/harness.h"
#include "tariff/service/service_connection.h"

namespace tariff::service {
namespace {

constexpr const char* kOk = "HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\nhi";
constexpr const char* kPacked = "HTTP/1.1 200 OK\r\n\r\nhi";

// Its server gives each request the next of the `replies`.
class ServiceConnectionTest : public NetTest {
 protected:
  struct Reply {
    std::string bytes;
    bool closes = false;
  };
  struct Peer : Stream::Handler {
    Peer(std::unique_ptr<Stream> accepted, std::deque<Reply>& all)
        : stream(std::move(accepted)), replies(all) {
      stream->Start(*this);
    }
    void OnReady(Time /*now*/, const Credential& /*peer*/) override {}
    void OnBytes(Time /*now*/, std::string_view /*bytes*/) override {
      ASSERT_FALSE(replies.empty());
      stream->Write(std::exchange(late, {}) + replies.front().bytes);
      if (replies.front().closes) stream->Finish();
      replies.pop_front();
    }
    void OnEnd(Time /*now*/, std::string_view /*why*/) override {}

    std::unique_ptr<Stream> stream;
    std::deque<Reply>& replies;
    // Part of the last reply that is still on its way when the next request comes.
    std::string late;
  };

  // The packed response, or the error's code.
  std::string Call(ServiceConnection::Request request = {}) {
    request.bytes = "GET / HTTP/1.1\r\n\r\n";
    result_.reset();
    connection_.Call(Now(), std::move(request));
    EXPECT_TRUE(RunUntil([&] { return result_.has_value(); }));
    return result_.value_or("");
  }

  std::deque<Reply> replies_;
  std::deque<Peer> peers_;
  std::unique_ptr<Listener> listener_ =
      Listener::Open(loop_, "127.0.0.1:0", {}, [this](std::unique_ptr<Stream> stream) {
        peers_.emplace_back(std::move(stream), replies_);
      }).value();
  std::optional<std::string> result_;
  ServiceConnection connection_{
      loop_, listener_->address(), [this](Time, const auto& response) {
        result_ = response.ok() ? response->packed : absl::StatusCodeToString(response.status().code());
      }};
};

TEST_F(ServiceConnectionTest, ReadsEveryFramingOnOneConnection) {
  replies_ = {
      {kOk},
      {"HTTP/1.1 103 Early Hints\r\nLink: a\r\n\r\nHTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n"
       "1\r\nh\r\n1\r\ni\r\n0\r\nLate: a\r\n\r\n"},
      {"HTTP/1.0 200 OK\r\n\r\nhi", true}};
  EXPECT_EQ(Call(), kPacked);
  EXPECT_EQ(Call(), kPacked);
  EXPECT_EQ(Call(), kPacked);
  EXPECT_EQ(peers_.size(), 1);
}

TEST_F(ServiceConnectionTest, ABodyThatFollowsAResponseWithoutOneIsNotTheNextCallsResponse) {
  const std::string body = "HTTP/1.1 200 OK\r\nContent-Length: 5\r\n\r\nwrong";
  for (const std::string status : {"200 OK", "204 No Content", "304 Not Modified"}) {
    const std::string line = "HTTP/1.1 " + status + "\r\n";
    replies_ = {{absl::StrCat(line, "Content-Length: ", body.size(), "\r\n\r\n")}, {kOk}};
    EXPECT_EQ(Call({.is_head = status == "200 OK"}), line + "\r\n");
    peers_.back().late = body;
    EXPECT_EQ(Call(), kPacked) << status;
  }
}

TEST_F(ServiceConnectionTest, RepeatsOnlyARepeatableRequestThatMetAClosingConnection) {
  replies_ = {{kOk}, {"", true}, {kOk}, {"", true}, {"", true}};
  EXPECT_EQ(Call(), kPacked);
  EXPECT_EQ(Call(), kPacked);
  EXPECT_EQ(Call({.repeatable = false}), "ABORTED");
  EXPECT_EQ(Call(), "ABORTED");
  EXPECT_TRUE(replies_.empty());
}

TEST_F(ServiceConnectionTest, NeverTakesAPartOrAnothersBytesForAResponse) {
  replies_ = {{"HTTP/1.1 200 OK\r\nContent-Length: 3\r\n\r\nhi", true},
              {std::string(kOk) + "HTTP/1.1 200 OK\r\nContent-Length: 5\r\n\r\nwrong"},
              {"HTTP/1.1 200 OK\r\nContent-Length: 3\r\n\r\n"},
              {"hello, this is no HTTP\r\n"},
              {"HTTP/1.1 200 OK\r\n\r\n" + std::string(ServiceConnection::kMaxResponseBytes, 'x')},
              {kOk}};
  EXPECT_EQ(Call(), "ABORTED");
  EXPECT_EQ(Call(), kPacked);
  EXPECT_EQ(Call({.until = Now() + std::chrono::seconds(1)}), "DEADLINE_EXCEEDED");
  EXPECT_EQ(Call(), "INTERNAL");
  EXPECT_EQ(Call(), "INVALID_ARGUMENT");
  EXPECT_EQ(Call(), kPacked);
  EXPECT_EQ(peers_.size(), 6);
}

}  // namespace
}  // namespace tariff::service
