#include "lab/check/reach.h"

#include <algorithm>
#include <set>

#include "lab/timeline.h"

namespace tariff::lab::check {
namespace {

constexpr Duration kNoWay = Duration::max();

bool StrikesRouters(const Event& event) {
  return event.IsFault() && event.kind != Event::Kind::kSlow &&
         (event.role == Event::Role::kRouter || event.role == Event::Role::kAll);
}

// Losing a stated share of the routers must cost no capacity, however few of them a fleet is laid out with.
// Only beside another fault, and where outages are excused, may it take the last ones.
Scenario SparingRouters(const Scenario& scenario) {
  Scenario spared = scenario;
  for (size_t index = 0; index < scenario.events.size(); ++index) {
    const Event& fault = scenario.events[index];
    const bool alone = std::ranges::none_of(scenario.events, [&](const Event& other) {
      return &other != &fault && StrikesRouters(other) && other.at < fault.end && fault.at < other.end;
    });
    if (!StrikesRouters(fault) || fault.fraction == 1 || (scenario.excuse_outages && !alone)) continue;
    spared.events[index].role = Event::Role::kHost;
    if (fault.role == Event::Role::kRouter)
      spared.events[index].at = spared.events[index].end = scenario.duration;
  }
  return spared;
}

// Hosts, with the matchers that could feed them.
std::vector<Cell> Feeders(const Scenario& scenario, const Layout& layout) {
  std::vector<Cell> regions;
  regions.reserve(scenario.regions.size());
  for (int r = 0; r < scenario.region_count(); ++r)
    regions.push_back({"", r, layout.Find(Node::Kind::kMatcher, r), layout.Find(Node::Kind::kHost, r)});
  return regions;
}

class Surveyor {
 public:
  Surveyor(const Fleet& fleet, const Layout& layout, const Faults& faults)
      : fleet_(fleet),
        layout_(layout),
        faults_(faults),
        gateways_(layout.Find(Node::Kind::kGateway)),
        cells_(Feeders(fleet.scenario(), layout)) {}

  void OnKill(NodeId node) {
    const Node& it = layout_.nodes[node];
    if (it.cell >= 0 || it.kind == Node::Kind::kCoordinator) amnesic_.insert(node);
  }

  Reach::Stretch Survey(Duration from) {
    CatchUp();
    const std::vector<Duration> none(fleet_.regions(), kNoWay);
    Reach::Stretch stretch{from, std::vector<Reach::Pool>(fleet_.pools(), {.round_trip = none}), {}};
    ways_.assign(fleet_.regions(), {});
    for (const Cell& cell : cells_) {
      std::vector<std::vector<Duration>> trips;
      trips.reserve(cell.matchers.size());
      for (const NodeId matcher : cell.matchers) trips.push_back(TripsTo(matcher));
      for (const NodeId host : cell.hosts) AddHost(cell, trips, host, stretch);
    }
    for (int crowd = 0; crowd < fleet_.crowds(); ++crowd) stretch.stranded.push_back(!InReach(crowd));
    return stretch;
  }

 private:
  // A class, its host's speed against the normal one, and the round trip to that host.
  using Way = std::tuple<int, double, Duration>;

  bool InReach(int crowd) const {
    return std::ranges::any_of(ways_[fleet_.OriginOfCrowd(crowd)], [&](const Way& way) {
      const auto [hardware, speed, trip] = way;
      return fleet_.BaselineElapsed(hardware, fleet_.ProductOfCrowd(crowd)) / speed <=
             Micros(fleet_.DeadlineOfCrowd(crowd) - trip);
    });
  }

  bool Runs(NodeId node) const { return !faults_.IsDown(node) && !faults_.IsPaused(node); }
  // A link that only loses some packets still serves.
  bool Linked(NodeId a, NodeId b) const {
    return Runs(a) && Runs(b) && faults_.Loss(a, b) < 1 && faults_.Loss(b, a) < 1;
  }

  // The routers and coordinators that some chain of links joins to a majority of the store, or of
  // coordinators that have not lost their memory.
  std::set<NodeId> Readers() const {
    const std::vector<NodeId> store = layout_.Find(Node::Kind::kStore);
    const std::vector<NodeId> coordinators = layout_.Find(Node::Kind::kCoordinator);
    std::set<NodeId> seen;
    std::set<NodeId> readers;
    for (const NodeId first : coordinators) {
      if (!Runs(first) || seen.contains(first)) continue;
      std::set<NodeId> joined = JoinedTo(first);
      seen.insert(joined.begin(), joined.end());
      int64_t sure = 0;
      bool reaches_store = false;
      for (const NodeId coordinator : coordinators) {
        if (!joined.contains(coordinator)) continue;
        sure += amnesic_.contains(coordinator) ? 0 : 1;
        reaches_store |= std::ranges::any_of(store, [&](NodeId member) {
          const auto with_it =
              std::ranges::count_if(store, [&](NodeId other) { return Linked(member, other); });
          return Linked(coordinator, member) && 2 * with_it > std::ssize(store);
        });
      }
      if (reaches_store || 2 * sure > std::ssize(coordinators)) readers.merge(joined);
    }
    return readers;
  }

  // Through routers and coordinators.
  std::set<NodeId> JoinedTo(NodeId first) const {
    std::vector<NodeId> open{first};
    std::set<NodeId> joined{first};
    while (!open.empty()) {
      const NodeId from = open.back();
      open.pop_back();
      for (NodeId node = 0; node < layout_.size(); ++node) {
        const bool relays =
            layout_.nodes[node].IsRouter() || layout_.nodes[node].kind == Node::Kind::kCoordinator;
        if (relays && Linked(from, node) && joined.insert(node).second) open.push_back(node);
      }
    }
    return joined;
  }

  // A restarted host may not answer before it knows that its version is current. One of its matchers that
  // knows can tell it.
  void CatchUp() {
    if (std::ranges::none_of(amnesic_, [&](NodeId node) { return Runs(node); })) return;
    for (const NodeId reader : Readers()) amnesic_.erase(reader);
    for (const Cell& cell : cells_) {
      for (const std::vector<NodeId>* nodes : {&cell.matchers, &cell.hosts}) {
        for (const NodeId node : *nodes) {
          const auto tells = [&](NodeId matcher) {
            return !amnesic_.contains(matcher) && Linked(matcher, node);
          };
          if (std::ranges::any_of(cell.matchers, tells)) amnesic_.erase(node);
        }
      }
    }
  }

  // By origin.
  std::vector<Duration> TripsTo(NodeId matcher) const {
    const Scenario& scenario = fleet_.scenario();
    const int region = layout_.nodes[matcher].region;
    std::vector<Duration> trips(fleet_.regions(), kNoWay);
    for (const NodeId gateway : gateways_) {
      if (!Linked(gateway, matcher)) continue;
      const int via = layout_.nodes[gateway].region;
      for (int origin = 0; origin < fleet_.regions(); ++origin) {
        const Duration trip = std::max(scenario.RoundTrip(origin, region),
                                       scenario.RoundTrip(origin, via) + scenario.RoundTrip(via, region));
        if (trip < trips[origin] && Linked(layout_.users[origin], gateway)) trips[origin] = trip;
      }
    }
    return trips;
  }

  void AddHost(const Cell& cell, const std::vector<std::vector<Duration>>& trips, NodeId host,
               Reach::Stretch& stretch) {
    if (amnesic_.contains(host)) return;
    const int index = fleet_.Pool(HostOf(layout_.nodes[host]));
    Reach::Pool& pool = stretch.pools[index];
    const double speed = faults_.Speed(host);
    bool reached = false;
    for (size_t seat = 0; seat < trips.size(); ++seat) {
      if (!Linked(cell.matchers[seat], host)) continue;
      for (int origin = 0; origin < fleet_.regions(); ++origin) {
        const Duration trip = trips[seat][origin];
        if (trip == kNoWay) continue;
        reached = true;
        pool.round_trip[origin] = std::min(pool.round_trip[origin], trip);
        ways_[origin].insert({fleet_.ClassOf(index), speed, trip});
      }
    }
    if (!reached) return;
    ++pool.hosts;
    pool.speed += speed;
    pool.fastest = std::max(pool.fastest, speed);
  }

  const Fleet& fleet_;
  const Layout& layout_;
  const Faults& faults_;
  std::vector<NodeId> gateways_;
  std::vector<Cell> cells_;
  std::vector<std::set<Way>> ways_;  // by origin
  // Coordinators, matchers and hosts that have been killed, and cannot have caught up since.
  std::set<NodeId> amnesic_;
};

}  // namespace

Reach::Reach(const Fleet& fleet) {
  const Scenario scenario = SparingRouters(fleet.scenario());
  const Layout layout(scenario);
  Faults faults(scenario, layout);
  Surveyor surveyor(fleet, layout, faults);
  stretches_.push_back(surveyor.Survey({}));
  for (const Moment& moment : Timeline(scenario)) {
    if (moment.at >= scenario.duration || !scenario.events[moment.event].IsFault()) continue;
    // Who leads is not known here. It decides only which coordinator or store member of a region is struck.
    for (const Action& action : faults.Apply(moment, [](NodeId) { return false; })) {
      if (action.kind == Action::Kind::kKill && scenario.excuse_outages) surveyor.OnKill(action.node);
    }
    if (stretches_.back().from == moment.at) stretches_.pop_back();
    stretches_.push_back(surveyor.Survey(moment.at));
  }
}

std::vector<Reach::Stretch>::const_iterator Reach::Find(Duration time) const {
  return std::prev(std::ranges::upper_bound(stretches_, std::max(time, Duration{}), {}, &Stretch::from));
}

bool Reach::Stranded(int crowd, Duration from, Duration to) const {
  return std::any_of(Find(from), std::next(Find(to)),
                     [&](const Stretch& stretch) { return stretch.stranded[crowd]; });
}

}  // namespace tariff::lab::check
