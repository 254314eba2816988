#include <sys/eventfd.h>

#include <deque>
#include <future>
#include <list>
#include <thread>

#include "net/harness.h"
#include "tariff/net/core_time.h"
#include "tariff/net/signal_watch.h"

namespace tariff {
namespace {

class LoopTest : public NetTest {
 protected:
  // Makes descriptors that are ready once, and take at least 2 ms each.
  void Flood(int count, bool slow, const std::function<void()>& handle) {
    for (int made = 0; made < count; ++made) {
      const int number = eventfd(1, EFD_CLOEXEC | EFD_NONBLOCK);
      const auto on_ready = [number, handle](uint32_t /*events*/) {
        eventfd_t rings = 0;
        eventfd_read(number, &rings);
        handle();
        std::this_thread::sleep_for(2ms);
      };
      descriptors_.emplace_back(loop_, Descriptor(number), on_ready)
          .SetRank(slow ? Rank::kSlow : Rank::kPrompt);
    }
  }

  std::list<Watch> descriptors_;
};

TEST_F(LoopTest, TimeInWhichItsThreadStoodStillIsNoWaitForACore) {
  if (!CoreTime().Total()) GTEST_SKIP() << "the kernel keeps no schedstat";
  std::optional<Duration> idle;
  Timer timer(loop_, [&](Time began) {
    loop_.BusyWithin(began, {});
    std::this_thread::sleep_for(50ms);
    const Time now = Now();
    idle = now - began - loop_.BusyWithin(now, now - began);
  });
  timer.Set(Now());
  ASSERT_TRUE(RunUntil([&] { return idle.has_value(); }));
  EXPECT_GT(*idle, 40ms);
}

TEST(BusyHistory, CountsOnlyWhatFellWithinTheSpan) {
  BusyHistory history;
  const Time start(1000ms);
  // Busy for 300 ms, and then idle for 20.
  for (Duration at{}; at <= 320ms; at += 2ms) history.Add(start + at, std::min<Duration>(at, 300ms));
  EXPECT_EQ(history.Within(start + 320ms, 20ms), 0ms);
  EXPECT_EQ(history.Within(start + 320ms, 50ms), 30ms);
  EXPECT_NEAR(Millis(history.Within(start + 320ms, 300ms)), 280, 30) << "beyond its oldest reading";
}

TEST_F(LoopTest, TimersFireInOrderAndNeverEarly) {
  std::vector<int> fired;
  const Time start = Now();
  Timer late(loop_, [&](Time now) {
    EXPECT_GE(now, start + 9ms);
    fired.push_back(2);
  });
  Timer moved(loop_, [&](Time) { fired.push_back(1); });
  Timer cancelled(loop_, [&](Time) { fired.push_back(0); });
  late.Set(start + 9ms);
  moved.Set(start + std::chrono::hours(1));
  moved.Set(start + 3ms);
  cancelled.Set(start);
  cancelled.Cancel();
  ASSERT_TRUE(RunUntil([&] { return fired.size() == 2; }));
  EXPECT_THAT(fired, testing::ElementsAre(1, 2));
}

TEST_F(LoopTest, WorkThatIsSetAsideHoldsUpOnlyTheSlowRank) {
  constexpr int kJobs = 40;
  std::promise<void> release;
  const std::shared_future<void> released = release.get_future();
  int begun = 0;
  int finished = 0;
  Flood(kJobs, /*slow=*/true, [&] {
    ++begun;
    loop_.RunAside([released] { released.wait(); }, [&] { ++finished; });
  });
  EXPECT_TRUE(RunUntil([&] { return begun >= 16; }));
  int prompt = 0;
  Flood(1, /*slow=*/false, [&] { ++prompt; });
  const Time later = Now() + 20ms;
  EXPECT_TRUE(RunUntil([&] { return prompt == 1 && Now() > later; }));
  EXPECT_EQ(begun, 16);
  EXPECT_EQ(finished, 0);
  release.set_value();
  EXPECT_TRUE(RunUntil([&] { return finished == kJobs; }));
}

TEST_F(LoopTest, FavouredTimersWaitForOneLookAtEndlessInput) {
  loop_.FavourTimers();
  int looks = 0;
  std::optional<int> looks_before_timer;
  Timer timer(loop_, [&](Time) { looks_before_timer = looks; });
  const Watch endless(loop_, Descriptor(eventfd(1, EFD_CLOEXEC)), [&](uint32_t /*events*/) {
    if (++looks == 1) timer.Set(kLongAgo);
    loop_.Hurry();
  });
  ASSERT_TRUE(RunUntil([&] { return looks_before_timer.has_value(); }));
  // Each long stall adds a look. A router takes eight.
  EXPECT_LT(looks_before_timer, 4);
}

TEST_F(LoopTest, WakesARoleWhoseTimeIsLongPast) {
  End end(loop_, nullptr);
  end.wake_at = kLongAgo;
  EXPECT_TRUE(RunUntil([&] { return end.messages_at_wake.size() == 1; }));
}

TEST_F(LoopTest, BatchingLimitsTurnsButDoesNotDelayTimers) {
  loop_.Batch(FromSeconds(1000));
  int turns = 0;
  std::function<void()> again = [&] {
    ++turns;
    loop_.Post(again);
  };
  loop_.Post(again);
  // Only the timer's own turns are left once the burst is spent.
  int rings = 0;
  Timer timer(loop_, [&](Time now) {
    if (++rings < 10) return timer.Set(now + 5ms);
    loop_.Batch({});
    loop_.Stop();
  });
  timer.Set(Now());
  loop_.Run();
  EXPECT_GE(turns, 10);
  EXPECT_LE(turns, 120);
}

TEST_F(LoopTest, ADeadlineIsKeptAmidInputButTheWakeWaitsForAllOfIt) {
  struct Impatient : Recorder {
    bool Expire(Time now) override {
      Saw(now);
      return on_expire();
    }
    std::function<bool()> on_expire;
  } role;
  std::optional<size_t> messages_at_reply;
  role.on_expire = [&] {
    if (role.messages.empty() || messages_at_reply) return false;
    loop_.Defer([&] { messages_at_reply = role.messages.size(); });
    return true;
  };
  role.wake_at = kLongAgo;
  loop_.Drive(role);
  Flood(20, false, [&] { role.messages.emplace_back(); });
  ASSERT_TRUE(RunUntil([&] { return !role.messages_at_wake.empty(); }));
  EXPECT_EQ(messages_at_reply, 1);
  EXPECT_THAT(role.messages_at_wake, testing::ElementsAre(20));
}

TEST_F(LoopTest, AfterAStallWhatIsLongOverdueEndsBeforeAnyInput) {
  struct Overdue : Recorder {
    bool Expire(Time now) override {
      Saw(now);
      if (now >= due && !messages_at_end) messages_at_end = messages.size();
      return false;
    }
    Time due = kNever;
    std::optional<size_t> messages_at_end;
  } role;
  loop_.Drive(role);
  loop_.Defer([&] {
    Flood(3, false, [&] { role.messages.emplace_back(); });
    role.due = Now() + 1ms;
    std::this_thread::sleep_for(30ms);
  });
  ASSERT_TRUE(RunUntil([&] { return role.messages_at_end.has_value(); }));
  EXPECT_EQ(role.messages_at_end, 0);
}

// Otherwise a timeout would fire while the reply that it awaits lay unread.
TEST_F(LoopTest, ATimerThatFallsDueInAnothersStallWaitsForTheInput) {
  int inputs = 0;
  std::optional<int> inputs_at_timeout;
  Timer timeout(loop_, [&](Time) { inputs_at_timeout = inputs; });
  Timer stalls(loop_, [&](Time) {
    timeout.Set(Now() + 1ms);
    Flood(1, /*slow=*/false, [&] { ++inputs; });
    std::this_thread::sleep_for(50ms);
  });
  timeout.Set(Now() + std::chrono::hours(1));
  stalls.Set(Now());
  ASSERT_TRUE(RunUntil([&] { return inputs_at_timeout.has_value(); }));
  EXPECT_EQ(inputs_at_timeout, 1);
}

TEST_F(LoopTest, SlowDescriptorsYieldToInputAndTimersAndAllGetTheirTurn) {
  int steps = 0;
  int steps_at_input = -1;
  int steps_at_timer = -1;
  Timer timer(loop_, [&](Time) { steps_at_timer = steps; });
  Flood(30, true, [&] {
    if (++steps == 1) timer.Set(Now());
  });
  Flood(1, false, [&] { steps_at_input = steps; });
  ASSERT_TRUE(RunUntil([&] { return steps == 30; }));
  EXPECT_EQ(steps_at_input, 0);
  // However long the machine stalls, a turn gives them 10 ms at most.
  EXPECT_THAT(steps_at_timer, testing::AllOf(testing::Ge(1), testing::Le(5)));
}

TEST_F(LoopTest, ASlowDescriptorThatIsAlwaysReadyGetsOneTurnARound) {
  int steps = 0;
  std::vector<int> steps_at_accept;
  Watch listener(loop_, Descriptor(eventfd(1, EFD_CLOEXEC)),
                 [&](uint32_t) { steps_at_accept.push_back(steps); });
  listener.SetRank(Rank::kSlow);
  Flood(15, true, [&] { ++steps; });
  ASSERT_TRUE(RunUntil([&] { return steps_at_accept.size() >= 2; }));
  EXPECT_EQ(steps_at_accept[1], 15);
}

TEST_F(LoopTest, ASlowDescriptorMayBeDestroyedWhileItWaits) {
  Flood(3, true, [] { ADD_FAILURE(); });
  Timer timer(loop_, [&](Time) { descriptors_.clear(); });
  timer.Set(kLongAgo);
  EXPECT_TRUE(RunUntil([&] { return descriptors_.empty(); }));
}

// Counts bytes, and spends a microsecond of processor time on every eight.
struct SlowReader : Stream::Handler {
  explicit SlowReader(std::unique_ptr<Stream> accepted) : stream(std::move(accepted)) {
    stream->Start(*this);
  }
  void OnReady(Time /*now*/, const Credential& /*peer*/) override { ready = true; }
  void OnBytes(Time /*now*/, std::string_view bytes) override {
    for (const clock_t until = clock() + bytes.size() / 8; clock() < until;) continue;
    read += bytes.size();
    if (on_input) on_input();
  }
  void OnEnd(Time /*now*/, std::string_view /*why*/) override { on_input(); }

  std::unique_ptr<Stream> stream;
  std::function<void()> on_input;
  size_t read = 0;
  bool ready = false;
};

class FloodTest : public LoopTest {
 protected:
  void Connect(size_t count, bool caller) {
    const auto listener = Listener::Open(loop_, "127.0.0.1:0", {.caller = caller}, [&](auto stream) {
                            readers_.emplace_back(std::move(stream));
                          }).value();
    for (size_t made = 1; made <= count; ++made) {
      const RawPeer& sender = senders_.emplace_back(loop_, listener->address(), StreamOptions{});
      ASSERT_TRUE(RunUntil([&] { return sender.ready && readers_.size() == made && readers_.back().ready; }));
    }
  }

  size_t Read() const {
    size_t bytes = 0;
    for (const SlowReader& reader : readers_) bytes += reader.read;
    return bytes;
  }

  std::deque<RawPeer> senders_;
  std::deque<SlowReader> readers_;
};

TEST_F(FloodTest, EndlessInputFromPeersStarvesNoTimerOrWrite) {
  Connect(4, false);
  for (RawPeer& sender : senders_) sender.stream->Write(std::string(4 << 20, 'x'));
  std::vector<size_t> read_at_beat = {0};
  Timer beat(loop_, [&](Time now) {
    read_at_beat.push_back(Read());
    readers_[0].stream->Output() += 'b';
    beat.Set(now);
  });
  beat.Set(Now());
  ASSERT_TRUE(RunUntil([&] { return senders_[0].heard.size() >= 8; }));
  // Two looks, or three if the second was cut short, each with one read from every peer.
  for (size_t next = 1; next < read_at_beat.size(); ++next) {
    EXPECT_LE(read_at_beat[next] - read_at_beat[next - 1], 3 * 4 * 17'000);
  }
  EXPECT_LE(read_at_beat.size(), 12);
  for (const SlowReader& reader : readers_) EXPECT_GT(reader.read, Read() / 8);
}

TEST_F(FloodTest, ALightCallerGoesAheadOfHeavyOnes) {
  Connect(21, true);
  for (int heavy = 0; heavy < 20; ++heavy) senders_[heavy].stream->Write(std::string(1 << 20, 'x'));
  ASSERT_TRUE(RunUntil([&] { return std::ranges::count(readers_, 0, &SlowReader::read) == 1; }));
  const size_t before = Read();
  size_t meanwhile = 0;
  readers_[20].on_input = [&] { meanwhile = Read() - before; };
  senders_[20].stream->Write("x");
  ASSERT_TRUE(RunUntil([&] { return meanwhile > 0; }));
  EXPECT_LT(meanwhile, 5 * 17'000);
}

TEST_F(FloodTest, ACallerGoesAheadOfThoseWhoLeave) {
  Connect(101, true);
  int left = 0;
  std::optional<int> left_before_input;
  for (SlowReader& reader : readers_) {
    reader.on_input = [&] {
      ++left;
      std::this_thread::sleep_for(1ms);
    };
  }
  readers_[100].on_input = [&] { left_before_input = left; };
  for (int leaver = 0; leaver < 100; ++leaver) senders_[leaver].stream.reset();
  senders_[100].stream->Write("x");
  ASSERT_TRUE(RunUntil([&] { return left == 100 && left_before_input; }));
  EXPECT_LT(left_before_input, 50);
}

TEST_F(LoopTest, ASignalBecomesATask) {
  int heard = 0;
  const SignalWatch watch(loop_, SIGUSR1, [&] { ++heard; });
  std::raise(SIGUSR1);
  EXPECT_EQ(heard, 0);
  EXPECT_TRUE(RunUntil([&] { return heard == 1; }));
}

TEST_F(LoopTest, RunsEveryPostOfEachThreadInOrder) {
  constexpr int kPosts = 5000;
  std::array<int, 3> done{};
  std::vector<std::jthread> threads;
  threads.reserve(done.size());
  for (int& count : done) {
    threads.emplace_back([&] {
      for (int post = 0; post < kPosts; ++post) loop_.Post([&count, post] { EXPECT_EQ(count++, post); });
    });
  }
  EXPECT_TRUE(RunUntil([&] { return std::ranges::count(done, kPosts) == 3; }));
}

}  // namespace
}  // namespace tariff
