// The servers' decisions about voters, in a model of a fleet. Standing, the rules of admission and those of
// departure are the real ones. The store, the disks and the network are not.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <functional>
#include <optional>
#include <random>
#include <set>
#include <string>
#include <tuple>
#include <vector>

#include "absl/strings/str_cat.h"
#include "tariff/node/server/admission.h"
#include "tariff/node/server/departure.h"
#include "tariff/node/server/standing.h"

namespace tariff::server {
namespace {

using ::testing::HasSubstr;
using Addresses = std::vector<std::string>;

constexpr const char* kHost = "host";

Addresses MembersOf(const Registry& registry) {
  return join::AddressesOf(join::Voters(registry), join::Port::kStore);
}

// A store member's log. Generation 0 is an empty one.
struct Log {
  int generation = 0;
  int writes = 0;
  Addresses members;
  std::set<int> changes;
  Registry registry;
};

struct Disk {
  Machine machine;
  Registry registry;
  Mark mark = Mark::kBlank;
  Log log;
};

struct Process {
  explicit Process(const Disk& disk)
      : registry(disk.registry), standing(disk.machine.id(), disk.registry, disk.mark) {}

  Registry registry;
  Standing standing;
  Standing::Verdict verdict;
  // The list with which its store member runs, if it does, and the generation in which that votes.
  Addresses members;
  int seat = 0;
};

struct Node {
  Disk disk;
  bool full = false;
  std::optional<Process> process;
  std::vector<Disk> copies;

  bool HasStore() const { return process && !process->members.empty(); }
};

// Each method is one step, so a crash can come between any two.
class Fleet {
 public:
  Fleet() {
    Registry registry;
    Machine host;
    host.set_id(kHost);
    host.set_name(kHost);
    *registry.add_machines() = host;
    Machine& first = *registry.add_machines() = NewServer("s0");
    first.set_votes(true);
    registry = join::Merged(registry, {});
    host_ = join::PartFor(registry, kHost);
    nodes_.reserve(kMostNodes);
    nodes_.push_back({.disk = {.machine = join::Voters(registry).front(),
                               .registry = registry,
                               .mark = Mark::kCurrent,
                               .log = {1, 0, MembersOf(registry), {}, registry}},
                      .full = false,
                      .process = std::nullopt,
                      .copies = {}});
  }

  std::vector<Node>& nodes() { return nodes_; }
  int losses() const { return losses_; }
  size_t voters() const { return join::Voters(Known()).size(); }

  static void Start(Node& node) {
    if (!node.process) node.process.emplace(node.disk);
  }

  static void Save(Node& node) {
    if (node.process && !node.full) node.disk.registry = node.process->registry;
  }

  static void Hear(Node& node, Node& other) {
    if (!node.process || &node == &other) return;
    const std::string& address = other.disk.machine.address();
    if (other.process) Learn(node, other.process->registry);
    const std::vector<Machine> servers = join::Servers(node.process->registry);
    const bool answers = other.process && std::ranges::count(servers, address, &Machine::address) > 0;
    node.process->standing.OnServer(address,
                                    answers ? std::optional(other.process->standing.report()) : std::nullopt);
  }

  void Listen(Node& node) {
    for (Node& other : nodes_) Hear(node, other);
    if (node.process) node.process->standing.OnListened();
  }

  void HearHost(Node& node) {
    if (!node.process) return;
    Learn(node, host_);
    host_ = join::PartFor(node.process->registry, kHost);
    node.process->standing.OnHost(kHost);
  }

  void Follow(Node& node) {
    if (!node.process) return;
    Process& process = *node.process;
    const Machine& own = *join::FindById(process.registry, node.disk.machine.id());
    if (own.revoked()) return node.process.reset();
    const int setbacks = process.verdict.setbacks;
    process.verdict = process.standing.Judge(process.registry);
    if (!node.full) node.disk.mark = process.standing.mark();
    const bool stores = process.verdict.runs_roles && own.votes() && !node.full;
    const Addresses members = stores ? MembersOf(process.registry) : Addresses();
    if (std::exchange(process.members, members) != members || setbacks != process.verdict.setbacks)
      process.seat = 0;
    if (HasQuorum(node)) process.standing.OnQuorum(process.registry);
  }

  // As a guard: it joins a quorum, or founds a generation from the best log of all members. Coordinators
  // refill a store that lacks their changes, so the log with the most of those is best.
  void Guard(Node& node) {
    if (!node.HasStore() || HasQuorum(node)) return;
    const std::vector<Node*> all = Sharing(node);
    if (const auto sponsor = std::ranges::find_if(all, [&](Node* one) { return HasQuorum(*one); });
        sponsor != all.end()) {
      node.disk.log = (*sponsor)->disk.log;
      node.process->seat = node.disk.log.generation;
      return;
    }
    if (all.size() < node.process->members.size()) return;
    Log best =
        (*std::ranges::max_element(all, {}, [](const Node* one) {
          return std::tuple(one->disk.log.changes.size(), one->disk.log.generation, one->disk.log.writes);
        }))->disk.log;
    if (best.generation == 0) return;
    if (!std::ranges::includes(node.process->members, best.members) && !overruled_) {
      std::vector<store::MemberStatus> reports;
      reports.reserve(all.size());
      for (const Node* one : all) reports.push_back({"", ReportOf(*one)});
      if (!node.process->verdict.may_recover || !MayGoOnWithoutRevoked(reports, node.process->registry))
        return;
    }
    best.generation = ++generations_;
    best.members = node.process->members;
    for (Node* one : all) {
      one->disk.log = best;
      one->process->seat = best.generation;
    }
  }

  // An operator's change. Returns whether it was acknowledged.
  bool Change(Node& node) {
    if (!HasQuorum(node) || !node.process->verdict.answers_operators) return false;
    if (!overruled_ && !std::ranges::includes(node.disk.log.changes, acknowledged_)) ++losses_;
    const int change = *acknowledged_.insert(static_cast<int>(acknowledged_.size())).first;
    Write(node, [&](Log& log) { log.changes.insert(change); });
    return true;
  }

  void Sync(Node& node) {
    Edit(node, [](Registry&) { return true; });
  }

  void Join(Node& through) {
    if (nodes_.size() == kMostNodes) return;
    const Machine server = NewServer(absl::StrCat("s", nodes_.size()));
    if (!Edit(through, [&](Registry& next) { return Admit(server, /*replace=*/false, next).ok(); })) return;
    nodes_.emplace_back().disk = {server, through.process->registry, Mark::kBlank, {}};
  }

  void FillVotes(Node& node) {
    if (!MayChangeVoters(node, "")) return;
    std::set<std::string> fit;
    for (const Node& other : nodes_) {
      if (other.process && !other.full) fit.insert(other.disk.machine.id());
    }
    Edit(node, [&](Registry& next) { return GiveVotes(fit, next); });
  }

  void Remove(Node& through, const Node& leaving) {
    wire::joining::Request::Revoke request;
    request.set_kind(Machine::SERVER);
    request.set_name(leaving.disk.machine.name());
    if (&through != &leaving && MayChangeVoters(through, request.name()))
      Edit(through, [&](Registry& next) { return Revoke(request, next).ok(); });
  }

  // Its folder is lost, and it joins again with --replace.
  void Replace(Node& node, Node& through) {
    if (!through.process || &through == &node) return;
    const Machine server = NewServer(node.disk.machine.name());
    const Machine* holder = join::FindByName(through.process->registry, Machine::SERVER, server.name());
    if (holder == nullptr || !holder->votes() || join::Voters(through.process->registry).size() == 1) return;
    node.process.reset();
    const bool admitted =
        HasQuorum(through)
            ? Edit(through, [&](Registry& next) { return Admit(server, /*replace=*/true, next).ok(); })
            : AdmitProvisionally(server, through.process->registry).ok();
    if (!admitted) return;
    through.process->registry = join::Merged(through.process->registry, {});
    node.disk = {server, through.process->registry, Mark::kBlank, {}};
    node.copies.clear();
  }

  // `tariff machines recover --accept-loss`, and `tariff store recover --accept-loss`.
  void Recover() {
    overruled_ = true;
    for (Node& node : nodes_) {
      if (!node.process) continue;
      node.process->standing.Overrule();
      AcceptLoss(node.process->registry);
    }
  }

  // Every step that is no fault, in turn. Returns whether a change was then acknowledged.
  bool Settle(bool with_host = true) {
    for (int round = 0; round < 6; ++round) {
      for (Node& node : nodes_) Listen(node);
      for (Node& node : nodes_) {
        if (with_host) HearHost(node);
        Follow(node);
        Guard(node);
        Sync(node);
        Save(node);
      }
    }
    return std::ranges::any_of(nodes_, [&](Node& node) { return Change(node); });
  }

  std::string Waits() const {
    std::string waits;
    for (const Node& node : nodes_) waits += node.process ? node.process->verdict.wait : "";
    return waits;
  }

 private:
  static constexpr size_t kMostNodes = 6;

  Machine NewServer(const std::string& name) {
    Machine server;
    server.set_kind(Machine::SERVER);
    server.set_id(absl::StrCat(++ids_));
    server.set_name(name);
    server.set_address(name + ".test:7470");
    return server;
  }

  Registry Known() const {
    Registry all;
    for (const Node& node : nodes_) all = join::Merged(all, node.disk.registry);
    return all;
  }

  static void Learn(Node& node, const Registry& news) {
    Process& process = *node.process;
    const Registry after = join::Merged(process.registry, news);
    process.standing.OnNews(process.registry, after);
    process.registry = after;
    // That takes no room on the disk.
    if (process.standing.mark() == Mark::kBehind && node.disk.mark != Mark::kCopy)
      node.disk.mark = Mark::kBehind;
    process.verdict.answers_operators &= !IsOld(process.standing.mark());
  }

  static store::Report ReportOf(const Node& node) {
    store::Report report;
    report.set_phase(store::Report::WAITING);
    if (node.disk.log.generation != 0) report.mutable_position();
    report.mutable_members()->Assign(node.process->members.begin(), node.process->members.end());
    report.mutable_former_members()->Assign(node.disk.log.members.begin(), node.disk.log.members.end());
    return report;
  }

  std::vector<Node*> Sharing(const Node& node) {
    std::vector<Node*> all;
    for (Node& other : nodes_) {
      if (other.HasStore() && other.process->members == node.process->members) all.push_back(&other);
    }
    return all;
  }

  bool HasQuorum(const Node& node) {
    if (!node.HasStore() || node.process->seat == 0) return false;
    const auto seated = [&](const Node* other) { return other->process->seat == node.process->seat; };
    return 2 * std::ranges::count_if(Sharing(node), seated) > std::ssize(node.process->members);
  }

  bool MayChangeVoters(const Node& node, const std::string& leaving) {
    if (!HasQuorum(node) || !node.process->verdict.answers_operators || node.full) return false;
    if (MembersOf(join::Merged(node.process->registry, node.disk.log.registry)) != node.process->members)
      return false;
    return std::ranges::all_of(join::Voters(node.process->registry), [&](const Machine& voter) {
      return voter.name() == leaving || std::ranges::any_of(Sharing(node), [&](const Node* other) {
               return other->disk.machine.name() == voter.name() && HasQuorum(*other);
             });
    });
  }

  void Write(const Node& node, const auto& edit) {
    for (Node* other : Sharing(node)) {
      if (other->process->seat != node.process->seat) continue;
      ++other->disk.log.writes;
      edit(other->disk.log);
    }
  }

  bool Edit(Node& node, const auto& edit) {
    if (!HasQuorum(node)) return false;
    Registry next = node.process->registry = join::Merged(node.process->registry, node.disk.log.registry);
    server::Settle(next);
    if (!edit(next)) return false;
    node.process->registry = next = join::Merged(next, {});
    Write(node, [&](Log& log) { log.registry = next; });
    Save(node);
    return true;
  }

  std::vector<Node> nodes_;
  Registry host_;
  std::set<int> acknowledged_;
  int ids_ = 0;
  int generations_ = 1;
  int losses_ = 0;
  bool overruled_ = false;
};

Fleet Grown() {
  Fleet fleet;
  Node& first = fleet.nodes().front();
  Fleet::Start(first);
  EXPECT_TRUE(fleet.Settle());
  first.copies.push_back(first.disk);
  for (int more = 0; more < 2; ++more) {
    fleet.Join(first);
    Fleet::Start(fleet.nodes().back());
    EXPECT_TRUE(fleet.Settle());
    for (Node& node : fleet.nodes()) node.copies.push_back(node.disk);
  }
  fleet.FillVotes(first);
  EXPECT_TRUE(fleet.Settle());
  EXPECT_EQ(fleet.voters(), 3);
  return fleet;
}

void CutPower(Fleet& fleet) {
  for (Node& node : fleet.nodes()) node.process.reset();
}

void GoBack(Node& node, size_t copy, bool is_snapshot) {
  node.process.reset();
  node.disk = node.copies.at(copy);
  if (!is_snapshot) node.disk.mark = Mark::kCopy;
}

// Returns how many changes were acknowledged.
int RunAtRandom(Fleet& fleet, std::mt19937& random, bool harms_disks) {
  int changes = 0;
  for (int step = 0; step < 150; ++step) {
    std::vector<Node>& nodes = fleet.nodes();
    Node& node = nodes[random() % nodes.size()];
    Node& other = nodes[random() % nodes.size()];
    const std::vector<std::function<void()>> ordinary = {[&] { Fleet::Start(node); },
                                                         [&] { Fleet::Start(node); },
                                                         [&] { Fleet::Start(other); },
                                                         [&] { node.process.reset(); },
                                                         [&] { Fleet::Save(node); },
                                                         [&] { Fleet::Hear(node, other); },
                                                         [&] { fleet.Listen(node); },
                                                         [&] { fleet.HearHost(node); },
                                                         [&] { fleet.Follow(node); },
                                                         [&] { fleet.Guard(node); },
                                                         [&] { fleet.Sync(node); },
                                                         [&] { fleet.Join(node); },
                                                         [&] { fleet.FillVotes(node); },
                                                         [&] { fleet.Remove(node, other); },
                                                         [&] { changes += fleet.Change(node) ? 1 : 0; },
                                                         [&] { changes += fleet.Settle() ? 1 : 0; },
                                                         [&] { node.copies.push_back(node.disk); },
                                                         [&] { node.full = random() % 4 == 0; }};
    ordinary[random() % ordinary.size()]();
    if (!harms_disks || random() % 25 != 0) continue;
    const std::vector<std::function<void()>> harms = {[&] { fleet.Replace(node, other); },
                                                      [&] {
                                                        if (!node.copies.empty())
                                                          GoBack(node, random() % node.copies.size(),
                                                                 /*is_snapshot=*/false);
                                                      },
                                                      // A damaged mark.
                                                      [&] { node.disk.mark = Mark::kCopy; }};
    harms[random() % harms.size()]();
  }
  return changes;
}

bool Heal(Fleet& fleet) {
  for (Node& node : fleet.nodes()) {
    node.full = false;
    Fleet::Start(node);
  }
  return fleet.Settle();
}

constexpr int kSeeds = 150;

TEST(Voters, CrashesAndFullDisksLoseNothingAndNeedNoOperator) {
  int changes = 0;
  for (int seed = 0; seed < kSeeds; ++seed) {
    std::mt19937 random(seed);
    Fleet fleet = seed % 2 == 0 ? Fleet() : Grown();
    changes += RunAtRandom(fleet, random, /*harms_disks=*/false);
    CutPower(fleet);
    EXPECT_TRUE(Heal(fleet)) << "seed " << seed << ": " << fleet.Waits();
    EXPECT_EQ(fleet.losses(), 0) << "seed " << seed;
  }
  EXPECT_GT(changes, kSeeds);
}

TEST(Voters, OldDamagedAndLostFoldersLoseNothingAndEachWaitNamesItsEnd) {
  int waits = 0;
  for (int seed = 0; seed < kSeeds; ++seed) {
    std::mt19937 random(seed);
    Fleet fleet = seed % 4 == 0 ? Fleet() : Grown();
    RunAtRandom(fleet, random, /*harms_disks=*/true);
    const bool went_on = Heal(fleet);
    EXPECT_EQ(fleet.losses(), 0) << "seed " << seed;
    if (went_on || fleet.Waits().empty()) continue;
    ++waits;
    EXPECT_THAT(fleet.Waits(), HasSubstr(kRecoverCommand)) << "seed " << seed;
    fleet.Recover();
    fleet.Settle();
    EXPECT_EQ(fleet.Waits(), "") << "seed " << seed;
  }
  EXPECT_GT(waits, 0);
}

TEST(Voters, SnapshotsOfOneOrTwoServersTakeNoChangeWithOrWithoutAHost) {
  for (const size_t servers : {1, 2}) {
    for (const bool with_host : {false, true}) {
      Fleet fleet = Grown();
      CutPower(fleet);
      for (size_t index = 0; index < servers; ++index) {
        GoBack(fleet.nodes()[index], index == 0 ? servers - 1 : 0, /*is_snapshot=*/true);
        Fleet::Start(fleet.nodes()[index]);
      }
      EXPECT_FALSE(fleet.Settle(with_host));
      EXPECT_THAT(fleet.Waits(), HasSubstr(kRecoverCommand));
      EXPECT_TRUE(Heal(fleet));
      EXPECT_EQ(fleet.losses(), 0);
    }
  }
}

TEST(Voters, TwoSnapshotsThatHearOfARevocationDoNotRecoverByThemselves) {
  Fleet fleet = Grown();
  std::vector<Node>& nodes = fleet.nodes();
  for (Node& node : nodes) node.copies = {node.disk};
  fleet.Remove(nodes[0], nodes[2]);
  ASSERT_TRUE(fleet.Settle());
  ASSERT_EQ(fleet.voters(), 2);
  for (const size_t index : {0, 1}) {
    GoBack(nodes[index], 0, /*is_snapshot=*/true);
    Fleet::Start(nodes[index]);
  }
  EXPECT_FALSE(fleet.Settle());
  EXPECT_THAT(fleet.Waits(), HasSubstr(kRecoverCommand));
}

TEST(Voters, ACopyIsNoGroundForGoingOnWithoutARevokedVoter) {
  Fleet fleet = Grown();
  std::vector<Node>& nodes = fleet.nodes();
  nodes[1].copies = {nodes[1].disk};
  fleet.Remove(nodes[0], nodes[2]);
  nodes[0].process.reset();
  ASSERT_TRUE(fleet.Change(nodes[1]));
  GoBack(nodes[1], 0, /*is_snapshot=*/false);
  EXPECT_FALSE(Heal(fleet));
  fleet.Recover();
  EXPECT_TRUE(fleet.Settle());
}

TEST(Voters, TheOnlyVoterRestartsBesideADeadServerOnceItHearsAHost) {
  Fleet fleet;
  Node& first = fleet.nodes().front();
  Fleet::Start(first);
  ASSERT_TRUE(fleet.Settle());
  fleet.Join(first);
  Fleet::Save(first);
  CutPower(fleet);
  Fleet::Start(first);
  EXPECT_FALSE(fleet.Settle(/*with_host=*/false));
  EXPECT_TRUE(first.process->verdict.runs_roles);
  EXPECT_TRUE(fleet.Settle());
}

TEST(Voters, TheOnlyVoterGoesOnOnceEachHostThatItKnewIsReplaced) {
  Registry registry;
  Machine& server = *registry.add_machines();
  server.set_kind(Machine::SERVER);
  server.set_id("s");
  server.set_address("s.test:7470");
  server.set_votes(true);
  const auto admit = [&](const std::string& name, const std::string& id) {
    Machine host;
    host.set_id(id);
    host.set_name(name);
    host.set_hardware("cpu");
    EXPECT_TRUE(Admit(host, /*replace=*/true, registry).ok());
  };
  admit("a", "1");
  admit("b", "2");
  Standing standing("s", registry, Mark::kCurrent);
  standing.OnListened();
  admit("a", "3");
  admit("new", "4");
  for (const char* id : {"3", "4"}) standing.OnHost(id);
  EXPECT_FALSE(standing.Judge(registry).answers_operators);
  wire::joining::Request::Revoke request;
  request.set_name("b");
  ASSERT_TRUE(Revoke(request, registry).ok());
  EXPECT_FALSE(standing.Judge(registry).answers_operators);
  admit("b", "5");
  EXPECT_TRUE(standing.Judge(registry).answers_operators);
}

TEST(Voters, OneReplacementWithoutAMajorityGoesOnAndTwoWait) {
  for (const size_t lost : {1, 2}) {
    Fleet fleet = Grown();
    CutPower(fleet);
    Fleet::Start(fleet.nodes()[0]);
    for (size_t index = 1; index <= lost; ++index) fleet.Replace(fleet.nodes()[index], fleet.nodes()[0]);
    EXPECT_EQ(Heal(fleet), lost == 1);
    fleet.Recover();
    EXPECT_TRUE(fleet.Settle());
  }
}

}  // namespace
}  // namespace tariff::server
