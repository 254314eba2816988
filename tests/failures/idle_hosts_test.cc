// No baseline is refused while hosts that a gateway could reach are idle.
#include "failures/reshaping.h"
#include "tariff/mesh/mesh_role.h"

namespace tariff::lab {
namespace {

// Twelve cells, and two gateways that each start with six.
Scenario TwelveCells(int rate) {
  return Script(14s,
                "cell_hosts = 1\nmin_entry_routers = 2\nregions.east = { hosts = { gen2 = 12 }, rate = " +
                    std::to_string(rate) + " }");
}

void Tighten(wire::Policy& policy) { policy.set_host_budget(0.3); }

void CutCallersFromSecondGateway(Reshaping& trial) {
  const Layout& layout = trial.run().fleet().layout();
  ASSERT_EQ(layout.Find(Kind::kGateway).size(), 2);
  const NodeId gateway = trial.Find(Kind::kGateway, 1);
  trial.engine().paths().SetLoss([gateway, &layout](sim::MachineId from, sim::MachineId to) {
    const auto is_caller = [&](sim::MachineId id) {
      return id >= layout.size() || !layout.nodes[id].IsProcess();
    };
    return (from == gateway && is_caller(to)) || (to == gateway && is_caller(from)) ? 1.0 : 0.0;
  });
}

TEST(IdleHosts, AGatewayWithAllTheCallersUsesTheOtherGatewaysCells) {
  Reshaping trial(TwelveCells(800), WithFirstPolicy(Tighten));
  trial.Until(4s);
  CutCallersFromSecondGateway(trial);
  trial.run().Finish();
  EXPECT_EQ(trial.Unanswered(2s, 4s), 0);
  EXPECT_EQ(trial.Unanswered(5s), 0);
}

// The extra beats stand in for the probes that overloaded hosts set off. A standby would pass plans on too.
TEST(IdleHosts, GetPlansThoughTheirLinksAreNeverQuiet) {
  Trial trial(Script(12s, R"(
      products.feed = { salt = 1 }
      products.idle = { salt = 2 }
      surfaces.home = { product = "feed", share = 1, value_median = 1, value_sigma = 0.9 }
      classes.busy = { lanes = 1, speed = { light = 1, medium = 1, large = 1, rerank = 1 }, products = ["feed"] }
      classes.idle = { lanes = 1, speed = { light = 1, medium = 1, large = 1, rerank = 1 }, products = ["idle"] }
      regions.east = { hosts = { busy = 3, idle = 2 }, rate = [[2, 20], [12, 700]] })"));
  trial.run().RunUntil(2s);
  const NodeId matcher = trial.WorkingMatcher();
  for (const NodeId other : trial.run().fleet().layout().Find(Kind::kMatcher)) {
    if (other != matcher) trial.engine().Kill(other);
  }
  auto& role = dynamic_cast<MeshRole&>(*trial.run().fleet().role(matcher));
  while (trial.run().now() < 11s) {
    trial.run().RunUntil(trial.run().now() + 100ms);
    for (Peer* host : role.peers()) {
      if (!host->Is(wire::Hello::HOST)) continue;
      role.SendBeat(trial.engine().machine(matcher).ToLocal(trial.engine().now()), *host, /*urgent=*/true);
    }
    const wire::FleetStatus status = trial.Status();
    for (const auto& laggard : status.laggards()) ASSERT_TRUE(laggard.silent()) << laggard.name();
  }
}

TEST(IdleHosts, DrainingAllOfAGatewaysCellsRefusesNothing) {
  for (const bool by_host : {false, true}) {
    Reshaping trial(TwelveCells(200));
    CutCallersFromSecondGateway(trial);
    trial.Until(6s);
    trial.Edit([&](wire::Policy& policy) {
      for (int cell = 0; cell < 12; ++cell) {
        // So few hosts all meet at one matcher.
        if (policy.drained_size() == 7) break;
        if (trial.Answers(trial.cell(cell).hosts[0], 4s, 5s) == 0) continue;
        policy.add_drained(by_host ? HostName("east", "gen2", cell) : trial.cell(cell).name);
      }
      ASSERT_THAT(policy.drained_size(), ::testing::AllOf(::testing::Ge(6), ::testing::Le(7)));
    });
    trial.run().Finish();
    EXPECT_EQ(trial.Unanswered(3s), 0);
  }
}

// Each matcher keeps some of the hosts.
TEST(IdleHosts, ThoseThatOnlyTheStandbyReachesGetWork) {
  for (const size_t behind_standby : {3, 2}) {
    Reshaping trial(Script(14s, "regions.east = { hosts = { gen2 = 6 }, rate = 560 }"),
                    WithFirstPolicy(Tighten));
    trial.Until(4s);
    const Cell& cell = trial.cell(0);
    std::set<sim::MachineId> rack(cell.hosts.begin(),
                                  cell.hosts.begin() + static_cast<ptrdiff_t>(behind_standby));
    rack.insert(cell.matchers[1]);
    std::set<sim::MachineId> all(cell.hosts.begin(), cell.hosts.end());
    all.insert(cell.matchers.begin(), cell.matchers.end());
    trial.engine().paths().SetLoss([=](sim::MachineId from, sim::MachineId to) {
      return all.contains(from) && all.contains(to) && rack.contains(from) != rack.contains(to) ? 1.0 : 0.0;
    });
    trial.run().Finish();
    EXPECT_EQ(trial.Unanswered(2s, 4s), 0);
    EXPECT_EQ(trial.Unanswered(7s), 0);
    EXPECT_GT(trial.Lanes(8s, 14s), 0.9 * 6 * 0.3);
  }
}

}  // namespace
}  // namespace tariff::lab
