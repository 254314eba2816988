// Operators' commands, status and metrics.
#include <algorithm>
#include <set>
#include <utility>

#include "absl/strings/str_cat.h"
#include "tariff/admin/change.h"
#include "tariff/admin/metrics.h"
#include "tariff/admin/nodes.h"
#include "tariff/admin/permission.h"
#include "tariff/admin/product_change.h"
#include "tariff/admin/response.h"
#include "tariff/control/mesh_coordinator.h"

namespace tariff {
namespace {

// A standby's report alone would make its region seem to have no hosts.
bool HearsAllWorkingMatchers(const Snapshot& snapshot, const std::vector<const wire::CellReport*>& reports) {
  std::set<std::string_view> heard;
  for (const wire::CellReport* report : reports) heard.insert(report->matcher());
  const auto is_idle_or_heard = [&](const wire::Census::Matcher& matcher) {
    return matcher.lanes() == 0 || heard.contains(matcher.name());
  };
  return std::ranges::all_of(snapshot.state().census(), [&](const wire::Census& row) {
    return std::ranges::all_of(row.matchers(), is_idle_or_heard);
  });
}

}  // namespace

void MeshCoordinator::OnCallerMessage(Time now, LinkId link, const Credential& caller,
                                      wire::Message&& message) {
  if (!message.has_admin_request()) return Drop(now, link);
  const wire::AdminRequest& request = message.admin_request();
  const auto fail = [&](const absl::Status& why) { desk_.Respond(link, request.tag(), FailedResponse(why)); };
  if (absl::Status allowed = MayAsk(caller, request); !allowed.ok()) return fail(allowed);
  if (draining_) return fail(absl::UnavailableError("the coordinator is shutting down"));
  if (absl::Status started = refill_.CheckCanStart(now); !started.ok()) return fail(started);
  if (request.has_status()) {
    if (!snapshot()) {
      const char* why =
          store_.Reachable(now) ? "" : ", and cannot reach the store; see `tariff store status`";
      return fail(absl::UnavailableError(absl::StrCat("the coordinator knows no version yet", why)));
    }
    const std::string& product = request.status().product();
    if (!product.empty() && !snapshot()->pipelines().Named(product))
      return fail(FindProduct(snapshot()->policy(), product).status());
    wire::AdminResponse response;
    *response.mutable_status() = Status(now, product);
    if (request.status().with_nodes()) {
      FleetView view;
      reports_.Fill(now, view);
      ListNodes(*snapshot(), view, *response.mutable_status());
      ListInventories(now, reports_, *response.mutable_status());
      reports_.usage().Describe(now, *response.mutable_status());
    }
    return desk_.Respond(link, request.tag(), std::move(response));
  }
  if (absl::Status barred = config_.check_answers ? config_.check_answers() : absl::OkStatus();
      !barred.ok()) {
    wire::AdminResponse response = FailedResponse(barred);
    response.set_settled(request.has_change() && !request.change().in_doubt());
    return desk_.Respond(link, request.tag(), std::move(response));
  }
  // Routers may hold a change that the store has lost, and to make another first would fork the history. A
  // cut would also leave nothing to the matchers that have yet to report.
  if ((request.has_change() || request.has_restore()) && snapshot() &&
      now < std::max(warm_at_, first_version_at_ + kWarmUp) &&
      (now < warm_at_ - kWarmUp + kHeardWithin || ShareHeard(now) < 1 ||
       !HearsAllWorkingMatchers(*snapshot(), reports_.Matchers(now))))
    return fail(absl::UnavailableError("the coordinator has yet to hear every region"));
  if (request.has_restore()) return Restore(now, link, caller.name, request);
  const bool was_changing = desk_.changing();
  desk_.OnRequest(now, link, caller, request, TimeOfDay(now));
  if (desk_.changing() && !was_changing) Share(now, Audience::kAll);
}

Refill::Claims MeshCoordinator::LostVersions() const {
  Refill::Claims claims = ahead_.Tips();
  for (const wire::LineageTip& tip : lost_hosts_.Tips())
    claims["a host of history " + HistoryName(tip)] = tip;
  return claims;
}

void MeshCoordinator::Restore(Time now, LinkId link, const std::string& author,
                              const wire::AdminRequest& request) {
  const wire::AdminRequest::Restore& restore = request.restore();
  const auto fail = [this, link, tag = request.tag()](const absl::Status& why) {
    desk_.Respond(link, tag, FailedResponse(why));
  };
  const auto acknowledge = [this, link, tag = request.tag()](Version stored) {
    wire::Message done;
    done.mutable_admin_response()->set_tag(tag);
    done.mutable_admin_response()->mutable_changed()->set_version(Number(stored));
    quorum_.SendAfter(stored, link, std::move(done));
  };
  if (restore.preview()) {
    const absl::StatusOr<Refill::Request> terms = refill_.Preview(now, restore, LostVersions());
    if (!terms.ok()) return fail(terms.status());
    wire::AdminResponse response;
    *response.mutable_restore() = *terms;
    return desk_.Respond(link, request.tag(), std::move(response));
  }
  if (restore.id() == 0) {
    return fail(absl::FailedPreconditionError(
        "this `tariff` is older than the coordinator, and its restore could undo later changes; upgrade it"));
  }
  if (snapshot() && HasRestore(snapshot()->state(), restore.id()))
    return acknowledge(VersionOfRestore(snapshot()->state(), restore.id()));
  absl::StatusOr<wire::State> next = refill_.Restore(now, TimeOfDay(now), restore, author, LostVersions());
  if (!next.ok()) return fail(next.status());
  if (next->plan().planner().empty()) {
    tenure_.Claim(*next);
    rolls_.Sign(now, *next);
  }
  const Version restored{next->version()};
  Replace(now, *std::move(next), [=, this](Time, const absl::Status& stored) {
    if (stored.ok() && !store_.complete()) store_.MarkComplete();
    if (stored.ok()) return acknowledge(restored);
    fail(absl::UnavailableError(absl::StrCat("the store did not confirm the restore: ", stored.message())));
  });
}

wire::FleetStatus MeshCoordinator::Status(Time now, const std::string& product) const {
  if (!snapshot()) {
    wire::FleetStatus status;
    status.set_coordinator(config_.name);
    return status;
  }
  FleetView view;
  view.coordinator = config_.name;
  view.product = product;
  view.reaches_store = store_.Reachable(now);
  view.change_age = now - changed_at_;
  reports_.Fill(now, view);
  colleagues_.Fill(now, quorum_.members(), view);
  ahead_.Fill(view);
  wire::FleetStatus status = MakeStatus(*snapshot(), view);
  status.set_store_write_error(store_.write_error());
  status.set_hears_too_few(!quorum_.CanRelease(now));
  if (status.hears_too_few()) status.set_majority_awaits(quorum_.Shortfall(now));
  if (absl::Status barred = config_.check_answers ? config_.check_answers() : absl::OkStatus();
      !barred.ok()) {
    status.set_hears_too_few(true);
    status.set_majority_awaits(std::string(barred.message()));
  }
  status.set_store_awaits(refill_.Awaited());
  if (status.store_awaits().empty()) status.set_store_awaits(lost_hosts_.Awaited());
  status.set_store_behind(!status.store_awaits().empty());
  learning_.Describe(now, status);
  price_moves_.Describe(now, status);
  stages_.Describe(status);
  return status;
}

void MeshCoordinator::Collect(MetricSink& sink) const {
  const wire::FleetStatus status = Status(ticked_at_);
  CollectFleet(status, sink);
  for (const wire::FleetStatus::Product& product : status.products())
    CollectEstimates(product, learning_.GainRatios(ticked_at_, product.name()), sink);
  sink.Gauge("tariff_planner_elected", "1 on the coordinator that plans.",
             IsPlanner() && CanWrite(ticked_at_) && store_.write_error().empty() ? 1 : 0);
  sink.Gauge("tariff_store_behind", "1 while the store lacks a version that coordinators hold.",
             refill_.Awaited().empty() && lost_hosts_.Awaited().empty() ? 0 : 1);
  sink.Counter("tariff_planner_solves_total", "Times that this coordinator solved for prices.",
               static_cast<double>(planner_.solves()));
  constexpr std::string_view kHelp = "Plans that this coordinator tried to store.";
  sink.Counter("tariff_planner_plans_total", kHelp, static_cast<double>(plans_), {{"outcome", "stored"}});
  sink.Counter("tariff_planner_plans_total", kHelp, static_cast<double>(failed_plans_),
               {{"outcome", "failed"}});
}

}  // namespace tariff
