#include "tariff/admin/receipts.h"

#include <algorithm>

#include "absl/strings/str_cat.h"
#include "tariff/policy/lineage.h"

namespace tariff {

void BaseOn(const wire::State& read, wire::ChangeRequest& request) {
  request.set_sent_after(read.version());
  *request.mutable_seen() = TipOf(read);
}

absl::Status CheckBase(const wire::State& current, const wire::ChangeRequest& request) {
  const uint64_t read = request.sent_after();
  if (read == 0) return absl::OkStatus();
  const wire::Change& last = current.change();
  const wire::LineageTip tip = TipOf(current);
  const uint64_t last_receipt = last.recent_versions().empty() ? 0 : *last.recent_versions().rbegin();
  const bool same_history = !request.has_seen() || HistoryName(request.seen()) == HistoryName(tip);
  if (same_history && std::max(last.version(), last_receipt) <= read && read <= current.version())
    return absl::OkStatus();
  // A command that names no history does not say whether it has sent other copies.
  const bool has_copies = request.in_doubt() || !request.has_seen();
  const bool restored = request.has_seen() && request.seen().restore() != tip.restore();
  if (has_copies && (restored || read < last.forgotten_version())) {
    return absl::UnknownError(absl::StrCat(
        restored ? "a restore" : "too many changes",
        " came between the attempts, so this change may or may not be stored; see `tariff policy history`"));
  }
  return absl::AbortedError(
      absl::StrCat("another change came after version ", read, ", which this command had read"));
}

std::optional<uint64_t> FindReceipt(const wire::State& state, const wire::ChangeRequest& request) {
  const wire::Change& change = state.change();
  for (int index = 0; index < std::min(change.recent_ids_size(), change.recent_versions_size()); ++index) {
    if (change.recent_ids(index) == request.id()) return change.recent_versions(index);
  }
  return std::nullopt;
}

void AddReceipt(uint64_t id, uint64_t version, wire::Change& change) {
  if (id == 0) return;
  change.add_recent_ids(id);
  change.add_recent_versions(version);
  if (change.recent_versions_size() <= kRememberedChanges) return;
  change.set_forgotten_version(change.recent_versions(0));
  change.mutable_recent_ids()->erase(change.recent_ids().begin());
  change.mutable_recent_versions()->erase(change.recent_versions().begin());
}

wire::State WithRejection(wire::State state, const wire::ChangeRequest& request) {
  state.set_version(state.version() + 1);
  AddReceipt(~request.id(), state.version(), *state.mutable_change());
  return state;
}

bool IsRejected(const wire::State& state, const wire::ChangeRequest& request) {
  return std::ranges::count(state.change().recent_ids(), ~request.id()) > 0;
}

}  // namespace tariff
