#include "tariff/control/operator_desk.h"

#include <algorithm>

#include "absl/strings/str_cat.h"
#include "tariff/admin/change.h"
#include "tariff/admin/nodes.h"
#include "tariff/admin/permission.h"
#include "tariff/admin/product_status.h"
#include "tariff/admin/response.h"
#include "tariff/admin/survey.h"
#include "tariff/control/openings.h"
#include "tariff/policy/floors.h"
#include "tariff/policy/products.h"
#include "tariff/policy/succession.h"

namespace tariff {
namespace {

constexpr size_t kMaxChanges = 32;
constexpr int kMaxQueries = 256;
constexpr Duration kPatience = std::chrono::seconds(5);

absl::Status Unavailable(const absl::Status& cause) {
  return absl::UnavailableError(absl::StrCat("the coordinator cannot reach the store: ", cause.message()));
}

absl::Status StoreIsBehind() {
  return absl::UnavailableError("the store has lost versions; `tariff status` says what that waits for");
}

wire::Model ParseModel(const std::string& bytes) {
  wire::Model model;
  return model.ParseFromString(bytes) ? model : wire::Model();
}

}  // namespace

absl::StatusOr<SnapshotPtr> OperatorDesk::Stored(Time now, const absl::StatusOr<SnapshotPtr>& read) const {
  if (!read.ok()) return Unavailable(read.status());
  if (link_.BareRestore())
    return absl::UnavailableError(
        "the store has been restored, and a majority of the coordinators must hear each other to take that "
        "up");
  if (link_.Behind() && link_.known()) return StoreIsBehind();
  if (!*read) return absl::UnavailableError("the store is empty: start a coordinator with a first policy");
  if (absl::Status sure = CheckSure(now); !sure.ok()) return sure;
  return read;
}

// A majority that has caught up would have shown a change that the store lacks.
absl::Status OperatorDesk::CheckSure(Time now) const {
  if (link_.complete() || quorum_.CanPoll(now)) return absl::OkStatus();
  return absl::UnavailableError("too few coordinators can confirm that the store has not gone back: " +
                                quorum_.Shortfall(now));
}

void OperatorDesk::OnRequest(Time now, LinkId caller, const Credential& author,
                             const wire::AdminRequest& request, const wire::FleetTime& time) {
  const uint64_t tag = request.tag();
  const auto fail = [&](const absl::Status& why) { Respond(caller, tag, FailedResponse(why)); };
  const bool by_planner = author.name == kPlannerAuthor;
  if (request.has_change() ? changes_.size() >= kMaxChanges && !by_planner : queries_ >= kMaxQueries) {
    return fail(absl::UnavailableError("the coordinator has too many operators' requests open"));
  }
  if (request.has_change()) {
    wire::ChangeRequest timed = request.change();
    *timed.mutable_time() = time;
    if (time.passed_ms() != 0) timed.set_unix_ms(time.passed_ms());
    // A cap's start, or the rollback of a harmful change, waits only for the write under way.
    const auto place = by_planner && !changes_.empty() ? changes_.begin() + 1 : changes_.end();
    const Time prompt_until = now + PromptFor(request.change(), time);
    changes_.insert(place, {caller, tag, author, std::move(timed), now + kPatience, prompt_until});
    if (changes_.size() == 1) Begin(now);
    return;
  }
  if (!request.has_read() && !request.has_history() && !request.has_models()) {
    return fail(absl::UnimplementedError("the coordinator does not know this kind of request"));
  }
  if (!request.has_read() && link_.Behind() && link_.known()) return fail(StoreIsBehind());
  if (absl::Status sure = CheckSure(now); !request.has_read() && !sure.ok()) return fail(sure);
  ++queries_;
  const auto done = [this, caller, tag, time](Answer answer) {
    --queries_;
    if (answer.ok() && answer->has_state()) *answer->mutable_time() = time;
    Respond(caller, tag, answer.ok() ? *std::move(answer) : FailedResponse(answer.status()));
  };
  if (request.has_models())
    return Models(ProductName(request.models().product()),
                  [done](Time /*at*/, Answer answer) { done(std::move(answer)); });
  request.has_read() ? Read(now, request.read().with_arriving(), done) : History(request.history(), done);
}

bool OperatorDesk::HoldsPlannersChange() const {
  return std::ranges::any_of(changes_,
                             [](const Change& change) { return change.author.name == kPlannerAuthor; });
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

void OperatorDesk::Read(Time now, bool with_arriving, std::function<void(Answer)> done) {
  link_.Read(now,
             [this, with_arriving, done = std::move(done)](Time at, const absl::StatusOr<SnapshotPtr>& read) {
               const absl::StatusOr<SnapshotPtr> stored = Stored(at, read);
               if (!stored.ok()) return done(stored.status());
               wire::AdminResponse response;
               *response.mutable_state() = (*stored)->state();
               if (with_arriving) {
                 FleetView view;
                 reports_.Fill(at, view);
                 std::map<std::string, double> rates = Arriving(view);
                 AddArrivingProducts(**stored, view, rates);
                 response.mutable_arriving()->insert(rates.begin(), rates.end());
               }
               done(std::move(response));
             });
}

void OperatorDesk::History(const wire::AdminRequest::History& request, std::function<void(Answer)> done) {
  if (!request.with_policies()) {
    return store_.Changes(HistoryStart(request), HistoryLimit(request),
                          [done = std::move(done)](Time /*at*/, const auto& changes) {
                            if (!changes.ok()) return done(Unavailable(changes.status()));
                            wire::AdminResponse response;
                            wire::ChangeHistory& history = *response.mutable_history();
                            for (const wire::Change& change : *changes)
                              *history.add_entries()->mutable_change() = WithoutReceipts(change);
                            done(std::move(response));
                          });
  }
  store_.History(HistoryStart(request), HistoryLimit(request),
                 [request, done = std::move(done)](Time /*at*/,
                                                   const absl::StatusOr<std::vector<SnapshotPtr>>& versions) {
                   if (!versions.ok()) return done(Unavailable(versions.status()));
                   wire::AdminResponse response;
                   *response.mutable_history() = MakeHistory(request, *versions);
                   done(std::move(response));
                 });
}

void OperatorDesk::Models(const std::string& product, Store::Callback<Answer> done) {
  store_.ReadModels(product, [in_force = learning_.ModelNumber(product), done = std::move(done)](
                                 Time at, const absl::StatusOr<std::vector<std::string>>& read) {
    if (!read.ok()) return done(at, Unavailable(read.status()));
    // Commands take the newest for the one in force.
    if ((read->empty() ? 0 : ParseModel(read->front()).number()) < in_force)
      return done(at, absl::UnavailableError("the planner has yet to store the model in force again"));
    wire::AdminResponse response;
    response.mutable_models()->mutable_models()->Add(read->begin(), read->end());
    done(at, std::move(response));
  });
}

// A swap that succeeds proves that the known version was the newest, which saves a read.
void OperatorDesk::Begin(Time now) {
  const SnapshotPtr known = link_.known();
  known ? Attempt(now, known, false) : ReadAndAttempt(now);
}

void OperatorDesk::Attempt(Time now, const SnapshotPtr& current, bool fresh) {
  Change& change = changes_.front();
  absl::StatusOr<Proposal> proposal = Propose(*current, change.request, change.author.name);
  if (proposal.ok() && proposal->policy) {
    if (absl::Status may = MayChange(change.author, change.request, current->policy()); !may.ok())
      proposal = may;
  }
  if (proposal.ok() && proposal->policy && config_.check_policy) {
    if (absl::Status fits = config_.check_policy(*proposal->policy); !fits.ok()) proposal = fits;
  }
  if (proposal.ok() && proposal->policy && now >= change.prompt_until) {
    if (absl::Status based = CheckBase(current->state(), change.request, /*prompt=*/false); !based.ok())
      proposal = based;
  }
  // A later change that is already known needs no read, which would hold up every change behind this one.
  const bool overtaken = absl::IsAborted(proposal.status()) && !change.request.in_doubt() &&
                         Number(current->version()) > change.request.sent_after();
  if (!proposal.ok())
    return fresh || overtaken ? Reject(now, *current, proposal.status()) : ReadAndAttempt(now);
  const std::optional<wire::Policy>& policy = proposal->policy;
  if (!policy) return Finish(now, proposal->result);
  if (MustYield(now, *current))
    return Finish(now, absl::ResourceExhaustedError("other operators' changes kept this one waiting"));
  if (now >= change.give_up_at) {
    return Finish(now, absl::UnavailableError("other writers kept the change from being stored"));
  }

  FleetView view;
  reports_.Fill(now, view);
  if (absl::Status known = CheckMatchers(current->policy(), view, change.request); !known.ok())
    return Reject(now, *current, known);
  if (!quorum_.CanRelease(now)) {
    return Finish(now, absl::UnavailableError("too few coordinators: " + quorum_.Shortfall(now)));
  }

  for (const wire::Policy::Product& table : Tables(*policy)) {
    const uint64_t frozen = table.learning().frozen_model();
    const PipelinePtr& before = current->pipelines().Named(table.name());
    const bool stands = before && before->learning().frozen_model() == frozen;
    if (frozen != 0 && !stands && frozen != change.found_models[table.name()])
      return FindModelAndAttempt(current, table.name(), frozen);
  }

  wire::State next = WithPolicy(current->state(), *policy);
  OpenFloors(now, reports_, next);
  for (const std::string& name : change.request.retire().names()) Retire(name, next);
  for (const std::string& name : policy->retired()) {
    if (std::ranges::count(current->policy().retired(), name) == 0 && FindRunning(view, name) == nullptr)
      Retire(name, next);
  }
  *next.mutable_change() = proposal->change;
  Write(now, std::move(next), proposal->result);
}

bool OperatorDesk::MustYield(Time now, const Snapshot& current) {
  for (const uint64_t stored : current.state().change().recent_ids()) turns_.End(stored);
  const Change& change = changes_.front();
  return turns_.MustWait(now, change.Ticket()) && change.author.name != kPlannerAuthor;
}

void OperatorDesk::Reject(Time now, const Snapshot& current, const absl::Status& why) {
  const Change& change = changes_.front();
  absl::IsAborted(why) ? turns_.OnConflict(now, change.Ticket(), change.request.conflicts())
                       : turns_.End(change.request.id());
  if (absl::IsAborted(why) || IsRejected(current.state(), change.request))
    return Finish(now, why, /*settled=*/true);
  if (!change.request.in_doubt() || change.request.id() == 0 || absl::IsUnknown(why) ||
      absl::IsUnavailable(why) || now >= change.give_up_at || !quorum_.CanRelease(now))
    return Finish(now, why);
  Write(now, WithRejection(current.state(), change.request), why);
}

void OperatorDesk::Write(Time now, wire::State next, const absl::StatusOr<wire::ChangeResult>& result) {
  const Version tried{next.version() - 1};
  changes_.front().replacing = tried;
  link_.Swap(now, tried, std::move(next),
             [this, write = ++writes_, result, tried](Time at, const absl::Status& status) {
               if (write != writes_) return;
               changes_.front().replacing.reset();
               if (status.ok()) return Finish(at, result, /*settled=*/true);
               if (absl::IsAborted(status))
                 return link_.known()->version() > tried ? Begin(at) : ReadAndAttempt(at);
               Finish(at, absl::UnavailableError(absl::StrCat(
                              "the store did not confirm the change, and may have it: ", status.message())));
             });
}

void OperatorDesk::ReadAndAttempt(Time now) {
  link_.Read(now, [this](Time at, const absl::StatusOr<SnapshotPtr>& read) {
    const absl::StatusOr<SnapshotPtr> stored = Stored(at, read);
    if (!stored.ok()) return Finish(at, stored.status());
    Attempt(at, *stored, true);
  });
}

void OperatorDesk::FindModelAndAttempt(const SnapshotPtr& current, const std::string& product,
                                       uint64_t origin) {
  Models(product, [this, current, product, origin](Time at, const Answer& stored) {
    if (!stored.ok()) return Finish(at, stored.status());
    const auto is_it = [&](const std::string& bytes) { return ParseModel(bytes).origin() == origin; };
    if (std::ranges::none_of(stored->models().models(), is_it)) {
      return Reject(
          at, *current,
          absl::InvalidArgumentError(absl::StrCat("frozen_model: the store holds no model ", origin,
                                                  product == kDefaultProduct ? "" : " of " + product,
                                                  "; `tariff model list` shows those that it does")));
    }
    changes_.front().found_models[product] = origin;
    Begin(at);
  });
}

void OperatorDesk::Finish(Time now, const absl::StatusOr<wire::ChangeResult>& result, bool settled) {
  const Change& change = changes_.front();
  if (result.ok()) {
    wire::Message message;
    message.mutable_admin_response()->set_tag(change.tag);
    *message.mutable_admin_response()->mutable_changed() = *result;
    if (change.give_up_at != kLongAgo)
      quorum_.SendAfter(Version{result->version()}, change.caller, std::move(message));
  } else {
    wire::AdminResponse response = FailedResponse(result.status());
    response.set_settled(settled);
    Respond(change.caller, change.tag, std::move(response));
  }
  changes_.pop_front();
  if (!changes_.empty()) Begin(now);
}

}  // namespace tariff
