#include "tariff/mesh/candidates.h"

#include <gmock/gmock.h>
#include <google/protobuf/util/message_differencer.h>
#include <gtest/gtest-spi.h>

#include "absl/status/statusor.h"
#include "host_node/parse.h"
#include "tariff/frame/codec.h"
#include "tariff/frame/public_api.h"

namespace tariff {
namespace {

using google::protobuf::util::MessageDifferencer;
using testing::HasSubstr;

// What a host makes of a caller's bytes.
absl::StatusOr<v1::RankRequest> Deliver(const std::string& bytes) {
  v1::RankRequest sent;
  if (!ParseAroundCandidates(bytes, sent)) return absl::DataLossError("unparsable");
  std::string scratch;
  const frame::Work work{.request = frame::ViewOf(sent, scratch)};
  std::string body(frame::Measure(work).value(), 0);
  frame::Write(work, body);
  frame::Work arrived;
  EXPECT_TRUE(frame::Parse(body, arrived).ok());
  const std::optional<std::string_view> candidates = std::exchange(arrived.request.candidates, {});
  v1::RankRequest request;
  EXPECT_TRUE(Fill(arrived.request, request).ok());
  // A tag concerns only the caller's stream.
  request.set_tag(sent.tag());
  if (!candidates) return request;
  if (absl::Status parsed = ParseCandidates(*candidates, *request.mutable_candidates()); !parsed.ok())
    return parsed;
  return request;
}

std::string BytesOf(const std::string& text) { return Parse<v1::RankRequest>(text).SerializeAsString(); }

void ExpectArrives(const std::string& bytes, const std::string& text) {
  const v1::RankRequest arrived = Deliver(bytes).value();
  EXPECT_TRUE(MessageDifferencer::Equals(arrived, Parse<v1::RankRequest>(text))) << arrived.DebugString();
}

TEST(Candidates, ReachTheHostAsTheyWereSent) {
  for (const char* text : {"user_id: 3 payload: 'query'", "candidates {}",
                           "user_id: 3 payload: 'query' answer_items: 4 candidates { ids: [7, 8] "
                           "features { key: 'x' value { floats: [1, 2, 3, 4] } } "
                           "context { key: 'u' value { strings: 'a' } } }"}) {
    ExpectArrives(BytesOf(text), text);
  }
}

// A host's main thread builds all of that, at an allocation for each string.
TEST(KnownBugOfCandidates, TinyStringsCostAHostManyTimesTheirSize) {
  v1::RankRequest request;
  v1::Values& words = (*request.mutable_candidates()->mutable_context())["words"];
  for (int word = 0; word < 250'000; ++word) words.add_strings("a");
  const size_t built = Deliver(request.SerializeAsString()).value().SpaceUsedLong();
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(built, 4 * request.ByteSizeLong()), "built");
}

TEST(Candidates, ThatComeInPartsAreMerged) {
  ExpectArrives(BytesOf("candidates { ids: 1 } tag: 4") + BytesOf("user_id: 2 candidates { ids: 5 }"),
                "user_id: 2 tag: 4 candidates { ids: [1, 5] }");
}

TEST(Candidates, PassAProxyUnparsed) {
  v1::RankRequest held;
  ASSERT_TRUE(ParseAroundCandidates(BytesOf("user_id: 2 candidates { ids: 5 }"), held));
  EXPECT_FALSE(held.has_candidates());
  ExpectArrives(held.SerializeAsString(), "user_id: 2 candidates { ids: 5 }");
}

TEST(Candidates, OnlyTheHostFindsThatTheyDoNotParse) {
  const std::string broken("\x8a\x01\x02\x0a\x7f", 5);
  EXPECT_THAT(std::string(Deliver(broken).status().message()), HasSubstr("not a Candidates message"));
  EXPECT_TRUE(absl::IsDataLoss(Deliver(broken.substr(0, 4)).status()));
}

TEST(Candidates, OfARepeatedIdOnlyTheFirstCounts) {
  ExpectArrives(BytesOf("candidates { ids: [7, 8, 7, 9] features { key: 'x' value { ints: [1, 2, 3, 4, 5, 6, "
                        "7, 8] } } features { key: 's' value { strings: ['a', 'b', 'c', 'd'] } } }"),
                "candidates { ids: [7, 8, 9] features { key: 'x' value { ints: [1, 2, 3, 4, 7, 8] } } "
                "features { key: 's' value { strings: ['a', 'b', 'd'] } } }");
}

TEST(Candidates, AFaultIsNamed) {
  std::string too_many = "ids: [0";
  for (int id = 0; id < kMaxCandidates; ++id) too_many += ",1";
  for (const auto& [text, cause] : std::vector<std::pair<std::string, std::string>>{
           {"ids: [1, 2] features { key: 'x' value { floats: [1, 2, 3] } }", "'x' has 3 values for 2 ids"},
           {"ids: [1, 2] features { key: 'x' value {} }", "'x' has 0 values for 2 ids"},
           {"features { key: 'x' value { floats: 1 } }", "'x' has 1 values for 0 ids"},
           {"ids: [1, 2] features { key: 'x' value { floats: 1 ints: 1 } }", "'x' has more than one of"},
           {"context { key: 'u' value { doubles: 1 strings: '' } }", "'u' has more than one of"},
           {"ids: 1 features { key: 'x' value { ints: 1 } } context { key: 'x' }", "'x' is in both"},
           {too_many + "]", "50001 candidates, and the limit is 50000"}}) {
    const absl::Status status = Deliver(BytesOf("candidates { " + text + " }")).status();
    EXPECT_TRUE(absl::IsInvalidArgument(status));
    EXPECT_THAT(std::string(status.message()), HasSubstr(cause));
  }
}

}  // namespace
}  // namespace tariff
