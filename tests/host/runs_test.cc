#include "tariff/host/runs.h"

#include <gtest/gtest.h>

#include <map>

#include "tariff/economy/random.h"

namespace tariff {
namespace {

frame::Reply ReplyWith(std::string_view payload) {
  frame::Reply reply;
  reply.outcome.answer.emplace().payload = payload;
  return reply;
}

void Finish(Runs& runs, Runs::Run& run) {
  run.latest.Keep(ReplyWith("an answer"));
  runs.End(run);
}

TEST(Runs, AnAnswerIsForgottenWhenItIsDueThoughAnEarlierOneIsNot) {
  Runs runs;
  const auto at = [](int second) { return Time(std::chrono::seconds(second)); };
  for (const int due : {30, 1}) Finish(runs, runs.Open(at(0), due, at(due)));
  runs.Open(at(2), 3, at(3));
  EXPECT_EQ(runs.Find(1), nullptr);
  EXPECT_NE(runs.Find(30), nullptr);
}

TEST(Runs, AFewLongDeadlinesDoNotMakeItKeepTheShortOnes) {
  Runs runs;
  for (uint64_t key = 0; key < 20'000; ++key) {
    const Time now = Time() + FromMillis(1) * key;
    Finish(runs, runs.Open(now, key, now + FromMillis(key % 1000 == 0 ? 10'000 : 20)));
    ASSERT_LE(runs.room(), 128);
  }
  EXPECT_NE(runs.Find(11'000), nullptr);
}

TEST(Runs, GivesBackTheRoomOfABurst) {
  Runs runs;
  for (uint64_t key = 0; key < 5000; ++key) Finish(runs, runs.Open(Time(), key, Time() + FromMillis(20)));
  for (uint64_t key = 5000; key < 5020; ++key) {
    const Time now = Time() + FromMillis(1) * key;
    Finish(runs, runs.Open(now, key, now + FromMillis(1)));
  }
  EXPECT_LE(runs.room(), 16);
}

TEST(Runs, KeepsTheNewestAnswersThatFitHoweverLongTheDeadline) {
  for (const size_t bytes : {size_t{0}, size_t{3000}, size_t{100'000}}) {
    Runs runs;
    const std::string payload(bytes, 'x');
    const Time due = Time() + std::chrono::minutes(1);
    // It stays open throughout, at the ring's end.
    runs.Open(Time(), 0, due);
    const uint64_t last = 3 * Runs::kMostKeptBytes / (bytes + sizeof(Runs::Run));
    for (uint64_t key = 1; key <= last; ++key) {
      Runs::Run& run = runs.Open(Time(), key, due);
      ASSERT_LE(runs.kept_bytes(), Runs::kMostKeptBytes);
      run.latest.Keep(ReplyWith(payload));
      runs.End(run);
    }
    EXPECT_NE(runs.Find(0), nullptr);
    EXPECT_EQ(runs.Find(last / 2), nullptr);
    EXPECT_NE(runs.Find(last * 3 / 4), nullptr);
  }
}

TEST(Runs, KeepsNoMoreOfABurstThatNothingFollows) {
  Runs runs;
  const std::string payload(Runs::kMostKeptBytes / 4, 'x');
  for (uint64_t key = 0; key < 20; ++key) runs.Open(Time(), key, Time() + std::chrono::minutes(1));
  int kept = 0;
  for (uint64_t key = 0; key < 20; ++key) {
    Runs::Run& run = *runs.Find(key);
    run.latest.Keep(ReplyWith(payload));
    runs.End(run);
    kept += run.answered() ? 1 : 0;
  }
  EXPECT_EQ(kept, 7);
}

// Keys repeat, deadlines differ, and runs end in any order, some of them late and some without an answer.
TEST(Runs, AgreesWithAPlainMap) {
  struct Known {
    Time due;
    std::string answer;
    bool finished = false;
    uint64_t number = 0;
  };
  std::map<uint64_t, Known> known;
  Runs runs;
  Random random(7);
  Time now;
  for (int step = 0; step < 200'000; ++step) {
    now += Duration(random.Next() % 3);
    const uint64_t key = random.Next() % (step / 20'000 % 2 == 0 ? 300 : 5);
    Runs::Run* run = runs.Find(key);
    ASSERT_EQ(run != nullptr, known.contains(key)) << step;
    if (run == nullptr) {
      std::erase_if(known, [&](const auto& one) { return one.second.finished && one.second.due <= now; });
      known[key].due = now + Duration(random.Next() % (key % 8 == 0 ? 5000 : 200));
      runs.Open(now, key, known[key].due).copies.push_back({LinkId{1}, key});
      known[key].number = runs.newest();
    } else if (run->finished()) {
      ASSERT_EQ(run->latest.Recall().outcome, ReplyWith(known[key].answer).outcome);
    } else {
      ASSERT_EQ(&runs.Unfinished(key, known[key].number), run);
      ASSERT_EQ(run->copies.size(), 1);
      ASSERT_FALSE(run->answered());
      known[key] = {known[key].due, std::to_string(step), true};
      step % 5 == 0 ? void(known.erase(key)) : run->latest.Keep(ReplyWith(known[key].answer));
      runs.End(*run);
    }
  }
  std::vector<uint64_t> open;
  for (const auto& [key, one] : known) {
    if (!one.finished) open.push_back(key);
  }
  EXPECT_EQ(runs.KeysOn(LinkId{1}), open);
}

TEST(KeptAnswer, OutlastsWhatItsReplyViewed) {
  const auto make = [](const std::string& bytes, bool rare) {
    const std::string_view view = bytes;
    frame::Reply reply{.lane_time = Duration(7), .empty = true, .depth = 3};
    reply.outcome.answer = {.version = Version{9},
                            .price = {2},
                            .quality = 0.5F,
                            .depth = view.substr(0, 4),
                            .items = frame::Packed<uint64_t>::Over(view.substr(4, 16)),
                            .scores = frame::Packed<float>::Over(view.substr(20, 8)),
                            .payload = view.substr(28)};
    if (rare) reply.outcome.answer->tail.Edit().set_warning("a warning");
    return reply;
  };
  KeptAnswer kept;
  for (const size_t size : {28, 100'000, 4096, 4097, 40}) {
    for (const bool rare : {true, false}) {
      std::string bytes(size, 0);
      for (size_t index = 0; index < size; ++index) bytes[index] = static_cast<char>('a' + index % 26);
      const std::string copy = bytes;
      kept.Keep(make(bytes, rare));
      bytes.assign(size, '-');
      EXPECT_EQ(kept.Recall(), make(copy, rare)) << size;
    }
  }
  kept.Keep({});
  EXPECT_TRUE(kept.empty());
}

}  // namespace
}  // namespace tariff
