#include "tariff/policy/lineage.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "absl/strings/str_cat.h"
#include "tariff/economy/random.h"

namespace tariff {
namespace {

using Numbers = google::protobuf::RepeatedField<uint64_t>;

struct Link {
  uint64_t run = 0;
  uint64_t version = 0;
  // Release 0.2.0 enters no runs, so the receipt of its change stands for one.
  bool is_receipt = false;
};

std::vector<Link> Runs(const wire::Lineage& lineage) {
  std::vector<Link> runs;
  for (int index = 0; index < std::min(lineage.runs_size(), lineage.run_versions_size()); ++index)
    runs.push_back({lineage.runs(index), lineage.run_versions(index)});
  return runs;
}

Link LastChange(const wire::State& state) {
  const std::vector<Link> runs = Runs(state.lineage());
  const Link last = runs.empty() ? Link() : runs.back();
  const wire::Change& change = state.change();
  for (int index = std::min(change.recent_ids_size(), change.recent_versions_size()); index-- > 0;) {
    // Later receipts are of applies that made no difference, which a refill drops.
    const uint64_t version = change.recent_versions(index);
    if (version > last.version && version <= change.version())
      return {change.recent_ids(index), version, true};
  }
  return last;
}

bool Lists(const Numbers& runs, const Numbers& versions, const Link& link) {
  const auto index = static_cast<int>(std::ranges::find(runs, link.run) - runs.begin());
  return index < std::min(runs.size(), versions.size()) && versions[index] >= link.version;
}

// That of the last operator's restore, or 0.
uint64_t RestoredVersion(const wire::State& state) {
  const wire::Change& change = state.change();
  // The entry of a refill has no time.
  const bool is_restore = change.previous_version() == 0 && change.unix_ms() != 0;
  if (state.plan().restored_version() > change.version()) return state.plan().restored_version();
  return is_restore ? change.version() : state.lineage().restored_version();
}

// Whether an operator has restored the store between the two.
bool IsRestoredAbove(const wire::State& next, uint64_t held) {
  // A restore by release 0.2.0 leaves no lasting mark, but only a clock leaps this far.
  constexpr uint64_t kLeapToTheClock = uint64_t{1} << 40;
  return RestoredVersion(next) > held || next.version() >= held + kLeapToTheClock;
}

int64_t ChangedAtMs(const wire::State& state) {
  return state.change().unix_ms() != 0 ? state.change().unix_ms() : state.change().former_unix_ms();
}

enum class Descent { kYes, kNo, kForgotten };

Descent DescentOf(const wire::State& next, const Link& last) {
  const wire::Lineage& lineage = next.lineage();
  const wire::Change& change = next.change();
  if (last.version == 0 || Lists(lineage.runs(), lineage.run_versions(), last) ||
      Lists(change.recent_ids(), change.recent_versions(), last))
    return Descent::kYes;
  const uint64_t forgotten = last.is_receipt ? change.forgotten_version() : lineage.forgotten_version();
  return last.version <= forgotten ? Descent::kForgotten : Descent::kNo;
}

bool AccountsFor(const wire::State& next, const wire::LineageTip& held) {
  if (IsRestoredAbove(next, held.version())) return true;
  const Descent descent = DescentOf(next, Link{held.run(), held.change(), held.is_receipt()});
  // Receipts are soon forgotten, which is no sign of a fork.
  return descent == Descent::kYes || (descent == Descent::kForgotten && held.is_receipt());
}

// Makes that run the latest.
void Enter(Link link, wire::Lineage& lineage) {
  if (link.version == 0) return;
  Numbers& runs = *lineage.mutable_runs();
  Numbers& versions = *lineage.mutable_run_versions();
  versions.Resize(runs.size(), 0);
  const auto erase = [&](std::ptrdiff_t index) {
    runs.erase(runs.begin() + index);
    versions.erase(versions.begin() + index);
  };
  if (const auto same = std::ranges::find(runs, link.run); same != runs.end()) {
    link.version = std::max(link.version, versions[static_cast<int>(same - runs.begin())]);
    erase(same - runs.begin());
  }
  runs.Add(link.run);
  versions.Add(link.version);
  if (runs.size() <= kRememberedRuns) return;
  lineage.set_forgotten_version(std::max(lineage.forgotten_version(), versions[0]));
  erase(0);
}

}  // namespace

bool AccountsFor(const Snapshot& next, const Snapshot& held) {
  return !IsRestoredAbove(held.state(), next.state().version()) &&
         AccountsFor(next.state(), TipOf(held.state()));
}

wire::LineageTip TipOf(const wire::State& state) {
  const Link last = LastChange(state);
  wire::LineageTip tip;
  tip.set_version(state.version());
  tip.set_run(last.run);
  tip.set_change(last.version);
  tip.set_is_receipt(last.is_receipt);
  return tip;
}

bool DivergesFrom(const Snapshot& next, const wire::LineageTip& held) {
  return next.state().version() >= held.version() && !AccountsFor(next.state(), held);
}

bool SurelyLacks(const wire::State& state, const wire::LineageTip& held) {
  if (state.version() < held.version()) return true;
  return !IsRestoredAbove(state, held.version()) &&
         DescentOf(state, Link{held.run(), held.change(), held.is_receipt()}) == Descent::kNo;
}

std::string HistoryName(const wire::LineageTip& tip) {
  return absl::StrCat(absl::Hex(Random::Mix(tip.run() + tip.change()) >> 32, absl::kZeroPad8));
}

bool Supersedes(const Snapshot& next, const Snapshot& held) {
  return AccountsFor(next, held) &&
         (DescentOf(next.state(), LastChange(held.state())) == Descent::kYes ||
          ChangedAtMs(next.state()) == 0 || ChangedAtMs(held.state()) <= ChangedAtMs(next.state()));
}

void EnterRefill(const wire::State& kept, wire::State& refill) {
  refill.mutable_lineage()->set_restored_version(RestoredVersion(kept));
}

void ChangeRun::Extend(const wire::State& base, uint64_t fresh_id, wire::State& next) {
  if (next.change().version() != next.version()) return;
  wire::Lineage& lineage = *next.mutable_lineage();
  lineage.set_restored_version(RestoredVersion(base));
  if (last_ == 0 || !Lists(lineage.runs(), lineage.run_versions(), {id_, last_})) {
    id_ = fresh_id;
    last_ = 0;
  }
  before_last_ = std::exchange(last_, next.version());
  Enter({id_, last_}, lineage);
}

void ChangeRun::Withdraw(uint64_t version) {
  if (version == last_) last_ = before_last_;
}

}  // namespace tariff
