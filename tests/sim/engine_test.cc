#include "lab/sim/engine.h"

#include <gmock/gmock.h>

#include "lab/sim/idle_role.h"

namespace tariff::lab::sim {
namespace {

using namespace std::chrono_literals;
using ::testing::AllOf;
using ::testing::ElementsAre;
using ::testing::Ge;
using ::testing::IsEmpty;
using ::testing::Le;

struct Heard {
  std::string what;
  Instant at;
};

class Listener final : public IdleRole {
 public:
  Listener(Machine& machine, std::vector<Heard>& log) : machine_(machine), log_(log) {}

  void OnOpen(Time /*now*/, LinkId /*link*/, const Credential& peer) override { Note("open " + peer.name); }
  void OnClose(Time /*now*/, LinkId /*link*/) override { Note("close"); }
  void OnMessage(Time /*now*/, LinkId /*link*/, wire::Message&& message) override {
    Note(std::to_string(message.work().id()));
  }
  Time NextWake() const override { return wake_; }
  void OnWake(Time /*now*/) override {
    Note("wake");
    wake_ = kNever;
  }
  void WakeAt(Time wake) { wake_ = wake; }

 private:
  void Note(std::string what) { log_.push_back({std::move(what), machine_.now()}); }

  Machine& machine_;
  std::vector<Heard>& log_;
  Time wake_ = kNever;
};

// Machine 0 dials machine 1, 100 ms away and back.
class EngineTest : public ::testing::Test {
 protected:
  EngineTest() {
    for (int side = 0; side < 2; ++side) {
      const std::string name = side == 0 ? "a" : "b";
      engine_.Start(engine_.Add({.site = side,
                                 .address = name,
                                 .credential = {.name = name},
                                 .boot = [this, side](Machine& machine) {
                                   return std::make_shared<Listener>(machine, logs_[side]);
                                 }}));
    }
    engine_.paths().SetRoundTrip(0, 1, 100ms);
  }

  void Dial() { link_ = engine_.machine(0).network().Dial("b"); }
  void Connect() {
    Dial();
    engine_.RunUntil(1s);
    logs_ = {};
  }
  void Send(uint64_t id) {
    engine_.Call(0, [this, id](Time) {
      wire::Message message;
      message.mutable_work()->set_id(id);
      engine_.machine(0).network().Send(link_, std::move(message));
    });
  }
  void Lose(double forth, double back) {
    engine_.paths().SetLoss([=](MachineId from, MachineId) { return from == 0 ? forth : back; });
  }
  std::vector<std::string> Words(int side) const {
    std::vector<std::string> words;
    words.reserve(logs_[side].size());
    for (const Heard& heard : logs_[side]) words.push_back(heard.what);
    return words;
  }

  std::array<std::vector<Heard>, 2> logs_;
  Engine engine_{1, {.stalls_per_second = 0}};
  LinkId link_{};
};

TEST_F(EngineTest, AHandshakeTakesTwoRoundTripsAndAHalf) {
  Dial();
  engine_.RunUntil(1s);
  ASSERT_THAT(Words(0), ElementsAre("open b"));
  ASSERT_THAT(Words(1), ElementsAre("open a"));
  EXPECT_THAT(logs_[0][0].at, AllOf(Ge(200ms), Le(201ms)));
  EXPECT_THAT(logs_[1][0].at, AllOf(Ge(250ms), Le(251ms)));
}

TEST_F(EngineTest, ADeadProcessRefusesLinks) {
  engine_.Kill(1);
  Dial();
  engine_.RunUntil(101ms);
  EXPECT_THAT(Words(0), ElementsAre("close"));
}

TEST_F(EngineTest, AKillClosesLinksAfterWhatWasSent) {
  Connect();
  Send(1);
  engine_.RunUntil(1001ms);
  engine_.Kill(0);
  engine_.RunUntil(1052ms);
  EXPECT_THAT(Words(1), ElementsAre("1", "close"));
}

TEST_F(EngineTest, ACutIsSilentAndRetransmissionBacksOff) {
  Connect();
  Lose(1, 1);
  Send(1);
  // A new link would be no sooner than the next try.
  engine_.RunUntil(5200ms);
  Lose(0, 0);
  Send(2);
  engine_.RunUntil(10s);
  EXPECT_THAT(Words(0), IsEmpty());
  ASSERT_THAT(Words(1), ElementsAre("1", "2"));
  // Tries come 0.3, 0.9, 2.1 and 4.5 s after the send.
  EXPECT_THAT(logs_[1][0].at, AllOf(Ge(5550ms), Le(5560ms)));
}

TEST_F(EngineTest, ALinkIsClosedAtBothEndsIfItsCutHealsLongBeforeTheNextTry) {
  Connect();
  Lose(1, 1);
  Send(1);
  engine_.RunUntil(4s);
  EXPECT_THAT(Words(0), IsEmpty());
  Lose(0, 0);
  // The next knock is up to 150 ms away, and it and its answer take 100. The reset takes another 50.
  engine_.RunUntil(4100ms);
  EXPECT_THAT(Words(0), IsEmpty());
  engine_.RunUntil(4305ms);
  EXPECT_THAT(Words(0), ElementsAre("close"));
  EXPECT_THAT(Words(1), ElementsAre("close"));
}

TEST_F(EngineTest, NobodyAnswersAKnockWhereTheProcessHasDied) {
  Connect();
  Lose(1, 1);
  Send(1);
  engine_.Kill(1);
  engine_.RunUntil(4s);
  Lose(0, 0);
  engine_.RunUntil(5s);
  EXPECT_THAT(Words(0), IsEmpty());
}

TEST_F(EngineTest, WithoutAcknowledgementsOnlyAWindowGetsThrough) {
  Connect();
  Lose(0, 1);
  for (uint64_t id = 0; id < 30; ++id) Send(id);
  engine_.RunUntil(3s);
  EXPECT_EQ(logs_[1].size(), 10);
  Lose(0, 0);
  engine_.RunUntil(5s);
  EXPECT_EQ(logs_[1].size(), 30);
}

TEST_F(EngineTest, ARestartBehindACutIsFoundOutByTheNextPacket) {
  Connect();
  Lose(1, 1);
  engine_.Kill(1);
  engine_.Start(1);
  engine_.RunUntil(1100ms);
  Lose(0, 0);
  Send(1);
  engine_.RunUntil(1202ms);
  EXPECT_THAT(Words(0), ElementsAre("close"));
  EXPECT_THAT(Words(1), IsEmpty());
}

TEST_F(EngineTest, LossDelaysButKeepsTheOrder) {
  Connect();
  Lose(0.1, 0.1);
  std::vector<std::string> sent;
  for (int id = 0; id < 200; ++id) {
    Send(id);
    sent.push_back(std::to_string(id));
    engine_.RunUntil(engine_.now() + 1ms);
  }
  engine_.RunUntil(60s);
  ASSERT_EQ(Words(1), sent);
  EXPECT_GT(logs_[1].back().at, 1300ms);
}

TEST_F(EngineTest, InputThatWaitedOutAPauseComesBeforeTheAlarm) {
  Connect();
  engine_.Call(1,
               [this](Time now) { static_cast<Listener*>(engine_.machine(1).role())->WakeAt(now + 10ms); });
  engine_.RunUntil(1001ms);
  engine_.Pause(1);
  Send(1);
  engine_.RunUntil(3s);
  EXPECT_THAT(Words(1), IsEmpty());
  engine_.Resume(1);
  engine_.RunUntil(3001ms);
  EXPECT_THAT(Words(1), ElementsAre("1", "wake"));
}

TEST(Machine, ClocksDifferAndDrift) {
  Engine engine(1);
  const Machine& fast = engine.machine(engine.Add({.drift = 0.001}));
  const Machine& other = engine.machine(engine.Add({}));
  EXPECT_NE(fast.ToLocal(0s), other.ToLocal(0s));
  EXPECT_THAT(fast.ToLocal(100s) - fast.ToLocal(0s), AllOf(Ge(100'095ms), Le(100'105ms)));
  EXPECT_LE(std::chrono::abs(fast.ToTrue(fast.ToLocal(100s)) - 100s), 1us);
}

}  // namespace
}  // namespace tariff::lab::sim
