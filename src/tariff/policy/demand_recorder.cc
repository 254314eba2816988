#include "tariff/policy/demand_recorder.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "tariff/policy/planned_routes.h"

namespace tariff {
namespace {

// A jump in demand is at least this share, and this far beyond Poisson noise.
constexpr double kJump = 0.2;
constexpr double kDeviations = 4;
constexpr Duration kShortestPeriod = FromMillis(120);
// A jump is seldom over when it is first seen, and the routes that answer it hide the rest from this count.
constexpr int kFollowUps = 3;
constexpr Duration kFollowUpPeriod = FromMillis(200);
// About what a busy matcher's one product takes.
constexpr size_t kMostBytes = 40 << 10;
// A product's paces and answers.
constexpr size_t kBytesBesideCurves = 200;

}  // namespace

void DemandRecorder::Adopt(const Snapshot& snapshot) {
  const std::vector<std::string> before = std::exchange(regions_, RegionNames(snapshot.policy()));
  const Renumbering renumbering(before, regions_);
  last_record_.Forget();
  records_.Adopt(
      snapshot.pipelines(), [](const PipelinePtr&) { return Record{}; },
      [](Record& record, const PipelinePtr& pipeline) { record.curves.Follow(pipeline->catalog()); });
  const PlannedRoutes routes(snapshot);
  records_.ForEach([&](Record& record, const Pipeline& pipeline) {
    record.coarse = routes.Of(pipeline.product()).coarse();
    if (!record.counts.empty() && before == regions_) return;
    record.curves.FollowRegions(regions_);
    const std::vector<int> counts =
        std::exchange(record.counts, std::vector<int>(DemandKey::SourcesOf(regions_.size())));
    for (uint32_t source = 0; source < counts.size(); ++source) {
      if (const auto key = renumbering.Key(DemandKey::OfSource(source)))
        record.counts[key->source()] = counts[source];
    }
  });
}

void DemandRecorder::Count(const Pipeline& pipeline, const frame::Work& work, int weight) {
  Record* record = last_record_.Get(pipeline.product(), [this](ProductId key) { return records_.Find(key); });
  if (record == nullptr || work.entry.region >= regions_.size()) return;
  const DemandKey key =
      DemandKey::Of(work.entry.region,
                    record->coarse ? Coarsened(pipeline.catalog(), work.entry.segment) : work.entry.segment);
  record->curves.Add(key, pipeline.catalog(), work.bid, work.entry.time_left - work.attempt.margin,
                     static_cast<float>(weight));
  record->counts[key.source()] += weight;
  record->turns_due = 2;
  count_ += weight;
}

void DemandRecorder::Discount(ProductId product, const frame::Work& work) {
  if (Record* record = records_.Find(product); record != nullptr && work.entry.region < regions_.size())
    --record->counts[DemandKey::Of(work.entry.region, work.entry.segment).source()];
}

bool DemandRecorder::HasJumped(Duration period) const {
  return (follow_ups_ > 0 && period >= kFollowUpPeriod) || IsJump(period);
}

bool DemandRecorder::IsJump(Duration period) const {
  if (period < kShortestPeriod || last_period_ <= Duration::zero()) return false;
  const double ratio = Seconds(period) / Seconds(last_period_);
  const double expected = last_count_ * ratio;
  const double larger = std::max(count_, expected);
  const double gap = std::abs(count_ - expected);
  return gap > kJump * larger && gap * gap > kDeviations * kDeviations * larger * (1 + ratio);
}

void DemandRecorder::Flush(Duration period, wire::CellReport& report) {
  follow_ups_ = IsJump(period) ? kFollowUps : std::max(0, follow_ups_ - 1);
  last_count_ = std::exchange(count_, 0);
  last_period_ = period;
  report.mutable_demand()->mutable_regions()->Assign(regions_.begin(), regions_.end());
  std::vector<Rota::Entry> waiting;
  records_.ForEach([&](Record& record, const Pipeline& pipeline) {
    double requests = 0;
    for (uint32_t source = 0; source < record.counts.size(); ++source) {
      const int count = std::exchange(record.counts[source], 0);
      if (count <= 0) continue;
      report.add_counted_products(static_cast<uint64_t>(pipeline.product()));
      report.add_counted_sources(source);
      report.add_counts(count);
      (*report.mutable_demand()->mutable_requests())[source] += count;
      requests += count;
    }
    // The only product's paces are those of the hosts, which matter also while they are idle.
    const bool waits = record.turns_due > 0 || records_.size() == 1;
    record.period = waits ? record.period + period : Duration::zero();
    if (waits) waiting.push_back({pipeline.product(), requests, kBytesBesideCurves + record.curves.bytes()});
  });
  for (const ProductId product : rota_.Pick(clock_ += period, waiting, kMostBytes)) {
    Record& record = *records_.Find(product);
    wire::ProductReport& turn = *report.add_products();
    turn.set_product(static_cast<uint64_t>(product));
    turn.set_period_us(std::exchange(record.period, {}).count());
    record.curves.MoveTo(*turn.mutable_demand());
    record.turns_due = std::max(record.turns_due - 1, 0);
  }
}

}  // namespace tariff
