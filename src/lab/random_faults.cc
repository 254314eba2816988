#include "lab/random_faults.h"

#include <algorithm>
#include <cmath>
#include <initializer_list>

#include "lab/layout.h"
#include "tariff/economy/random.h"

namespace tariff::lab {
namespace {

using namespace std::chrono_literals;

constexpr double kSecondsPerFault = 4;
constexpr double kSecondsPerChange = 8;
constexpr double kSecondsPerPressure = 12;
constexpr Duration kRequestCost = 600us;  // in a small fleet
constexpr double kShortestFaultS = 0.1;
constexpr double kLongestFaultS = 12;
// Of the faults and changes, these begin within moments of the one before.
constexpr double kPileUpShare = 0.35;
// Each of the five kinds of churn is in this share of the runs.
constexpr double kChurnShare = 0.3;
// Longer than a planner's tenure and a matcher's lease together.
constexpr Duration kShortestDarkSpell = 8s;
// Of the runs, and of the faults in such a run.
constexpr double kLastingRunShare = 0.25;
constexpr double kLastingFaultShare = 0.4;

class Dice {
 public:
  Dice(const Scenario& scenario, uint64_t seed)
      : scenario_(scenario), random_(Random::Mix(seed ^ Random::kGolden)), calm_(scenario.duration * 3 / 4) {}

  int Count(double seconds_each) {
    return 1 + Below(1 + static_cast<int>(2 * Seconds(calm_) / seconds_each));
  }

  Event Fault() {
    using enum Event::Kind;
    using enum Event::Role;
    Event event;
    event.kind = OneOf({kKill, kKill, kKill, kPause, kPause, kIsolate, kIsolate, kIsolate, kSlow});
    Schedule(event);
    event.role = event.kind == kSlow
                     ? kHost
                     : OneOf({kHost, kHost, kRouter, kRouter, kControl, kControl, kStore, kStore, kAll});
    if (Chance(0.7)) event.region = Below(scenario_.region_count());
    // The control plane may go altogether. What carries requests goes a region at a time, or in part.
    const bool may_be_whole = event.region || event.role == kControl || event.role == kStore;
    event.fraction = may_be_whole ? OneOf({0.2, 0.5, 1.0}) : OneOf({0.1, 0.3});
    if (event.fraction < 1 && Chance(0.6)) event.pick = random_.Next() >> 32;
    if (event.kind == kKill) event.disk = OneOf({Event::Disk::kKept, Event::Disk::kEmpty, Event::Disk::kOld});
    if (event.kind == kSlow) event.factor = OneOf({0.3, 0.5, 0.8, 1.5});
    if (event.kind == kIsolate) ShapeCut(event);
    return event;
  }

  Event Pressure() {
    using enum Event::Role;
    Event event;
    event.kind = OneOf({Event::Kind::kStall, Event::Kind::kSqueeze});
    Schedule(event);
    if (Chance(0.7)) event.region = Below(scenario_.region_count());
    event.fraction = OneOf({0.15, 0.5, 1.0});
    if (event.fraction < 1) event.pick = random_.Next() >> 32;
    if (event.kind == Event::Kind::kSqueeze) {
      event.role = kMachine;
      event.cores = std::max(0.01, OneOf({0.3, 0.6, 0.9}) * CoresOfACell());
    } else {
      event.role = OneOf({kMachine, kMachine, kHost, kRouter});
      event.stalls = OneOf<StallPattern>({{5ms, 30ms, 0.05}, {5ms, 65ms, 0.25}, {10ms, 40ms, 0.7}});
    }
    return event;
  }

  Event Change() {
    using enum Event::Kind;
    Event event;
    event.kind = OneOf({kBudget, kBudget, kPolicy, kFloor});
    event.at = When();
    if (event.kind != kPolicy && Chance(0.7)) event.region = Below(scenario_.region_count());
    if (event.kind == kBudget) event.value = (50 + Below(46)) / 100.0;
    if (event.kind == kFloor) event.value = OneOf({0.0, 0.001, 0.01, 0.05});
    for (size_t s = 1; event.kind == kPolicy && s < kScorerNames.size(); ++s) {
      if (Chance(0.25)) event.disabled.emplace_back(kScorerNames[s]);
    }
    return event;
  }

  // Adds hosts that the policy does not expect, to one region or to all.
  void Surplus(std::vector<Region>& regions, std::vector<Event>& events) {
    const double factor = OneOf({1.2, 1.5, 2.0});
    Event absence;
    if (Chance(0.7)) absence.region = Below(scenario_.region_count());
    for (int r = 0; r < scenario_.region_count(); ++r) {
      if (absence.region.value_or(r) != r || !regions[r].expected.empty()) continue;
      regions[r].expected = regions[r].hosts;
      for (int& hosts : regions[r].hosts) hosts = static_cast<int>(std::ceil(hosts * factor));
    }
    // In half of the runs, about as many are absent at first, and then start together.
    absence.fraction = 1 - 1 / factor;
    absence.end = When();
    if (Chance(0.5)) events.push_back(absence);
  }

  // The planner still has the store and its routers, and the other coordinators take it for dead.
  Event RivalPlanners() {
    Event event;
    event.kind = Event::Kind::kIsolate;
    event.role = Event::Role::kControl;
    event.fraction = 0.5;
    event.from = Event::From::kCoordinators;
    event.direction = OneOf({Event::Direction::kBoth, Event::Direction::kOut});
    Schedule(event);
    return event;
  }

  // All of a region's, or all but one.
  Event MatchersLost() {
    Event event;
    event.kind = OneOf({Event::Kind::kKill, Event::Kind::kKill, Event::Kind::kPause, Event::Kind::kIsolate});
    event.role = Event::Role::kRouter;
    event.only_matchers = true;
    event.region = Below(scenario_.region_count());
    const auto matchers =
        static_cast<double>(Layout(scenario_).Find(Node::Kind::kMatcher, event.region).size());
    if (Chance(0.75) && matchers > 1) event.fraction = (matchers - 1.5) / matchers;
    event.pick = random_.Next() >> 32;
    Schedule(event);
    return event;
  }

  // Of hosts, of matchers, or of both at once.
  void Replacements(std::vector<Event>& events) {
    Event event;
    event.replace = true;
    if (Chance(0.7)) event.region = Below(scenario_.region_count());
    event.fraction = event.region ? OneOf({0.2, 0.5, 1.0}) : OneOf({0.1, 0.3});
    event.pick = random_.Next() >> 32;
    Schedule(event);
    const int which = Below(3);
    if (which != 0) events.push_back(event);
    event.role = Event::Role::kRouter;
    event.only_matchers = true;
    if (which != 1) events.push_back(event);
  }

  void DarkSpell(std::vector<Event>& events) {
    Event event;
    event.at = std::min(When(), calm_ / 2);
    event.end =
        std::min(event.at + kShortestDarkSpell + 1ms * Below(static_cast<int>(Millis(calm_) / 3) + 1), calm_);
    event.role = Event::Role::kControl;
    events.push_back(event);
    event.role = Event::Role::kStore;
    if (Chance(0.5)) events.push_back(event);
  }

  bool Chance(double share) { return random_.Uniform() < share; }

 private:
  int Below(int limit) { return static_cast<int>(random_.Next() % static_cast<uint64_t>(limit)); }
  template <class T>
  T OneOf(std::initializer_list<T> choices) {
    return choices.begin()[Below(static_cast<int>(choices.size()))];
  }

  Duration When() {
    const Duration latest = calm_ * 9 / 10;
    const bool pile_up = last_ > 0us && Chance(kPileUpShare);
    const Duration at = pile_up ? last_ + OneOf({0ms, 0ms, 20ms, 200ms, 1000ms})
                                : FromSeconds(Seconds(latest) * (0.1 + 0.9 * random_.Uniform()));
    return last_ = std::chrono::floor<std::chrono::milliseconds>(std::min(at, latest));
  }

  void Schedule(Event& fault) {
    fault.at = When();
    const double length_s =
        kShortestFaultS * std::pow(kLongestFaultS / kShortestFaultS, std::sqrt(random_.Uniform()));
    fault.end =
        std::min(fault.at + std::chrono::ceil<std::chrono::milliseconds>(FromSeconds(length_s)), calm_);
  }

  // Roughly what a cell's machine uses.
  double CoresOfACell() const {
    double rate = 0;
    for (const Region& region : scenario_.regions) rate += region.PeakRate();
    return Seconds(kRequestCost) * rate / static_cast<double>(Layout(scenario_).cells.size());
  }

  void ShapeCut(Event& event) {
    using enum Event::Direction;
    event.from = OneOf({Event::From::kEveryone, Event::From::kControl, Event::From::kOtherRegions});
    event.direction = OneOf({kBoth, kBoth, kIn, kOut});
    if (Chance(0.25)) event.loss = OneOf({0.01, 0.05, 0.3});
  }

  const Scenario& scenario_;
  Random random_;
  Duration calm_;
  Duration last_{};
};

// Each store member that loses its disk may take acknowledged writes with it. A majority of them is a
// disaster that only a backup undoes, so the draw spoils the disks of one region at most, and none if that
// region could hold a majority.
void SpareTheStore(const Scenario& scenario, std::optional<int>& spoiled, Event& event) {
  const bool hits_store = event.role == Event::Role::kStore || event.role == Event::Role::kAll;
  if (!hits_store || event.disk == Event::Disk::kKept) return;
  const bool one_member = event.fraction <= 0.3 && !spoiled;
  const bool minority =
      scenario.region_count() >= 3 && spoiled.value_or(event.region.value_or(0)) == event.region;
  if (event.region && (minority || one_member)) {
    spoiled = event.region;
  } else {
    event.disk = Event::Disk::kKept;
  }
}

}  // namespace

void AddRandomFaults(Scenario& scenario, uint64_t seed) {
  Dice dice(scenario, seed);
  std::vector<Event> drawn;
  std::optional<int> spoiled;
  int faults = dice.Count(kSecondsPerFault);
  int changes = dice.Count(kSecondsPerChange);
  while (faults > 0 || changes > 0) {
    if (faults-- > 0) SpareTheStore(scenario, spoiled, drawn.emplace_back(dice.Fault()));
    if (changes-- > 0) drawn.push_back(dice.Change());
  }
  std::ranges::stable_sort(drawn, {}, &Event::at);
  scenario.events.insert(scenario.events.end(), drawn.begin(), drawn.end());
  scenario.excuse_outages = true;
  scenario.clock_skew = 24h;
  scenario.clock_drift = 2e-4;
}

void AddRandomPressure(Scenario& scenario, uint64_t seed) {
  Dice dice(scenario, ~seed);
  for (int left = dice.Count(kSecondsPerPressure); left > 0; --left)
    scenario.events.push_back(dice.Pressure());
}

void AddRandomChurn(Scenario& scenario, uint64_t seed) {
  Dice dice(scenario, Random::Mix(seed));
  std::vector<Event>& events = scenario.events;
  if (dice.Chance(kChurnShare)) dice.Surplus(scenario.regions, events);
  if (dice.Chance(kChurnShare)) events.push_back(dice.RivalPlanners());
  if (dice.Chance(kChurnShare)) events.push_back(dice.MatchersLost());
  if (dice.Chance(kChurnShare)) dice.Replacements(events);
  if (dice.Chance(kChurnShare)) dice.DarkSpell(events);
  scenario.excuse_outages = true;
}

void LeaveFaultsInPlace(Scenario& scenario, uint64_t seed) {
  Dice dice(scenario, Random::Mix(~seed));
  if (!dice.Chance(kLastingRunShare)) return;
  for (Event& event : scenario.events) {
    if (event.IsFault() && dice.Chance(kLastingFaultShare))
      event.end = std::max(event.end, scenario.duration - 1ms);
  }
}

}  // namespace tariff::lab
