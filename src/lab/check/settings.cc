#include "lab/check/settings.h"

#include <algorithm>
#include <cmath>

namespace tariff::lab::check {
namespace {

constexpr Duration kInForceAfter = kSecond;
// Under packet loss, a change's time runs at the chance that this many packets in a row pass.
constexpr int kPacketsOnTheWay = 8;

// Whether the fault can keep a change from a region, or from some part of the fleet that can still spend.
bool HoldsBack(const Event& fault, Settings::Scope scope) {
  if (!fault.IsFault() || fault.role == Event::Role::kHost) return false;
  if (scope && fault.region.value_or(*scope) != *scope) return false;
  if (fault.fraction < 1 || (fault.role == Event::Role::kStore && fault.region)) return false;
  const bool region_is_gone = fault.role == Event::Role::kAll && fault.region &&
                              fault.from == Event::From::kEveryone && fault.loss >= 1;
  return scope || !region_is_gone;
}

// Faults that each take a part of the control plane or the routers can together take all of it.
bool HoldsBackTogether(const Event& a, const Event& b, Settings::Scope scope) {
  if (!a.IsFault() || !b.IsFault() || a.role == Event::Role::kHost || b.role == Event::Role::kHost)
    return false;
  const auto hits = [](const Event& fault, Event::Role role) {
    return fault.role == role || fault.role == Event::Role::kAll;
  };
  if (hits(a, Event::Role::kStore) && hits(b, Event::Role::kStore)) return true;
  const bool meet = !a.region || !b.region || a.region == b.region;
  const bool here = !scope || (a.region.value_or(*scope) == *scope && b.region.value_or(*scope) == *scope);
  return meet && here && (hits(a, b.role) || hits(b, a.role));
}

// The pace at which a change's time runs.
double Pace(const Scenario& scenario, Settings::Scope scope, Duration time) {
  double pace = 1;
  const auto hold = [&](double loss) { pace = std::min(pace, std::pow(1 - loss, kPacketsOnTheWay)); };
  std::vector<const Event*> active;
  for (const Event& event : scenario.events) {
    if (!event.ActiveAt(time)) continue;
    if (HoldsBack(event, scope)) hold(event.loss);
    for (const Event* other : active) {
      if (HoldsBackTogether(event, *other, scope)) hold(std::min(event.loss, other->loss));
    }
    if (scenario.excuse_outages) active.push_back(&event);
  }
  return pace;
}

Duration InForce(const Scenario& scenario, Settings::Scope scope, Duration acknowledged) {
  Duration time = acknowledged;
  for (Duration left = kInForceAfter; left > Duration{} && time < scenario.duration; time += kTenth) {
    left -= std::chrono::round<Duration>(kTenth * Pace(scenario, scope, time));
  }
  return time;
}

Duration FirstSeen(const Summary& summary, Settings::Scope scope, uint64_t version) {
  Duration first = Duration::max();
  for (const summary::Answers& answers : summary.versions()) {
    if (answers.key() < version || (scope && *scope != int64_t{answers.region()})) continue;
    first = std::min(first, Duration(answers.first_sent()));
  }
  return first;
}

}  // namespace

Settings::Settings(const Fleet& fleet, const Summary& summary)
    : fleet_(fleet), changes_(fleet.regions() + 1) {
  const Scenario& scenario = fleet.scenario();
  for (int index = 0; index <= fleet.regions(); ++index) {
    const Scope scope = index < fleet.regions() ? Scope(index) : std::nullopt;
    for (const summary::Change& change : summary.changes()) {
      const Duration in_force = InForce(scenario, scope, Duration(change.acknowledged()));
      changes_[index].push_back({&scenario.events[change.event()], Duration(change.submitted()),
                                 change.version(), in_force,
                                 std::min(in_force, FirstSeen(summary, scope, change.version()))});
    }
    std::ranges::sort(changes_[index], {}, &Change::version);
  }
}

template <class Visit>
void Settings::EachInPlay(Scope scope, Event::Kind kind, Duration from, Duration to,
                          const Visit& visit) const {
  const Change* last = nullptr;
  Duration since = Duration::min();
  for (const Change& change : ChangesIn(scope)) {
    if (change.event->kind != kind || (kind == Event::Kind::kBudget && change.event->region != scope))
      continue;
    if (to > since && from < change.in_force) visit(last);
    last = &change;
    since = change.submitted;
  }
  if (to > since) visit(last);
}

Settings::Budgets Settings::BudgetsAt(Scope scope, Duration start) const {
  const Scenario& scenario = fleet_.scenario();
  const double first = scope ? scenario.regions[*scope].budget : scenario.fleet_budget;
  Budgets budgets{scenario.WeightedLanes(scope) * Micros(kWindow), 0};
  EachInPlay(scope, Event::Kind::kBudget, start, start + kWindow, [&](const Change* change) {
    const double share = change != nullptr ? change->event->value : first;
    // Only a budget that need not be divided grows with hosts that the policy does not expect.
    const double lanes =
        share < scenario.host_budget ? scenario.WeightedExpectedLanes(scope) : scenario.WeightedLanes(scope);
    const double budget = share * (lanes * Micros(kWindow));
    budgets.highest = std::max(budgets.highest, budget);
    if (change == nullptr || change->arrived < start + kWindow)
      budgets.lowest = std::min(budgets.lowest, budget);
  });
  return budgets;
}

bool Settings::Changing(Duration start) const {
  const auto differ = [](Budgets budgets) { return budgets.lowest < budgets.highest; };
  for (int region = 0; region < fleet_.regions(); ++region) {
    if (differ(BudgetsAt(region, start))) return true;
  }
  return differ(BudgetsAt(std::nullopt, start));
}

Depths Settings::Allowed(int region, Duration from, Duration to) const {
  Depths allowed;
  EachInPlay(region, Event::Kind::kPolicy, from, to, [&](const Change* change) {
    allowed |= DepthsWithout(change != nullptr ? change->event->disabled : fleet_.scenario().disabled);
  });
  return allowed;
}

}  // namespace tariff::lab::check
