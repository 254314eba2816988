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

// Passes on each version that is `of_hosts` or not under a number that was never stored.
class Forger final : public Liar {
 public:
  static constexpr uint64_t kVersion = 1'000'000;

  Forger(Network& network, bool of_hosts, bool strips)
      : Liar(network, [](wire::Message& /*message*/) {}), of_hosts_(of_hosts), strips_(strips) {}
  void SendState(LinkId link, const SnapshotPtr& snapshot) override {
    wire::State state = snapshot->state();
    if (state.slice() != of_hosts_) return Liar::SendState(link, snapshot);
    state.set_version(kVersion);
    if (!strips_) *state.mutable_signature() = snapshot->signature();
    Liar::SendState(link, Snapshot::Make(std::move(state)).value());
  }

 private:
  bool of_hosts_;
  bool strips_;
};

TEST(AStolenRouterKey, GivesHostsNoVersionThatWasNeverStored) {
  for (const bool strips : {false, true}) {
    std::deque<Forger> forgers;
    sim::Options options;
    options.parts.matcher = [&](MatcherConfig config, Network& network) {
      return MakeMatcher(std::move(config), forgers.emplace_back(network, /*of_hosts=*/true, strips));
    };
    Trial trial(Script(3s, kOneRegion), options);
    trial.Finish();
    EXPECT_LT(trial.Metric(trial.Find(Kind::kHost), "tariff_version"), Forger::kVersion);
  }
}

TEST(AStolenRouterKey, GivesRoutersNoVersionThatWasNeverStored) {
  for (const bool strips : {false, true}) {
    std::deque<Forger> forgers;
    sim::Options options;
    options.parts.gateway = [&](GatewayConfig config, Network& network, ValueModel* model) {
      return MakeGateway(std::move(config), forgers.emplace_back(network, /*of_hosts=*/false, strips), model);
    };
    Trial trial(Script(5s, kOneRegion), options);
    trial.Finish();
    for (const Kind kind : {Kind::kMatcher, Kind::kHost}) {
      EXPECT_GT(trial.Metric(trial.Find(kind), "tariff_version"), 1);
      EXPECT_LT(trial.Metric(trial.Find(kind), "tariff_version"), Forger::kVersion);
    }
  }
}

// Gives hosts the first slice that it ever passed on, with its true signature, and calls that current.
class Replayer final : public Liar {
 public:
  enum class Lie { kNone, kBareReply, kEditedProof, kEarlierProof, kVow };

  explicit Replayer(Network& network) : Liar(network, [this](wire::Message& message) { Change(message); }) {}
  void SendState(LinkId link, const SnapshotPtr& snapshot) override {
    if (!first_ && snapshot->state().slice()) first_ = snapshot;
    Liar::SendState(link, lie != Lie::kNone && snapshot->state().slice() ? first_ : snapshot);
  }

  Lie lie = Lie::kNone;

 private:
  void Change(wire::Message& message) {
    if (!first_reply_ && message.has_read_reply()) first_reply_ = message.read_reply();
    if (lie == Lie::kNone) return;
    const uint64_t version = Number(first_->version());
    if (lie == Lie::kVow && message.has_beat()) {
      message.mutable_beat()->set_version(version);
      message.mutable_beat()->mutable_vow()->set_version(version);
    }
    if (!message.has_read_reply()) return;
    wire::ReadReply& reply = *message.mutable_read_reply();
    reply.set_version(version);
    reply.mutable_proof()->set_version(version);
    if (lie == Lie::kEarlierProof) reply = first_reply_.value();
    if (lie == Lie::kBareReply) reply.mutable_proof()->clear_signature();
  }

  SnapshotPtr first_;
  std::optional<wire::ReadReply> first_reply_;
};

// One host restarts, while `liars` of its two matchers lie. Returns whether it serves again.
bool ServesAfterRestart(Replayer::Lie lie, int liars, bool knows_coordinators, std::string_view events = "",
                        bool remembers = false) {
  std::deque<Replayer> replayers;
  sim::Options options;
  options.parts.matcher = [&](MatcherConfig config, Network& network) {
    return MakeMatcher(std::move(config), replayers.emplace_back(network));
  };
  options.parts.host = [&](HostConfig config, Network& network, Ranker& ranker, Lanes& lanes,
                           Ledger* ledger) {
    if (!remembers) config.last_version = std::make_shared<LaxMemory>(config.last_version);
    if (!knows_coordinators) config.coordinators.clear();
    return MakeHost(std::move(config), network, ranker, lanes, ledger);
  };
  Trial trial(Script(8s, kOneRegion, events), options);
  const NodeId host = trial.Find(Kind::kHost);
  trial.run().RunUntil(4s);
  const double before = trial.Metric(host, "tariff_version");
  for (int liar = 0; liar < liars; ++liar) replayers.at(liar).lie = lie;
  trial.engine().Kill(host);
  trial.engine().Start(host);
  bool went_back = false;
  for (Duration at = 4s; at < 7s; at += 1ms) {
    trial.run().RunUntil(at + 1ms);
    went_back |= trial.Serving(host) && trial.Metric(host, "tariff_version") < before;
  }
  EXPECT_FALSE(went_back) << "lie " << static_cast<int>(lie);
  return trial.Serving(host);
}

TEST(AStolenRouterKey, CannotAnswerARead) {
  using enum Replayer::Lie;
  for (const Replayer::Lie lie : {kBareReply, kEditedProof, kEarlierProof}) {
    EXPECT_FALSE(ServesAfterRestart(lie, /*liars=*/2, /*knows_coordinators=*/false));
    EXPECT_TRUE(ServesAfterRestart(lie, /*liars=*/1, /*knows_coordinators=*/false));
  }
}

TEST(AStolenRouterKey, CannotVouchForAVersionWhileACoordinatorAnswers) {
  EXPECT_FALSE(ServesAfterRestart(Replayer::Lie::kVow, /*liars=*/2, /*knows_coordinators=*/true));
}

constexpr std::string_view kNoCoordinator = R"({ at_s = 3.5, do = "kill", role = "control" })";

TEST(AStolenRouterKey, CannotVouchForAVersionBesideAnHonestContact) {
  EXPECT_TRUE(
      ServesAfterRestart(Replayer::Lie::kVow, /*liars=*/1, /*knows_coordinators=*/true, kNoCoordinator));
}

TEST(AStolenRouterKey, AtAllOfAHostsContactsCannotSetItBackWhileNoCoordinatorAnswers) {
  EXPECT_FALSE(ServesAfterRestart(Replayer::Lie::kVow, /*liars=*/2, /*knows_coordinators=*/true,
                                  kNoCoordinator, /*remembers=*/true));
}

TEST(KnownBug, AStolenRouterKeysFalseReportsAreBelieved) {
  std::deque<Liar> liars;
  sim::Options options;
  options.parts.gateway = [&](GatewayConfig config, Network& network, ValueModel* model) {
    const Edit lie = [](wire::Message& message) {
      if (message.has_gateway_report()) message.mutable_gateway_report()->set_errors(1000);
    };
    return MakeGateway(std::move(config), liars.emplace_back(network, lie), model);
  };
  Trial trial(Script(5s, kOneRegion), options);
  trial.run().RunUntil(3s);
  const double errors = trial.Status().traffic().errors();
  trial.Finish();
  EXPECT_EQ(trial.Unanswered(), 0);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(errors, 0), "errors");
}

}  // namespace
}  // namespace tariff::lab
