#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "absl/strings/str_cat.h"
#include "absl/strings/str_join.h"
#include "tariff/service/json_field.h"
#include "tariff/service/service_ranker.h"

namespace tariff::service {
namespace {

using testing::EndsWith;
using testing::HasSubstr;
using testing::Not;
using testing::StartsWith;

constexpr const char* kUrl = "http://127.0.0.1:8000";

std::string Sent(const ServiceOptions& options, const std::string& payload, const std::string& trace = "") {
  const Service service = Service::From(options).value();
  v1::RankRequest request;
  request.set_payload(payload);
  request.set_traceparent(trace);
  const absl::StatusOr<ServiceRequest> made = ServiceRequest::Make(service, request);
  return made.ok() ? made->Write(service.ValueFor(400).value_or("?"), FromMillis(120))
                   : made.status().ToString();
}

std::string Set(const std::string& json, const std::vector<std::string>& path) {
  const auto pieces = CutAroundField(json, path);
  return pieces.ok() ? absl::StrJoin(*pieces, "400") : pieces.status().ToString();
}

TEST(ServiceRequest, ReplacesTheCallersOwnDepthHoweverItIsSpelled) {
  EXPECT_EQ(Sent({.url = kUrl, .depth_query = "depth"},
                 "GET /a?depth=9&q=%26&d%65pth=9&DEPTH&depths=1 HTTP/1.1\r\nCookie: a\r\n\r\n"),
            "GET /a?q=%26&depths=1&depth=400 HTTP/1.1\r\nHost: 127.0.0.1:8000\r\nCookie: a\r\n"
            "X-Tariff-Timeout-Ms: 120\r\n\r\n");
  EXPECT_EQ(Sent({.url = kUrl, .depth_header = "X-Depth", .depth_values = {"100=low", "400=high"}},
                 "POST /a?b HTTP/1.1\r\nx-depth: 9\r\nX_Depth: 9\r\nX-Tariff-Timeout-Ms: 9999\r\n\r\nbody"),
            "POST /a?b HTTP/1.1\r\nHost: 127.0.0.1:8000\r\nX-Depth: high\r\n"
            "X-Tariff-Timeout-Ms: 120\r\n"
            "Content-Length: 4\r\n\r\nbody");
  EXPECT_THAT(
      Sent({.url = kUrl, .depth_field = "a.b", .depth_values = {"400=high"}}, "POST / HTTP/1.1\r\n\r\n{}"),
      EndsWith("Content-Length: 18\r\n\r\n{\"a\":{\"b\":\"high\"}}"));
}

TEST(ServiceRequest, NoFrameworkFindsTheCallersDepthInAQueryACookieOrAForm) {
  const ServiceOptions options{.url = kUrl, .depth_query = "top_k"};
  for (const char* own : {"top_k[]=9", "top_k%5B0%5D=9", "[top_k]=9", "+top_k=9", "top.k=9", "top+k=9",
                          "top[k=9", "top_k%00x=9"}) {
    EXPECT_THAT(Sent(options, absl::StrCat("GET /?", own, "&a[top_k]=1 HTTP/1.1\r\n\r\n")),
                StartsWith("GET /?a[top_k]=1&top_k=400 "))
        << own;
  }
  EXPECT_THAT(
      Sent(options, "GET /?q=a;b;top_k=9 HTTP/1.1\r\nCookie: a=1; top_k=9; b=2\r\n\r\n"),
      testing::AllOf(StartsWith("GET /?q=a;b%3Btop_k=9&top_k=400 "), HasSubstr("Cookie: a=1; b=2\r\n")));
  EXPECT_THAT(Sent(options, "GET /?" + std::string(1000, '&') + " HTTP/1.1\r\n\r\n"), HasSubstr("over 999"));

  const auto post = [&](const char* type, const char* body) {
    return Sent(options, absl::StrCat("POST / HTTP/1.1\r\nContent-Type: ", type, "\r\n\r\n", body));
  };
  const char* form = "application/x-www-form-urlencoded; charset=UTF-8";
  EXPECT_THAT(post(form, "q=a+b&top_k=9&&r"), EndsWith("Content-Length: 8\r\n\r\nq=a+b&&r"));
  EXPECT_THAT(post(form, R"({"q": "a&b;c"})"), EndsWith(R"({"q": "a&b;c"})"));
  EXPECT_THAT(post(form, R"({"q": "a&top_k=9;top_k=9"})"),
              EndsWith(R"({"q": "a\u0026top_k=9\u003btop_k=9"})"));
  EXPECT_THAT(post(form, "<q>a&top_k=9</q>"), HasSubstr("leave it out"));
  EXPECT_THAT(post("text/plain", "q&top_k=9"), EndsWith("q&top_k=9"));
  const char* parts = "multipart/form-data; boundary=x";
  EXPECT_THAT(post(parts, "--x\r\nContent-Disposition: form-data; name=\"top_k\"\r\n\r\n9\r\n--x--"),
              HasSubstr("leave it out"));
  EXPECT_THAT(post(parts, "--x\r\nContent-Disposition: form-data; name=f; filename=top_k\r\n\r\n9\r\n--x--"),
              EndsWith("--x--"));
  EXPECT_THAT(post(parts, "--x\r\nContent-Disposition: form-data;\r\n a=b;\r\n name=top_k\r\n\r\n9\r\n--x--"),
              HasSubstr("leave it out"));
  EXPECT_THAT(post(parts, "--x\r\nContent-Disposition: form-data; name=f\r\n\r\n name=top_k\r\n--x--"),
              EndsWith("--x--"));
}

TEST(ServiceRequest, AParameterNamedLikeTheDepthsFieldPassesOrIsRefusedButIsNeverDropped) {
  const auto ask = [](const char* query, const std::vector<std::string>& values = {}) {
    return Sent({.url = kUrl, .depth_field = "size", .depth_values = values},
                absl::StrCat("POST /?", query, " HTTP/1.1\r\n\r\n{}"));
  };
  EXPECT_THAT(ask("q=1&size=XL"), StartsWith("POST /?q=1&size=XL "));
  for (const char* query : {"size=9&q=a", "size=XL&size[]=%39", "q=a;size=9", "size"})
    EXPECT_THAT(ask(query), HasSubstr("leave it out")) << query;
  EXPECT_THAT(ask("size=max", {"400=high"}), HasSubstr("leave it out"));
  EXPECT_THAT(ask("q=max", {"400=high"}), StartsWith("POST /?q=max "));
}

TEST(ServiceRequest, ACharsetInContentEncodingIsNoCompression) {
  EXPECT_THAT(Sent({.url = kUrl, .depth_field = "a"}, "POST / HTTP/1.1\r\nContent-Encoding: UTF-8\r\n\r\n{}"),
              EndsWith(R"({"a":400})"));
}

TEST(ServiceRanking, ADeeperCallsRedirectReplacesNoAnswer) {
  const Service service = Service::From({.url = kUrl, .depth_query = "depth"}).value();
  v1::RankRequest request;
  request.set_payload("GET / HTTP/1.1\r\n\r\n");
  const auto deepens = [&](int first, int second) {
    ServiceRanking ranking(ServiceRequest::Make(service, request).value(), 0);
    EXPECT_TRUE(ranking.Take(100, first, "").ok());
    return ranking.Take(400, second, "").ok();
  };
  EXPECT_FALSE(deepens(200, 302));
  EXPECT_FALSE(deepens(304, 307));
  EXPECT_FALSE(deepens(302, 400));
  EXPECT_TRUE(deepens(200, 304));
  EXPECT_TRUE(deepens(302, 302));
}

TEST(ServiceRequest, NoPayloadChoosesTheAddressOrAddsAHeaderOrARequest) {
  const ServiceOptions options{.url = kUrl, .depth_query = "depth"};
  for (const char* payload :
       {"GET http://other.test/ HTTP/1.1\r\n\r\n", "CONNECT other.test:80 HTTP/1.1\r\n\r\n",
        "GET /a#b HTTP/1.1\r\n\r\n", "GET /a\nX: 1 HTTP/1.1\r\n\r\n", "GET / HTTP/1.1\r\nA: b\nC: d\r\n\r\n",
        "GET / HTTP/1.1\r\nA: b\rC: d\r\n\r\n", "GET / HTTP/1.1\r\nA: b\r\n c\r\n\r\n",
        "GET / HTTP/1.1\r\nHost : other.test\r\n\r\n", "{}", ""}) {
    EXPECT_THAT(Sent(options, payload), StartsWith("INVALID_ARGUMENT")) << payload;
  }
  const std::string post = "POST / HTTP/1.1\r\nHost: other.test\r\nUpgrade: h2c\r\n";
  const std::string second = "GET /b HTTP/1.1\r\n\r\n";
  const std::string chunked = "Transfer-Encoding: chunked\r\n\r\n";
  for (const std::string& rest :
       {"Content-Length: 0\r\n\r\n" + second, chunked + "13\r\n" + second + "\r\n0\r\n\r\n"}) {
    EXPECT_EQ(Sent(options, post + rest),
              "POST /?depth=400 HTTP/1.1\r\nHost: 127.0.0.1:8000\r\nX-Tariff-Timeout-Ms: 120\r\n"
              "Content-Length: 19\r\n\r\n" +
                  second);
  }
  for (const std::string& chunks : {second, "0\r\n\r\n" + second, std::string("2\r\nhi\r\n")})
    EXPECT_THAT(Sent(options, absl::StrCat(post, chunked, chunks)), StartsWith("INVALID_ARGUMENT")) << chunks;
  EXPECT_THAT(Sent(options, "GET / HTTP/1.1\r\n\r\n", "00-ab\r\nAdmin: 1"), Not(HasSubstr("Admin")));
  EXPECT_THAT(Sent(options, "GET / HTTP/1.1\r\n\r\n", "00-ab"), HasSubstr("\r\ntraceparent: 00-ab\r\n"));
}

TEST(ServiceRequest, OneWithoutABodyForTheDepthIsRefused) {
  for (const char* payload : {"GET / HTTP/1.1\r\n\r\n", "POST / HTTP/1.1\r\n\r\n"})
    EXPECT_THAT(Sent({.url = kUrl, .depth_field = "a.b"}, payload), HasSubstr("has no body")) << payload;
}

TEST(JsonField, GetsNoSecondParentThatDiffersOnlyInCase) {
  EXPECT_THAT(Set(R"({"Options":{"safe":true}})", {"options", "depth"}), HasSubstr("has 'Options'"));
  EXPECT_THAT(Set(R"({"a":{"B":{"safe":true}}})", {"a", "b", "c"}), HasSubstr("has 'B'"));
  EXPECT_EQ(Set(R"({"A":{},"a":{}})", {"a", "b"}), R"({"A":{"b":400},"a":{"b":400}})");
}

TEST(JsonField, IsSetAndEveryOtherByteStays) {
  EXPECT_EQ(Set(R"({ "id": 123456789012345678901234, "x": 1.50, "s": "\u00e9" } )", {"depth"}),
            R"({ "id": 123456789012345678901234, "x": 1.50, "s": "\u00e9" ,"depth":400} )");
  EXPECT_EQ(
      Set(R"({"depth" : -1e3,"a":[{"depth":1}],"b":{"depth":1},"d\u0065pth":"x","Depth":true})", {"depth"}),
      R"({"depth" : 400,"a":[{"depth":1}],"b":{"depth":1},"d\u0065pth":400,"Depth":400})");
  EXPECT_EQ(Set(R"({"Depth":7})", {"depth"}), R"({"Depth":400,"depth":400})");
  EXPECT_EQ(Set(R"({"a":{"c":[1]},"b":2})", {"a", "b"}), R"({"a":{"c":[1],"b":400},"b":2})");
  EXPECT_EQ(Set(R"({"a":{"b":2}})", {"a", "b"}), R"({"a":{"b":400}})");
  EXPECT_EQ(Set(R"({"a":null})", {"a", "b", "c"}), R"({"a":{"b":{"c":400}}})");
  const std::string deep = std::string(100'000, '[') + std::string(100'000, ']');
  EXPECT_EQ(Set("{\"a\":" + deep + "}", {"depth"}), "{\"a\":" + deep + ",\"depth\":400}");
}

TEST(JsonField, SkipsValuesThatNoDoubleOrUtf8Holds) {
  const std::string values = R"({"a":"\\\"\ud83d","\uDC00":[1e999,-)" + std::string(400, '9') + "],";
  EXPECT_EQ(Set(values + R"("depth":1E+999})", {"depth"}), values + R"("depth":400})");
  EXPECT_THAT(Sent({.url = kUrl, .depth_field = "a"}, "POST / HTTP/1.1\r\nContent-Encoding: gzip\r\n\r\nx"),
              HasSubstr("must not be compressed"));
}

TEST(JsonField, RefusesABodyWithNoPlaceForIt) {
  for (const char* json : {"[]", "5", R"({"a":5})", R"({"a":[]})", R"({"a":{"b":{}}})", R"({"a":{"b":[]}})"})
    EXPECT_THAT(Set(json, {"a", "b"}), HasSubstr("in which a.b is absent")) << json;
  for (const char* json : {"{", R"({"a":{"b":5)", "{} {}", "a=b", R"({"x":01e999})", R"({"x":1.e999})"})
    EXPECT_THAT(Set(json, {"a", "b"}), HasSubstr("not JSON")) << json;
}

TEST(Service, NamesTheFlagThatIsWrong) {
  const auto flaw = [](const ServiceOptions& options) { return Service::From(options).status().ToString(); };
  for (const char* url :
       {"127.0.0.1:80", "https://a.test", "http://a.test/rank", "http://u@a.test", "http://a:b", "http://"})
    EXPECT_THAT(flaw({.url = url, .depth_query = "d"}), HasSubstr("--service must be")) << url;
  EXPECT_THAT(flaw({.url = kUrl}), HasSubstr("needs --depth-query"));
  EXPECT_THAT(flaw({.url = kUrl, .depth_query = "a", .depth_field = "b"}), HasSubstr("only one"));
  EXPECT_THAT(flaw({.url = kUrl, .depth_header = "Content-Length"}), HasSubstr("HTTP itself"));
  EXPECT_THAT(flaw({.url = kUrl, .depth_header = "a\r\nb"}), HasSubstr("only letters"));
  EXPECT_THAT(flaw({.url = kUrl, .depth_field = "a..b"}), HasSubstr("only letters"));
  EXPECT_THAT(flaw({.url = kUrl, .depth_query = "a", .depth_values = {"low"}}), HasSubstr("ITEMS=VALUE"));
  EXPECT_THAT(flaw({.url = kUrl, .depth_query = "a", .health_path = "up"}), HasSubstr("--health-path"));
  EXPECT_EQ(Service::From({.url = "http://[::1]/", .depth_query = "a"})->address, "[::1]:80");
}

}  // namespace
}  // namespace tariff::service
