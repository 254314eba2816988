#include "tariff/policy/departed.h"

#include <set>
#include <string_view>

#include "tariff/policy/named.h"

namespace tariff {
namespace {

// Far more than a region has, and little of a version's room.
constexpr int kMostDeparted = 1024;

}  // namespace

void NoteDepartures(const wire::State& before, wire::State& after) {
  std::set<std::string_view> awaited(after.unaware_cells().begin(), after.unaware_cells().end());
  for (const wire::Plan::Hold& hold : after.plan().holds()) awaited.insert(hold.cell());
  for (const wire::Plan::Handover& handover : after.plan().handovers()) awaited.insert(handover.from());
  for (const wire::Policy::Cell& cell : after.policy().cells()) awaited.erase(cell.name());
  after.clear_departed();
  for (const auto* cells : {&before.policy().cells(), &before.departed()}) {
    for (const wire::Policy::Cell& cell : *cells) {
      if (after.departed_size() == kMostDeparted || awaited.erase(cell.name()) == 0) continue;
      wire::Policy::Cell& departed = *after.add_departed();
      departed.set_name(cell.name());
      *departed.mutable_matchers() = cell.matchers();
    }
  }
}

const wire::Policy::Cell* ListedOrDeparted(const Snapshot& snapshot, const std::string& name) {
  const std::optional<int> cell = snapshot.FindCell(name);
  return cell ? &snapshot.policy().cells(*cell) : Named(snapshot.state().departed(), name);
}

}  // namespace tariff
