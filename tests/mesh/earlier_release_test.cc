#include "tariff/mesh/earlier_release.h"

#include <google/protobuf/text_format.h>
#include <gtest/gtest.h>

namespace tariff {
namespace {

using enum PeerRelease;

PeerRelease Judge(const char* hello_text, const char* beat_text,
                  wire::Hello::Kind self = wire::Hello::MATCHER) {
  wire::Hello hello;
  wire::Beat beat;
  EXPECT_TRUE(google::protobuf::TextFormat::ParseFromString(hello_text, &hello));
  EXPECT_TRUE(google::protobuf::TextFormat::ParseFromString(beat_text, &beat));
  return JudgeRelease(self, hello, beat);
}

TEST(EarlierRelease, AHelloWithAVersionTells) {
  EXPECT_EQ(Judge("kind: MATCHER version: 3 tip { version: 3 }", ""), kTooOld);
  EXPECT_EQ(Judge("kind: MATCHER version: 3 tip { version: 3 unix_ms: 0 }", "version: 4"), kAccepted);
}

TEST(EarlierRelease, OneWithoutIsAskedForAgainUnlessItStatesItsRelease) {
  EXPECT_EQ(Judge("kind: GATEWAY", ""), kAccepted);
  EXPECT_EQ(Judge("kind: GATEWAY", "version: 3"), kMustGreetAgain);
  EXPECT_EQ(Judge("kind: GATEWAY release: 6", "version: 3"), kAccepted);
}

// Its tip is a copy of its matcher's, whatever release that is of.
TEST(EarlierRelease, AHostsBeatTells) {
  EXPECT_EQ(Judge("kind: HOST version: 3 tip { unix_ms: 9 }", "version: 3"), kTooOld);
  EXPECT_EQ(Judge("kind: HOST version: 3", "version: 3 first_version: 2"), kAccepted);
  EXPECT_EQ(Judge("kind: HOST", ""), kAccepted);
  EXPECT_EQ(Judge("kind: HOST", "version: 3", wire::Hello::COORDINATOR), kAccepted);
}

}  // namespace
}  // namespace tariff
