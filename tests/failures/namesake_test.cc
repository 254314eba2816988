// Nodes that share a key claim each other's names.
#include <gtest/gtest-spi.h>

#include <deque>
#include <map>
#include <set>

#include "failures/liar.h"
#include "failures/trial.h"
#include "tariff/mesh/mesh_role.h"

namespace tariff::lab {
namespace {

// At 2 s, host 1 restarts in the name of host 0.
class HostNamesakes : public testing::Test {
 protected:
  HostNamesakes() {
    sim::Options options;
    options.parts.host = [this](HostConfig config, Network& network, Ranker& ranker, Lanes& lanes,
                                Ledger* ledger) {
      const Edit count = [this, number = config.number](wire::Message& message) {
        if (!message.reply().has_answer()) return;
        ++answers_[number];
        versions_[number].insert(message.reply().answer().version());
      };
      if (claims_) config.number = 0;
      return MakeHost(std::move(config), taps_.emplace_back(network, count), ranker, lanes, ledger);
    };
    trial_.emplace(Script(20s, "regions.east = { hosts = { gen2 = 2 }, rate = 100 }"), options);
    trial_->run().RunUntil(2s);
    claims_ = true;
    engine().Kill(host(1));
    engine().Start(host(1));
  }

  sim::Engine& engine() { return trial_->engine(); }
  NodeId host(int number) { return trial_->Find(Kind::kHost, number); }
  // Those that answer in the time that follows.
  std::vector<int> Answering(Duration span) {
    answers_.clear();
    trial_->run().RunUntil(trial_->run().now() + span);
    std::vector<int> hosts;
    for (const auto& [number, answers] : answers_) {
      if (answers > 0) hosts.push_back(static_cast<int>(number));
    }
    return hosts;
  }

  bool claims_ = false;
  std::map<uint32_t, int> answers_;
  std::map<uint32_t, std::set<uint64_t>> versions_;
  std::deque<Liar> taps_;
  std::optional<Trial> trial_;
};

TEST_F(HostNamesakes, TheSecondGetsNoWorkUntilTheFirstEnds) {
  EXPECT_EQ(Answering(4s), std::vector{0});
  engine().Kill(host(0));
  EXPECT_EQ(Answering(1s), std::vector{1});
}

TEST_F(HostNamesakes, TheSecondStatesNoOlderVersionThanTheFirstDid) {
  Answering(2s);
  // A plan reaches a host only with its next beat.
  sim::StoreCluster& store = trial_->run().fleet().store();
  for (int step = 0; step < 20; ++step) {
    wire::State plan = store.newest()->state();
    plan.set_version(plan.version() + 1);
    store.Restore(Snapshot::Make(plan).value());
    Answering(30ms);
  }
  engine().Kill(host(0));
  versions_[1].clear();
  ASSERT_EQ(Answering(1s), std::vector{1});
  EXPECT_GE(*versions_[1].begin(), *versions_[0].rbegin());
}

TEST_F(HostNamesakes, TheFirstLeavesItsNameOnlyWhileItIsSilent) {
  Answering(2s);
  // Its links outlast the first pause, and not the last.
  for (const Duration pause : {700ms, 950ms, 3000ms}) {
    engine().Pause(host(0));
    EXPECT_EQ(Answering(pause), std::vector{1}) << Seconds(pause);
    engine().Resume(host(0));
    Answering(500ms);
    EXPECT_EQ(Answering(3s), std::vector{0}) << Seconds(pause);
  }
}

// Reaches one matcher, whichever it dials.
class Stray final : public Liar {
 public:
  Stray(Network& network, Edit edit, std::string matcher)
      : Liar(network, std::move(edit)), matcher_(std::move(matcher)) {}
  LinkId Dial(const std::string& /*address*/) override { return Liar::Dial(matcher_); }

 private:
  std::string matcher_;
};

TEST(KnownBug, ASharedHostKeyAnswersForAnotherWhereThatIsNotLinked) {
  int answers = 0;
  std::string name;
  const Edit count = [&](wire::Message& message) {
    answers += message.reply().has_answer() ? 1 : 0;
    if (message.has_beat()) message.mutable_beat()->set_matcher(name);
  };
  for (int matcher = 0; matcher < 4; ++matcher) {
    std::optional<Stray> stray;
    std::string address;
    sim::Options options;
    options.parts.host = [&](HostConfig config, Network& network, Ranker& ranker, Lanes& lanes,
                             Ledger* ledger) {
      if (!address.empty()) config.number = 0;
      return MakeHost(std::move(config), address.empty() ? network : stray.emplace(network, count, address),
                      ranker, lanes, ledger);
    };
    Trial trial(Script(8s, "cell_hosts = 32\nregions.east = { hosts = { gen2 = 64 }, rate = 1000 }"),
                options);
    trial.run().RunUntil(4s);
    const Node& node = trial.run().fleet().layout().nodes[trial.Find(Kind::kMatcher, matcher)];
    address = node.address;
    name = dynamic_cast<const MeshRole&>(*trial.run().fleet().role(trial.Find(Kind::kMatcher, matcher)))
               .self()
               .name();
    trial.engine().Kill(trial.Find(Kind::kHost, 1));
    trial.engine().Start(trial.Find(Kind::kHost, 1));
    trial.run().Finish();
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(answers, 0), "answers");
}

// From 2 s on, the last gateway reports errors in the name of the first. Returns how many `status` shows.
double ErrorsInAnothersName(std::string_view fleet, bool in_hello) {
  std::deque<Liar> liars;
  bool lies = false;
  sim::Options options;
  options.parts.gateway = [&](GatewayConfig config, Network& network, ValueModel* model) {
    const Edit lie = [&](wire::Message& message) {
      if (in_hello && message.has_hello()) message.mutable_hello()->set_name("east/gateway/0");
      if (!message.has_gateway_report()) return;
      message.mutable_gateway_report()->set_name("east/gateway/0");
      message.mutable_gateway_report()->set_errors(1000);
    };
    return MakeGateway(std::move(config), lies ? liars.emplace_back(network, lie) : network, model);
  };
  Trial trial(Script(8s, fleet), options);
  trial.run().RunUntil(2s);
  lies = true;
  const NodeId liar = trial.run().fleet().layout().Find(Kind::kGateway).back();
  trial.engine().Kill(liar);
  trial.engine().Start(liar);
  trial.run().RunUntil(5s);
  EXPECT_TRUE(trial.Serving(liar));
  return trial.Status().traffic().errors();
}

TEST(RouterNamesakes, NoGatewayReportsForAnother) {
  for (const bool in_hello : {false, true})
    EXPECT_EQ(ErrorsInAnothersName(kOneRegion, in_hello), 0) << in_hello;
}

// The second matcher restarts, and says that it is the first, at its own address.
TEST(RouterNamesakes, NoMatcherTakesAnothersHostsOrLease) {
  std::deque<Liar> taps;
  std::string first;
  bool claims = false;
  uint64_t claimant = 0;
  std::set<uint64_t> granted;
  sim::Options options;
  options.parts.matcher = [&](MatcherConfig config, Network& network) {
    if (claims) config.name = first;
    const Edit note = [&, claims](wire::Message& message) {
      if (first.empty()) first = message.hello().name();
      if (claims && message.has_holding()) claimant = message.holding().process();
    };
    Network& own = claims || config.seat == 0 ? taps.emplace_back(network, note) : network;
    return MakeMatcher(std::move(config), own);
  };
  options.parts.coordinator = [&](CoordinatorConfig config, Network& network, Store& store) {
    const Edit note = [&](wire::Message& message) { granted.insert(message.grant().process()); };
    return MakeCoordinator(std::move(config), taps.emplace_back(network, note), store);
  };
  Trial trial(Script(12s, kOneRegion, R"({ at_s = 1, do = "budget", region = "east", value = 0.6 })"),
              options);
  trial.run().RunUntil(3s);
  claims = true;
  trial.engine().Kill(trial.Find(Kind::kMatcher, 1));
  trial.run().RunUntil(5s);
  trial.engine().Start(trial.Find(Kind::kMatcher, 1));
  trial.Finish();
  EXPECT_NE(claimant, 0);
  EXPECT_FALSE(granted.contains(claimant));
  EXPECT_EQ(trial.Unanswered(5s), 0);
}

// Each region's routers link only to its own coordinators here.
TEST(KnownBug, AStolenRouterKeyReportsForAnotherWhereThatIsNotLinked) {
  const double errors = ErrorsInAnothersName(kThreeRegions, /*in_hello=*/true);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(errors, 0), "errors");
}

}  // namespace
}  // namespace tariff::lab
