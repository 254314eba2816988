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

// Release 0.4.0 enters no restore. This is the version of one that it has made or taken up since the lineage
// was last dated, which serves as its id. Otherwise 0.
uint64_t UnenteredRestore(const wire::State& state) {
  const wire::Change& change = state.change();
  // The entry of a refill has no time, and a bare restore no later version.
  const bool taken_up = change.version() == state.plan().restored_version() && change.unix_ms() != 0 &&
                        change.version() < state.version();
  const uint64_t version = taken_up ? change.version() : state.lineage().blind_restore_version();
  return version > state.lineage().dated_version() ? version : 0;
}

uint64_t LastRestore(const wire::State& state) {
  if (const uint64_t unentered = UnenteredRestore(state)) return unentered;
  return state.lineage().restores().empty() ? 0 : *state.lineage().restores().rbegin();
}

struct BlindRestore {
  uint64_t version = 0;
  int64_t unix_ms = 0;
};

BlindRestore LastBlindRestore(const wire::State& state) {
  // Its number is the time in microseconds.
  if (const uint64_t unentered = UnenteredRestore(state))
    return {unentered, static_cast<int64_t>(unentered / 1000)};
  return {state.lineage().blind_restore_version(), state.lineage().blind_restore_unix_ms()};
}

void Note(const BlindRestore& restore, wire::Lineage& lineage) {
  if (restore.version == 0 || restore.unix_ms < lineage.blind_restore_unix_ms()) return;
  lineage.set_blind_restore_version(restore.version);
  lineage.set_blind_restore_unix_ms(restore.unix_ms);
}

int64_t ChangedAtMs(const wire::State& state) {
  const wire::Change& change = state.change();
  if (change.version() <= state.lineage().dated_version()) return state.lineage().changed_unix_ms();
  return change.unix_ms() != 0 ? change.unix_ms() : change.former_unix_ms();
}

void Date(int64_t unix_ms, wire::State& state) {
  state.mutable_lineage()->set_changed_unix_ms(unix_ms);
  state.mutable_lineage()->set_dated_version(state.version());
}

// Whatever the clocks say, it comes after the restores that it descends from.
void DateNewChange(int64_t unix_ms, wire::State& state) {
  Date(std::max(unix_ms, state.lineage().blind_restore_unix_ms() + 1), state);
}

uint64_t Digest(const wire::LineageTip& tip) { return Random::Mix(tip.run() + tip.change()) + tip.restore(); }

void Remember(uint64_t id, Numbers& latest) {
  if (id == 0 || std::ranges::count(latest, id) > 0) return;
  latest.Add(id);
  if (latest.size() > kRememberedRuns) latest.erase(latest.begin());
}

void ListRestore(uint64_t id, wire::State& state) {
  Remember(id, *state.mutable_lineage()->mutable_restores());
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

Descent DescentOf(const wire::State& next, const wire::LineageTip& held) {
  const bool ends_in_unentered_restore = held.change() < held.restore() && held.restore() <= held.version();
  if (ends_in_unentered_restore && !HasRestore(next, held.restore())) return Descent::kNo;
  return DescentOf(next, LinkOf(held));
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

bool AccountsFor(const wire::State& next, const wire::LineageTip& held) {
  return DescentOf(next, held) == Descent::kYes;
}

bool AccountsFor(const Snapshot& next, const Snapshot& held) {
  return AccountsFor(next.state(), TipOf(held.state()));
}

bool Replaces(const wire::State& stored, const wire::LineageTip& held) {
  return AccountsFor(stored, held) ||
         std::ranges::count(stored.lineage().given_up_claims(), Digest(held)) > 0;
}

wire::LineageTip TipOf(const wire::State& state) {
  const Link last = LastChange(state);
  wire::LineageTip tip;
  tip.set_version(state.version());
  tip.set_run(last.run);
  tip.set_change(last.version);
  tip.set_is_receipt(last.is_receipt);
  tip.set_restore(LastRestore(state));
  tip.set_unix_ms(ChangedAtMs(state));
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
  return !Replaces(state, held) && DescentOf(state, held) == Descent::kNo;
}

std::string HistoryName(const wire::LineageTip& tip) {
  return absl::StrCat(absl::Hex(Random::Mix(tip.run() + tip.change()) >> 32, absl::kZeroPad8));
}

void GiveUp(const wire::State& other, wire::State& restore) {
  for (const uint64_t id : other.lineage().restores()) ListRestore(id, restore);
  for (const uint64_t digest : other.lineage().given_up_claims())
    Remember(digest, *restore.mutable_lineage()->mutable_given_up_claims());
  Note(LastBlindRestore(other), *restore.mutable_lineage());
  const std::vector<Link> own = Runs(restore.lineage());
  const auto name = [&](const Link& run) {
    if (DescentOf(restore, run) != Descent::kYes) Enter(run, *restore.mutable_lineage());
  };
  std::ranges::for_each(Runs(other.lineage()), name);
  // The latest runs that only the restored history has must not be crowded out.
  for (const Link& run : std::span(own).last(std::min<size_t>(own.size(), kRememberedRuns / 2))) {
    if (&run == &own.back() || DescentOf(other, run) == Descent::kNo) Enter(run, *restore.mutable_lineage());
  }
  GiveUp(TipOf(other), restore);
}

void GiveUp(const wire::LineageTip& other, wire::State& restore) {
  ListRestore(other.restore(), restore);
  if (!AccountsFor(restore, other)) Enter(LinkOf(other), *restore.mutable_lineage());
}

void GiveUpClaim(const wire::LineageTip& claim, wire::State& restore) {
  Remember(Digest(claim), *restore.mutable_lineage()->mutable_given_up_claims());
}

void MarkAsBlind(wire::State& restore) {
  restore.mutable_lineage()->set_blind_restore_version(restore.version());
}

void EnterRestore(uint64_t id, int64_t unix_ms, wire::State& restore) {
  DateNewChange(unix_ms, restore);
  ListRestore(id, restore);
  Enter({id, restore.version()}, *restore.mutable_lineage());
  restore.clear_other_history();
  restore.clear_lost_versions();
}

bool LacksBlindRestore(const wire::LineageTip& held, const wire::State& state, uint64_t id) {
  const uint64_t version = state.lineage().blind_restore_version();
  if (id == 0 || LastRestore(state) != id || VersionOfRestore(state, id) != Version{version}) return false;
  return held.restore() != id;
}

void GiveUpLater(const wire::LineageTip& held, wire::State& state) {
  GiveUpClaim(held, state);
  if (!AwaitsRestore(state, kRoutersAsHolder)) state.clear_other_history();
}

void CarryLineage(const wire::State& base, wire::State& next) {
  *next.mutable_lineage() = base.lineage();
  ListRestore(UnenteredRestore(base), next);
  Note(LastBlindRestore(base), *next.mutable_lineage());
  Date(ChangedAtMs(base), next);
}

bool HasRestore(const wire::State& state, uint64_t id) {
  return std::ranges::count(state.lineage().restores(), id) > 0 || (id != 0 && id == UnenteredRestore(state));
}

Version VersionOfRestore(const wire::State& state, uint64_t id) {
  const std::vector<Link> runs = Runs(state.lineage());
  const auto run = std::ranges::find(runs, id, &Link::run);
  return Version{run == runs.end() ? state.version() : run->version};
}

void ChangeRun::Extend(const wire::State& base, uint64_t fresh_id, int64_t unix_ms, wire::State& next) {
  if (next.change().version() != next.version()) return;
  CarryLineage(base, next);
  DateNewChange(std::max(unix_ms, next.change().unix_ms()), next);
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
