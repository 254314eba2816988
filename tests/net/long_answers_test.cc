// Answers of many megabytes on a link that others share.
#include <algorithm>

#include "net/harness.h"
#include "tariff/net/frame_link.h"

namespace tariff {
namespace {

using testing::ElementsAre;

constexpr size_t kLong = 15 << 20;

class LongAnswersTest : public NetTest {
 protected:
  // The matcher's hello brings word that it reads parts, which an older one does not send.
  void Connect(bool reads_parts = true) {
    link_ = host_.board.Dial(listener_->address());
    ASSERT_TRUE(RunUntil([&] { return !matcher_.opened.empty() && !host_.opened.empty(); }));
    wire::Message hello;
    hello.mutable_hello();
    matcher_.board.Send(matcher_.opened[0], reads_parts ? std::move(hello) : wire::Message());
    ASSERT_TRUE(RunUntil([&] { return !host_.messages.empty(); }));
  }
  static std::string Payload(size_t size) {
    std::string payload(size, 0);
    std::ranges::generate(payload, [next = size]() mutable { return static_cast<char>(++next % 251); });
    return payload;
  }
  void Answer(uint64_t id, size_t size) {
    wire::Message message;
    message.mutable_reply()->set_id(id);
    message.mutable_reply()->set_received(++received_);
    message.mutable_reply()->mutable_load()->set_price(static_cast<float>(received_));
    message.mutable_reply()->mutable_answer()->set_payload(Payload(size));
    host_.board.Send(link_, std::move(message));
  }
  // The id and size of each answer as it came, once all have. A refusal has no size.
  std::vector<std::pair<uint64_t, size_t>> Await() {
    const auto answers = [](const wire::Message& message) { return message.reply().id() != 0; };
    EXPECT_TRUE(RunUntil([&] { return std::ranges::count_if(matcher_.messages, answers) == received_; }));
    std::vector<std::pair<uint64_t, size_t>> came;
    for (const wire::Message& message : matcher_.messages) {
      const std::string& payload = message.reply().answer().payload();
      EXPECT_TRUE(payload == Payload(payload.size()));
      if (answers(message)) came.emplace_back(message.reply().id(), payload.size());
    }
    return came;
  }

  End matcher_{loop_, nullptr};
  End host_{loop_, FrameDialler({As("host"), {Kind::kRouter}})};
  const std::unique_ptr<Listener> listener_ =
      ListenForFrames(matcher_.board, "127.0.0.1:0", {As("router"), {Kind::kHost}}).value();
  LinkId link_{};
  int received_ = 0;
};

TEST_F(LongAnswersTest, LetOthersPassButNoneOfTheSameRequest) {
  Connect();
  Answer(1, kLong);
  Answer(2, 10);
  Answer(1, 20);
  Answer(3, 1 << 20);
  EXPECT_THAT(Await(),
              ElementsAre(std::pair(2, 10), std::pair(1, kLong), std::pair(1, 20), std::pair(3, 1 << 20)));
}

TEST_F(LongAnswersTest, LetOthersPassOnceTheyHaveBegun) {
  Connect();
  matcher_.on_message = [&](LinkId, const wire::Message&) {
    if (received_ == 1) Answer(2, 10);
  };
  Answer(1, kLong);
  EXPECT_THAT(Await(), ElementsAre(std::pair(2, 10), std::pair(1, kLong)));
}

TEST_F(LongAnswersTest, KeepTheirLinkSpeakingAndBringNoOldNews) {
  Connect();
  Answer(1, kLong);
  Answer(2, 10);
  Await();
  EXPECT_GT(matcher_.messages.size(), 15);
  for (const wire::Message& message : matcher_.messages) {
    EXPECT_EQ(message.reply().received(), 2);
    EXPECT_EQ(message.reply().load().price(), 2);
  }
}

TEST_F(LongAnswersTest, GoWholeToAnOlderPeer) {
  Connect(/*reads_parts=*/false);
  Answer(1, kLong);
  Answer(2, 10);
  EXPECT_THAT(Await(), ElementsAre(std::pair(1, kLong), std::pair(2, 10)));
}

TEST_F(LongAnswersTest, AreRefusedBeyondWhatALinkMayHold) {
  Connect();
  for (uint64_t id = 1; id <= 5; ++id) Answer(id, kLong);
  EXPECT_THAT(Await(), ElementsAre(std::pair(4, 0), std::pair(5, 0), std::pair(1, kLong), std::pair(2, kLong),
                                   std::pair(3, kLong)));
}

TEST_F(LongAnswersTest, AreRefusedBeyondTheMemoryOfTheirReceiver) {
  const auto memory = std::make_shared<LinkMemory>([] { return size_t{4} << 20; });
  matcher_.board.set_link_memory(memory);
  Connect();
  Answer(1, kLong);
  Answer(2, 3 << 20);
  Answer(3, 3 << 20);
  EXPECT_THAT(Await(), ElementsAre(std::pair(1, 0), std::pair(2, 3 << 20), std::pair(3, 3 << 20)));
  EXPECT_EQ(memory->held(), 0);
}

}  // namespace
}  // namespace tariff
