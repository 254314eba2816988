#include "tariff/net/near_links.h"

#include "net/harness.h"
#include "tariff/net/frame_link.h"

namespace tariff {
namespace {

using testing::ElementsAre;

// Fails if it is called from within itself.
struct Strict : End {
  explicit Strict(Loop& loop) : End(loop, FrameDialler({})) {}

  void OnFrame(Time now, LinkId link, frame::Any frame) override {
    Saw(now);
    Inside([&] {
      if (frame::Work** work = std::get_if<frame::Work*>(&frame)) {
        heard.emplace_back((*work)->request.payload);
      } else if (frame::Reply** reply = std::get_if<frame::Reply*>(&frame)) {
        heard.emplace_back((*reply)->outcome.error.value_or(""));
      }
      if (on_frame) on_frame(link);
    });
  }
  void OnMessage(Time /*now*/, LinkId /*link*/, wire::Message&& message) override {
    Inside([&] { heard.push_back(message.hello().name()); });
  }
  void Inside(const std::function<void()>& task) {
    EXPECT_FALSE(std::exchange(inside, true));
    task();
    inside = false;
  }

  // The text is overwritten as soon as it has been sent.
  void SendWork(std::string text) {
    const frame::Work work{.request = {.payload = text}};
    board.SendFrame(opened.at(0), &work);
    std::ranges::fill(text, '?');
  }
  void SendError(std::string text) {
    const frame::Reply reply{.outcome = {.error = text}};
    board.SendFrame(opened.at(0), &reply);
    std::ranges::fill(text, '?');
  }
  void SendHello(const std::string& name) {
    wire::Message message;
    message.mutable_hello()->set_name(name);
    board.Send(opened.at(0), std::move(message));
  }

  std::function<void(LinkId)> on_frame;
  std::vector<std::string> heard;
  bool inside = false;
};

class NearLinks : public NetTest {
 protected:
  NearLinks() {
    LinkNear(gateway_.board, matcher_.board, "near:1", {Kind::kRouter, "router"});
    gateway_.board.Dial("near:1");
    EXPECT_TRUE(gateway_.opened.empty());
    EXPECT_TRUE(RunUntil([&] { return !gateway_.opened.empty() && !matcher_.opened.empty(); }));
  }

  Strict gateway_{loop_};
  Strict matcher_{loop_};
};

TEST_F(NearLinks, CarryAFrameAtOnceEitherWay) {
  EXPECT_EQ(matcher_.peers.at(0).kind, Kind::kRouter);
  gateway_.SendWork("work");
  EXPECT_THAT(matcher_.heard, ElementsAre("work"));
  matcher_.SendError("reply");
  EXPECT_THAT(gateway_.heard, ElementsAre("reply"));
}

TEST_F(NearLinks, NeverCallBackIntoTheSenderAndKeepTheOrder) {
  const std::string large(5000, 'x');
  matcher_.on_frame = [&](LinkId) {
    matcher_.SendError(large);
    matcher_.SendHello("second");
  };
  gateway_.Inside([&] { gateway_.SendWork("work"); });
  matcher_.SendError("third");
  EXPECT_THAT(gateway_.heard, ElementsAre());
  ASSERT_TRUE(RunUntil([&] { return gateway_.heard.size() >= 3; }));
  EXPECT_THAT(gateway_.heard, ElementsAre(large, "second", "third"));
}

TEST_F(NearLinks, ThatCloseDeliverWhatWasSentAndTellOnlyTheOtherEnd) {
  matcher_.on_frame = [&](LinkId link) {
    matcher_.SendError("last");
    matcher_.board.Close(link);
  };
  gateway_.SendWork("first");
  gateway_.SendWork("too late");
  ASSERT_TRUE(RunUntil([&] { return !gateway_.closed.empty(); }));
  EXPECT_THAT(gateway_.heard, ElementsAre("last"));
  EXPECT_THAT(matcher_.heard, ElementsAre("first"));
  EXPECT_THAT(matcher_.closed, ElementsAre());
  EXPECT_EQ(gateway_.board.size() + matcher_.board.size(), 0);

  gateway_.board.Dial("near:1");
  EXPECT_TRUE(RunUntil([&] { return gateway_.opened.size() == 2 && matcher_.opened.size() == 2; }));
}

TEST_F(NearLinks, DropWhatWaitsForAnEndThatHasClosed) {
  matcher_.on_frame = [&](LinkId) { matcher_.SendError("unwanted"); };
  gateway_.SendWork("work");
  gateway_.board.Close(gateway_.opened.at(0));
  ASSERT_TRUE(RunUntil([&] { return !matcher_.closed.empty(); }));
  EXPECT_THAT(gateway_.heard, ElementsAre());
  EXPECT_THAT(gateway_.closed, ElementsAre());
}

}  // namespace
}  // namespace tariff
