// Nodes that have a valid key, and lie. A simulated host's key is good for its class in its region.
#include <gtest/gtest-spi.h>

#include <deque>

#include "failures/liar.h"
#include "failures/trial.h"

namespace tariff::lab {
namespace {

constexpr std::string_view kTwoClasses = "regions.east = { hosts = { gen2 = 2, gen3 = 1 }, rate = 100 }";

class StolenHostKey : public testing::Test {
 protected:
  // The one host of gen3 lies. Those of gen2 are kept away, unless they are `present`.
  Trial& Play(const Edit& lie, bool present) {
    sim::Options options;
    options.parts.host = [=, this](HostConfig config, Network& network, Ranker& ranker, Lanes& lanes,
                                   Ledger* ledger) {
      const bool lies = config.hardware == "gen3";
      if (!lies && !present) config.number += 100;
      return MakeHost(std::move(config), lies ? liars_.emplace_back(network, lie) : network, ranker, lanes,
                      ledger);
    };
    trial_.emplace(Script(5s, kTwoClasses), options);
    trial_->Finish();
    return *trial_;
  }

  std::deque<Liar> liars_;
  std::optional<Trial> trial_;
};

TEST_F(StolenHostKey, GetsNoRequestsUnderAnotherHostsName) {
  int sent = 0;
  Trial& trial = Play(
      [&](wire::Message& message) {
        sent += message.has_reply() ? 1 : 0;
        if (!message.has_hello()) return;
        message.mutable_hello()->set_name("east/gen2/0");
        message.mutable_hello()->set_hardware("gen2");
      },
      /*present=*/false);
  EXPECT_EQ(sent, 0);
  EXPECT_EQ(trial.Metric(trial.Find(Kind::kHost, 2), "tariff_version"), 0);
}

TEST_F(StolenHostKey, CannotSignAnAnswerWithAnotherHostsName) {
  Trial& trial = Play(
      [](wire::Message& message) {
        if (message.reply().has_answer()) message.mutable_reply()->mutable_answer()->set_host("east/gen2/0");
      },
      /*present=*/true);
  EXPECT_GT(trial.Answers(trial.Find(Kind::kHost, 2), 0s, 5s), 50);
  EXPECT_EQ(trial.Figure("answers_not_covered_by_grants"), 0);
}

class Forger final : public Liar {
 public:
  static constexpr uint64_t kVersion = 1'000'000;

  explicit Forger(Network& network) : Liar(network, [](wire::Message& /*message*/) {}) {}
  void SendState(LinkId link, const SnapshotPtr& snapshot) override {
    wire::State state = snapshot->state();
    if (state.slice()) state.set_version(kVersion);
    Liar::SendState(link, Snapshot::Make(std::move(state)).value());
  }
};

TEST(KnownBug, AStolenRouterKeyGivesHostsAVersionThatWasNeverStored) {
  std::deque<Forger> forgers;
  sim::Options options;
  options.parts.matcher = [&](MatcherConfig config, Network& network) {
    return MakeMatcher(std::move(config), forgers.emplace_back(network));
  };
  Trial trial(Script(3s, kOneRegion), options);
  trial.Finish();
  const double version = trial.Metric(trial.Find(Kind::kHost), "tariff_version");
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(version, Forger::kVersion), "version");
}

}  // namespace
}  // namespace tariff::lab
