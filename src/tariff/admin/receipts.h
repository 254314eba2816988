#pragma once

#include <optional>

#include "absl/status/status.h"
#include "tariff/economy/units.h"
#include "tariff/wire/admin.pb.h"

// A change is stored at most once, and only on what its command has read. Any copy of a request may arrive at
// any later time, so each names the version that was read, and fails once another change or receipt has
// followed that. Receipts only tell a retry what became of an earlier copy.
namespace tariff {

// How many of the latest changes a version remembers the ids of.
inline constexpr int kRememberedChanges = 64;

// A request may pass changes that do not concern it, but only while it is prompt: its command cannot have
// given up yet. So the next change after that ends every copy. This moves the request's time from its read to
// that moment.
void StateTimeout(Duration timeout, wire::ChangeRequest& request);
// For how much longer it is prompt at `time`. The request is as its command sent it.
Duration PromptFor(const wire::ChangeRequest& request, const wire::FleetTime& time);

// Lets the request be stored only on `read`, or on a plan that follows it.
void BaseOn(const wire::State& read, wire::ChangeRequest& request);
// For a request that has no receipt. Aborted means that no copy of it is stored, or ever will be, and that
// its command may read again. Unknown means that one may have been stored, and its receipt lost.
absl::Status CheckBase(const wire::State& current, const wire::ChangeRequest& request, bool prompt = true);
// Teams' edits of their own products hold up neither each other nor a cut. This enters the request in `next`,
// the change of the version after `current`, so that `CheckBase` can tell.
void NoteProductEdit(const wire::State& current, const wire::ChangeRequest& request, wire::Change& next);

// The version that first held the request's change.
std::optional<uint64_t> FindReceipt(const wire::State& state, const wire::ChangeRequest& request);
void AddReceipt(uint64_t id, uint64_t version, wire::Change& change);

// The next version, which only adds a receipt for the request's rejection: the complement of its id.
// `Propose` then fails for every copy of it, whatever another coordinator hears of the fleet.
wire::State WithRejection(wire::State state, const wire::ChangeRequest& request);
bool IsRejected(const wire::State& state, const wire::ChangeRequest& request);

}  // namespace tariff
