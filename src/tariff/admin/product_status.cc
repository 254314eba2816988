#include "tariff/admin/product_status.h"

#include <algorithm>

#include "absl/strings/str_cat.h"
#include "tariff/admin/product_book.h"
#include "tariff/admin/traffic_sum.h"
#include "tariff/economy/rota.h"

namespace tariff {
namespace {

using Status = wire::FleetStatus;

constexpr int kNamedHosts = 50;

// A product's next turn is about as far off as its last one was long.
template <class Turn>
bool IsFresh(const Turn& turn, Time now) {
  return now - turn.at < std::min(Duration(turn.report.period_us()), Rota::kLongestWait) + kReportLife / 2;
}

// What matchers report of one product, a second.
struct Served {
  Served(const Pipeline& pipeline, const ProductBook::Turns& turns, Time now)
      : answers(pipeline.catalog().depth_count()), cost_errors(pipeline.catalog().scorer_count()) {
    for (const auto& [matcher, turn] : turns.matchers) {
      if (!IsFresh(turn, now)) continue;
      const wire::ProductReport& report = turn.report;
      const double rate = PerSecond(report);
      worth += report.worth() * rate;
      lanes += report.lane_ms() * 1e-3 * rate;
      if (report.demand().layout() != pipeline.id()) continue;
      double count = 0;
      for (int depth = 0; depth < report.answers_size() && depth < std::ssize(answers); ++depth) {
        answers[depth] += report.answers(depth) * rate;
        count += report.answers(depth) * rate;
      }
      for (int scorer = 0; scorer < report.cost_ratio_size() && scorer < std::ssize(cost_errors); ++scorer)
        cost_errors[scorer] += count * (report.cost_ratio(scorer) - 1);
      all += count;
    }
  }

  std::vector<double> answers;
  // By scorer: the sum over answers of how far the ratio is from 1.
  std::vector<double> cost_errors;
  double all = 0;
  double worth = 0;
  double lanes = 0;
};

const ProductBook::Turns& TurnsOf(const FleetView& view, const Pipeline& pipeline) {
  static const ProductBook::Turns kNone;
  const ProductBook::Turns* turns =
      view.products != nullptr ? view.products->TurnsOf(pipeline.product()) : nullptr;
  return turns != nullptr ? *turns : kNone;
}

Status::Traffic TrafficOf(const ProductBook::Turns& turns, Time now, double deadline_ms) {
  TrafficSum sum;
  for (const auto& [gateway, turn] : turns.gateways) {
    if (IsFresh(turn, now)) sum.Add(turn.report, Refusals(turn.report));
  }
  return sum.Describe(deadline_ms);
}

void DescribeInFull(const Pipeline& pipeline, const Status::Product& line, const Served& served,
                    Status& status) {
  const Catalog& catalog = pipeline.catalog();
  status.set_product(pipeline.name());
  status.set_pinned_depth(line.pinned_depth());
  status.set_shadow(pipeline.shadow());
  *status.mutable_disabled() = line.disabled();
  for (int index = 0; index < catalog.depth_count(); ++index) {
    Status::Depth& depth = *status.add_depths();
    depth.set_name(catalog.depths()[index].name);
    if (line.has_spend()) depth.set_answers(served.answers[index]);
  }
  for (int index = 0; index < catalog.scorer_count(); ++index) {
    Status::Scorer& scorer = *status.add_scorers();
    scorer.set_name(catalog.scorers()[index].name);
    if (line.cost_ratios().contains(scorer.name()))
      scorer.set_cost_ratio(line.cost_ratios().at(scorer.name()));
  }
}

std::vector<const wire::CellReport*> FreshReports(const FleetView& view) {
  std::vector<const wire::CellReport*> fresh;
  for (const auto& heard : view.matchers) {
    if (heard.age < kReportLife) fresh.push_back(heard.report);
  }
  return fresh;
}

void CountHosts(const Pipelines& pipelines, const FleetView& view, Status& status) {
  bool all_known =
      view.products != nullptr && std::ranges::none_of(status.regions(), &Status::Region::unknown_hosts);
  std::map<PoolKey, uint32_t> live;
  for (const wire::CellReport* report : FreshReports(view)) {
    for (const wire::PoolReport& pool : report->pool_reports())
      live[PoolKey{pool.pool()}] += pool.live_hosts();
    for (const std::string& host : report->useless_hosts()) {
      if (status.useless_hosts_size() < kNamedHosts && std::ranges::count(status.useless_hosts(), host) == 0)
        status.add_useless_hosts(host);
    }
  }
  for (const auto& [pool, hosts] : live) {
    if (hosts == 0) continue;
    const std::vector<int>* served =
        view.products != nullptr ? view.products->ServedBy(pool, pipelines) : nullptr;
    if (served == nullptr) {
      all_known = false;
      continue;
    }
    for (const int index : *served)
      status.mutable_products(index)->set_live_hosts(status.products(index).live_hosts() + hosts);
  }
  for (Status::Product& product : *status.mutable_products())
    product.set_unserved(all_known && !live.empty() && product.live_hosts() == 0);
}

bool IsFrozen(const PipelinePtr& pipeline) {
  return pipeline->learning().has_frozen_model() && !pipeline->learning().off();
}

}  // namespace

void AddProducts(const Snapshot& snapshot, const FleetView& view, Status& status) {
  const Pipelines& pipelines = snapshot.pipelines();
  const bool heard = !FreshReports(view).empty();
  for (const PipelinePtr& pipeline : pipelines.all()) {
    const wire::Policy::Product& table = pipeline->table();
    const ProductBook::Turns& turns = TurnsOf(view, *pipeline);
    const Served served(*pipeline, turns, view.now);
    Status::Product& line = *status.add_products();
    line.set_name(table.name());
    line.set_deadline_ms(table.has_deadline_ms() ? table.deadline_ms() : snapshot.policy().deadline_ms());
    line.set_pinned_depth(table.pinned_depth());
    line.set_shadow(table.shadow());
    for (const auto& scorer : table.scorers()) {
      if (scorer.disabled()) line.add_disabled(scorer.name());
    }
    if (status.has_traffic()) *line.mutable_traffic() = TrafficOf(turns, view.now, line.deadline_ms());
    if (heard) {
      line.set_worth(served.worth);
      line.set_spend(served.lanes);
    }
    for (int index = 0; index < pipeline->catalog().depth_count(); ++index) {
      if (served.answers[index] == 0) continue;
      Status::Depth& depth = *line.add_depths();
      depth.set_name(pipeline->catalog().depths()[index].name);
      depth.set_answers(served.answers[index]);
    }
    for (int index = 0; heard && served.all > 0 && index < pipeline->catalog().scorer_count(); ++index)
      (*line.mutable_cost_ratios())[pipeline->catalog().scorers()[index].name] =
          1 + served.cost_errors[index] / served.all;
    if (pipelines.all().size() == 1 || pipeline == pipelines.Named(view.product))
      DescribeInFull(*pipeline, line, served, status);
  }
  // A lone product has every refusal.
  if (status.has_traffic() && status.products_size() == 1) {
    Status::Traffic& own = *status.mutable_products(0)->mutable_traffic();
    own.set_refusals(status.traffic().refusals());
    *own.mutable_refusals_by_reason() = status.traffic().refusals_by_reason();
  }
  CountHosts(pipelines, view, status);
  *status.mutable_wanted_models() = snapshot.plan().wanted_models();
}

void AddArrivingProducts(const Snapshot& snapshot, const FleetView& view,
                         std::map<std::string, double>& rates) {
  for (const PipelinePtr& pipeline : snapshot.pipelines().all()) {
    const auto& turns = TurnsOf(view, *pipeline).gateways;
    for (const auto& gateway : view.gateways) {
      const auto turn = turns.find(gateway.report->name());
      if (turn == turns.end() || !IsFresh(turn->second, view.now)) continue;
      const wire::ProductTraffic& report = turn->second.report;
      rates[absl::StrCat(gateway.report->region(), "/", pipeline->name())] +=
          (report.answers() + Refusals(report)) * PerSecond(report);
    }
  }
}

bool HasFrozenModel(const Snapshot& snapshot) {
  return std::ranges::any_of(snapshot.pipelines().all(), IsFrozen);
}

bool LacksFrozenModel(const Snapshot& snapshot, const FleetView& view, const wire::GatewayReport& gateway) {
  return std::ranges::any_of(snapshot.pipelines().all(), [&](const PipelinePtr& pipeline) {
    if (!IsFrozen(pipeline)) return false;
    const uint64_t frozen = pipeline->learning().frozen_model();
    if (pipeline->name() == kDefaultProduct) return gateway.has_model() && gateway.model() != frozen;
    const auto& turns = TurnsOf(view, *pipeline).gateways;
    const auto turn = turns.find(gateway.name());
    return turn == turns.end() || turn->second.report.model() != frozen;
  });
}

}  // namespace tariff
