// Callers without the client library, which have one gateway and never ask again.
#include <array>

#include "failures/ward.h"
#include "lab/sim/idle_role.h"
#include "lab/traffic.h"

namespace tariff::lab {
namespace {

class PlainCaller : public ::testing::Test {
 protected:
  struct Process final : sim::IdleRole {
    void OnMessage(Time /*now*/, LinkId /*link*/, wire::Message&& message) override {
      responses.push_back(message.response());
    }
    std::vector<v1::RankResponse> responses;
  };

  explicit PlainCaller(std::string_view fleet = kThreeRegions, sim::Options options = {})
      : trial_(Script(6s, fleet), std::move(options)) {
    const Layout& layout = trial_.run().fleet().layout();
    machine_ = trial_.run().fleet().AddBeside(
        layout.users[kEast], {.noisy = false, .boot = [this](sim::Machine&) { return process_; }});
    trial_.engine().Start(machine_);
    trial_.engine().Call(machine_, [&](Time) { link_ = network().Dial(layout.nodes[gateway_].address); });
    trial_.run().RunUntil(1s);
  }

  Network& network() { return trial_.engine().machine(machine_).network(); }
  void AskEachMillisecond(Duration until) {
    for (; trial_.run().now() < until; trial_.run().RunUntil(trial_.run().now() + 1ms)) {
      trial_.engine().Call(machine_, [this](Time) {
        wire::Message message;
        *message.mutable_call() = ToRankRequest(trial_.run().scenario(), {.id = ++asked_, .value = 1});
        network().Send(link_, std::move(message));
      });
    }
  }

  Trial trial_;
  NodeId gateway_ = trial_.Find(Kind::kGateway);
  std::shared_ptr<Process> process_ = std::make_shared<Process>();
  sim::MachineId machine_ = 0;
  LinkId link_{};
  uint64_t asked_ = 0;
};

TEST_F(PlainCaller, IsAnsweredByAGatewayThatWakesWithAllItsLinksClosed) {
  trial_.engine().Pause(gateway_);
  trial_.run().RunUntil(3990ms);
  AskEachMillisecond(4s);
  trial_.engine().Resume(gateway_);
  AskEachMillisecond(4020ms);
  trial_.run().RunUntil(4180ms);
  EXPECT_THAT(process_->responses,
              ::testing::AllOf(::testing::SizeIs(30),
                               ::testing::Each(::testing::Property(&v1::RankResponse::has_answer, true))));
}

TEST_F(PlainCaller, IsRefusedInTimeWhenAllCellsGoAndAtOnceWhenTheyStayAway) {
  for (const NodeId matcher : trial_.run().fleet().layout().Find(Kind::kMatcher))
    trial_.engine().Kill(matcher);
  trial_.run().RunUntil(1100ms);
  AskEachMillisecond(1101ms);
  trial_.run().RunUntil(1280ms);
  EXPECT_EQ(process_->responses.size(), 1);
  trial_.run().RunUntil(3s);
  AskEachMillisecond(3001ms);
  ASSERT_EQ(process_->responses.size(), 2);
  for (const v1::RankResponse& response : process_->responses)
    EXPECT_EQ(response.refusal().reason(), v1::Refusal::NO_HOST);
}

struct SixPatients {
  std::array<std::unique_ptr<Patient>, 6> patients;
};

class OnlyCellsCallers : public SixPatients, public PlainCaller {
 protected:
  OnlyCellsCallers() : PlainCaller(kOneRegion, Ward(patients)) {}
};

// As when the rankers' one process collects its garbage.
TEST_F(OnlyCellsCallers, LoseNothingWhenEveryRankerStandsStillForThreePatiences) {
  for (const auto& patient : patients) patient->ailment = Ailment::kHangs;
  AskEachMillisecond(1020ms);
  trial_.run().RunUntil(1090ms);
  for (int number = 0; number < std::ssize(patients); ++number)
    trial_.engine().Call(trial_.Find(Kind::kHost, number),
                         [this, number](Time now) { patients[number]->Heal(now); });
  trial_.run().Finish();
  EXPECT_THAT(process_->responses,
              ::testing::AllOf(::testing::SizeIs(20),
                               ::testing::Each(::testing::Property(&v1::RankResponse::has_answer, true))));
  EXPECT_EQ(trial_.Unanswered(), 0);
}

}  // namespace
}  // namespace tariff::lab
