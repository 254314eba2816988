#include "tariff/admin/metrics.h"

#include "absl/strings/ascii.h"

namespace tariff {
namespace {

using Status = wire::FleetStatus;

void CollectClass(const std::string& region, const Status::HardwareClass& hardware, MetricSink& sink) {
  const MetricSink::Labels labels = {{"region", region}, {"class", hardware.name()}};
  sink.Gauge("tariff_class_hosts", "Hosts in the policy.", hardware.hosts(), labels);
  sink.Gauge("tariff_class_live_hosts", "Hosts that a matcher hears.", hardware.live_hosts(), labels);
  sink.Gauge("tariff_class_plan_price", "The plan's price.", hardware.plan_price(), labels);
  sink.Gauge("tariff_class_floor_price", "The operator's floor.", hardware.floor(), labels);
  if (!hardware.has_spend()) return;
  sink.Gauge("tariff_class_resting_hosts", "Live hosts without an allowance.", hardware.resting_hosts(),
             labels);
  sink.Gauge("tariff_class_allowance_lanes", "The live hosts' allowances.", hardware.allowance(), labels);
  sink.Gauge("tariff_class_spend_lanes", "Lanes kept busy.", hardware.spend(), labels);
  if (!hardware.has_cell_price()) return;
  sink.Gauge("tariff_class_cell_price", "The matchers' mean price.", hardware.cell_price(), labels);
  sink.Gauge("tariff_class_backlog_seconds", "Mean work planned on a working host.",
             hardware.backlog_ms() / 1e3, labels);
}

void CollectTraffic(const Status::Region& region, MetricSink& sink) {
  const MetricSink::Labels labels = {{"region", region.name()}};
  const Status::Traffic& traffic = region.traffic();
  sink.Gauge("tariff_region_answers_per_second", "Answers at the region's gateways.", traffic.answers(),
             labels);
  sink.Gauge("tariff_region_refusals_per_second", "Refusals by its gateways and their callers.",
             traffic.refusals(), labels);
  sink.Gauge("tariff_region_errors_per_second", "Malformed requests at its gateways.", traffic.errors(),
             labels);
  sink.Gauge("tariff_region_fallbacks_per_second", "Requests for which the value model failed.",
             traffic.fallbacks(), labels);
  if (traffic.has_p99_ms()) {
    sink.Gauge("tariff_region_latency_p99_seconds", "Time that its gateways take to answer.",
               traffic.p99_ms() / 1e3, labels);
  }
  for (const auto& [to, rate] : region.flows()) {
    sink.Gauge("tariff_region_routed_per_second", "Requests by the region first tried.", rate,
               {{"region", region.name()}, {"to", to}});
  }
}

void CollectRegion(const Status::Region& region, MetricSink& sink) {
  const MetricSink::Labels labels = {{"region", region.name()}};
  if (region.has_spend()) sink.Gauge("tariff_region_spend_lanes", "Lanes kept busy.", region.spend(), labels);
  sink.Gauge("tariff_region_unknown_hosts", "Hosts that no matcher reports, and that spend leaves out.",
             region.unknown_hosts(), labels);
  sink.Gauge("tariff_region_gateways_lost", "1 if it has had gateways, and all are silent.",
             region.silent_gateways() > 0 && !region.has_traffic(), labels);
  sink.Gauge("tariff_region_silent_gateways", "Gateways that do not report, and that traffic leaves out.",
             region.silent_gateways(), labels);
  sink.Gauge("tariff_region_live_matchers", "Matchers that report.", region.live_matchers(), labels);
  sink.Gauge("tariff_region_budget_lanes", "The region's budget.", region.budget(), labels);
  sink.Gauge("tariff_region_stranded_lanes", "Budget that silent matchers hold.", region.stranded(), labels);
  if (region.power().has_spend_kw())
    sink.Gauge("tariff_region_spend_watts", "What busy lanes draw.", 1000 * region.power().spend_kw(),
               labels);
  if (region.has_power())
    sink.Gauge("tariff_region_budget_watts", "The region's budget.", 1000 * region.power().budget_kw(),
               labels);
  if (region.has_pressure()) {
    sink.Gauge("tariff_region_pressure", "Shortage of Tariff's own processor time; above 1, it refuses.",
               region.pressure(), labels);
  }
  sink.Gauge("tariff_region_price", "The plan's price.", region.price(), labels);
  sink.Gauge("tariff_region_version", "The version in force.", region.version_in_force(), labels);
  sink.Gauge("tariff_region_change_in_force", "1 if the last operator's change is in force.",
             region.in_force(), labels);
  sink.Gauge(
      "tariff_region_limit", "1 for the limit that binds.", 1,
      {{"region", region.name()}, {"limit", absl::AsciiStrToLower(Status::Limit_Name(region.limit()))}});
  if (region.has_traffic()) CollectTraffic(region, sink);
  for (const auto& hardware : region.classes()) CollectClass(region.name(), hardware, sink);
}

void CollectProduct(const Status::Product& product, MetricSink& sink) {
  const MetricSink::Labels labels = {{"product", product.name()}};
  sink.Gauge("tariff_product_deadline_seconds", "Its deadline.", product.deadline_ms() / 1e3, labels);
  sink.Gauge("tariff_product_live_hosts", "Hosts that have its baseline.", product.live_hosts(), labels);
  sink.Gauge("tariff_product_unserved", "1 if hosts are live, and none has its baseline.", product.unserved(),
             labels);
  sink.Gauge("tariff_product_pinned", "1 if its depth is pinned.", !product.pinned_depth().empty(), labels);
  sink.Gauge("tariff_product_shadow", "1 if it is in shadow mode.", product.shadow(), labels);
  if (product.has_spend()) {
    sink.Gauge("tariff_product_spend_lanes", "Lanes kept busy.", product.spend(), labels);
    sink.Gauge("tariff_product_worth_per_second", "Expected worth over the baselines'.", product.worth(),
               labels);
  }
  for (const auto& depth : product.depths()) {
    sink.Gauge("tariff_product_depth_answers_per_second", "Answers by depth, where there are any.",
               depth.answers(), {{"product", product.name()}, {"depth", depth.name()}});
  }
  if (!product.has_traffic()) return;
  const Status::Traffic& traffic = product.traffic();
  sink.Gauge("tariff_product_answers_per_second", "Answers at the gateways.", traffic.answers(), labels);
  sink.Gauge("tariff_product_refusals_per_second", "Refusals by the gateways.", traffic.refusals(), labels);
  sink.Gauge("tariff_product_errors_per_second", "Malformed requests.", traffic.errors(), labels);
  if (traffic.has_p99_ms()) {
    sink.Gauge("tariff_product_latency_p99_seconds", "Time that gateways take to answer.",
               traffic.p99_ms() / 1e3, labels);
  }
}

void CollectLearning(const wire::LearningStatus& status, MetricSink& sink) {
  sink.Gauge("tariff_fleet_model", "The learned model in force, or 0.", status.model());
  sink.Gauge("tariff_fleet_outcomes_per_second", "Outcomes that reach the learner.", status.outcome_rate());
  sink.Gauge("tariff_fleet_explore_share", "The share of requests that explore.", status.explore_share());
  if (!status.has_holdout()) return;
  sink.Gauge("tariff_fleet_holdout_quality", "The holdout's mean quality, weighted by value.",
             status.holdout().quality());
  sink.Gauge("tariff_fleet_lift", "The other users' mean quality less the holdout's.",
             status.holdout().lift());
  sink.Gauge("tariff_fleet_lift_margin", "Half the width of the lift's 95% interval.",
             status.holdout().margin());
}

}  // namespace

void CollectFleet(const Status& status, MetricSink& sink) {
  sink.Gauge("tariff_fleet_version", "The newest stored version.", status.version());
  sink.Gauge("tariff_fleet_change_version", "The version of the last operator's change.",
             status.change().version());
  sink.Gauge("tariff_fleet_reaches_store", "1 if this coordinator reaches the store.",
             status.reaches_store());
  sink.Gauge("tariff_fleet_health", "1 for what callers get.", 1,
             {{"health", absl::AsciiStrToLower(Status::Health_Name(status.health()))}});
  if (status.has_spend()) sink.Gauge("tariff_fleet_spend_lanes", "Lanes kept busy.", status.spend());
  sink.Gauge("tariff_fleet_budget_lanes", "The fleet's budget.", status.budget());
  if (status.power().has_spend_kw())
    sink.Gauge("tariff_fleet_spend_watts", "What busy lanes draw.", 1000 * status.power().spend_kw());
  if (status.has_power())
    sink.Gauge("tariff_fleet_budget_watts", "The fleet's budget.", 1000 * status.power().budget_kw());
  sink.Gauge("tariff_fleet_price", "The plan's price.", status.price());
  sink.Gauge("tariff_fleet_deadline_seconds", "The policy's deadline.", status.deadline_ms() / 1e3);
  sink.Gauge("tariff_fleet_slow_hosts", "Hosts that are at least twice as slow as their pool.",
             status.slow_host_count());
  sink.Gauge("tariff_fleet_ejected_hosts", "Hosts whose rankers fail requests that their peers serve.",
             status.ejected_host_count());
  sink.Gauge("tariff_fleet_laggards", "Nodes that are silent or behind.", status.laggard_count());
  sink.Gauge("tariff_fleet_pinned", "1 if the depth is pinned.", !status.pinned_depth().empty());
  sink.Gauge("tariff_fleet_shadow", "1 in shadow mode.", status.shadow());
  sink.Gauge("tariff_fleet_drains", "Regions, cells and hosts that are drained by name.",
             status.drained_size());
  for (const auto& depth : status.depths()) {
    if (!depth.has_answers()) continue;
    sink.Gauge("tariff_fleet_answers_per_second", "Answers by depth.", depth.answers(),
               {{"depth", depth.name()}});
  }
  for (const auto& scorer : status.scorers()) {
    const auto add = [&](std::string_view of, double ratio) {
      sink.Gauge("tariff_fleet_estimate_ratio", "Observed over predicted.", ratio,
                 {{"scorer", scorer.name()}, {"of", of}});
    };
    if (scorer.has_gain_ratio()) add("gain", scorer.gain_ratio());
    if (scorer.has_cost_ratio()) add("cost", scorer.cost_ratio());
  }
  for (const auto& [product, rollout] : status.rollouts()) {
    sink.Gauge(
        "tariff_product_staged", "1 for the step of a staged change or trial.", 1,
        {{"product", product}, {"step", absl::AsciiStrToLower(wire::Rollout::Step_Name(rollout.step()))}});
  }
  if (status.has_learning()) CollectLearning(status.learning(), sink);
  for (const auto& product : status.products()) CollectProduct(product, sink);
  for (const auto& region : status.regions()) CollectRegion(region, sink);
}

void CollectEstimates(const wire::FleetStatus::Product& product,
                      const std::map<std::string, double>& gain_ratios, MetricSink& sink) {
  const auto add = [&](std::string_view of, const std::map<std::string, double>& ratios) {
    for (const auto& [scorer, ratio] : ratios) {
      sink.Gauge("tariff_product_estimate_ratio", "Observed over predicted.", ratio,
                 {{"product", product.name()}, {"scorer", scorer}, {"of", of}});
    }
  };
  add("gain", gain_ratios);
  add("cost", {product.cost_ratios().begin(), product.cost_ratios().end()});
}

}  // namespace tariff
