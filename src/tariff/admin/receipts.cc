#include "tariff/admin/receipts.h"

#include <algorithm>
#include <cmath>

#include "absl/strings/match.h"
#include "absl/strings/str_cat.h"
#include "tariff/admin/product_change.h"
#include "tariff/economy/arms.h"
#include "tariff/policy/lineage.h"
#include "tariff/policy/products.h"
#include "tariff/policy/settings.h"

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

constexpr std::string_view kDrain = "drain/";

// The one thing that the request edits, if there is just one. Only a product's name has no slash.
std::optional<std::string> SubjectOf(const wire::ChangeRequest& request, const wire::Policy& policy) {
  if (request.has_budget()) return "budget/" + request.budget().region();
  if (request.has_set_cap()) return "cap/" + request.set_cap().name();
  if (request.has_remove_cap()) return "cap/" + request.remove_cap();
  if (request.has_floor()) return "floor/" + FloorKey(request.floor());
  if (request.has_elapse()) return "time/";
  const auto& places = (request.has_drain() ? request.drain() : request.undrain()).names();
  return places.size() == 1 ? std::string(kDrain) + places[0] : OnlyProduct(request, policy);
}

bool EndsInListedEdits(const wire::Change& change) {
  return !change.product_edits().empty() && change.product_edits().rbegin()->version() == LastVersion(change);
}

// Whether all that has come since its read is edits of things that it neither alters nor is checked against.
bool IsUnaffected(const wire::State& current, const wire::ChangeRequest& request) {
  const wire::Change& last = current.change();
  if (!EndsInListedEdits(last) || last.product_edits_after() > request.sent_after()) return false;
  if (!AccountsFor(current, request.seen())) return false;
  const std::optional<std::string> subject = SubjectOf(request, current.policy());
  return subject && std::ranges::none_of(last.product_edits(), [&](const ProductEdit& edit) {
           if (edit.version() <= request.sent_after()) return false;
           if (edit.product() == *subject) return true;
           return subject->starts_with(kDrain) || absl::StrContains(edit.product(), '/');
         });
}

}  // namespace

void StateTimeout(Duration timeout, wire::ChangeRequest& request) {
  if (const int64_t read_ms = request.time().reached_ms(); read_ms != 0)
    request.mutable_time()->set_reached_ms(read_ms + timeout / std::chrono::milliseconds(1));
}

Duration PromptFor(const wire::ChangeRequest& request, const wire::FleetTime& time) {
  constexpr double kMostMs = 60'000;
  // A command that was not told the coordinators' time states only its own, and is taken to wait this long.
  constexpr double kUntimedMs = 2000;
  const auto until = [&](int64_t ms) {
    return static_cast<double>(ms) - static_cast<double>(time.reached_ms());
  };
  const double left = request.time().reached_ms() != 0 ? until(request.time().reached_ms())
                                                       : kUntimedMs - std::abs(until(request.unix_ms()));
  return FromMillis(std::clamp(left, 0.0, kMostMs));
}

void BaseOn(const wire::State& read, wire::ChangeRequest& request) {
  request.set_sent_after(read.version());
  *request.mutable_seen() = TipOf(read);
}

absl::Status CheckBase(const wire::State& current, const wire::ChangeRequest& request, bool prompt) {
  const uint64_t read = request.sent_after();
  if (read == 0) return absl::OkStatus();
  const wire::Change& last = current.change();
  const wire::LineageTip tip = TipOf(current);
  const bool same_history = HistoryName(request.seen()) == HistoryName(tip);
  if (read <= current.version() &&
      (LastVersion(last) <= read ? same_history : prompt && IsUnaffected(current, request)))
    return absl::OkStatus();
  const bool restored = request.seen().restore() != tip.restore();
  if (request.in_doubt() && (restored || read < last.forgotten_version())) {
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
  const std::optional<std::string> product = SubjectOf(request, current.policy());
  auto& edits = *next.mutable_product_edits();
  if (!product || !EndsInListedEdits(current.change()) || edits.size() >= kRememberedChanges) {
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
