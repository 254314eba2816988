// Stands for planner, and stores plans and floors while it is that.
#include <algorithm>
#include <utility>

#include "absl/strings/str_cat.h"
#include "tariff/admin/change.h"
#include "tariff/admin/power_caps.h"
#include "tariff/control/host_claims.h"
#include "tariff/control/mesh_coordinator.h"
#include "tariff/membership/claims.h"
#include "tariff/policy/budgets.h"

namespace tariff {
namespace {

// Release 0.5.0 drops the cap of a budget that it cannot read. Any change opens it again.
bool LacksACap(const wire::State& state) {
  return std::ranges::count_if(CapLanes(state.policy()),
                               [](const auto& lanes) { return lanes.has_value(); }) > state.caps_size();
}

// Plans wait for operators' changes, but a stream of changes must not stop them for good.
constexpr Duration kLongestYield = FromMillis(2000);
// Hosts that start one after another share a version for their claims.
constexpr Duration kClaimsPeriod = FromMillis(1000);

}  // namespace

void MeshCoordinator::Govern(Time now) {
  Election::Hearing hearing = colleagues_.Listen(now, quorum_.members());
  hearing.planner = hearing.planner || IsPlanner();
  // Its predecessor planned, and the others will wait for it.
  if (!IsPlanner() && snapshot()->plan().planner() == config_.name)
    return Publish(now, NextVersion(), hearing);
  if (const Election::Move move = election_.Decide(now, hearing);
      move != Election::Move::kWait && !IsPlanner()) {
    wire::State next = NextVersion();
    if (move == Election::Move::kStand) return Publish(now, std::move(next), hearing);
    next.set_challenge(next.version());
    return Write(now, version(), std::move(next));
  }
  if (IsPlanner() && !desk_.HoldsPlannersChange()) MakeDueChange(now);
  if (!IsPlanner() || (ChangeUnderWay(now) && now - unopposed_at_ < kLongestYield)) return;
  std::optional<wire::State> next = now < warm_at_ ? std::nullopt : Replan(now, hearing);
  if (auto caps = leasing_.ProposeFloors(now, next.has_value())) {
    if (!next) next = NextVersion();
    *next->mutable_caps() = *std::move(caps);
  }
  if (auto census = leasing_.ProposeCensus(now, next.has_value())) {
    if (!next) next = NextVersion();
    *next->mutable_census() = *std::move(census);
  }
  if (const auto members = now < warm_at_ ? std::nullopt : quorum_.NextMembers(now)) {
    if (!next) next = NextVersion();
    NameMembers(*members, *next);
  }
  if (next || now >= std::max(warm_at_, published_at_ + kClaimsPeriod)) {
    for (const auto& [region, tickets] : WantedClaims(now, *snapshot(), reports_)) {
      if (!next) next = NextVersion();
      membership::GrantClaims(tickets, Version{next->version()}, (*next->mutable_host_claims())[region]);
    }
  }
  if (!next) return;
  for (auto& [region, claims] : *next->mutable_host_claims())
    membership::ForgetOldClaims(Version{next->version()}, claims);
  Publish(now, *std::move(next), hearing);
}

void MeshCoordinator::MakeDueChange(Time now) {
  // A change that no router can get yet gains nothing, and would fork the history if they hold a lost one.
  const bool has_routers =
      std::ranges::any_of(snapshot()->state().gateway_counts(), &wire::GatewayCount::gateways);
  if (has_routers && first_report_at_ > now - kWarmUp && ShareHeard(now) < 1) return;
  std::optional<wire::ChangeRequest> move = now < warm_at_ ? std::nullopt : FindElapsed(now);
  if (!move) move = stages_.Decide(now);
  if (!move) return;
  const wire::FleetTime time = move->has_time() ? move->time() : TimeOfDay(now);
  move->set_unix_ms(snapshot()->state().change().unix_ms());
  wire::AdminRequest request;
  *request.mutable_change() = *std::move(move);
  desk_.OnRequest(now, LinkId{}, {Credential::Kind::kOperator, kPlannerAuthor}, request, time);
}

// All that is due makes one change, so that no cap waits for another.
std::optional<wire::ChangeRequest> MeshCoordinator::FindElapsed(Time now) {
  wire::FleetTime time = TimeOfDay(now);
  if (!config_.unix_ms) {
    time.set_reached_ms(snapshot()->state().change().unix_ms());
    time.set_passed_ms(time.reached_ms());
  }
  wire::ChangeRequest request;
  wire::ChangeRequest::Elapse& due = *request.mutable_elapse() = DuePowerCaps(time, snapshot()->policy());
  const int count = due.begun_caps_size() + due.ended_caps_size();
  *request.mutable_time() = time;
  if (count == 0) {
    if (!LacksACap(snapshot()->state())) return std::nullopt;
    request.set_reason("an earlier release had left a budget undivided");
    return request;
  }
  request.set_reason(!due.begun_caps().empty() ? due.begun_caps(0) + " begins"
                                               : due.ended_caps(0) + " has ended");
  if (count > 1) absl::StrAppend(request.mutable_reason(), ", and ", count - 1, " more");
  return request;
}

std::optional<wire::State> MeshCoordinator::Replan(Time now, const Election::Hearing& hearing) {
  const Duration period = hearing.peers < hearing.all_peers ? Election::kSignOfLife : Planner::kPeriod;
  const bool due = now - published_at_ >= period || election_.challenged();
  std::optional<wire::State> next =
      planner_.Replan(now, snapshot(), reports_, demand_, due, leasing_.Stranded(now));
  if (auto counts = reports_.RecountGateways(*snapshot(), now - kReportLife)) {
    if (!next) next = NextVersion();
    *next->mutable_gateway_counts() = *std::move(counts);
  }
  return next;
}

void MeshCoordinator::Publish(Time now, wire::State next, const Election::Hearing& hearing) {
  tenure_.Claim(next);
  rolls_.Sign(now, next);
  if (now - changed_at_ > budget::kFloorTerm) next.mutable_plan()->clear_former_deadline_ms();
  next.mutable_plan()->set_planner_peers(hearing.peers);
  writing_ = true;
  unopposed_at_ = now;
  store_.Swap(now, version(), std::move(next), [this](Time at, const absl::Status& status) {
    writing_ = false;
    ++(status.ok() ? plans_ : failed_plans_);
    if (status.ok()) published_at_ = at;
  });
}

}  // namespace tariff
