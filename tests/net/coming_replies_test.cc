#include "tariff/net/coming_replies.h"

#include <numeric>

#include "net/harness.h"
#include "tariff/frame/codec.h"
#include "tariff/net/frame_writer.h"
#include "tariff/net/frames.h"
#include "tariff/net/grpc_link.h"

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
  FrameWriter writer;
  writer.SetPeerLayout(frame::kLayout);
  for (const uint64_t id : ids) {
    writer.Append(bytes, frame::Cancel{.id = 1});
    writer.Append(bytes, frame::Reply{.id = id});
    AppendFrame(bytes, 2, "any other frame");
  }
  for (size_t split = 0; split < 100; ++split) {
    Expecter role;
    Deframer deframer(100);
    const auto look_ahead = [&](std::string_view frames) { return ExpectReplies(frames, role); };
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
    const frame::Response response{.tag = request_id + 1000, .request_id = request_id};
    std::string body(1 + frame::Measure(response).value(), kFrameMark);
    frame::Write(response, std::span(body).subspan(1));
    AppendFrame(bytes, 0, body);
  }
  Expecter role;
  EXPECT_EQ(ExpectResponses(bytes, role), 2);
  EXPECT_THAT(role.told, testing::ElementsAre(1000, 1005));
}

}  // namespace
}  // namespace tariff
