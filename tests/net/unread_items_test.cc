#include "tariff/net/unread_items.h"

#include <gtest/gtest.h>

#include <string>

#include "tariff/economy/random.h"

namespace tariff {
namespace {

std::string ReplyWith(int items, Random& random) {
  wire::Message message;
  message.mutable_reply()->set_id(random.Next() % 3);
  message.mutable_reply()->set_received(7);
  v1::Answer& answer = *message.mutable_reply()->mutable_answer();
  answer.set_depth("deep");
  for (int item = 0; item < items; ++item) answer.add_items(random.Next() >> (item % 64));
  return message.SerializeAsString();
}

TEST(UnreadItems, PassOnAsTheyCameAndOnlyIfTheyAreSound) {
  Random random(1);
  int passed = 0;
  for (int round = 0; round < 5000; ++round) {
    std::string bytes = ReplyWith(100, random);
    for (int flips = round % 4; flips > 0; --flips) bytes[random.Next() % bytes.size()] ^= '\x80';
    wire::Message around;
    if (!ParseAroundItems(bytes, around)) {
      ASSERT_NE(round % 4, 0);
      ASSERT_EQ(around.ByteSizeLong(), 0);
      continue;
    }
    ++passed;
    EXPECT_EQ(around.reply().answer().items_size(), 0);
    EXPECT_GT(ItemBytes(around.reply().answer()), 400);
    wire::Message whole;
    wire::Message forwarded;
    ASSERT_TRUE(whole.ParseFromString(bytes));
    ASSERT_TRUE(forwarded.ParseFromString(around.SerializeAsString()));
    ASSERT_EQ(forwarded.SerializeAsString(), whole.SerializeAsString());
  }
  EXPECT_LT(passed, 4900);
}

TEST(UnreadItems, AShortListIsDecoded) {
  Random random(1);
  wire::Message message;
  EXPECT_FALSE(ParseAroundItems(ReplyWith(10, random), message));
}

}  // namespace
}  // namespace tariff
