#include "tariff/policy/lineage.h"

#include <algorithm>
#include <span>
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

uint64_t LastRestore(const wire::State& state) {
  return state.lineage().restores().empty() ? 0 : *state.lineage().restores().rbegin();
}

Link LinkOf(const wire::LineageTip& tip) { return {tip.run(), tip.change(), tip.is_receipt()}; }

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

void ListRestore(uint64_t id, wire::State& state) {
  if (id == 0 || HasRestore(state, id)) return;
  Numbers& restores = *state.mutable_lineage()->mutable_restores();
  restores.Add(id);
  if (restores.size() > kRememberedRuns) restores.erase(restores.begin());
}

bool AccountsFor(const wire::State& next, const wire::LineageTip& held) {
  return DescentOf(next, LinkOf(held)) == Descent::kYes;
}

bool AccountsFor(const Snapshot& next, const Snapshot& held) {
  return AccountsFor(next.state(), TipOf(held.state()));
}

bool Replaces(const wire::State& stored, const wire::LineageTip& held) {
  return AccountsFor(stored, held) || (LastRestore(stored) != held.restore() &&
                                       (held.restore() == 0 || HasRestore(stored, held.restore())));
}

wire::LineageTip TipOf(const wire::State& state) {
  const Link last = LastChange(state);
  wire::LineageTip tip;
  tip.set_version(state.version());
  tip.set_run(last.run);
  tip.set_change(last.version);
  tip.set_is_receipt(last.is_receipt);
  tip.set_restore(LastRestore(state));
  return tip;
}

bool DivergesFrom(const Snapshot& next, const wire::LineageTip& held) {
  return next.state().version() >= held.version() && !Replaces(next.state(), held);
}

bool SurelyLacks(const wire::State& state, const wire::LineageTip& held) {
  return state.version() < held.version() || SurelyLacksChange(state, held);
}

bool AwaitsRestore(const wire::State& state, const std::string& holder) {
  const auto lost = state.lost_versions().find(holder);
  return lost != state.lost_versions().end() && !Replaces(state, lost->second);
}

bool SurelyLacksChange(const wire::State& state, const wire::LineageTip& held) {
  return !Replaces(state, held) && DescentOf(state, LinkOf(held)) == Descent::kNo;
}

std::string HistoryName(const wire::LineageTip& tip) {
  return absl::StrCat(absl::Hex(Random::Mix(tip.run() + tip.change()) >> 32, absl::kZeroPad8));
}

void GiveUp(const wire::State& other, wire::State& restore) {
  for (const uint64_t id : other.lineage().restores()) ListRestore(id, restore);
  // The restored history's own runs must not be crowded out.
  const std::vector<Link> runs = Runs(other.lineage());
  for (const Link& run : std::span(runs).last(std::min<size_t>(runs.size(), kRememberedRuns / 4))) {
    if (DescentOf(restore, run) == Descent::kNo) Enter(run, *restore.mutable_lineage());
  }
  GiveUp(TipOf(other), restore);
}

void GiveUp(const wire::LineageTip& other, wire::State& restore) {
  ListRestore(other.restore(), restore);
  if (!AccountsFor(restore, other)) Enter(LinkOf(other), *restore.mutable_lineage());
}

void EnterRestore(uint64_t id, wire::State& restore) {
  ListRestore(id, restore);
  Enter({id, restore.version()}, *restore.mutable_lineage());
  restore.clear_other_history();
  restore.clear_lost_versions();
}

void ListEarlierRestore(uint64_t id, wire::State& state) {
  const uint64_t last = LastRestore(state);
  if (last != 0) state.mutable_lineage()->mutable_restores()->RemoveLast();
  ListRestore(id, state);
  ListRestore(last, state);
}

bool HasRestore(const wire::State& state, uint64_t id) {
  return std::ranges::count(state.lineage().restores(), id) > 0;
}

Version VersionOfRestore(const wire::State& state, uint64_t id) {
  const std::vector<Link> runs = Runs(state.lineage());
  const auto run = std::ranges::find(runs, id, &Link::run);
  return Version{run == runs.end() ? state.version() : run->version};
}

void ChangeRun::Extend(const wire::State& base, uint64_t fresh_id, wire::State& next) {
  if (next.change().version() != next.version()) return;
  wire::Lineage& lineage = *next.mutable_lineage();
  // Receipts are soon forgotten.
  if (const Link last = LastChange(base); last.is_receipt) Enter(last, lineage);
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
