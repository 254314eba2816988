#include "tariff/admin/receipts.h"

#include <algorithm>

#include "absl/strings/str_cat.h"
#include "tariff/admin/product_change.h"
#include "tariff/economy/arms.h"
#include "tariff/policy/lineage.h"
#include "tariff/policy/products.h"

namespace tariff {
namespace {

using ProductEdit = wire::Change::ProductEdit;

// That of the last change or receipt.
uint64_t LastVersion(const wire::Change& change) {
  return std::max(change.version(),
                  change.recent_versions().empty() ? 0 : *change.recent_versions().rbegin());
}

// The product that the request edits, if that bears on no other. A new baseline does, by the room that it
// takes.
std::optional<std::string> OnlyProduct(const wire::ChangeRequest& request, const wire::Policy& policy) {
  if (request.has_apply_product()) {
    const auto& depths = request.apply_product().table().depths();
    const std::optional<wire::Policy::Product> old = TableOf(policy, request.product());
    if (old && (depths.empty() || !SameStages(old->depths(0), depths[0]))) return std::nullopt;
  } else if (request.product() == kEach ||
             !(request.has_pin() || request.has_disabled() || request.has_freeze())) {
    return std::nullopt;
  }
  return ProductName(request.product());
}

bool EndsInProductEdits(const wire::Change& change) {
  return !change.product_edits().empty() && change.product_edits().rbegin()->version() == LastVersion(change);
}

// Whether all that has come since its read is edits of products that it neither alters nor is checked
// against.
bool IsUnaffected(const wire::State& current, const wire::ChangeRequest& request) {
  const wire::Change& last = current.change();
  if (!EndsInProductEdits(last) || last.product_edits_after() > request.sent_after()) return false;
  if (request.has_seen() && !AccountsFor(current, request.seen())) return false;
  if (request.has_budget() || request.has_set_cap() || request.has_remove_cap() || request.has_floor())
    return true;
  const std::optional<std::string> product = OnlyProduct(request, current.policy());
  return product && std::ranges::none_of(last.product_edits(), [&](const ProductEdit& edit) {
           return edit.product() == *product && edit.version() > request.sent_after();
         });
}

}  // namespace

void BaseOn(const wire::State& read, wire::ChangeRequest& request) {
  request.set_sent_after(read.version());
  *request.mutable_seen() = TipOf(read);
}

absl::Status CheckBase(const wire::State& current, const wire::ChangeRequest& request) {
  const uint64_t read = request.sent_after();
  if (read == 0) return absl::OkStatus();
  const wire::Change& last = current.change();
  const wire::LineageTip tip = TipOf(current);
  const bool same_history = !request.has_seen() || HistoryName(request.seen()) == HistoryName(tip);
  if (read <= current.version() &&
      (LastVersion(last) <= read ? same_history : IsUnaffected(current, request)))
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

void NoteProductEdit(const wire::State& current, const wire::ChangeRequest& request, wire::Change& next) {
  const std::optional<std::string> product = OnlyProduct(request, current.policy());
  auto& edits = *next.mutable_product_edits();
  if (!product || !EndsInProductEdits(current.change()) || edits.size() >= kRememberedChanges) {
    edits.Clear();
    next.set_product_edits_after(product ? LastVersion(current.change()) : 0);
  }
  if (!product) return;
  if (const auto earlier = std::ranges::find(edits, *product, &ProductEdit::product); earlier != edits.end())
    edits.erase(earlier);
  ProductEdit& edit = *edits.Add();
  edit.set_product(*product);
  edit.set_version(current.version() + 1);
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
