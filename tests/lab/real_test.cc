#include <gmock/gmock.h>

#include <map>
#include <set>

#include "absl/strings/str_replace.h"
#include "lab/real/placement.h"
#include "lab/real/stall_meter.h"
#include "lab/small_scenario.h"

namespace tariff::lab {
namespace {

using namespace std::chrono_literals;
using ::testing::FieldsAre;
using ::testing::HasSubstr;

TEST(Placement, SpreadsTheWholeFleetEvenlyAndKeepsMatchersApart) {
  const Scenario scenario = PublicScenario("fennel");
  Layout layout(scenario);
  std::vector<Machine> machines(100);
  for (int m = 0; m < 100; ++m) machines[m] = {"192.0.2." + std::to_string(m), 8, m % 4};
  Placement placement = Place(scenario, layout, machines, 0);
  ASSERT_EQ(AssignPorts(kFirstPort, false, placement, layout), absl::OkStatus());

  std::map<int, int> hosts;
  for (const Cell& cell : layout.cells) {
    const int owner = placement.sites[cell.matchers[0]].machine;
    EXPECT_NE(owner, placement.sites[cell.matchers[1]].machine);
    EXPECT_EQ(machines[owner].region, cell.region);
    for (const NodeId host : cell.hosts) hosts[owner] += placement.sites[host].machine == owner ? 1 : 0;
  }
  std::map<int, int> loads;
  for (const LoadShare& load : placement.loads) ++loads[load.machine];
  for (int m = 0; m < 100; ++m) {
    EXPECT_EQ(hosts[m], 300);
    EXPECT_EQ(loads[m], 1);
  }
}

TEST(Placement, KeepsCellsOfUnequalSizeWithTheirOwners) {
  Scenario scenario = PublicScenario("fennel");
  scenario.cell_hosts = 114;
  const Layout layout(scenario);
  std::vector<Machine> machines(132);
  for (int m = 0; m < 132; ++m) machines[m] = {"192.0.2." + std::to_string(m), 8, m % 4};
  const Placement placement = Place(scenario, layout, machines, 0);

  std::vector<int> hosts(machines.size());
  for (const Cell& cell : layout.cells) {
    const int owner = placement.sites[cell.matchers[0]].machine;
    for (const NodeId host : cell.hosts) ASSERT_EQ(placement.sites[host].machine, owner);
    hosts[owner] += static_cast<int>(cell.hosts.size());
  }
  EXPECT_GE(std::ranges::min(hosts), 226);
}

TEST(Placement, PutsEachShardOfFastHostsBesideItsRouter) {
  Scenario scenario = PublicScenario("scale/six_sites");
  for (auto& region : scenario.regions) region.hosts = {8};
  scenario.min_entry_routers = 4;
  const Layout layout(scenario);
  std::vector<Machine> machines(12);
  for (int m = 0; m < 12; ++m) machines[m] = {"192.0.2." + std::to_string(m), 8, m % 6};
  Placement placement = Place(scenario, layout, machines, 0);
  PairRouters(layout, placement);
  ASSERT_EQ(MoveHostsToRouters(scenario, layout, placement), absl::OkStatus());

  std::vector<int> routers(machines.size());
  std::vector<int> hosts(machines.size());
  for (const NodeId matcher : layout.Find(Node::Kind::kMatcher)) {
    const Site& site = placement.sites[matcher];
    EXPECT_EQ(site.ip, placement.sites[site.partner.value_or(0)].ip);
    ++routers[site.machine];
  }
  for (const NodeId host : layout.Find(Node::Kind::kHost)) {
    ++hosts[placement.sites[host].machine];
    if (layout.nodes[host].number < 4) continue;
    EXPECT_EQ(placement.sites[host].machine, placement.sites[host - 4].machine);
  }
  EXPECT_THAT(routers, testing::Each(2));
  EXPECT_THAT(hosts, testing::Each(4));
  EXPECT_FALSE(HostsOutnumberCores(layout, placement));
  placement.machines[0].cores = 3;
  EXPECT_TRUE(HostsOutnumberCores(layout, placement));
}

TEST(Placement, NamesWhatIsWrongWithAListOfMachines) {
  const auto error = [](const std::string& text) {
    return std::string(ParseMachines(Small(), text, "m.csv").status().message());
  };
  EXPECT_THAT(error("127.0.0.1,8"), HasSubstr("m.csv:1: expected address,cores,region"));
  EXPECT_THAT(error("\n127.0.0.1,many,east"), HasSubstr("m.csv:2: cores must be"));
  EXPECT_THAT(error("127.0.0.1,8,mars"), HasSubstr("no region `mars`"));
  EXPECT_THAT(error("127.0.0.1,8,east\n127.0.0.1,8,west"), HasSubstr("m.csv:2: 127.0.0.1 is listed twice"));
  EXPECT_THAT(error("127.0.0.1,8,east"), HasSubstr("no machine is in west"));
}

TEST(Placement, ReadsAListOfMachinesAsASpreadsheetSavesIt) {
  const std::string text =
      "\xEF\xBB\xBF"
      "Address,Cores,Region\r\n,,\r\n# spare\r\n\"127.0.0.1\", 8 "
      ",\"east\"\r\n127.0.0.2,4,west\r127.0.0.3,4,north";
  const absl::StatusOr<std::vector<Machine>> machines = ParseMachines(Small(), text, "m.csv");
  ASSERT_EQ(machines.status(), absl::OkStatus());
  EXPECT_THAT(*machines,
              ::testing::ElementsAre(FieldsAre("127.0.0.1", 8, Small().FindRegion("east"), false),
                                     FieldsAre("127.0.0.2", 4, Small().FindRegion("west"), false),
                                     FieldsAre("127.0.0.3", 4, Small().FindRegion("north"), false)));
}

TEST(Placement, AHeaderSaysWhichColumnIsWhich) {
  const std::string text =
      "Region,Rack,Use,Cores,Address\neast,r1,,8,127.0.0.1\nwest,r2,,4,127.0.0.2\nnorth,,,2,127.0.0.3\n"
      "north,r3,Callers,1,127.0.0.4";
  EXPECT_THAT(ParseMachines(Small(), text, "m.csv").value(),
              ::testing::ElementsAre(FieldsAre("127.0.0.1", 8, Small().FindRegion("east"), false),
                                     FieldsAre("127.0.0.2", 4, Small().FindRegion("west"), false),
                                     FieldsAre("127.0.0.3", 2, Small().FindRegion("north"), false),
                                     FieldsAre("127.0.0.4", 1, Small().FindRegion("north"), true)));
  for (const char* separator : {";", "\t"}) {
    const std::string saved = "# a, b\n" + absl::StrReplaceAll(text, {{",", separator}});
    EXPECT_EQ(ParseMachines(Small(), saved, "m.csv").value().size(), 4);
  }
  for (const char* unfit :
       {"address,cpus,region\n127.0.0.1,8,east", "address,cores,region,callers\n127.0.0.1,8,east,yes"}) {
    EXPECT_THAT(ParseMachines(Small(), unfit, "m.csv").status().ToString(), HasSubstr("m.csv:2: expected"));
  }
}

TEST(Placement, AMachineForCallersSendsAllOfItsRegionsLoadAndRunsNoNode) {
  const Scenario scenario = Small();
  const std::string others = "127.0.0.1,4,west\n127.0.0.2,4,north\n";
  const std::string callers = "127.0.0.3,4,east,callers\n";
  EXPECT_THAT(std::string(ParseMachines(scenario, others + callers, "m.csv").status().message()),
              HasSubstr("no machine is in east to run its nodes"));
  EXPECT_FALSE(ParseMachines(scenario, others + "127.0.0.3,4,east,hosts", "m.csv").ok());

  const Layout layout(scenario);
  const Placement placement = Place(
      scenario, layout, ParseMachines(scenario, others + callers + "127.0.0.4,4,east", "m.csv").value(), 0);
  for (const Site& site : placement.sites) EXPECT_NE(site.machine, 2);
  ASSERT_EQ(placement.loads.size(), 3);
  for (const LoadShare& load : placement.loads) {
    EXPECT_EQ(load.machine == 2, load.region == scenario.FindRegion("east"));
  }
}

TEST(StallMeter, CountsOnlyTimeOffTheProcessorWhileARequestWasOpen) {
  const Time zero(1h);
  StallMeter meter(1s);
  meter.Observe(zero, 0ms, zero);
  meter.Observe(zero + 50ms, 0ms, zero + 50ms);   // asleep on purpose
  meter.Observe(zero + 90ms, 40ms, zero + 52ms);  // late, but busy
  EXPECT_EQ(meter.LongestSince(zero), 0ms);
  meter.Observe(zero + 122ms, 40ms, zero + 92ms);
  meter.Observe(zero + 131ms, 40ms, zero + 124ms);
  EXPECT_EQ(meter.LongestSince(zero), 30ms);
  EXPECT_EQ(meter.LongestSince(zero + 112ms), 10ms);
  EXPECT_EQ(meter.LongestSince(zero + 120ms), 7ms);
  EXPECT_EQ(meter.LongestSince(zero + 131ms), 0ms);
}

}  // namespace
}  // namespace tariff::lab
