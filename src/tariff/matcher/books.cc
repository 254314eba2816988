#include "tariff/matcher/books.h"

#include <utility>

#include "tariff/economy/estimate.h"

namespace tariff {

void Books::Adopt(const SnapshotPtr& snapshot, std::optional<int> cell) {
  snapshot_ = snapshot;
  cell_ = cell;
  if (std::exchange(layout_, catalog().layout()) == layout_) return;
  gains_.Reset();
  wire::Demand outdated;
  demand_.Flush({}, outdated);
  answers_by_depth_.assign(catalog().depth_count(), 0);
}

void Books::OnOrder(Time now, Order& order) {
  wire::Work& work = *order.message.mutable_work();
  Conform(catalog(), work);
  order.predicted.assign(work.gain().begin(), work.gain().end());
  order.explored = gains_.Correct(catalog(), work);
  explored_ += order.explored ? 1 : 0;
  if (!work.retry()) demand_.Add(catalog(), work);
  if (work.turnout() && !work.retry() && cell_ &&
      std::cmp_equal(work.entry_region(), snapshot_->RegionOf(*cell_))) {
    turnout_.Add(now);
  }
}

void Books::OnAnswer(Time now, Order& order, wire::Reply& reply) {
  v1::Answer& answer = *reply.mutable_answer();
  wire::Work& work = *order.message.mutable_work();
  if (work.layout() != layout_ || reply.depth() >= order.predicted.size()) return;
  const auto depth = static_cast<int>(reply.depth());
  if (const std::optional<int> shadow = order.trade.shadow_depth) {
    answer.set_shadow_depth(catalog().depths()[*shadow].name);
  }
  if (answer.has_explanation() && cell_) {
    const std::string& name = answer.host();
    const std::string_view hardware =
        std::string_view(name).substr(name.find('/') + 1, name.rfind('/') - name.find('/') - 1);
    const wire::Plan::Region& plan = snapshot_->plan().regions(snapshot_->RegionOf(*cell_));
    answer.mutable_explanation()->set_cell(config_.cell);
    answer.mutable_explanation()->set_plan_price(
        static_cast<float>(plan.class_prices(snapshot_->FindClass(hardware).value_or(0))));
  }
  if (depth == kBaseline && answer.has_quality()) order.baseline_quality = answer.quality();
  if (reply.provisional()) return;

  ++answers_;
  ++answers_by_depth_[depth];
  if (order.baseline_quality && answer.has_quality() && !work.blind()) {
    gains_.Observe(catalog(), order.predicted, depth, answer.quality() - *order.baseline_quality);
  }
  market_.OnAnswer(now, order.trade.match, depth, now - order.matched_at);
  if (config_.on_decision && sampling_.Next() < snapshot_->policy().sample_share()) {
    std::ranges::copy(order.predicted, work.mutable_gain()->begin());
    config_.on_decision({catalog(), work, answer, order.baseline_quality, order.explored});
  }
}

void Books::Flush(Duration period, wire::CellReport& report) {
  report.set_layout(layout_);
  report.set_refusals(static_cast<uint32_t>(refusals_ - std::exchange(refusals_reported_, refusals_)));
  for (uint32_t& count : answers_by_depth_) report.add_answers(std::exchange(count, 0));
  for (int scorer = 0; scorer < catalog().scorer_count(); ++scorer)
    report.add_gain_ratio(gains_.ratio(scorer));
  demand_.Flush(period, *report.mutable_demand());
}

void Books::Collect(MetricSink& sink) const {
  sink.Counter("tariff_matcher_answers_total", "Final answers.", static_cast<double>(answers_));
  sink.Counter("tariff_matcher_refusals_total", "Requests handed back to a gateway.",
               static_cast<double>(refusals_));
  sink.Counter("tariff_matcher_explored_total", "Requests used to explore.", static_cast<double>(explored_));
  for (int scorer = 0; snapshot_ && scorer < catalog().scorer_count(); ++scorer) {
    sink.Gauge("tariff_matcher_gain_ratio", "Observed over predicted gain.", gains_.ratio(scorer),
               {{"scorer", catalog().scorers()[scorer].name}});
  }
}

}  // namespace tariff
