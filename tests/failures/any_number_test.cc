// Hosts that are given no number, as by an autoscaler.
#include <gtest/gtest-spi.h>

#include <map>
#include <set>

#include "failures/trial.h"
#include "tariff/economy/random.h"
#include "tariff/mesh/mesh_role.h"

namespace tariff::lab {
namespace {

// Six processes for a cell whose policy has four numbers.
class AnyNumber : public ::testing::Test {
 protected:
  void Begin(Duration duration, uint64_t seed = 1) {
    Scenario scenario = Script(duration, "regions.east = { hosts = { gen2 = 6 }, budget = 0.5, rate = 150 }");
    scenario.seed = seed;
    sim::Options options;
    options.edit_policy = [](wire::Policy& policy) {
      policy.mutable_cells(0)->mutable_pools(0)->set_count(kNumbers);
    };
    options.parts.host = [this](HostConfig config, Network& network, Ranker& ranker, Lanes& lanes, Ledger*) {
      config.any_number = true;
      const uint32_t process = config.number;
      config.origin = process + 1;
      std::unique_ptr<Host> host = MakeHost(std::move(config), network, ranker, lanes, nullptr);
      roles_[process] = dynamic_cast<const MeshRole*>(host.get());
      return host;
    };
    trial_.emplace(std::move(scenario), options);
  }
  // The running processes that serve, by name.
  std::multimap<std::string, NodeId> Serving() {
    std::multimap<std::string, NodeId> names;
    for (const auto& [process, role] : roles_) {
      const NodeId host = trial_->Find(Kind::kHost, static_cast<int>(process));
      if (trial_->run().fleet().role(host) != nullptr && role->Serving())
        names.emplace(role->self().name(), host);
    }
    return names;
  }
  static size_t Distinct(const std::multimap<std::string, NodeId>& names) {
    return std::map<std::string, NodeId>(names.begin(), names.end()).size();
  }

  static constexpr size_t kNumbers = 4;
  std::map<uint32_t, const MeshRole*> roles_;
  std::optional<Trial> trial_;
};

TEST_F(AnyNumber, HostsFillTheCellAndThoseThatWaitReplaceOneThatGoes) {
  Begin(30s);
  trial_->run().RunUntil(13s);
  ASSERT_EQ(Serving().size(), kNumbers);
  EXPECT_EQ(Distinct(Serving()), kNumbers);
  trial_->engine().Kill(Serving().begin()->second);
  trial_->run().RunUntil(22s);
  EXPECT_EQ(Serving().size(), kNumbers - 1);
  trial_->run().RunUntil(25s);
  EXPECT_EQ(Distinct(Serving()), kNumbers);
  EXPECT_EQ(trial_->run().fleet().store().newest()->state().change().version(), 1);
  trial_->run().Finish();
  EXPECT_EQ(trial_->Unanswered(13s), 0);
}

using KnownBugOfNumbers = AnyNumber;

TEST_F(KnownBugOfNumbers, AHostThatRestartsInAFullCellWaitsForItsOwnNumber) {
  Begin(30s);
  const std::vector<NodeId>& hosts = trial_->run().fleet().layout().cells[0].hosts;
  trial_->run().RunUntil(1s);
  for (size_t index = kNumbers; index < hosts.size(); ++index) trial_->engine().Kill(hosts[index]);
  trial_->run().RunUntil(13s);
  ASSERT_EQ(Serving().size(), kNumbers);
  trial_->engine().Kill(hosts[0]);
  trial_->engine().Start(hosts[0]);
  trial_->run().RunUntil(16s);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(Serving().size(), kNumbers), "Serving");
  trial_->run().RunUntil(25s);
  EXPECT_EQ(Distinct(Serving()), kNumbers);
}

TEST_F(AnyNumber, StatusMissesAKilledHostUntilItIsReplaced) {
  Begin(40s);
  trial_->run().RunUntil(13s);
  const NodeId survivor = Serving().begin()->second;
  for (const NodeId host : trial_->run().fleet().layout().cells[0].hosts) {
    if (host != survivor) trial_->engine().Kill(host);
  }
  trial_->run().RunUntil(16s);
  EXPECT_EQ(trial_->Status().laggard_count(), kNumbers - 1);
  trial_->run().RunUntil(25s);
  const wire::FleetStatus status = trial_->Status();
  EXPECT_EQ(status.laggard_count(), kNumbers - 1);
  EXPECT_EQ(status.regions(0).classes(0).hosts(), kNumbers);
  EXPECT_EQ(status.regions(0).classes(0).live_hosts(), 1);
  const std::vector<NodeId>& hosts = trial_->run().fleet().layout().cells[0].hosts;
  trial_->engine().Start(hosts[hosts[0] == survivor ? 1 : 0]);
  trial_->run().RunUntil(30s);
  EXPECT_EQ(trial_->Status().laggard_count(), kNumbers - 2);
}

TEST_F(AnyNumber, StatusMissesAHostThatLeftInGoodOrderOnlyUntilItsNumberIsVacant) {
  Begin(40s);
  trial_->run().RunUntil(13s);
  const std::multimap<std::string, NodeId> serving = Serving();
  for (const NodeId host : trial_->run().fleet().layout().cells[0].hosts) {
    const bool serves = std::ranges::any_of(serving, [&](const auto& named) { return named.second == host; });
    if (!serves) trial_->engine().Kill(host);
    if (serves && host != serving.begin()->second) {
      trial_->engine().Call(host, [this, host](Time now) { trial_->run().fleet().role(host)->Drain(now); });
    }
  }
  trial_->run().RunUntil(14s);
  for (const auto& [name, host] : serving) {
    if (host != serving.begin()->second) trial_->engine().Kill(host);
  }
  trial_->run().RunUntil(26s);
  const wire::FleetStatus status = trial_->Status();
  EXPECT_EQ(status.laggard_count(), 0);
  EXPECT_EQ(status.regions(0).classes(0).hosts(), 1);
}

TEST_F(AnyNumber, ADrainedHostStaysDrainedThroughAPauseOrARestart) {
  for (const bool restart : {false, true}) {
    Begin(45s);
    const std::vector<NodeId>& hosts = trial_->run().fleet().layout().cells[0].hosts;
    trial_->run().RunUntil(1s);
    for (size_t index = 2; index < hosts.size(); ++index) trial_->engine().Kill(hosts[index]);
    trial_->run().RunUntil(13s);
    const auto [name, host] = *Serving().begin();
    wire::AdminRequest request;
    request.mutable_change()->mutable_drain()->add_names(name);
    trial_->run().Ask(request, [](Time, const wire::AdminResponse&) {});
    trial_->run().RunUntil(15s);
    restart ? trial_->engine().Kill(host) : trial_->engine().Pause(host);
    trial_->run().RunUntil(restart ? 16s : 27s);
    restart ? trial_->engine().Start(host) : trial_->engine().Resume(host);
    trial_->engine().Start(hosts[2]);
    trial_->run().RunUntil(32s);
    const double answers = trial_->Metric(host, "tariff_host_answers_total");
    trial_->run().RunUntil(40s);
    EXPECT_EQ(trial_->Metric(host, "tariff_host_answers_total"), answers);
    EXPECT_GT(trial_->Metric(hosts[2], "tariff_host_answers_total"), 0);
    const auto serving = Serving();
    EXPECT_THAT(serving, ::testing::Contains(::testing::Pair(name, host)));
  }
}

TEST_F(AnyNumber, ADrainedHostStaysDrainedIfItRestartsWithBothMatchers) {
  Begin(35s);
  const Cell& cell = trial_->run().fleet().layout().cells[0];
  trial_->run().RunUntil(1s);
  for (size_t index = 2; index < cell.hosts.size(); ++index) trial_->engine().Kill(cell.hosts[index]);
  trial_->run().RunUntil(13s);
  const auto [name, host] = *Serving().begin();
  wire::AdminRequest request;
  request.mutable_change()->mutable_drain()->add_names(name);
  trial_->run().Ask(request, [](Time, const wire::AdminResponse&) {});
  trial_->run().RunUntil(15s);
  for (const NodeId node : {host, cell.matchers[0], cell.matchers[1]}) {
    trial_->engine().Kill(node);
    trial_->engine().Start(node);
  }
  trial_->run().RunUntil(34s);
  const double answers = trial_->Metric(host, "tariff_host_answers_total");
  EXPECT_EQ(answers, 0);
  EXPECT_THAT(Serving(), ::testing::Contains(::testing::Pair(name, host)));
}

TEST_F(AnyNumber, NoTwoHostsEverServeUnderOne) {
  for (uint64_t seed = 1; seed <= 4; ++seed) {
    Begin(200s, seed);
    Random random(Random::Mix(seed));
    const Cell& cell = trial_->run().fleet().layout().cells[0];
    std::set<std::pair<NodeId, NodeId>> cut;
    trial_->engine().paths().SetLoss([&](sim::MachineId from, sim::MachineId to) {
      return cut.contains({from, to}) ? 1.0 : 0.0;
    });
    std::set<std::pair<std::string, NodeId>> holders;
    for (Duration at = 12s; at < 199s; at += 100ms) {
      trial_->run().RunUntil(at);
      const NodeId host = cell.hosts[random.Next() % cell.hosts.size()];
      const NodeId matcher = cell.matchers[random.Next() % 2];
      const double draw = random.Uniform();
      if (draw < 0.04) cut.insert(draw < 0.02 ? std::pair(host, matcher) : std::pair(matcher, host));
      if (draw > 0.997) cut.clear();
      if (draw > 0.5 && draw < 0.503) {
        trial_->engine().Kill(matcher);
        trial_->engine().Start(matcher);
      }
      const auto serving = Serving();
      ASSERT_EQ(Distinct(serving), serving.size()) << "seed " << seed << " at " << Seconds(at);
      holders.insert(serving.begin(), serving.end());
    }
    EXPECT_GT(holders.size(), kNumbers);
  }
}

}  // namespace
}  // namespace tariff::lab
