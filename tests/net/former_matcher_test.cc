// A coordinator's link to a matcher that speaks as 0.1.0 did.
#include "net/harness.h"
#include "tariff/mesh/mesh_role.h"
#include "tariff/net/frame_link.h"
#include "tariff/net/frames.h"
#include "tariff/net/state_frames.h"
#include "tariff/policy/file/policy_file.h"

namespace tariff {
namespace {

class FormerMatcherTest : public NetTest {
 protected:
  void SetUp() override {
    ASSERT_TRUE(RunUntil([&] { return !coordinator_.opened.empty() && matcher_.ready; }));
    wire::Message hello;
    hello.mutable_hello()->set_kind(wire::Hello::COORDINATOR);
    hello.mutable_hello()->set_protocol(kProtocol);
    coordinator_.board.Send(link(), wire::Message(hello));
    hello.mutable_hello()->set_kind(wire::Hello::MATCHER);
    hello.mutable_hello()->set_protocol(1);
    Say(hello);
    ASSERT_TRUE(RunUntil([&] { return coordinator_.messages.size() == 1; }));
  }

  LinkId link() const { return coordinator_.opened.front(); }
  void Say(const wire::Message& message) { AppendFrame(matcher_.stream->Output(), kMessageFrame, message); }
  void SendBeat() {
    wire::Message message;
    message.mutable_beat()->set_vouches(true);
    message.mutable_beat()->set_reaches_control(true);
    coordinator_.board.Send(link(), std::move(message));
  }
  // The first frames that the matcher gets.
  std::vector<std::pair<uint8_t, std::string>> Heard(size_t count) {
    std::vector<std::pair<uint8_t, std::string>> frames;
    EXPECT_TRUE(RunUntil([&] {
      frames.clear();
      const auto keep = [&](uint8_t type, std::string_view body) {
        frames.emplace_back(type, body);
        return true;
      };
      return Deframer(kMaxFrameBytes).Feed(matcher_.heard, keep).ok() && frames.size() >= count;
    }));
    frames.resize(count);
    return frames;
  }

  const wire::State state_ = FirstState(LoadPolicyFile(TARIFF_SOURCE_DIR "/tests/net/policy.toml").value());
  End coordinator_{loop_, nullptr};
  const std::unique_ptr<Listener> listener_ =
      ListenForFrames(coordinator_.board, "127.0.0.1:0", {As("coordinator"), {Kind::kRouter}}, {}).value();
  RawPeer matcher_{loop_, listener_->address(), {As("router"), {Kind::kCoordinator}}};
};

TEST_F(FormerMatcherTest, IsSentVersionsInItsOwnFormatAndNoWordThatItCouldCatchUpBy) {
  const SnapshotPtr snapshot = Snapshot::Make(state_).value();
  coordinator_.board.SendState(link(), snapshot);
  SendBeat();
  const auto frames = Heard(3);
  wire::Message message;
  ASSERT_TRUE(frames[0].first == kMessageFrame && message.ParseFromString(frames[0].second));
  EXPECT_EQ(message.hello().protocol(), 1);
  EXPECT_EQ(frames[1], std::pair(kStateFrame, Deflate(snapshot->bytes())));
  ASSERT_TRUE(message.ParseFromString(frames[2].second) && message.has_beat());
  EXPECT_FALSE(message.beat().vouches() || message.beat().reaches_control());
}

TEST_F(FormerMatcherTest, ReportsAreHeardAndReadsAreNot) {
  wire::Message message;
  message.mutable_read_request();
  Say(message);
  message.mutable_cell_report();
  Say(message);
  ASSERT_TRUE(RunUntil([&] { return coordinator_.messages.size() == 2; }));
  EXPECT_EQ(coordinator_.messages[0].hello().protocol(), kProtocol);
  EXPECT_TRUE(coordinator_.messages[1].cell_report().former_protocol());
}

TEST_F(FormerMatcherTest, IsNotToldOfARestore) {
  coordinator_.board.SendState(link(), Snapshot::Make(RestoredState(state_, Version{9})).value());
  SendBeat();
  EXPECT_EQ(Heard(2)[1].first, kMessageFrame);
}

}  // namespace
}  // namespace tariff
