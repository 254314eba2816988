#include "tariff/net/coming_replies.h"

#include <numeric>

#include "net/harness.h"
#include "tariff/net/frames.h"

namespace tariff {
namespace {

struct Expecter : Recorder {
  void Expect(std::span<const uint64_t> ids) const override {
    told.insert(told.end(), ids.begin(), ids.end());
  }
  mutable std::vector<uint64_t> told;
};

TEST(ComingReplies, AreEachToldOnceUnlessAReadSplitsThem) {
  std::vector<uint64_t> ids(100);
  std::iota(ids.begin(), ids.end(), 100);
  std::string bytes;
  for (const uint64_t id : ids) {
    wire::Message message;
    message.mutable_work()->set_id(1);
    AppendFrame(bytes, 1, message);
    message.mutable_reply()->set_id(id);
    AppendFrame(bytes, 1, message);
    AppendFrame(bytes, 2, message);
  }
  for (size_t split = 0; split < 100; ++split) {
    Expecter role;
    Deframer deframer(100);
    const auto look_ahead = [&](std::string_view frames) { return ExpectReplies(frames, 1, role); };
    for (const std::string& part : {bytes.substr(0, split), bytes.substr(split)})
      ASSERT_TRUE(deframer
                      .Feed(
                          part, [](uint8_t, std::string_view) { return true; }, look_ahead)
                      .ok());
    EXPECT_GE(role.told.size(), ids.size() - 1) << split;
    EXPECT_TRUE(std::ranges::includes(ids, role.told)) << split;
  }
}

TEST(ComingReplies, GoByTagOnAStreamOfResponses) {
  std::string bytes;
  for (const uint64_t request_id : {0, 5}) {
    v1::RankResponse response;
    response.set_request_id(request_id);
    response.set_tag(request_id + 1000);
    AppendFrame(bytes, 0, response);
  }
  Expecter role;
  EXPECT_EQ(ExpectResponses(bytes, role), 2);
  EXPECT_THAT(role.told, testing::ElementsAre(1000, 1005));
}

}  // namespace
}  // namespace tariff
