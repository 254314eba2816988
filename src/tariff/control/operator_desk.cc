#include "tariff/control/operator_desk.h"

#include <algorithm>

#include "absl/strings/str_cat.h"
#include "tariff/admin/change.h"
#include "tariff/admin/response.h"
#include "tariff/policy/allowances.h"

namespace tariff {
namespace {

constexpr size_t kMaxChanges = 32;
constexpr int kMaxQueries = 256;
constexpr Duration kPatience = std::chrono::seconds(5);

absl::Status Unavailable(const absl::Status& cause) {
  return absl::UnavailableError(absl::StrCat("the coordinator cannot reach the store: ", cause.message()));
}

absl::StatusOr<SnapshotPtr> Stored(const absl::StatusOr<SnapshotPtr>& read) {
  if (!read.ok()) return Unavailable(read.status());
  if (!*read) return absl::UnavailableError("the store is empty: start a coordinator with a first policy");
  return read;
}

}  // namespace

void OperatorDesk::OnRequest(Time now, LinkId caller, const std::string& author,
                             const wire::AdminRequest& request) {
  const uint64_t tag = request.tag();
  const auto fail = [&](const absl::Status& why) { Respond(caller, tag, FailedResponse(why)); };
  if (request.has_change() ? changes_.size() >= kMaxChanges : queries_ >= kMaxQueries) {
    return fail(absl::UnavailableError("the coordinator has too many operators' requests open"));
  }
  if (request.has_change()) {
    changes_.push_back({caller, tag, author, request.change(), now + kPatience});
    if (changes_.size() == 1) Begin(now);
    return;
  }
  if (!request.has_read() && !request.has_history() && !request.has_models()) {
    return fail(absl::UnimplementedError("the coordinator does not know this kind of request"));
  }
  ++queries_;
  const auto done = [this, caller, tag](Answer answer) {
    --queries_;
    Respond(caller, tag, answer.ok() ? *std::move(answer) : FailedResponse(answer.status()));
  };
  if (request.has_models()) return Models(done);
  request.has_read() ? Read(now, done) : History(request.history(), done);
}

void OperatorDesk::OnCallerGone(LinkId caller) {
  if (changes_.empty()) return;
  const auto its = [&](const Change& change) { return change.caller == caller; };
  if (its(changes_.front())) changes_.front().give_up_at = kLongAgo;
  changes_.erase(std::remove_if(changes_.begin() + 1, changes_.end(), its), changes_.end());
}

void OperatorDesk::OnVersion(Time now) {
  if (changes_.empty()) return;
  const std::optional<Version> replacing = changes_.front().replacing;
  if (!replacing || link_.known()->version() <= *replacing ||
      Version{link_.known()->state().change().version()} > *replacing)
    return;
  ++writes_;
  changes_.front().replacing.reset();
  Begin(now);
}

void OperatorDesk::Respond(LinkId caller, uint64_t tag, wire::AdminResponse response) {
  response.set_tag(tag);
  wire::Message message;
  *message.mutable_admin_response() = std::move(response);
  network_.Send(caller, std::move(message));
}

void OperatorDesk::Read(Time now, std::function<void(Answer)> done) {
  link_.Read(now, [done = std::move(done)](Time /*at*/, const absl::StatusOr<SnapshotPtr>& read) {
    const absl::StatusOr<SnapshotPtr> stored = Stored(read);
    if (!stored.ok()) return done(stored.status());
    wire::AdminResponse response;
    *response.mutable_state() = (*stored)->state();
    done(std::move(response));
  });
}

void OperatorDesk::History(const wire::AdminRequest::History& request, std::function<void(Answer)> done) {
  store_.History(HistoryStart(request), HistoryLimit(request),
                 [request, done = std::move(done)](Time /*at*/,
                                                   const absl::StatusOr<std::vector<SnapshotPtr>>& versions) {
                   if (!versions.ok()) return done(Unavailable(versions.status()));
                   wire::AdminResponse response;
                   *response.mutable_history() = MakeHistory(request, *versions);
                   done(std::move(response));
                 });
}

void OperatorDesk::Models(std::function<void(Answer)> done) {
  store_.ReadModels(
      [done = std::move(done)](Time /*at*/, const absl::StatusOr<std::vector<std::string>>& read) {
        if (!read.ok()) return done(Unavailable(read.status()));
        wire::AdminResponse response;
        response.mutable_models()->mutable_models()->Add(read->begin(), read->end());
        done(std::move(response));
      });
}

// A swap that succeeds proves that the known version was the newest, which saves a read.
void OperatorDesk::Begin(Time now) {
  const SnapshotPtr known = link_.known();
  known ? Attempt(now, known, false) : ReadAndAttempt(now);
}

void OperatorDesk::Attempt(Time now, const SnapshotPtr& current, bool fresh) {
  Change& change = changes_.front();
  absl::StatusOr<Proposal> proposal = Propose(*current, change.request, change.author);
  if (!proposal.ok()) return fresh ? Finish(now, proposal.status()) : ReadAndAttempt(now);
  const std::optional<wire::Policy>& policy = proposal->policy;
  if (!policy) return Finish(now, proposal->result);
  if (now >= change.give_up_at) {
    return Finish(now, absl::UnavailableError("other writers kept the change from being stored"));
  }

  if (!quorum_.CanRelease(now)) {
    return Finish(
        now, absl::UnavailableError("the coordinator hears too few others: a change needs half of them"));
  }

  wire::State next = WithPolicy(current->state(), *policy);
  PassOnRaises(current->state(), next);
  *next.mutable_change() = proposal->change;
  change.replacing = current->version();
  link_.Swap(now, current->version(), std::move(next),
             [this, write = ++writes_, result = proposal->result, tried = current->version()](
                 Time at, const absl::Status& status) {
               if (write != writes_) return;
               changes_.front().replacing.reset();
               if (status.ok()) return Finish(at, result);
               if (absl::IsAborted(status))
                 return link_.known()->version() > tried ? Begin(at) : ReadAndAttempt(at);
               Finish(at, absl::UnavailableError(absl::StrCat(
                              "the store did not confirm the change, and may have it: ", status.message())));
             });
}

void OperatorDesk::ReadAndAttempt(Time now) {
  link_.Read(now, [this](Time at, const absl::StatusOr<SnapshotPtr>& read) {
    const absl::StatusOr<SnapshotPtr> stored = Stored(read);
    if (!stored.ok()) return Finish(at, stored.status());
    if (link_.Behind()) return Finish(at, absl::UnavailableError("the store is behind the fleet"));
    Attempt(at, *stored, true);
  });
}

void OperatorDesk::Finish(Time now, const absl::StatusOr<wire::ChangeResult>& result) {
  const Change& change = changes_.front();
  if (result.ok()) {
    wire::Message message;
    message.mutable_admin_response()->set_tag(change.tag);
    *message.mutable_admin_response()->mutable_changed() = *result;
    if (change.give_up_at != kLongAgo)
      quorum_.SendAfter(Version{result->version()}, change.caller, std::move(message));
  } else {
    Respond(change.caller, change.tag, FailedResponse(result.status()));
  }
  changes_.pop_front();
  if (!changes_.empty()) Begin(now);
}

}  // namespace tariff
