#include "lab/check/outages.h"

#include <algorithm>
#include <cmath>
#include <map>

#include "lab/timeline.h"

namespace tariff::lab::check {
namespace {

using FaultList = std::vector<const Event*>;

Duration Middle(int tenth) { return tenth * kTenth + kTenth / 2; }

// A node that only loses some packets, or some peers, can still serve.
float SpeedAt(const FaultList& faults, Duration time) {
  double speed = 1;
  for (const Event* fault : faults) {
    if (!fault->ActiveAt(time)) continue;
    if (fault->kind == Event::Kind::kSlow) {
      speed *= fault->factor;
    } else if (fault->kind != Event::Kind::kIsolate ||
               (fault->from == Event::From::kEveryone && fault->loss >= 1)) {
      speed = 0;
    }
  }
  return static_cast<float>(speed);
}

// A host is also struck by a fault of all its region's routers.
std::vector<FaultList> FaultsByNode(const Scenario& scenario, const Layout& layout) {
  std::vector<FaultList> by_node(layout.nodes.size());
  Faults faults(scenario, layout);
  for (const Moment& moment : Timeline(scenario)) {
    // Who leads decides only among coordinators and store members, which carry no requests.
    faults.Apply(moment, [](NodeId) { return false; });
    const Event& event = scenario.events[moment.event];
    if (moment.undo || !event.IsFault()) continue;
    for (const NodeId node : faults.Victims(moment.event)) by_node[node].push_back(&event);
    if (event.role != Event::Role::kRouter || event.fraction < 1 || event.kind == Event::Kind::kSlow)
      continue;
    for (const NodeId host : layout.Find(Node::Kind::kHost, event.region)) by_node[host].push_back(&event);
  }
  return by_node;
}

bool StarvesIn(const Scenario& scenario, const Event& event, int second) {
  return Starves(event, scenario.ShortestDeadline()) && event.at < (second + 1) * kSecond &&
         (second - 1) * kSecond < event.end;
}

}  // namespace

bool Starves(const Event& event, Duration deadline) {
  if (event.role == Event::Role::kControl || event.role == Event::Role::kStore) return false;
  return event.kind == Event::Kind::kSqueeze ||
         (event.kind == Event::Kind::kStall && event.stalls.longest > deadline / 6);
}

bool Starved(const Scenario& scenario, int region, int second) {
  return std::ranges::any_of(scenario.events, [&](const Event& event) {
    return StarvesIn(scenario, event, second) && event.region.value_or(region) == region;
  });
}

double ExcusedByPressure(const Scenario& scenario, const Event& event, double rate) {
  if (event.kind != Event::Kind::kSqueeze)
    return event.kind == Event::Kind::kStall ? event.stalls.share * rate : 0;
  const double each = kLeastAnswersACore * event.cores;
  if (!scenario.separate_machines) return std::max(0.0, rate - each);
  double machines = 0;
  double struck = 0;
  for (int region = 0; region < scenario.region_count(); ++region) {
    if (event.region.value_or(region) != region) continue;
    machines += CellCount(scenario, region);
    struck += std::ceil(event.fraction * CellCount(scenario, region));
  }
  return std::max(0.0, machines > 0 ? struck * (rate / machines - each) : rate - each);
}

double ShareExcused(const Scenario& scenario, const Event& event, Duration time) {
  double rate = 0;
  for (int origin = 0; origin < scenario.region_count(); ++origin)
    rate += event.region.value_or(origin) == origin ? scenario.regions[origin].RateAt(Seconds(time)) : 0;
  return rate > 0 ? ExcusedByPressure(scenario, event, rate) / rate : 0;
}

double ServedUnderPressure(const Scenario& scenario, int second, double requests,
                           absl::FunctionRef<double(int region)> part_of) {
  for (const Event& event : scenario.events) {
    if (!StarvesIn(scenario, event, second)) continue;
    const double struck = requests * (event.region ? part_of(*event.region) : 1);
    requests -= ExcusedByPressure(scenario, event, struck);
  }
  return requests;
}

Outages::Outages(const Fleet& fleet) : fleet_(fleet), reach_(fleet), cohort_of_(fleet.hosts()) {
  const Layout layout(fleet.scenario());
  const std::vector<FaultList> by_node = FaultsByNode(fleet.scenario(), layout);
  std::map<FaultList, int> cohorts;
  for (const NodeId host : layout.Find(Node::Kind::kHost)) {
    const auto [cohort, is_new] = cohorts.emplace(by_node[host], cohorts.size());
    if (is_new) AddCohort(by_node[host]);
    cohort_of_[fleet.Index(HostOf(layout.nodes[host]))] = cohort->second;
  }
}

void Outages::AddCohort(FaultList faults) {
  const int tenths = fleet_.Periods(kTenth);
  std::vector<Speeds> around(tenths, {.lowest = 1, .highest = 0});
  std::vector<Duration> moments(tenths + kTenths);
  for (int tenth = 0; tenth < std::ssize(moments); ++tenth) moments[tenth] = tenth * kTenth;
  // Faults that overlap can leave a speed that lasts less than a tenth.
  for (const Event* fault : faults) {
    moments.insert(moments.end(), {fault->at, std::min(fault->end, fleet_.scenario().duration)});
  }
  for (const Duration moment : moments) {
    const float speed = SpeedAt(faults, moment);
    const auto tenth = static_cast<int>(moment / kTenth);
    for (int near = std::max(0, tenth - kTenths); near <= std::min(tenths - 1, tenth + kTenths); ++near) {
      around[near].highest = std::max(around[near].highest, speed);
      if (speed > 0) around[near].lowest = std::min(around[near].lowest, speed);
    }
  }
  std::erase_if(faults, [](const Event* fault) { return fault->role == Event::Role::kRouter; });
  cohorts_.push_back({std::move(faults), std::move(around)});
}

Outages::Speeds Outages::Around(int host, Duration time) const {
  return cohorts_[cohort_of_[host]].around[time / kTenth];
}

double Outages::Capacity(int pool, int second) const {
  double capacity = 0;
  for (int tenth = second * kTenths; tenth < (second + 1) * kTenths; ++tenth) {
    capacity += reach_.At(Middle(tenth)).pools[pool].speed;
  }
  return capacity / kTenths;
}

bool Outages::CutOffNear(int crowd, Duration time) const {
  return reach_.Stranded(crowd, time - kSecond, time + fleet_.DeadlineOfCrowd(crowd));
}

Duration Outages::RoundTrip(int origin, int pool, int second) const {
  Duration trip = fleet_.scenario().deadline;
  for (int tenth = second * kTenths; tenth < (second + 1) * kTenths; ++tenth) {
    trip = std::min(trip, reach_.At(Middle(tenth)).pools[pool].round_trip[origin]);
  }
  return trip;
}

bool Outages::Silent(int region, int second) const {
  double capacity = 0;
  for (int hardware = 0; hardware < fleet_.scenario().class_count(); ++hardware) {
    capacity += Capacity(fleet_.Pool(region, hardware), second);
  }
  return capacity == 0;
}

}  // namespace tariff::lab::check
