// Operators' changes are acknowledged in time, kept, and linearizable together with their reads.
//
// Each operation states its version, which is its claimed place in the one order. So there is no order to
// search for: the claimed one must agree with real time, and each read with the changes up to its version.
#include <algorithm>
#include <set>

#include "absl/strings/str_format.h"
#include "lab/check/findings.h"
#include "lab/layout.h"

namespace tariff::lab::check {
namespace {

constexpr Duration kAcknowledgeWithin = 3 * kSecond;
constexpr Duration kRecoverWithin = 15 * kSecond;
constexpr const char* kNotLinearizable = "operations_not_linearizable";

// Duration::max() if a fault of the control plane or the store never ends.
Duration AcknowledgeBy(const Scenario& scenario, const Event& change) {
  std::vector<const Event*> faults;
  for (const Event& event : scenario.events) {
    if (event.IsFault() && event.role != Event::Role::kHost && event.role != Event::Role::kRouter) {
      faults.push_back(&event);
    }
  }
  std::ranges::sort(faults, {}, &Event::at);
  Duration due = change.at + kAcknowledgeWithin;
  for (const Event* fault : faults) {
    if (fault->at >= due) break;
    due = std::max(due, std::min(fault->end, Duration::max() - kRecoverWithin) + kRecoverWithin);
  }
  return due;
}

void CheckAcknowledgements(const Evidence& evidence, Findings& findings) {
  const std::vector<Event>& events = evidence.scenario.events;
  std::vector<int> rows(events.size());
  for (const summary::Change& change : evidence.summary.changes()) {
    const auto describe = [&] {
      return absl::StrFormat("event %d, version %d", change.event(), change.version());
    };
    ++rows[change.event()];
    if (Duration(change.submitted()) < events[change.event()].at - kClockTolerance) {
      findings.Offend("changes_submitted_early", describe);
    }
    if (!change.read_back()) findings.Offend("lost_changes", describe);
    if (Duration(change.acknowledged()) > AcknowledgeBy(evidence.scenario, events[change.event()])) {
      findings.Offend("slowly_acknowledged_changes", describe);
    }
  }
  for (size_t event = 0; event < events.size(); ++event) {
    if (!events[event].IsChange() || rows[event] == 1) continue;
    findings.Offend("unacknowledged_changes",
                    [&] { return absl::StrFormat("event %d has %d rows", event, rows[event]); });
  }
  findings.AtMost("unacknowledged_changes");
  findings.AtMost("changes_submitted_early");
  findings.AtMost("lost_changes");
  findings.AtMost("slowly_acknowledged_changes");
}

struct Operation {
  int64_t invoked;
  int64_t returned;
  uint64_t version;
  bool reads;
};

void CheckRealTime(const Summary& summary, Findings& findings) {
  std::vector<Operation> order;
  for (const auto& c : summary.changes())
    order.push_back({c.submitted(), c.acknowledged(), c.version(), false});
  for (const auto& r : summary.reads()) order.push_back({r.invoked(), r.returned(), r.version(), true});
  // A version's change comes first. Its reads may stand in any order, so take them as they were invoked.
  std::ranges::sort(order, {}, [](const Operation& o) { return std::tuple(o.version, o.reads, o.invoked); });
  const Operation* latest = nullptr;
  const Operation* previous = nullptr;
  for (const Operation& operation : order) {
    if (!operation.reads && previous != nullptr && previous->version == operation.version) {
      findings.Offend(kNotLinearizable,
                      [&] { return absl::StrFormat("two changes got version %d", operation.version); });
    }
    if (latest != nullptr && operation.returned < latest->invoked) {
      findings.Offend(kNotLinearizable, [&] {
        return At(absl::StrFormat("version %d had been seen, but %d was given to a %s", operation.version,
                                  latest->version, latest->reads ? "read" : "change"),
                  Duration(latest->invoked));
      });
    }
    if (latest == nullptr || operation.invoked > latest->invoked) latest = &operation;
    previous = &operation;
  }
}

// The settings that reads should have found.
class Replay {
 public:
  explicit Replay(const Evidence& evidence) : scenario_(evidence.scenario), evidence_(evidence) {
    *state_.mutable_policy() = FirstPolicy(scenario_, Layout(scenario_));
    for (const Event& event : scenario_.events) {
      if (event.IsChange()) unacknowledged_.insert(&event);
    }
    for (const Settings::Change& change : changes()) unacknowledged_.erase(change.event);
    expected_ = MakeReadRow(scenario_, {}, {}, state_).holds;
  }

  // Reads come in order of version. Returns an event that the read is wrong about.
  std::optional<int> Contradicted(const summary::Read& read) {
    for (; next_ < changes().size() && changes()[next_].version <= read.version(); ++next_) {
      ApplyChange(scenario_, *changes()[next_].event, *state_.mutable_policy());
      expected_ = MakeReadRow(scenario_, {}, {}, state_).holds;
    }
    for (int index = 0; index < std::ssize(scenario_.events); ++index) {
      if (std::ranges::count(read.holds(), index) == std::ranges::count(expected_, index)) continue;
      const Event& event = scenario_.events[index];
      // A change that was never acknowledged may or may not have been made.
      const bool in_doubt = std::ranges::any_of(unacknowledged_, [&](const Event* other) {
        return other->kind == event.kind && other->region == event.region &&
               other->at.count() <= read.returned();
      });
      if (!in_doubt) return index;
    }
    return std::nullopt;
  }

 private:
  const std::vector<Settings::Change>& changes() const { return evidence_.settings.ChangesIn(std::nullopt); }

  const Scenario& scenario_;
  const Evidence& evidence_;
  wire::State state_;
  size_t next_ = 0;
  std::vector<int> expected_;
  std::set<const Event*> unacknowledged_;
};

void CheckReads(const Evidence& evidence, Findings& findings) {
  std::vector<summary::Read> reads(evidence.summary.reads().begin(), evidence.summary.reads().end());
  std::ranges::sort(reads, {}, &summary::Read::version);
  Replay replay(evidence);
  for (const summary::Read& read : reads) {
    const std::optional<int> event = replay.Contradicted(read);
    if (!event) continue;
    findings.Offend(kNotLinearizable, [&] {
      return At(absl::StrFormat("version %d was wrong about event %d when read", read.version(), *event),
                Duration(read.returned()));
    });
  }
}

}  // namespace

void CheckHistory(const Evidence& evidence, Findings& findings) {
  CheckAcknowledgements(evidence, findings);
  CheckRealTime(evidence.summary, findings);
  CheckReads(evidence, findings);
  findings.Note("operations_checked", evidence.summary.changes_size() + evidence.summary.reads_size());
  findings.AtMost(kNotLinearizable);
}

}  // namespace tariff::lab::check
