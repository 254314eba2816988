#include <gtest/gtest-spi.h>
#include <sys/socket.h>

#include <array>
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
    // Its port closes too.
    bool dies = false;
  };
  struct Peer : Stream::Handler {
    Peer(std::unique_ptr<Stream> accepted, std::deque<Reply>& all, std::unique_ptr<Listener>& own)
        : stream(std::move(accepted)), replies(all), listener(own) {
      stream->Start(*this);
    }
    void OnReady(Time /*now*/, const Credential& /*peer*/) override {}
    void OnBytes(Time /*now*/, std::string_view /*bytes*/) override {
      ASSERT_FALSE(replies.empty());
      stream->Write(std::exchange(late, {}) + replies.front().bytes);
      if (replies.front().closes) stream->Finish();
      if (replies.front().dies) listener.reset();
      replies.pop_front();
    }
    void OnEnd(Time /*now*/, std::string_view why) override { ended = why; }

    std::unique_ptr<Stream> stream;
    std::deque<Reply>& replies;
    std::unique_ptr<Listener>& listener;
    // Part of the last reply that is still on its way when the next request comes.
    std::string late;
    std::optional<std::string> ended;
  };

  // The packed response, or the error's code.
  std::string Call(ServiceConnection::Request request = {}) {
    if (request.bytes.empty()) request.bytes = "GET / HTTP/1.1\r\n\r\n";
    result_.reset();
    connection_.Call(std::move(request));
    EXPECT_TRUE(RunUntil([&] { return result_.has_value(); }));
    return result_.value_or("");
  }

  std::deque<Reply> replies_;
  std::deque<Peer> peers_;
  std::unique_ptr<Listener> listener_ =
      Listener::Open(loop_, "127.0.0.1:0", {}, [this](std::unique_ptr<Stream> stream) {
        peers_.emplace_back(std::move(stream), replies_, listener_);
      }).value();
  std::optional<std::string> result_;
  ServiceConnection connection_{
      loop_, listener_->address(), [this](Time, const auto& response) {
        result_ = response.ok() ? response->packed : absl::StatusCodeToString(response.status().code());
      }};
};

TEST_F(ServiceConnectionTest, ReadsEveryFraming) {
  replies_ = {
      {kOk},
      {"HTTP/1.1 103 Early Hints\r\nLink: a\r\n\r\nHTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n"
       "1\r\nh\r\n1\r\ni\r\n0\r\nLate: a\r\n\r\n"},
      {"HTTP/1.0 200 OK\r\n\r\nhi", true},
      {"HTTP/1.1 200\r\nContent-Length: 2\r\n\r\nhi"}};
  EXPECT_EQ(Call(), kPacked);
  EXPECT_EQ(Call(), kPacked);
  EXPECT_EQ(Call(), kPacked);
  EXPECT_EQ(Call(), "HTTP/1.1 200 \r\n\r\nhi");
}

TEST_F(ServiceConnectionTest, AServiceThatAwaitsANextRequestSeesNoError) {
  replies_ = {{kOk}};
  EXPECT_EQ(Call(), kPacked);
  ASSERT_TRUE(RunUntil([&] { return peers_.back().ended.has_value(); }));
  EXPECT_EQ(peers_.back().ended, "");
}

TEST_F(ServiceConnectionTest, WhatFollowsAResponseLateIsNotTheNextCallsResponse) {
  replies_ = {{kOk}, {kOk}};
  EXPECT_EQ(Call(), kPacked);
  peers_.back().late = "HTTP/1.1 200 OK\r\nContent-Length: 5\r\n\r\nwrong";
  EXPECT_EQ(Call(), kPacked);
}

TEST_F(ServiceConnectionTest, ABodyThatFollowsAResponseWithoutOneIsNotTheNextCallsResponse) {
  const std::string body = "HTTP/1.1 200 OK\r\nContent-Length: 5\r\n\r\nwrong";
  for (const std::string status : {"200 OK", "204 No Content", "304 Not Modified"}) {
    const std::string line = "HTTP/1.1 " + status + "\r\n";
    const std::string head = absl::StrCat(line, "Content-Length: ", body.size(), "\r\n\r\n");
    replies_ = {{head}, {kOk}};
    EXPECT_EQ(Call({.is_head = status == "200 OK"}), status == "204 No Content" ? line + "\r\n" : head);
    peers_.back().late = body;
    EXPECT_EQ(Call(), kPacked) << status;
  }
}

TEST_F(ServiceConnectionTest, RepeatsNoRequestAndMeetsNoClosingConnection) {
  replies_ = {{kOk, true}, {kOk}, {"", true}, {kOk}};
  EXPECT_EQ(Call(), kPacked);
  EXPECT_EQ(Call(), kPacked);
  EXPECT_EQ(Call(), "ABORTED");
  EXPECT_EQ(replies_.size(), 1);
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

TEST_F(ServiceConnectionTest, ABodyThatEndsAtTheCloseIsWholeOnlyIfItsServiceLivesAndAnyJsonEnds) {
  const std::string json = "HTTP/1.1 200 OK\r\nContent-Type: application/json; charset=utf-8\r\n\r\n";
  replies_ = {{json + R"([{"id": 1})", true},
              {json + R"([{"id": NaN}])", true},
              {json + R"([{"id": 1}])", true},
              {.bytes = kPacked, .closes = true, .dies = true}};
  EXPECT_EQ(Call(), "ABORTED");
  EXPECT_EQ(Call(), json + R"([{"id": NaN}])");
  EXPECT_EQ(Call(), json + R"([{"id": 1}])");
  EXPECT_EQ(Call(), "ABORTED");
}

TEST_F(ServiceConnectionTest, WholeJsonCountsThoughItsServiceHasClosedItsPort) {
  const std::string whole = "HTTP/1.1 200 OK\r\nContent-Type: application/json\r\n\r\n{\"best\": []}\n";
  replies_ = {{.bytes = whole, .closes = true, .dies = true}};
  EXPECT_EQ(Call(), whole);
}

TEST_F(ServiceConnectionTest, ANumberDoesNotShowThatItIsWhole) {
  replies_ = {{"HTTP/1.1 200 OK\r\nContent-Type: application/json\r\n\r\n12", true, true}};
  EXPECT_EQ(Call(), "ABORTED");
}

TEST_F(ServiceConnectionTest, AnEmptyBodyIsHalfOfJsonOnlyInACalls200) {
  const std::string missing = "HTTP/1.1 404 No\r\nContent-Type: application/json\r\n\r\n";
  const std::string ok = "HTTP/1.1 200 OK\r\nContent-Type: application/json\r\n\r\n";
  replies_ = {{missing, true}, {ok, true}, {ok, true}};
  EXPECT_EQ(Call(), missing);
  EXPECT_EQ(Call({.is_probe = true}), ok);
  EXPECT_EQ(Call(), "ABORTED");
}

TEST_F(ServiceConnectionTest, ARedirectFromPort80ToTlsStaysUnlessTheCallerUsedTls) {
  std::optional<ServiceConnection::Response> last;
  const auto keep = [&](Time /*now*/, const auto& response) { last = response.value(); };
  ServiceConnection finder(loop_, listener_->address(), keep);
  finder.Call({});
  ASSERT_TRUE(RunUntil([&] { return last.has_value(); }));
  const std::optional<Endpoint> endpoint = last.value_or(ServiceConnection::Response{}).from;
  ServiceConnection named(loop_, "service.test:80", keep);
  const auto passes = [&](const char* field, const char* sent, const char* passed) {
    last.reset();
    replies_ = {{absl::StrCat("HTTP/1.1 308 Moved\r\nLocation: ", sent, "\r\nContent-Length: 0\r\n\r\n")}};
    named.Call({.to = endpoint, .bytes = absl::StrCat("GET / HTTP/1.1\r\n", field, "\r\n")});
    EXPECT_TRUE(RunUntil([&] { return last.has_value(); }));
    EXPECT_EQ(last.value_or(ServiceConnection::Response{}).packed,
              absl::StrCat("HTTP/1.1 308 Moved\r\nLocation: ", passed, "\r\n\r\n"));
  };
  passes("", "http://service.test/a", "/a");
  passes("", "https://service.test/a", "https://service.test/a");
  passes("X-Forwarded-Proto: https\r\n", "https://service.test/a", "/a");
}

TEST_F(ServiceConnectionTest, ARedirectToTheServicesOwnAddressBecomesRelative) {
  const std::string own = "http://" + listener_->address();
  const std::vector<std::pair<std::string, std::string>> cases = {{own + "/a/?b", "/a/?b"},
                                                                  {own + "?b", "/?b"},
                                                                  {own + "//other.test/", "/.//other.test/"},
                                                                  {own + "0/a", own + "0/a"},
                                                                  {"/a?to=" + own, "/a?to=" + own}};
  for (const auto& [sent, passed] : cases) {
    replies_ = {{"HTTP/1.1 308 Moved\r\nLocation: " + sent + "\r\nContent-Length: 0\r\n\r\n"}};
    EXPECT_EQ(Call(), "HTTP/1.1 308 Moved\r\nLocation: " + passed + "\r\n\r\n");
  }
}

TEST_F(ServiceConnectionTest, AResponseCountsThoughTheRequestCouldNotBeWritten) {
  std::array<int, 2> ends{};
  ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, ends.data()), 0);
  // It is ready, and writes, before it first reads.
  RawPeer peer(loop_, listener_->address(), {}, "a request");
  peer.stream = Stream::Adopt(loop_, Descriptor(ends[0]), "", {.reads_after_failed_write = true}, {}, {});
  peer.stream->Start(peer);
  ASSERT_EQ(write(Descriptor(ends[1]).get(), "413", 3), 3);
  ASSERT_TRUE(RunUntil([&] { return peer.ended.has_value(); }));
  EXPECT_EQ(peer.heard, "413");
  EXPECT_NE(peer.ended, "");
}

TEST_F(ServiceConnectionTest, ACallThatHangsEndsOnceItsServiceDropsItWhenAsked) {
  // A close would end this body, were it not the host that asked for it.
  replies_ = {{kPacked}};
  EXPECT_EQ(Call({.cancel_at = Now() + 200ms}), "DEADLINE_EXCEEDED");
}

using KnownBugOfServices = ServiceConnectionTest;

TEST_F(KnownBugOfServices, HalfOfATextOfNoStatedLengthPassesIfItsServiceLives) {
  replies_ = {{"HTTP/1.0 200 OK\r\n\r\nthe first of two lines\n", true}};
  const std::string taken = Call();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(taken, "ABORTED"), "the first of two lines");
}

}  // namespace
}  // namespace tariff::service
