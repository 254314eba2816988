#include "tariff/policy/handovers.h"

#include <algorithm>
#include <map>
#include <set>
#include <tuple>

namespace tariff {
namespace {

using Handover = wire::Plan::Handover;
using Handovers = google::protobuf::RepeatedPtrField<Handover>;
// Region, class and number.
using HostKey = std::tuple<std::string_view, std::string_view, uint32_t>;

struct Way {
  std::string_view from;
  std::string_view to;
  uint64_t until = 0;

  bool operator==(const Way&) const = default;
};
using Ways = std::map<HostKey, Way>;

void ForEachHost(const std::string& region, const wire::Policy::Pool& hosts,
                 absl::FunctionRef<void(const HostKey&)> visit) {
  for (uint32_t offset = 0; offset < hosts.count(); ++offset)
    visit({region, hosts.hardware(), hosts.first() + offset});
}

void ForEachHost(const wire::Policy& policy,
                 absl::FunctionRef<void(const HostKey&, const std::string& cell)> visit) {
  for (const wire::Policy::Cell& cell : policy.cells()) {
    for (const wire::Policy::Pool& pool : cell.pools())
      ForEachHost(cell.region(), pool, [&](const HostKey& host) { visit(host, cell.name()); });
  }
}

bool SameCells(const wire::Policy& one, const wire::Policy& other) {
  return std::ranges::equal(one.cells(), other.cells(), [](const auto& a, const auto& b) {
    return a.SerializeAsString() == b.SerializeAsString();
  });
}

// The cell that has each host. That is not the one that lists it, until a handover has ended.
Ways Owners(const wire::State& state, uint64_t next_version) {
  Ways ways;
  for (const Handover& handover : state.plan().handovers()) {
    ForEachHost(handover.region(), handover.hosts(), [&](const HostKey& host) {
      ways[host] = {handover.from(), {}, handover.until()};
    });
  }
  ForEachHost(state.policy(), [&](const HostKey& host, const std::string& cell) {
    ways.try_emplace(host, Way{cell, {}, next_version});
  });
  return ways;
}

void Record(const Ways& ways, Handovers& handovers) {
  const Ways::value_type* last = nullptr;
  for (const auto& entry : ways) {
    const auto& [region, hardware, number] = entry.first;
    const Way& way = entry.second;
    if (last == nullptr || last->second != way || last->first != HostKey(region, hardware, number - 1)) {
      Handover& handover = *handovers.Add();
      handover.set_region(std::string(region));
      handover.mutable_hosts()->set_hardware(std::string(hardware));
      handover.mutable_hosts()->set_first(number);
      handover.set_from(std::string(way.from));
      handover.set_to(std::string(way.to));
      handover.set_until(way.until);
    }
    wire::Policy::Pool& hosts = *handovers.rbegin()->mutable_hosts();
    hosts.set_count(hosts.count() + 1);
    last = &entry;
  }
}

void RecordMoves(Ways ways, Handovers& handovers) {
  std::erase_if(ways, [](const auto& host) { return host.second.from == host.second.to; });
  Record(ways, handovers);
}

const Handover* FindIn(const Handovers& handovers, const HostKey& host) {
  const auto& [region, hardware, number] = host;
  for (const Handover& handover : handovers) {
    if (Includes(handover, region, hardware, number)) return &handover;
  }
  return nullptr;
}

void NoteFormerHomes(const wire::State& before, const std::set<std::string_view>& old_cells,
                     wire::State& after) {
  Ways homes;
  for (const Handover& home : before.former_homes()) {
    ForEachHost(home.region(), home.hosts(), [&](const HostKey& host) { homes[host].from = home.from(); });
  }
  Ways moves;
  ForEachHost(before.policy(),
              [&](const HostKey& host, const std::string& cell) { moves[host].from = cell; });
  ForEachHost(after.policy(), [&](const HostKey& host, const std::string& cell) { moves[host].to = cell; });
  for (const auto& [host, move] : moves) {
    if (move.from == move.to) continue;
    const auto known = homes.find(host);
    // A cell that has missed a restore may have had any name that the backup lacks.
    if (move.from.empty() && known == homes.end() && before.plan().restore().unrecalled()) {
      homes[host] = {};
    } else if (!move.to.empty() && !old_cells.contains(move.to)) {
      // A backup that has the host elsewhere lacks this cell, which must then be stopped.
      homes.erase(host);
    } else if (!move.from.empty()) {
      const bool only = known == homes.end() || known->second.from == move.from ||
                        (!move.to.empty() && known->second.from == move.to);
      homes[host].from = only ? move.from : "";
    } else if (known != homes.end() && known->second.from == move.to) {
      homes.erase(known);
    }
  }
  after.clear_former_homes();
  Record(homes, *after.mutable_former_homes());
}

void ForgetRetiredHomes(wire::State& state) {
  const std::set<std::string_view> retired(state.policy().retired().begin(), state.policy().retired().end());
  const auto is_gone = [&](const Handover& home) { return retired.contains(home.from()); };
  Handovers& homes = *state.mutable_former_homes();
  homes.erase(std::remove_if(homes.begin(), homes.end(), is_gone), homes.end());
}

}  // namespace

void HandOver(const wire::State& before, wire::State& after) {
  if (SameCells(before.policy(), after.policy())) {
    *after.mutable_plan()->mutable_handovers() = before.plan().handovers();
    return ForgetRetiredHomes(after);
  }
  std::set<std::string_view> old_cells;
  for (const wire::Policy::Cell& cell : before.policy().cells()) old_cells.insert(cell.name());
  Ways ways = Owners(before, after.version());
  ForEachHost(after.policy(), [&](const HostKey& host, const std::string& cell) {
    // A new cell may never start, and could then not give its hosts back.
    if (ways.contains(host) || !old_cells.contains(cell)) ways[host].to = cell;
  });
  after.mutable_plan()->clear_handovers();
  RecordMoves(std::move(ways), *after.mutable_plan()->mutable_handovers());
  NoteFormerHomes(before, old_cells, after);
  ForgetRetiredHomes(after);
}

bool IsGivenUp(const Handover& handover) { return handover.from().empty() || handover.until() == 0; }

int EndHandovers(const wire::Policy& policy, absl::FunctionRef<uint64_t(const std::string& cell)> settled,
                 absl::FunctionRef<bool(const std::string& cell)> runs, wire::Plan& plan) {
  const auto has_ended = [&](const Handover& handover) {
    return IsGivenUp(handover) && (handover.to().empty() || runs(handover.to()));
  };
  int moved_on = 0;
  auto& handovers = *plan.mutable_handovers();
  for (Handover& handover : handovers) {
    const bool confirms = !IsGivenUp(handover) && (settled(handover.from()) >= handover.until() ||
                                                   std::ranges::count(policy.retired(), handover.from()) > 0);
    // The plan keeps that, since the cell may be stopped long before the other starts.
    if (confirms) handover.clear_until();
    if (confirms || has_ended(handover)) ++moved_on;
  }
  handovers.erase(std::remove_if(handovers.begin(), handovers.end(), has_ended), handovers.end());
  return moved_on;
}

std::optional<google::protobuf::RepeatedPtrField<std::string>> StillUnaware(
    const wire::State& state, absl::FunctionRef<uint64_t(const std::string& cell)> parted) {
  google::protobuf::RepeatedPtrField<std::string> rest;
  for (const std::string& cell : state.unaware_cells()) {
    if (parted(cell) < state.plan().restored_version() &&
        std::ranges::count(state.policy().retired(), cell) == 0)
      *rest.Add() = cell;
  }
  if (rest.size() == state.unaware_cells_size()) return std::nullopt;
  return rest;
}

void SetUnaware(google::protobuf::RepeatedPtrField<std::string> cells, wire::State& state) {
  const auto is_over = [&](const Handover& stray) { return std::ranges::count(cells, stray.from()) == 0; };
  Handovers& strays = *state.mutable_strays();
  strays.erase(std::remove_if(strays.begin(), strays.end(), is_over), strays.end());
  if (cells.empty() && state.plan().restore().unrecalled())
    state.mutable_plan()->mutable_restore()->clear_unrecalled();
  *state.mutable_unaware_cells() = std::move(cells);
}

void RecallStrays(const wire::State& lost, wire::State& state) {
  Ways ways = Owners(lost, 0);
  const Ways restored = Owners(state, 0);
  std::erase_if(ways, [&](const auto& host) {
    const auto same = restored.find(host.first);
    return same != restored.end() && same->second.from == host.second.from;
  });
  *state.mutable_strays() = lost.strays();
  RecordMoves(std::move(ways), *state.mutable_strays());
  SetUnaware(state.unaware_cells(), state);
}

bool Includes(const Handover& handover, std::string_view region, std::string_view hardware, uint32_t number) {
  return number - handover.hosts().first() < handover.hosts().count() &&
         handover.hosts().hardware() == hardware && handover.region() == region;
}

const Handover* HandoverOf(const wire::Plan& plan, std::string_view region, std::string_view hardware,
                           uint32_t number) {
  return FindIn(plan.handovers(), {region, hardware, number});
}

const Handover* OtherHomeOf(const wire::State& state, std::string_view cell, std::string_view region,
                            std::string_view hardware, uint32_t number) {
  const Handover* home = FindIn(state.former_homes(), {region, hardware, number});
  return home != nullptr && home->from() != cell ? home : nullptr;
}

}  // namespace tariff
