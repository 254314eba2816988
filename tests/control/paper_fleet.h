#pragma once

#include <array>
#include <deque>
#include <functional>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "fennel/value_model.h"
#include "lab/layout.h"
#include "lab/traffic.h"
#include "tariff/control/planner.h"
#include "tariff/frame/public_api.h"
#include "tariff/gateway/estimator.h"
#include "tariff/policy/demand_recorder.h"
#include "tariff/policy/planned_routes.h"
#include "tariff/policy/routing.h"
#include "tariff/policy/succession.h"

namespace tariff {

inline wire::Control::RegionDemand DemandOf(const std::string& region, const wire::CellReport& report) {
  wire::Control::RegionDemand demand;
  demand.set_region(region);
  *demand.mutable_products() = report.products();
  return demand;
}

// Adds a run to the routes of the product `default`.
inline void AddRun(DemandKey first, std::initializer_list<uint32_t> shares, wire::Plan& plan) {
  if (plan.products().empty()) plan.add_products()->set_product(static_cast<uint64_t>(IdOfProduct("")));
  plan.mutable_products(0)->add_keys(first.bits);
  plan.mutable_products(0)->mutable_shares()->Add(shares.begin(), shares.end());
}

// It has the request's bid, and not the request.
inline frame::Work Estimated(Estimator& estimator, const v1::RankRequest& request) {
  std::string scratch;
  frame::Work work{.request = frame::ViewOf(request, scratch)};
  estimator.Estimate(work).IgnoreError();
  work.request = {};
  return work;
}

// A planner with real traffic, routers and recorders, and no hosts or network. Matchers report twice a second
// that all is well.
class PaperFleet {
 public:
  static constexpr Duration kStep = std::chrono::milliseconds(500);

  explicit PaperFleet(const std::string& scenario_text, int gateways_per_region = 1)
      : scenario_(lab::ParseScenario(scenario_text).value()),
        snapshot_(Snapshot::Make(FirstState(lab::FirstPolicy(scenario_, lab::Layout(scenario_)))).value()),
        routers_(scenario_.regions.size()) {
    for (int region = 0; region < scenario_.region_count(); ++region) {
      next_.push_back(traffic_.emplace_back(scenario_, region).Next());
      for (int gateway = 0; gateway < gateways_per_region; ++gateway) {
        routers_[region].push_back(MakeShareRouter(region * gateways_per_region + gateway));
      }
    }
  }

  void RunUntil(double second) {
    while (Seconds(now_.time_since_epoch()) < second) Step();
  }

  void Change(const std::function<void(wire::Policy&)>& edit) {
    wire::Policy policy = snapshot_->policy();
    edit(policy);
    wire::State next = WithPolicy(snapshot_->state(), policy);
    next.mutable_change()->set_version(next.version());
    snapshot_ = Snapshot::Make(next).value();
  }

  // Requests a second that entered at one region (or any, if absent) and were sent to another.
  double Flow(std::optional<int> from, int to, double start, double end) const {
    double sent = 0;
    for (auto step = static_cast<size_t>(start / Seconds(kStep)); step < end / Seconds(kStep); ++step) {
      for (int entry = 0; entry < scenario_.region_count(); ++entry) {
        if (from.value_or(entry) == entry) sent += flows_.at(step)[entry][to];
      }
    }
    return sent / (end - start);
  }

  const Snapshot& snapshot() const { return *snapshot_; }
  const SnapshotPtr& version() const { return snapshot_; }
  const Pipeline& pipeline() const { return *snapshot_->pipelines().all().front(); }
  const wire::Plan& plan() const { return snapshot_->plan(); }
  std::vector<Bid> Bids() const { return demand_.Bids(*snapshot_); }
  Headcount Count() const { return CountHeads(now_, *snapshot_, reports_, {}, true); }
  Time now() const { return now_; }
  int plans() const { return plans_; }

  // Gateways follow the version of this long ago.
  Duration lag{};
  // Regions that send no reports.
  std::set<std::string> mute;
  // Sees each request.
  std::function<void(const frame::Work&)> observer = [](const frame::Work&) {};

 private:
  void Step() {
    history_.push_back(snapshot_);
    const SnapshotPtr& seen = history_[std::max<int64_t>(0, std::ssize(history_) - 1 - lag / kStep)];
    estimator_.Adopt(snapshot_);
    now_ += kStep;
    std::vector<DemandRecorder> recorders(scenario_.region_count());
    for (DemandRecorder& recorder : recorders) recorder.Adopt(*snapshot_);
    flows_.emplace_back(routers_.size(), std::vector<double>(routers_.size()));
    for (int region = 0; region < scenario_.region_count(); ++region) {
      for (auto& router : routers_[region]) router->Adopt(now_, seen, region);
      Serve(region, recorders);
    }
    for (int region = 0; region < scenario_.region_count(); ++region) Report(region, recorders[region]);
    demand_.Update(now_, *snapshot_, reports_);
    if (auto next = planner_.Replan(now_, snapshot_, reports_, demand_, false)) {
      snapshot_ = Snapshot::Make(*next).value();
      ++plans_;
    }
  }

  void Serve(int region, std::vector<DemandRecorder>& recorders) {
    for (auto& next = next_[region]; next && Time(next->due) < now_; next = traffic_[region].Next()) {
      frame::Work work = Estimated(estimator_, lab::ToRankRequest(scenario_, *next));
      work.entry.region = region;
      work.entry.time_left = scenario_.deadline * 95 / 100;
      RegionRouter& router = *routers_[region][random_.Next() % routers_[region].size()];
      const int to = router.Route(Time(next->due), work, ~RegionSet{0}, 0);
      ++flows_.back()[region][to];
      recorders[to].Add(*snapshot_->pipelines().all().front(), work);
      observer(work);
    }
  }

  // One matcher has all of a region's hosts.
  void Report(int index, DemandRecorder& recorder) {
    const wire::Policy::Region& region = snapshot_->policy().regions(index);
    wire::CellReport report;
    report.set_matcher(region.name() + "-0");
    if (mute.contains(region.name())) return;
    report.set_region(region.name());
    report.set_serving(true);
    report.set_sent_us(Stamp(now_));
    report.set_period_us(kStep.count());
    for (const auto& [hardware, hosts] : region.hosts()) {
      wire::CellReport::Pool& pool = *report.add_pools();
      pool.set_hardware(hardware);
      pool.set_live_hosts(hosts);
      pool.set_usable_hosts(hosts);
    }
    recorder.Flush(kStep, report);
    reports_.Add(now_, report);
    demand_.AddCurves(*snapshot_, DemandOf(region.name(), report));
  }

  lab::Scenario scenario_;
  SnapshotPtr snapshot_;
  std::vector<SnapshotPtr> history_;
  fennel::ValueModel model_;
  Estimator estimator_{&model_};
  std::deque<lab::Traffic> traffic_;
  std::vector<std::optional<lab::Request>> next_;
  std::vector<std::vector<std::unique_ptr<RegionRouter>>> routers_;
  std::vector<std::vector<std::vector<double>>> flows_;  // by step, entry and destination
  Random random_{1};
  Time now_;
  ReportBook reports_;
  DemandTracker demand_;
  Planner planner_;
  int plans_ = 0;
};

// Four regions of 25 times `scale` hosts. Each of `regions` is the rest of that region's table.
inline std::string FourRegions(const std::array<std::string, 4>& regions, const std::string& top = "",
                               int scale = 1) {
  const std::array<std::string, 4> heads = {
      "[regions.east]\nrtt_ms = { central = 25, west = 60, europe = 75 }",
      "[regions.central]\nrtt_ms = { west = 40, europe = 95 }", "[regions.west]\nrtt_ms = { europe = 135 }",
      "[regions.europe]"};
  std::string text = "seed = 1\nduration_s = 600\n" + top + "\n";
  for (size_t region = 0; region < heads.size(); ++region) {
    text += heads[region] + "\n" + regions[region] + "\n";
    if (regions[region].find("hosts") != std::string::npos) continue;
    text += "hosts = { gen1 = " + std::to_string(10 * scale) + ", gen2 = " + std::to_string(10 * scale) +
            ", gen3 = " + std::to_string(5 * scale) + " }\n";
  }
  return text;
}

}  // namespace tariff
