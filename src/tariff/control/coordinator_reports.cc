// Files routers' reports, and shares them with the other coordinators.
#include <algorithm>
#include <utility>

#include "tariff/control/mesh_coordinator.h"

namespace tariff {
namespace {

// Summing demand takes longer in a large fleet, so it is rarer there.
Duration SumGap(int matchers, Duration least) {
  const Duration gap = Duration(35) * matchers;
  return gap > least ? gap : Duration::zero();
}

}  // namespace

void MeshCoordinator::OnRelayed(Time now, wire::Control& batch) {
  for (std::string& report : *batch.mutable_cells()) {
    if (FileEncoded(now, report)) unshared_.AddEncoded(std::move(report));
  }
  for (wire::GatewayReport& report : *batch.mutable_gateways()) OnGatewayReport(now, report);
  if (!snapshot()) return;
  for (const auto& part : batch.demand()) unshared_.Sum(*snapshot(), part);
}

void MeshCoordinator::OnGatewayReport(Time now, wire::GatewayReport& report) {
  if (File(now, report)) unshared_.Add(std::move(report));
}

bool MeshCoordinator::File(Time now, const wire::GatewayReport& report) {
  if (ahead_.Check(now, report.name(), report.region(), Version{report.version()}, report.tip()) ||
      store_.Disowns(Version{report.version()}, report.mark()))
    return false;
  reports_.Add(now, report);
  stages_.OnReport(now, report);
  return true;
}

bool MeshCoordinator::File(Time now, const wire::CellReport& report) {
  if (ahead_.Check(now, report.matcher(), report.region(), Version{report.version()}, report.tip()) ||
      store_.Disowns(Version{report.version()}, report.mark()))
    return false;
  if (!reports_.Add(now, report)) return false;
  first_report_at_ = std::min(first_report_at_, now);
  registrar_.OnReport(now, report);
  if (ReportBatch::IsUrgent(report)) {
    share_at_ = std::min(share_at_, now + kHurry);
    tick_at_ = std::min(tick_at_, share_at_);
  }
  return true;
}

// Most come twice, and the second copy need not be parsed.
bool MeshCoordinator::FileEncoded(Time now, const std::string& report) {
  const size_t hash = std::hash<std::string>()(report);
  if (now - filed_since_ > kHeardWithin) {
    filed_since_ = now;
    filed_.clear();
  }
  return filed_.insert(hash).second && parsed_.ParseFromString(report) && File(now, parsed_);
}

void MeshCoordinator::OnCellReport(Time now, wire::CellReport& report) {
  unshared_.Sum(snapshot().get(), report);
  if (File(now, report)) unshared_.Add(report);
}

void MeshCoordinator::Share(Time now, Audience audience) {
  // In a wide fleet the next sweep comes first, unless there are no links.
  share_at_ = now + kBeatPeriod + (wide() ? kTick : -kTick / 2);
  if (snapshot() && now - summed_at_ >= SumGap(reports_.CountMatchers(), kHurry)) {
    summed_at_ = now;
    reports_.Prune(now, *snapshot());
    demand_.Update(now, *snapshot(), reports_);
  }
  wire::Message message;
  wire::Control& control = *message.mutable_control() = unshared_.Take();
  for (const auto& part : control.demand()) demand_.AddCurves(*snapshot(), part);
  google::protobuf::RepeatedPtrField<wire::Control::RegionDemand> sums;
  sums.Swap(control.mutable_demand());
  const std::string planner = HearsPlanner(now) ? snapshot()->plan().planner() : "";
  control.set_heard_planner(planner);
  shared_changing_ = desk_.changing();
  // A refill must get in between the plans of a store that has counted on.
  control.set_changing(shared_changing_ || (snapshot() && store_.Behind() >= version()));
  control.set_turn(desk_.turns().Given(now));
  clock_.Tell(now, quorum_.others(), control);
  ahead_.Tell(control);
  const bool to_all = audience == Audience::kAll || (planner.empty() && !IsPlanner()) || peers().empty();
  if (to_all) told_all_at_ = now;
  wire::Message for_others;
  if (to_all) *for_others.mutable_control() = std::exchange(only_planner_has_, {});
  (to_all ? *for_others.mutable_control() : only_planner_has_).MergeFrom(control);
  only_planner_has_.clear_heard_planner();
  only_planner_has_.clear_changing();
  only_planner_has_.clear_turn();
  only_planner_has_.clear_clocks();
  only_planner_has_.clear_ahead();
  *control.mutable_demand() = std::move(sums);
  if (planner.empty() && !IsPlanner()) *for_others.mutable_control()->mutable_demand() = control.demand();
  std::vector<std::string> told = {config_.name};
  for (Peer* peer : coordinators()) {
    if (IsSpare(now, *peer) || std::ranges::count(told, peer->hello.name()) > 0) continue;
    told.push_back(peer->hello.name());
    if (peer->hello.name() == planner) {
      SendCopy(*peer, message);
    } else if (to_all) {
      SendCopy(*peer, for_others);
      if (peer->beat_period == kFollowersPeriod && peer->beat_at < swept_at()) SendBeat(now, *peer);
    }
  }
}

}  // namespace tariff
