#include "tariff/control/forgotten_changes.h"

#include <utility>
#include <vector>

#include "tariff/policy/lineage.h"

namespace tariff {
namespace {

constexpr Duration kAskAgain = std::chrono::seconds(1);

bool IsForgotten(const wire::State& own, const wire::LineageTip& tip) {
  return !Replaces(own, tip) && !SurelyLacks(own, tip);
}

}  // namespace

std::optional<wire::State> ForgottenChanges::Propose(Time now, const Snapshot& own,
                                                     const std::map<std::string, wire::LineageTip>& held) {
  if (const auto found = std::exchange(found_, std::nullopt); found && IsForgotten(own.state(), *found)) {
    wire::State next = own.state();
    next.set_version(next.version() + 1);
    GiveUpClaim(*found, next);
    return next;
  }
  if (now < ask_at_) return std::nullopt;
  // Holders take turns, so that one whose change is not there holds up no other.
  auto holder = held.upper_bound(std::exchange(asked_for_, ""));
  while (holder != held.end() && !IsForgotten(own.state(), holder->second)) ++holder;
  if (holder == held.end()) return std::nullopt;
  asked_for_ = holder->first;
  ask_at_ = kNever;
  store_.History(
      Version{holder->second.change()}, 1,
      [this, tip = holder->second](Time at, const absl::StatusOr<std::vector<SnapshotPtr>>& entries) {
        ask_at_ = at + kAskAgain;
        if (entries.ok() && !entries->empty() && SameHistory(TipOf(entries->front()->state()), tip))
          found_ = tip;
      });
  return std::nullopt;
}

}  // namespace tariff
