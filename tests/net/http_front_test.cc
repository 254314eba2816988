#include "tariff/net/http_front.h"

#include <sys/socket.h>
#include <unistd.h>

#include <array>
#include <future>
#include <regex>

#include "absl/strings/match.h"
#include "absl/strings/str_split.h"
#include "net/harness.h"
#include "tariff/net/connector.h"
#include "tariff/net/conversions.h"
#include "tariff/net/http_message.h"
#include "tariff/net/networks.h"

namespace tariff {
namespace {

using testing::AllOf;
using testing::ElementsAre;
using testing::EndsWith;
using testing::HasSubstr;
using testing::StartsWith;

// Its role answers with the request's packed payload as the body, unless a test changes `respond_`.
class HttpFrontTest : public NetTest {
 protected:
  HttpFrontTest() {
    end_.longest_request = std::chrono::seconds(60);
    end_.on_message = [this](LinkId link, const wire::Message& message) {
      wire::Message reply;
      respond_(message.call(), *reply.mutable_response());
      if (reply.response().outcome_case() != v1::RankResponse::OUTCOME_NOT_SET)
        end_.board.Send(link, std::move(reply));
    };
    Open({});
  }

  void Open(HttpFrontOptions options) {
    if (options.memory_mb == 0) options.memory_mb = 64;
    front_ = HttpFront::Open(end_.board, "127.0.0.1:0", options).value();
    address_ = front_->listener()->address();
  }
  // All that comes back until the connection closes.
  std::string Ask(const std::string& request, const StreamOptions& options = {}) {
    const RawPeer peer(loop_, address_, options, request);
    EXPECT_TRUE(
        RunUntil([&] { return peer.ended || absl::StrContains(peer.heard, "close\r\n\r\n{\"error"); }));
    return std::regex_replace(peer.heard, std::regex(R"(Date: \w{3}, \d\d \w{3} \d{4} [\d:]{8} GMT\r\n)"),
                              "");
  }
  static std::string Get(const std::string& headers = "", const std::string& path = "/",
                         const std::string& connection = "close") {
    return "GET " + path + " HTTP/1.1\r\nHost: x\r\nConnection: " + connection + "\r\n" + headers + "\r\n";
  }
  static std::string Json(const std::string& body) {
    return absl::StrCat("POST /tariff/v1/rank HTTP/1.0\r\nContent-Length: ", body.size(), "\r\n\r\n", body);
  }
  const v1::RankRequest& last() const { return end_.messages.back().call(); }

  std::function<void(const v1::RankRequest&, v1::RankResponse&)> respond_ = [](const auto& request,
                                                                               auto& response) {
    response.mutable_answer()->set_payload("HTTP/1.1 200 OK\r\n\r\n" + request.payload());
  };
  End end_{loop_, nullptr};
  std::unique_ptr<HttpFront> front_;
  std::string address_;
};

TEST_F(HttpFrontTest, PassesARequestAndItsAnswerThrough) {
  respond_ = [](const v1::RankRequest&, v1::RankResponse& response) {
    v1::Answer& answer = *response.mutable_answer();
    answer.set_payload(
        "HTTP/1.1 404 Gone Fishing\r\nSet-Cookie: a\r\nSet-Cookie: b\r\nX-Tariff-Depth: forged\r\n"
        "Content-Length: 1\r\n\r\nnothing");
    answer.set_depth("wide\r\nAdded: 1");
    answer.set_host("east/a/0");
    answer.set_version(3);
    answer.set_receipt("abc");
    answer.mutable_explanation()->set_stop(v1::Explanation::PRICE);
  };
  EXPECT_EQ(
      Ask("POST /a?b=c HTTP/1.1\r\nHost: x\r\nConnection: close, Private\r\nPrivate: 1\r\nX-Tariff-Value: "
          "2.5\r\n"
          "x-tariff-user: 7\r\nX-TARIFF-PRODUCT: ads\r\nX-Tariff-Timeout-Ms: 50\r\ntraceparent: 00-a\r\n"
          "Transfer-Encoding: chunked\r\n\r\n2\r\nbo\r\n2;x=y\r\ndy\r\n0\r\nX-Tariff-Value: 9\r\n\r\n"),
      "HTTP/1.1 404 Gone Fishing\r\nSet-Cookie: a\r\nSet-Cookie: b\r\nX-Tariff-Depth: wide\\r\\nAdded: 1\r\n"
      "X-Tariff-Stop: PRICE\r\nX-Tariff-Host: east/a/0\r\nX-Tariff-Version: 3\r\nX-Tariff-Receipt: YWJj\r\n"
      "Content-Length: 7\r\nConnection: close\r\n\r\nnothing");
  EXPECT_EQ(last().payload(), "POST /a?b=c HTTP/1.1\r\ntraceparent: 00-a\r\nVia: 1.1 tariff\r\n\r\nbody");
  EXPECT_EQ(std::tuple(last().value(), last().user_id(), last().product(), last().time_left_us(),
                       last().traceparent()),
            std::tuple(2.5, 7, "ads", 50'000, "00-a"));
}

TEST_F(HttpFrontTest, ARequestWithNoValueIsAnAverageOneOfItsProduct) {
  const auto value_of = [&](const std::string& request) {
    Ask(request);
    return last().value();
  };
  EXPECT_EQ(value_of(Get()), 1);
  EXPECT_EQ(value_of(Get("X-Tariff-Value: 10\r\n")), 10);
  EXPECT_EQ(value_of(Json(R"({"value": 0})")), 0);
  EXPECT_EQ(value_of(Get()), 5);
  EXPECT_EQ(value_of(Json("{}")), 5);
  EXPECT_EQ(value_of(Get("X-Tariff-Product: ads\r\n")), 1);
}

TEST_F(HttpFrontTest, TakesTheRankingApiAsJsonOfAnyLength) {
  respond_ = [](const v1::RankRequest& request, v1::RankResponse& response) {
    response.set_request_id(request.request_id());
    response.mutable_answer()->mutable_items()->Resize(request.features_size(), 5);
  };
  EXPECT_THAT(
      Ask(Json(R"({"requestId": "9", "features": [1], "ping": true, "provisional": true})")),
      AllOf(StartsWith("HTTP/1.1 200"), EndsWith("{\"request_id\":\"9\",\"answer\":{\"items\":[\"5\"]}}\n")));
  EXPECT_FALSE(last().ping() || last().provisional());
  std::string features = "0";
  for (int index = 1; index < 50'000; ++index) features += ",0";
  EXPECT_GT(Ask(Json("{\"features\": [" + features + "]}")).size(), 200'000);
  EXPECT_EQ(last().features_size(), 50'000);
}

TEST_F(HttpFrontTest, NamesWhatIsWrongWithBadInput) {
  const std::vector<std::tuple<std::string, int, std::string>> cases = {
      {"\x16\x03\x01 a TLS hello", 400, "malformed"},
      {"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n", 400, "version"},
      {"GET / HTTP/1.1\nHost: a\n\n", 400, "malformed"},
      {Get("", "ftp://other.test/"), 400, "must be a path"},
      {Get("", "http://other.test#a"), 400, "must be a path"},
      {Get("Host: y\r\n"), 400, "one Host"},
      {"GET / HTTP/1.1\r\n\r\n", 400, "one Host"},
      {Get("", "/tariff/v1/rank"), 404, "only POST"},
      {Get("A: b\r\n c\r\n"), 400, "folded"},
      {Get("Content-Length: 1\r\nContent-Length: 2\r\n"), 400, "Content-Length"},
      {Get("Content-Length: 1\r\nTransfer-Encoding: chunked\r\n"), 400, "Transfer-Encoding"},
      {Get("Transfer-Encoding: gzip\r\n"), 501, "chunked"},
      {Get("Transfer-Encoding: chunked\r\n") + "zz\r\n", 400, "chunk"},
      {Get("Transfer-Encoding: chunked\r\n") + "1;" + std::string(5000, 'a'), 400, "too long"},
      {Get("Transfer-Encoding: chunked\r\n") + "80000\r\n" + std::string(0x80000, 'a'), 413, "262144"},
      {Get("Content-Length: 262144\r\n"), 413, "262144"},
      {Get("Content-Length: 18446744073709551615\r\n"), 413, "262144"},
      {Get("A: " + std::string(kMaxHttpHeadBytes, 'a') + "\r\n"), 431, "32768"},
      {Get("X-Tariff-Value: much\r\n"), 400, "X-Tariff-Value must be a number"},
      {Get("X-Tariff-Timeout-Ms: nan\r\n"), 400, "above 0"},
      {Get("X-Tariff-Product: \xff\r\n"), 400, "UTF-8"},
      {Get("X-Tariff-Valeu: 1\r\n"), 400, "is unknown"},
      {Json("{\"valeu\": 1}"), 400, "valeu"},
      {Json("{\"surface\": \"\xff\"}"), 400, "not a RankRequest"},
      {Json(std::string(100'000, '[')), 400, "not a RankRequest"}};
  for (const auto& [request, status, words] : cases) {
    EXPECT_THAT(Ask(request), AllOf(StartsWith(absl::StrCat("HTTP/1.1 ", status)), HasSubstr(words)))
        << request.substr(0, 99);
  }
  EXPECT_TRUE(end_.messages.empty());
}

TEST_F(HttpFrontTest, JsonThatProtobufsRulesForbidIsAnError) {
  const auto floats = [](const char* list) {
    return absl::StrCat(R"({"candidates": {"features": {"clicks": {"floats": )", list, "}}}}");
  };
  const std::vector<std::pair<std::string, std::string>> cases = {
      {floats("[5, null, 4]"), "candidates.features.clicks.floats[] cannot be null"},
      {floats("[[5], [4, 1]]"), "floats[] cannot be a list"},
      {floats("5"), "floats cannot be a number"},
      {floats(R"(["0x10"])"), "cannot be that text"},
      {floats("[true]"), "cannot be true or false"},
      {R"({"features": [1, null]})", "features[] cannot be null"},
      {R"({"features": [1], "features": [2]})", "given twice"},
      {R"({"user_id": 1, "userId": 2})", "given twice"},
      {R"({"value": [1, 2]})", "value cannot be a list"},
      {R"({"explain": "no"})", "explain cannot be that text"},
      {R"({"estimate": {"quality": {"a": null}}})", "quality.a cannot be null"},
      {R"({"estimate": {"quality": [{"key": "a", "value": 1}]}})", "quality cannot be a list"},
      {R"({"candidates": [{"ids": [1]}]})", "candidates cannot be a list"},
      {R"({"candidates": {"ids": [9007199254740993.0]}})", "would round"},
      {R"({"candidates": {"ids": [18446744073709551616]}})", "would round"},
      {R"({"candidates": {"ids": ["9007199254740993.0"]}})", "not a RankRequest"},
      {R"({"candidates": {"ids": [1.5]}})", "not a RankRequest"},
      {R"({"candidates": {"ids": [-1]}})", "not a RankRequest"},
      {"{value: 1}", "no JSON"},
      {"null", "it cannot be null"}};
  for (const auto& [json, words] : cases)
    EXPECT_THAT(Ask(Json(json)), AllOf(StartsWith("HTTP/1.1 400"), HasSubstr(words))) << json;
  EXPECT_TRUE(end_.messages.empty());

  EXPECT_THAT(
      Ask(Json(R"({"value": null, "userId": "18446744073709551615", "request_id": 1e3, "estimate": null,
      "features": ["NaN", "-1.5e3", 2], "payload": "aGk=", "explain": true, "surface": "feed",
      "candidates": {"ids": [9007199254740993], "features": null, "context": {"a": {"strings": ["b"]}}}})")),
      StartsWith("HTTP/1.1 200"));
  EXPECT_EQ(std::tuple(last().user_id(), last().request_id(), last().features(1)),
            std::tuple(UINT64_MAX, 1000, -1500));
}

TEST_F(HttpFrontTest, LongJsonThatWouldWaitTooLongIsRefusedUnconverted) {
  std::string features = "0";
  for (int index = 1; index < 200'000; ++index) features += ",0";
  const std::string head = "{\"features\": [" + features + "]";
  // The parser would find the last field's name wrong.
  for (const char* tail : {R"(, "time_left_us": 100, "wrong": 1})", R"(, "timeLeftUs": "100", "wrong": 1})"})
    EXPECT_THAT(Ask(Json(head + tail)), HasSubstr("X-Tariff-Refusal: OVERLOADED"));
  end_.longest_request = Duration(100);
  EXPECT_THAT(Ask(Json(head + "}")), HasSubstr("X-Tariff-Refusal: OVERLOADED"));
  EXPECT_EQ(end_.unseen_refusals, 3);
  EXPECT_TRUE(end_.messages.empty());
}

TEST_F(HttpFrontTest, ConversionsHoldUpNoAcceptGoAnswersFirstAndLeaveWithTheirTickets) {
  using enum Conversions::Kind;
  Conversions conversions(loop_, 1);
  std::promise<void> release;
  std::vector<std::unique_ptr<Conversions::Ticket>> tickets;
  std::vector<int> worked;
  std::vector<int> ended;
  const auto add = [&](Conversions::Kind kind, int name) {
    tickets.push_back(conversions.Add(
        kind, 1000, [&worked, name] { worked.push_back(name); }, [&ended, name] { ended.push_back(name); }));
  };
  tickets.push_back(conversions.Add(
      kRequest, 1000, [held = release.get_future().share()] { held.wait(); }, [&] { ended.push_back(0); }));
  ASSERT_TRUE(RunUntil([&] { return tickets.front()->begun(); }));
  for (int name = 1; name < 40; ++name) add(kRequest, name);
  EXPECT_EQ(conversions.Wait(), conversions.Forecast(kRequest, 40'000));
  EXPECT_THAT(Ask(Get("", "/tariff/health")), StartsWith("HTTP/1.1 200"));

  tickets.erase(tickets.begin(), tickets.end() - 1);
  EXPECT_EQ(conversions.Wait(), conversions.Forecast(kRequest, 2000));
  add(kAnswer, 40);
  release.set_value();
  ASSERT_TRUE(RunUntil([&] { return ended.size() == 2; }));
  EXPECT_THAT(worked, ElementsAre(40, 39));
  EXPECT_THAT(ended, ElementsAre(40, 39));
}

TEST_F(HttpFrontTest, APipelinedRequestsTimeCountsFromItsArrival) {
  const auto answer = std::exchange(respond_, [](const auto&, auto&) {});
  const RawPeer peer(loop_, address_, {}, Get("", "/1", "keep-alive") + Get("", "/2"));
  ASSERT_TRUE(RunUntil([&] { return !end_.messages.empty(); }));
  const Time later = Now() + 50ms;
  RunUntil([&] { return Now() > later; });
  respond_ = answer;
  end_.on_message(end_.opened.back(), end_.messages.back());
  ASSERT_TRUE(RunUntil([&] { return end_.messages.size() == 2; }));
  EXPECT_GE(end_.messages.back().waited_us(), 50'000);
}

TEST_F(HttpFrontTest, ADrainLeavesThePortOpenForANotice) {
  end_.serving = false;
  // The connection is made by the kernel, so no stall of this thread can make it late.
  const Descriptor check(socket(AF_INET, SOCK_STREAM, 0));
  const Endpoint port = Resolve(address_).value().front();
  front_->Drain();
  EXPECT_EQ(connect(check.get(), port.data(), port.size()), 0);
  EXPECT_TRUE(RunUntil([&] { return front_->listener() == nullptr; }));
}

TEST_F(HttpFrontTest, AnswersPipelinedRequestsInOrderOrClosesAfterTheLastThatItRead) {
  const auto paths_in = [](const std::string& heard) {
    std::vector<std::string> paths;
    for (const absl::string_view word : absl::StrSplit(heard, ' ')) {
      if (absl::StartsWith(word, "/")) paths.emplace_back(word);
    }
    return paths;
  };
  const std::string large =
      "POST /a HTTP/1.1\r\nHost: x\r\nContent-Length: 200000\r\n\r\n" + std::string(200'000, 'x');
  EXPECT_THAT(paths_in(Ask("GET /1 HTTP/1.1\r\nHost: x\r\n\r\n\r\nHEAD /2 HTTP/1.1\r\nHost: x\r\n\r\nGET /3 "
                           "HTTP/1.1\r\nHost: x\r\n\r\n" +
                           Get("", "/4"))),
              ElementsAre("/1", "/3", "/4"));
  EXPECT_THAT(paths_in(Ask(large + large + Get("", "/b"))), ElementsAre("/a", "/a", "/b"));

  const auto answer = std::exchange(respond_, [](const auto&, auto&) {});
  end_.messages.clear();
  const RawPeer peer(loop_, address_, {}, "GET /1 HTTP/1.1\r\nHost: x\r\n\r\n" + large);
  ASSERT_TRUE(RunUntil([&] { return !end_.messages.empty() && peer.stream->Delivered(); }));
  respond_ = answer;
  end_.on_message(end_.opened.back(), end_.messages.back());
  ASSERT_TRUE(RunUntil([&] { return peer.ended.has_value(); }));
  EXPECT_THAT(paths_in(peer.heard), ElementsAre("/1"));
}

TEST(HttpReader, ReadsTheSameWhereverTheBytesAreCut) {
  const std::string_view message =
      "\r\nPUT /a HTTP/1.1\r\nA: b\r\nTransfer-Encoding: chunked\r\n\r\n3\r\none\r\nA\r\n and "
      "other\r\n0\r\nC: d\r\n\r\nNEXT";
  for (size_t piece = 1; piece <= message.size(); ++piece) {
    HttpReader reader(HttpReader::Kind::kRequests);
    std::string body;
    std::string rest;
    bool has_head = false;
    bool whole = false;
    for (size_t at = 0; at < message.size(); at += piece) {
      const std::string copy(message.substr(at, piece));
      std::string_view bytes = copy;
      has_head = has_head || reader.ReadHead(bytes).value();
      whole = whole || (has_head && reader.ReadBody(bytes, body, 99).value());
      rest += bytes;
    }
    ASSERT_EQ(std::tuple(whole, body, rest), std::tuple(true, "one and other", "NEXT")) << piece;
    ASSERT_EQ(reader.head().fields.size(), 1);
    EXPECT_EQ(reader.head().Find("a"), "b");
  }
}

TEST_F(HttpFrontTest, ARefusalIsA503UnlessAProxyHasABetterGateway) {
  respond_ = [](const auto&, v1::RankResponse& response) {
    response.mutable_refusal()->set_reason(v1::Refusal::NO_HOST);
    response.mutable_refusal()->set_gateway_cut_off(true);
  };
  const auto refusal = AllOf(StartsWith("HTTP/1.1 503"), HasSubstr("X-Tariff-Refusal: NO_HOST\r\n"));
  EXPECT_THAT(Ask("GET / HTTP/1.0\r\n\r\n"), refusal);
  EXPECT_THAT(Ask(Get("", "/tariff/health")), StartsWith("HTTP/1.1 200"));
  end_.serving = false;
  EXPECT_THAT(Ask(Get()), refusal);
  EXPECT_EQ(Ask("GET / HTTP/1.0\r\n\r\n"), "");
  EXPECT_EQ(Ask(Get("X-Forwarded-For: 10.0.0.1\r\n")), "");
  EXPECT_THAT(Ask(Get("", "/tariff/health")), StartsWith("HTTP/1.1 503"));
}

TEST_F(HttpFrontTest, KeepsToTheRfcs) {
  EXPECT_THAT(Ask(Get("", "http://other.test/a?b")), HasSubstr("GET /a?b HTTP/1.1"));
  EXPECT_THAT(Ask(Get("", "HTTP://other.test?b")), HasSubstr("GET /?b HTTP/1.1"));
  EXPECT_THAT(Ask(Get("", "/a?b=http://c/d")), HasSubstr("GET /a?b=http://c/d HTTP/1.1"));
  EXPECT_THAT(Ask("POST / HTTP/1.0\r\nConnection: keep-alive\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n\r\n"),
              AllOf(HasSubstr("Connection: close"), HasSubstr("Via: 1.0 tariff")));
  const RawPeer peer(loop_, address_, {}, "HEAD / HTTP/1.1\r\nA: " + std::string(kMaxHttpHeadBytes, 'a'));
  ASSERT_TRUE(RunUntil([&] { return !peer.heard.empty(); }));
  EXPECT_THAT(peer.heard, AllOf(StartsWith("HTTP/1.1 431"), HasSubstr("\r\nDate: "), EndsWith("\r\n\r\n")));
}

TEST_F(HttpFrontTest, AnAnswerThatIsNoHttpIsA502) {
  for (const char* payload :
       {"", "ids", "HTTP/1.1 200 OK\r\nA: b\nC: d\r\n\r\n", "HTTP/1.1 101 Switch\r\n\r\n"}) {
    respond_ = [&](const auto&, auto& response) { response.mutable_answer()->set_payload(payload); };
    EXPECT_THAT(Ask(Get()), StartsWith("HTTP/1.1 502")) << payload;
  }
}

TEST_F(HttpFrontTest, SlowAndIdleClientsAreDropped) {
  Open({.transfer_timeout = 300ms, .idle_timeout = 600ms});
  EXPECT_THAT(Ask("GET / HT"), StartsWith("HTTP/1.1 408"));
  EXPECT_THAT(Ask("PUT / HTTP/1.1\r\nHost: x\r\nExpect: 100-continue\r\nContent-Length: 5\r\n\r\n"),
              StartsWith("HTTP/1.1 100 Continue\r\n\r\nHTTP/1.1 408"));
  EXPECT_EQ(Ask(""), "");
  EXPECT_TRUE(RunUntil([&] { return front_->connections() == 0; }));
}

TEST_F(HttpFrontTest, UploadsPastItsMemoryAreRefusedUnread) {
  Open({.memory_mb = 1});
  EXPECT_THAT(Ask("POST /tariff/v1/rank HTTP/1.1\r\nHost: x\r\nContent-Length: 1000000\r\n\r\n"),
              HasSubstr("X-Tariff-Refusal: TOO_MANY_REQUESTS"));
  EXPECT_EQ(end_.unseen_refusals, 1);
  EXPECT_THAT(Ask(Get()), StartsWith("HTTP/1.1 200"));
}

TEST_F(HttpFrontTest, ACallerThatLeavesCancelsItsRequest) {
  respond_ = [](const auto&, auto&) {};
  RawPeer peer(loop_, address_, {}, Get());
  ASSERT_TRUE(RunUntil([&] { return !end_.messages.empty(); }));
  peer.stream.reset();
  EXPECT_TRUE(RunUntil([&] { return end_.closed == end_.opened; }));
}

TEST_F(HttpFrontTest, ACallerThatOnlyStopsSendingGetsItsResponses) {
  const auto answer = std::exchange(respond_, [](const auto&, auto&) {});
  std::optional<Descriptor> socket;
  const Connector connector(loop_, address_, {}, [&](auto made) { socket = std::move(made).value(); });
  ASSERT_TRUE(RunUntil([&] { return socket.has_value(); }));
  const std::string requests = "GET /1 HTTP/1.1\r\nHost: x\r\n\r\nGET /2 HTTP/1.1\r\nHost: x\r\n\r\n";
  ASSERT_EQ(write(socket->get(), requests.data(), requests.size()), requests.size());
  shutdown(socket->get(), SHUT_WR);
  std::string heard;
  const auto has_ended = [&] {
    std::array<char, 4096> bytes{};
    const ssize_t size = read(socket->get(), bytes.data(), bytes.size());
    heard.append(bytes.data(), std::max<ssize_t>(size, 0));
    return size == 0;
  };
  ASSERT_TRUE(RunUntil([&] { return has_ended() || !heard.empty(); }));
  respond_ = answer;
  end_.on_message(end_.opened.back(), end_.messages.back());
  ASSERT_TRUE(RunUntil(has_ended));
  EXPECT_THAT(heard, AllOf(StartsWith("HTTP/1.1 200 OK"),
                           HasSubstr("GET /1 HTTP/1.1\r\nVia: 1.1 tariff\r\n\r\nHTTP/1.1 200 OK"),
                           EndsWith("GET /2 HTTP/1.1\r\nVia: 1.1 tariff\r\n\r\n")));
}

TEST_F(HttpFrontTest, AResponseWithoutItsBodyKeepsItsLength) {
  respond_ = [](const auto&, v1::RankResponse& response) {
    response.mutable_answer()->set_payload("HTTP/1.1 200 OK\r\nContent-Length: 123\r\n\r\n");
  };
  EXPECT_THAT(Ask("HEAD / HTTP/1.0\r\n\r\n"), EndsWith("Content-Length: 123\r\nConnection: close\r\n\r\n"));
  EXPECT_THAT(Ask(Get()), AllOf(HasSubstr("Content-Length: 0\r\n"), testing::Not(HasSubstr("123"))));
}

TEST_F(HttpFrontTest, ADrainAnswersWhatHasBegunAndClosesTheRest) {
  const auto answer = std::exchange(respond_, [](const auto&, auto&) {});
  const RawPeer idle(loop_, address_, {});
  const RawPeer uploading(loop_, address_, {}, "PUT / HTTP/1.1\r\nHost: x\r\nContent-Length: 9\r\n\r\n");
  const RawPeer waiting(loop_, address_, {}, "GET / HTTP/1.1\r\nHost: x\r\n\r\n");
  ASSERT_TRUE(RunUntil([&] { return !end_.messages.empty() && front_->connections() == 3; }));
  front_->Drain();
  ASSERT_TRUE(RunUntil([&] { return idle.ended.has_value(); }));
  respond_ = answer;
  end_.on_message(end_.opened.back(), end_.messages.back());
  ASSERT_TRUE(
      RunUntil([&] { return front_->WindUp() && !uploading.heard.empty() && !waiting.heard.empty(); }));
  EXPECT_THAT(waiting.heard, AllOf(StartsWith("HTTP/1.1 200"), HasSubstr("Connection: close")));
  EXPECT_THAT(uploading.heard, HasSubstr("X-Tariff-Refusal: DRAINING"));
}

TEST_F(HttpFrontTest, PlainHttpComesOnlyFromNamedNetworks) {
  Open({.networks = {"127.0.1.0/24"}});
  EXPECT_THAT(Ask(Get(), {.bind = "127.0.1.7"}), StartsWith("HTTP/1.1 200"));
  EXPECT_THAT(Ask(Get(), {.bind = "127.0.2.7"}), AllOf(StartsWith("HTTP/1.1 403"), HasSubstr("127.0.2.7")));
  EXPECT_EQ(end_.messages.size(), 1);

  const Networks networks = Networks::Parse({"10.0.0.0/9", "fd00::/8", "192.0.2.1"}).value();
  for (const char* inside : {"10.127.255.255", "::ffff:10.0.0.1", "fdff::1", "192.0.2.1"})
    EXPECT_TRUE(networks.Contains(inside)) << inside;
  for (const char* outside : {"10.128.0.0", "::10.0.0.1", "fe00::1", "192.0.2.2", ""})
    EXPECT_FALSE(networks.Contains(outside)) << outside;
  for (const char* bad : {"10.0.0.0/33", "10.0.0/8", "10.0.0.0/", "10.0.0.0/-1", "lan", ""})
    EXPECT_FALSE(Networks::Parse({bad}).ok()) << bad;
}

TEST_F(HttpFrontTest, WithTlsACallerNeedsAClientsCredential) {
  Open({.tls = As("router")});
  EXPECT_THAT(Ask(Get(), {.tls = As("client"), .peers = {Kind::kRouter}}), StartsWith("HTTP/1.1 200"));
  EXPECT_EQ(end_.peers.back().name, As("client")->own().value_or(Credential{}).name);
  EXPECT_EQ(Ask(Get(), {.tls = As("host"), .peers = {Kind::kRouter}}), "");
}

}  // namespace
}  // namespace tariff
