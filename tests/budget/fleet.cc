#include "budget/fleet.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <numeric>

#include "tariff/membership/placement.h"

namespace tariff::budget {
namespace {

constexpr int kFleet = -1;
constexpr double kUnlimited = std::numeric_limits<double>::infinity();
constexpr Duration kDeadline = FromMillis(180);
constexpr Duration kPatience = FromMillis(30);
constexpr Duration kBeat = FromMillis(400);
constexpr Duration kBetweenRegions = FromMillis(40);
// A host leaves a matcher that has been silent for this long.
constexpr Duration kGiveUp = FromMillis(150);
// A cut must be in force this long after it has reached every matcher.
constexpr Duration kCutBinds = FromMillis(700);
constexpr size_t kWindowTicks = kWindow / Fleet::kTick;

// A node's name is REGION/ID.
size_t IdOf(const std::string& name) { return std::stoul(name.substr(name.find('/') + 1)); }

bool Covers(int scope, int region) { return scope == kFleet || scope == region; }

}  // namespace

Fleet::Fleet(const Options& options)
    : options_(options), random_(options.seed), spent_(options.regions), leased_(options.regions) {
  State first{Version{1}, 0, Version{1}};
  if (options.fleet_cap) first.caps[kFleet] = {first.version, *options.fleet_cap};
  for (int region = 0; region < options.regions; ++region) {
    if (options.region_cap) first.caps[region] = {first.version, *options.region_cap};
    for (int i = 0; i < (options.regions == 1 ? 3 : 2); ++i) Add(Kind::kCoordinator, region);
    for (int i = 0; i < options.matchers; ++i) Add(Kind::kMatcher, region);
    for (int i = 0; i < options.hosts; ++i) Add(Kind::kHost, region);
  }
  store_node_ = Add(Kind::kStore, options.regions);
  store_ = std::make_shared<State>(first);
  nodes_[0].coordinator->office = {first.epoch, kLongAgo};
}

Fleet::Nodes Fleet::Everyone() const {
  Nodes nodes(nodes_.size());
  std::iota(nodes.begin(), nodes.end(), 0);
  return nodes;
}

Fleet::Nodes Fleet::Region(int region) const {
  Nodes nodes = Everyone();
  std::erase_if(nodes, [&](size_t id) { return !Covers(region, nodes_[id].region); });
  return nodes;
}

Fleet::Nodes Fleet::All(Kind kind, int region) const {
  Nodes nodes = Region(region);
  std::erase_if(nodes, [&](size_t id) { return nodes_[id].kind != kind; });
  return nodes;
}

Fleet::Nodes Fleet::Pick(Nodes nodes, double fraction) {
  for (size_t i = nodes.size(); i > 1; --i) std::swap(nodes[i - 1], nodes[random_.Next() % i]);
  nodes.resize(static_cast<size_t>(std::ceil(fraction * static_cast<double>(nodes.size()))));
  return nodes;
}

size_t Fleet::Add(Kind kind, int region) {
  nodes_.push_back({kind, region, std::to_string(region) + "/" + std::to_string(nodes_.size())});
  nodes_.back().rate = random_.Next() % 2 == 0 ? 1 - kDrift : 1 + kDrift;
  Start({nodes_.size() - 1});
  placed_ = false;
  return nodes_.size() - 1;
}

void Fleet::Kill(const Nodes& nodes) {
  for (const size_t id : nodes) {
    Node& node = nodes_[id];
    ++node.life;
    node.up = node.paused = false;
    node.inbox.clear();
    node.last_due.clear();
    node.state.reset();
    node.coordinator.reset();
    node.matcher.reset();
    node.host.reset();
  }
}

void Fleet::Start(const Nodes& nodes) {
  for (const size_t id : nodes) {
    if (!nodes_[id].up) nodes_[id].memory = std::make_shared<SessionMemory>();
  }
  Resume(nodes);
}

void Fleet::Resume(const Nodes& nodes) {
  for (const size_t id : nodes) {
    Node& node = nodes_[id];
    if (node.up) continue;
    ++node.life;
    node.up = true;
    if (node.memory->Load().empty()) node.offset = FromSeconds(1e5 * random_.Uniform());
    const Time now = Clock(id);
    if (node.kind == Kind::kCoordinator) node.coordinator = Coordinator{.planner_heard_at = now};
    if (node.kind == Kind::kHost) {
      Spender resumed(1, random_.Next());
      resumed.Resume(now, node.memory);
      const Time opens_at = std::max(now, resumed.accrues_from());
      node.host = Host{std::move(resumed), WindowMeter(opens_at), membership::Attachment(id)};
      const Spender& spender = node.host->spender;
      node.host->attachment.Resume({spender.matcher(), !spender.heir().empty()});
      if (!spender.matcher().empty()) node.host->matcher = IdOf(spender.matcher());
    }
    if (node.kind == Kind::kMatcher) {
      node.matcher = Matcher{Lenders(now, {node.name, std::to_string(node.region), random_.Next()})};
    }
  }
}

void Fleet::Pause(const Nodes& nodes, bool paused) {
  for (const size_t id : nodes) nodes_[id].paused = paused;
}

int Fleet::Cut(const Nodes& from, const Nodes& to, bool both_ways) {
  cuts_[++next_cut_] = {{from.begin(), from.end()}, {to.begin(), to.end()}, both_ways};
  return next_cut_;
}

int Fleet::Isolate(const Nodes& nodes) {
  Nodes others = Everyone();
  std::erase_if(others, [&](size_t id) { return std::ranges::count(nodes, id) > 0; });
  return Cut(nodes, others);
}

void Fleet::Delay(const Nodes& nodes, Duration delay) {
  for (const size_t id : nodes) nodes_[id].delay = delay;
}

void Fleet::Write(const std::function<void(State&)>& change) {
  if (!store_up_) return;
  State state = *store_;
  state.version = Version{Number(state.version) + 1};
  change(state);
  store_ = std::make_shared<State>(std::move(state));
}

void Fleet::Depose(size_t successor) {
  if (!ReachesStore(successor) || !Runs(successor)) return;
  Coordinator& self = *nodes_[successor].coordinator;
  self.predecessor = store_->keeps_rolls ? std::optional(store_->epoch) : std::nullopt;
  self.proposed_at = kNever;
  Write([&](State& state) {
    state.keeps_rolls = true;
    state.planner = successor;
    state.epoch = state.version;
  });
  self.office = {store_->epoch, Clock(successor)};
  self.givers.clear();
  Adopt(successor, store_);
}

void Fleet::SetCap(int region, std::optional<double> lanes) {
  Write([&](State& state) {
    if (!lanes) {
      state.caps.erase(region);
      return;
    }
    std::vector<OpeningClaim> live;
    for (const size_t id : All(Kind::kMatcher, region)) {
      if (Runs(id))
        live.push_back({nodes_[id].name, 1 + static_cast<double>(nodes_[id].matcher->hosts.size()),
                        std::to_string(nodes_[id].region)});
    }
    Budget& budget =
        state.caps.try_emplace(region, Budget{state.version, 0, OpeningFloors(live)}).first->second;
    if (Confirmed(region, budget)) budget.loosest = 0;
    budget.loosest = std::max(budget.loosest, std::exchange(budget.lanes, *lanes));
    budget.changed = state.version;
  });
}

void Fleet::FreeFloors(int region) {
  Write([&](State& state) {
    for (auto& [scope, budget] : state.caps) {
      auto& entries = *budget.floors.mutable_entries();
      const auto of_region = [&](const auto& entry) { return std::stoi(entry.matcher()) == region; };
      entries.erase(std::remove_if(entries.begin(), entries.end(), of_region), entries.end());
    }
  });
}

Time Fleet::Clock(size_t node) const {
  return Time(nodes_[node].offset + Duration(static_cast<int64_t>(Micros(now_) * nodes_[node].rate)));
}

bool Fleet::Passes(size_t from, size_t to) const {
  return std::ranges::none_of(cuts_, [&](const auto& named) {
    const Partition& cut = named.second;
    return (cut.from.contains(from) && cut.to.contains(to)) ||
           (cut.both_ways && cut.from.contains(to) && cut.to.contains(from));
  });
}

bool Fleet::Hears(size_t node, size_t peer) const { return Runs(peer) && Passes(peer, node); }

bool Fleet::Reachable(size_t host) const {
  return cuts_.empty() || std::ranges::any_of(All(Kind::kMatcher, nodes_[host].region), [&](size_t matcher) {
           return Passes(host, matcher) && Passes(matcher, host);
         });
}

bool Fleet::Every(Duration period, size_t node) const {
  return (now_ / kTick + static_cast<int64_t>(node) * 7) % (period / kTick) == 0;
}

void Fleet::Send(size_t from, size_t to, std::function<void()> deliver) {
  if (!nodes_[to].up || !Passes(from, to)) return;
  Node& sender = nodes_[from];
  const Duration trip = sender.delay + (sender.region == nodes_[to].region ? Duration() : kBetweenRegions);
  // What an earlier process sent may be overtaken, since that was on another link.
  Duration& due = sender.last_due[to];
  due = std::max(due, now_ + trip);
  nodes_[to].inbox.emplace(due, [this, to, state = sender.state, deliver = std::move(deliver)] {
    Adopt(to, state);
    deliver();
  });
}

void Fleet::Place() {
  for (int region = 0; region < options_.regions; ++region) {
    const Nodes matchers = All(Kind::kMatcher, region);
    std::vector<std::string> names;
    for (const size_t id : matchers) names.push_back(nodes_[id].name + "/" + std::to_string(options_.seed));
    const membership::Placement placement(names, {});
    for (const size_t id : All(Kind::kHost, region)) {
      nodes_[id].matchers = placement.Order(placement.Key(options_.one_shard ? "" : nodes_[id].name, {}));
      for (size_t& matcher : nodes_[id].matchers) matcher = matchers[matcher];
    }
  }
}

bool Fleet::ReachesStore(size_t coordinator) const {
  return store_up_ && Passes(coordinator, store_node_) && Passes(store_node_, coordinator);
}

bool Fleet::CanRead(size_t coordinator) const {
  const Nodes all = All(Kind::kCoordinator);
  const auto heard = std::ranges::count_if(all, [&](size_t peer) { return Hears(coordinator, peer); });
  return ReachesStore(coordinator) || 2 * static_cast<size_t>(heard) > all.size();
}

void Fleet::Adopt(size_t id, const StatePtr& state) {
  Node& node = nodes_[id];
  if (!state || (node.state && node.state->version >= state->version)) return;
  node.state = state;
  node.seen = std::max(node.seen, state->version);
  const Time now = Clock(id);
  if (node.matcher) {
    const auto cap = [&](int scope) -> std::optional<Cap> {
      const auto budget = state->caps.find(scope);
      if (budget == state->caps.end()) return std::nullopt;
      Cap found{budget->second.since, budget->second.lanes};
      const bool saw_it_undivided = node.matcher->read_version && *node.matcher->read_version < found.since;
      for (const wire::Floors::Entry& entry : budget->second.floors.entries()) {
        if (entry.matcher() == node.name && saw_it_undivided)
          found.opening = {entry.floor(), node.matcher->read_at};
      }
      return found;
    };
    node.matcher->lender.OnVersion(now, {cap(node.region), cap(kFleet)}, LongestLease(kDeadline));
  }
  if (!node.coordinator) return;
  Coordinator& self = *node.coordinator;
  if (self.office && self.office->epoch != state->epoch) self.office.reset();
  std::erase_if(self.givers, [&](const auto& giver) {
    const auto budget = state->caps.find(giver.first);
    return !self.office || budget == state->caps.end() ||
           Number(budget->second.since) != giver.second.cap().since();
  });
  if (!self.office) return;
  for (const auto& [scope, budget] : state->caps) {
    wire::CapId cap;
    cap.set_fleet(scope == kFleet);
    cap.set_since(Number(budget.since));
    self.givers.try_emplace(scope, now, *self.office, cap, budget.lanes, budget.floors)
        .first->second.OnVersion(now, budget.lanes, budget.floors);
  }
}

void Fleet::StepCoordinator(size_t id) {
  Node& node = nodes_[id];
  Coordinator& self = *node.coordinator;
  const Time now = Clock(id);
  // Between reads, a planner does not know that it has been deposed.
  if (Every(kTenure / 4, id) && CanRead(id)) {
    Send(id, id, [this, id, now, state = store_] {
      Adopt(id, state);
      for (auto& [scope, giver] : nodes_[id].coordinator->givers) {
        if (state->epoch == nodes_[id].state->epoch) giver.OnRead(now);
      }
      for (const size_t matcher : All(Kind::kMatcher)) Send(id, matcher, [] {});
    });
  }
  const size_t planner = store_->planner;
  const Nodes all = All(Kind::kCoordinator);
  const auto heard = std::ranges::count_if(all, [&](size_t peer) { return Hears(id, peer); });
  const bool plans = Hears(id, planner) && nodes_[planner].coordinator->office;
  if (plans || 2 * static_cast<size_t>(heard) < all.size()) self.planner_heard_at = now;
  if (now > self.planner_heard_at + kElection) Depose(id);
  if (!self.givers.empty()) Plan(id);
}

void Fleet::InheritRolls(size_t id) {
  Coordinator& self = *nodes_[id].coordinator;
  if (!self.predecessor || Clock(id) < self.office->since + NoShorter(kTenure)) return;
  const Nodes all = All(Kind::kCoordinator);
  std::vector<wire::Rolls> found;
  for (const size_t peer : all) {
    if (Hears(id, peer) && nodes_[peer].coordinator->kept.contains(*self.predecessor))
      found.push_back(nodes_[peer].coordinator->kept.at(*self.predecessor));
  }
  if (2 * found.size() < all.size()) return;
  const wire::Rolls latest = std::ranges::max(found, {}, &wire::Rolls::number);
  for (auto& [scope, giver] : self.givers) giver.Inherit(Clock(id), ReadRolls(giver.cap(), latest));
  self.predecessor.reset();
}

void Fleet::KeepRolls(size_t id) {
  Coordinator& self = *nodes_[id].coordinator;
  const Time now = Clock(id);
  const Version epoch = self.office->epoch;
  const Nodes all = All(Kind::kCoordinator);
  if (!nodes_[id].state->keeps_rolls) {
    for (auto& [scope, giver] : self.givers) giver.ForgetRolls();
    return;
  }
  bool changed = false;
  if (self.proposed_at == kNever || 2 * self.keepers.size() > all.size()) {
    self.rolls.clear_rolls();
    for (auto& [scope, giver] : self.givers) {
      giver.OnRollsKept();
      changed |= giver.ProposeRolls(now);
      WriteRolls(giver.cap(), giver.proposed_rolls(), self.rolls);
    }
    self.proposed_at = changed ? now : kNever;
    if (!changed) return;
    self.keepers.clear();
    self.rolls.set_number(self.rolls.number() + 1);
  }
  if (now > self.proposed_at + kBeat && ReachesStore(id) && store_->epoch == epoch && store_->keeps_rolls)
    Write([](State& state) { state.keeps_rolls = false; });
  for (const size_t to : changed || Every(kBeat / 2, id) ? all : Nodes()) {
    Send(id, to, [this, id, to, epoch, rolls = self.rolls] {
      nodes_[to].coordinator->kept[epoch] = rolls;
      Send(to, id, [this, id, to, epoch, number = rolls.number()] {
        Coordinator& planner = *nodes_[id].coordinator;
        if (planner.office && planner.office->epoch == epoch && planner.rolls.number() == number)
          planner.keepers.insert(to);
      });
    });
  }
}

bool Fleet::Confirmed(int scope, const Budget& budget) const {
  return std::ranges::all_of(All(Kind::kMatcher, scope),
                             [&](size_t id) { return nodes_[id].seen >= budget.changed; });
}

void Fleet::Plan(size_t id) {
  Node& node = nodes_[id];
  std::map<int, Giver>& givers = node.coordinator->givers;
  const Time now = Clock(id);
  const auto find = [&](int scope) { return givers.contains(scope) ? &givers.at(scope) : nullptr; };
  std::vector<RegionBudget> regions;
  regions.reserve(options_.regions);
  for (int region = 0; region < options_.regions; ++region) {
    // Bursty demand also swings between regions.
    const bool favoured = options_.bursty && (now_ / FromSeconds(1.5)) % options_.regions == region;
    regions.push_back({std::to_string(region), find(region), favoured ? 3. : 1.});
  }
  for (auto& [scope, giver] : givers) {
    std::map<std::string, WeightedLanes> silent;
    const Budget& budget = node.state->caps.at(scope);
    for (int region = 0; region < options_.regions && !Confirmed(scope, budget); ++region) {
      const std::string name = std::to_string(region);
      silent[name].amount = std::min(giver.SilentShare(now, name) * budget.loosest,
                                     kHostBudget * static_cast<double>(All(Kind::kHost, region).size()));
    }
    giver.SetSilentSpend(std::move(silent));
  }
  InheritRolls(id);
  Apportion(now, find(kFleet), regions);
  KeepRolls(id);
  std::map<int, wire::Floors> proposed;
  for (auto& [scope, giver] : givers) {
    for (const wire::Grant& grant : giver.Grants(now)) {
      const size_t to = IdOf(grant.matcher());
      ++lease_messages_;
      Send(id, to, [this, to, grant] { nodes_[to].matcher->lender.OnGrant(Clock(to), grant); });
    }
    if (!ReachesStore(id) || !Every(FromMillis(100), id)) continue;
    if (std::optional<wire::Floors> floors = giver.Propose(now)) proposed[scope] = *floors;
  }
  if (proposed.empty()) return;
  Send(id, id, [this, id, proposed, base = node.state->version] {
    if (store_->version != base) return;
    Write([&](State& state) {
      for (const auto& [scope, floors] : proposed) state.caps.at(scope).floors = floors;
    });
    Adopt(id, store_);
  });
}

void Fleet::StepMatcher(size_t id) {
  Node& node = nodes_[id];
  Matcher& self = *node.matcher;
  const Time now = Clock(id);
  if (now > self.read_at + kFloorTerm / 15 &&
      std::ranges::any_of(All(Kind::kCoordinator), [&](size_t coordinator) {
        return Hears(id, coordinator) && Passes(id, coordinator) && CanRead(coordinator);
      })) {
    Adopt(id, store_);
    self.read_version = store_->version;
    self.read_at = now;
    self.lender.own().OnRead(now, LongestLease(kDeadline));
  }
  if (!node.state) return;
  if (Every(kBeat, id)) {
    for (const size_t peer : All(Kind::kMatcher, node.region)) Send(id, peer, [] {});
  }
  size_t linked = 0;
  for (auto& [host, link] : self.hosts) {
    const bool answers = Hears(id, host) && Passes(id, host) && nodes_[host].host->matcher == id;
    if (answers) link.heard_at = now;
    const bool live = now < link.heard_at + kPatience;
    self.lender.Aim(now, link.session, live ? 1 : 0, live ? kHostBudget : 0);
    linked += live ? 1 : 0;
  }
  for (const auto& [host, link] : self.hosts) {
    if (!self.lender.own().OwesDeposit(now, link.session)) continue;
    Send(id, host, [this, to = host, deposit = self.lender.Deposit(now, link.session)] {
      nodes_[to].host->spender.OnDeposit(Clock(to), deposit);
      nodes_[to].host->show_at = Clock(to);
    });
  }
  std::erase_if(self.hosts, [&](const auto& link) { return now > link.second.heard_at + kEscrowTerm; });
  for (const auto& [host, link] : self.hosts) {
    const bool idle = options_.bursty && Random::Mix(now_ / FromMillis(350) + 1000 * host) % 2 == 0;
    if (now >= link.heard_at + kPatience || idle || !Every(FromMillis(40), host)) continue;
    const bool long_work = options_.bursty && random_.Next() % 20 == 0;
    Feed(id, host, link.session, long_work ? LongestLease(kDeadline) : kShortLease);
  }
  if (now < self.lender.NextWake()) return;
  // Gateways divide the baselines among the matchers that they reach.
  const auto count = [&](Kind kind) {
    return std::ranges::count_if(All(kind, node.region), [&](size_t peer) { return Hears(id, peer); });
  };
  const double part =
      static_cast<double>(linked) / static_cast<double>(std::max<int64_t>(1, count(Kind::kHost)));
  self.lender.SetNeed(options_.need * part);
  self.lender.Update(now);
  for (const wire::Holding& holding : self.lender.Holdings(now)) {
    ++lease_messages_;
    for (const size_t to : All(Kind::kCoordinator)) {
      if (!nodes_[to].up || !nodes_[to].coordinator->office) continue;
      Send(id, to, [this, to, holding, scope = holding.cap().fleet() ? kFleet : node.region] {
        std::map<int, Giver>& givers = nodes_[to].coordinator->givers;
        if (givers.contains(scope)) givers.at(scope).OnHolding(Clock(to), holding);
      });
    }
  }
}

void Fleet::Feed(size_t id, size_t to, uint64_t session, Duration length) {
  Lenders& lender = nodes_[id].matcher->lender;
  const wire::Sublease lease = lender.capped() ? lender.Lease(Clock(id), session, length) : wire::Sublease();
  Send(id, to, [this, to, lease, deadline = now_ + kDeadline] {
    Host& host = *nodes_[to].host;
    const Time now = Clock(to);
    host.work_until = std::max(host.work_until, now + (deadline - now_));
    if (const std::optional<Spender::Step> step = host.spender.OnSublease(now, lease)) {
      host.meter.SetAllowance(now, step->gap, now, step->lapse);
      host.meter.SetAllowance(now, step->lanes, now, step->lapse);
      host.lanes = step->lanes;
    }
  });
}

void Fleet::ChooseMatcher(size_t id) {
  Host& self = *nodes_[id].host;
  const Time now = Clock(id);
  const auto answers = [&](size_t matcher) { return Hears(id, matcher) && Passes(id, matcher); };
  if (self.matcher && answers(*self.matcher)) self.matcher_heard_at = now;
  const bool silent = now >= self.matcher_heard_at + kGiveUp;
  if ((!silent && now > self.matcher_heard_at) || !Every(FromMillis(50), id)) return;
  std::vector<membership::Attachment::Candidate> candidates;
  for (const size_t matcher : nodes_[id].matchers) {
    if (!answers(matcher)) continue;
    const Lender& lender = nodes_[matcher].matcher->lender.own();
    const bool takes = lender.TakesHosts(Clock(matcher));
    const std::string& name = nodes_[matcher].name;
    candidates.push_back(
        {name, true, takes, self.spender.ShelterAt(now, name, takes, lender.TakesLodgers(Clock(matcher)))});
  }
  if (!self.attachment.Update(now, candidates)) return;
  self.left = std::exchange(self.matcher, IdOf(self.attachment.matcher()));
  self.spender.MoveTo(self.attachment.place());
  if (const auto request = self.spender.CheckOut(now)) Show(id, IdOf(self.spender.heir()), *request);
  self.show_at = now;
}

void Fleet::Show(size_t id, size_t to, wire::Session session) {
  session.set_echo_us(Stamp(Clock(to)));
  Send(id, to, [this, id, to, session] {
    Matcher& matcher = *nodes_[to].matcher;
    if (const auto link = matcher.hosts.find(id);
        link != matcher.hosts.end() && link->second.session != session.id())
      matcher.lender.Aim(Clock(to), link->second.session, 0, 0);
    matcher.hosts[id] = {session.id(), Clock(to)};
    const std::optional<wire::Deposit> release = matcher.lender.OnSession(Clock(to), session);
    Send(to, id, [this, id, deposit = release ? *release : matcher.lender.Deposit(Clock(to), session.id())] {
      nodes_[id].host->spender.OnDeposit(Clock(id), deposit);
    });
  });
}

void Fleet::StepHost(size_t id) {
  Node& node = nodes_[id];
  Host& self = *node.host;
  const Time now = Clock(id);
  ChooseMatcher(id);
  const bool redialled = self.matcher && std::exchange(self.matcher_life, nodes_[*self.matcher].life) !=
                                             nodes_[*self.matcher].life;
  if (auto session = now >= self.show_at || redialled ? self.spender.Show(now) : std::nullopt) {
    self.show_at = now + kBeat;
    session->set_echo_us(Stamp(Clock(*self.matcher)));
    if (const std::optional<size_t> to = std::exchange(self.left, {}))
      Send(id, *to, [this, to, session] { nodes_[*to].matcher->lender.OnEnded(Clock(*to), *session); });
    Show(id, *self.matcher, *session);
  }
  if (!node.state) return;
  const bool capped = node.state->caps.contains(node.region) || node.state->caps.contains(kFleet);
  const bool leased = now < self.spender.until();
  if (!capped) self.meter.SetAllowance(now, kHostBudget);
  if (capped && !self.capped) self.meter.SetAllowance(now, 0, now, now);
  self.capped = capped;
  if (now >= self.work_until) return;
  leased_[node.region] += !capped ? kHostBudget : leased ? self.lanes : 0;
  const Duration tick = NoLonger(kTick);
  const Time paid_by = capped ? self.spender.until() : now + kLease;
  const Duration run = std::min(self.meter.Longest(now, kWindowLimit, tick), self.meter.PaidBy(now, paid_by));
  if (run <= Duration()) return;
  self.meter.Record(now, run);
  spent_[node.region] += Seconds(run) / node.rate;
}

void Fleet::Audit() {
  for (int scope = kFleet; scope < options_.regions; ++scope) {
    const auto lanes = [&](const State& state) {
      return state.caps.contains(scope) ? state.caps.at(scope).lanes : kUnlimited;
    };
    double loosest = lanes(*store_);
    for (const Node& node : nodes_) {
      if (node.matcher && node.state && Covers(scope, node.region))
        loosest = std::max(loosest, lanes(*node.state));
    }
    const auto sum = [&](const std::vector<double>& amounts) {
      return scope == kFleet ? std::reduce(amounts.begin(), amounts.end()) : amounts[scope];
    };
    Window& window = windows_[scope];
    window.spent.push_back(sum(spent_));
    window.loosest.push_back(loosest);
    if (window.spent.size() > kWindowTicks) window.spent.pop_front();
    const auto binds = static_cast<size_t>(kCutBinds / kTick);
    if (window.loosest.size() > kWindowTicks + binds) window.loosest.pop_front();
    const auto lately = window.loosest.end() - static_cast<int64_t>(std::min(binds, window.loosest.size()));
    peak_leased_ = std::max(peak_leased_, sum(leased_) / *std::max_element(lately, window.loosest.end()));
    peak_spend_ = std::max(peak_spend_, std::reduce(window.spent.begin(), window.spent.end()) /
                                            std::ranges::max(window.loosest));
  }
}

Fleet::Figures Fleet::Run(Duration length) {
  if (!std::exchange(placed_, true)) Place();
  Figures got;
  Figures possible;
  for (const Duration end = now_ + length; now_ < end; now_ += kTick) {
    std::ranges::fill(spent_, 0);
    std::ranges::fill(leased_, 0);
    std::vector<double> could(options_.regions);
    for (size_t id = 0; id < nodes_.size(); ++id) {
      Node& node = nodes_[id];
      if (!Runs(id)) continue;
      while (!node.inbox.empty() && node.inbox.begin()->first <= now_)
        node.inbox.extract(node.inbox.begin()).mapped()();
      if (node.coordinator) StepCoordinator(id);
      if (node.matcher) StepMatcher(id);
      if (node.host) StepHost(id);
      if (node.host && Reachable(id)) could[node.region] += kHostBudget;
    }
    Audit();
    const auto within = [&](int scope, double lanes) {
      return store_->caps.contains(scope) ? std::min(lanes, store_->caps.at(scope).lanes) : lanes;
    };
    double fits = 0;
    double leased = 0;
    for (int region = 0; region < options_.regions; ++region) {
      fits += within(region, could[region]);
      leased += leased_[region];
    }
    fits = within(kFleet, fits);
    const double need = std::min(fits, options_.need * options_.regions);
    got = {got.leased + std::min(leased, fits), got.baselines + std::min(leased, need),
           got.spent + std::reduce(spent_.begin(), spent_.end()) / Seconds(kTick)};
    possible = {possible.leased + fits, possible.baselines + need};
  }
  if (possible.leased <= 0) return {1, 1, 1};
  return {got.leased / possible.leased, got.baselines / possible.baselines, got.spent / possible.leased};
}

}  // namespace tariff::budget
