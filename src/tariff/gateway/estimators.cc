#include "tariff/gateway/estimators.h"

#include <utility>

#include "tariff/economy/depth_names.h"
#include "tariff/economy/product_salt.h"
#include "tariff/learn/sample.h"

namespace tariff {
namespace {

// Takes the place of a model whose making threw. Each version tries again, and until one succeeds the
// product's requests count as failures of the value model.
class Unmade final : public ValueModel {
 public:
  explicit Unmade(ValueModel& maker) : maker_(maker) {}

  void Adopt(const Catalog& catalog) override {
    if (!made_) made_ = maker_.ForProduct(catalog.product());
    if (made_) made_->Adopt(catalog);
  }
  absl::Status Estimate(const v1::RankRequest& request, std::span<float> quality,
                        std::span<float> item_cost_us) override {
    return made_ ? made_->Estimate(request, quality, item_cost_us) : absl::OkStatus();
  }

 private:
  ValueModel& maker_;
  std::unique_ptr<ValueModel> made_;
};

std::unique_ptr<ValueModel> ModelFor(ValueModel& maker, std::string_view product) try {
  return maker.ForProduct(product);
} catch (...) {
  return std::make_unique<Unmade>(maker);
}

}  // namespace

Estimators::Product Estimators::Make(const Pipeline& pipeline) {
  const bool makes = model_ != nullptr && pipeline.name() != kDefaultProduct;
  std::unique_ptr<ValueModel> own = makes ? ModelFor(*model_, pipeline.name()) : nullptr;
  ValueModel* const model = makes ? own.get() : model_;
  return {std::move(own), Estimator(model, seed_ + SaltOf(pipeline.product()), pipeline.product())};
}

void Estimators::Adopt(const SnapshotPtr& snapshot, std::string_view region) {
  snapshot_ = snapshot;
  products_.ForEach([&](Product& product, const Pipeline& pipeline) {
    if (!snapshot->pipelines().WithId(pipeline.product())) product.estimator.AddTo(former_);
  });
  products_.Adopt(
      snapshot->pipelines(), [&](const PipelinePtr& pipeline) { return Make(*pipeline); },
      [](Product&, const PipelinePtr&) {});
  by_receipt_layout_.clear();
  products_.ForEach([&](Product& product, const Pipeline& pipeline) {
    product.estimator.Adopt(snapshot, region);
    by_receipt_layout_[product.estimator.observer().receipt_layout().id()] = pipeline.product();
  });
}

uint64_t Estimators::ModelOf(ProductId product) const {
  const Product* found = products_.Find(product);
  return found != nullptr ? found->estimator.model() : 0;
}

void Estimators::Unmark(frame::Answer& answer) {
  answer.depth = Unmarked(answer.depth);
  if (answer.tail->has_explanation()) UnmarkNames(answer.tail.Edit());
}

Split::Ticket Estimators::Enrol(const Pipeline& pipeline, const frame::Call& call) {
  if (!pipeline.staged()) return {};
  const frame::Request& request = call.request;
  const float value = request.value >= 0 ? OwnValue(*snapshot_, request) : 0;
  return Of(pipeline.product())
      .split()
      .Enrol(UserOf(request.user_id, call.attempt.key), value, call.attempt.retry);
}

void Estimators::OnCounted(ProductId product, const Split::Ticket& ticket, const frame::Work& work,
                           const frame::Outcome& outcome, Split::Taken taken) {
  if (Product* found = products_.Find(product))
    found->estimator.split().OnResponse(ticket, work, outcome, taken);
}

void Estimators::OnCallersRefusals(const v1::OwnRefusals& refusals) {
  for (const v1::OwnRefusals::Staged& refused : refusals.staged()) {
    const Pipeline* pipeline = snapshot_ ? snapshot_->pipelines().Named(refused.product()).get() : nullptr;
    if (pipeline == nullptr || !pipeline->staged()) continue;
    Split& split = Of(pipeline->product()).split();
    split.OnResponse(split.Enrol(refused.user(), 0, false), {}, {}, {});
  }
}

v1::Deadlines Estimators::Deadlines() {
  v1::Deadlines deadlines;
  products_.ForEach([&](Product& product, const Pipeline& pipeline) {
    const Duration stable = pipeline.staged() ? pipeline.arm(false).deadline : pipeline.deadline();
    const Duration staged = pipeline.staged() ? pipeline.arm(true).deadline : stable;
    if (stable == snapshot_->deadline() && staged == stable) return;
    v1::Deadlines::Product& told = *deadlines.add_products();
    told.set_name(pipeline.name());
    told.set_deadline_us(stable.count());
    if (staged == stable) return;
    told.set_staged_deadline_us(staged.count());
    told.set_staged_share(product.estimator.split().draw().share);
    told.set_salt(product.estimator.split().draw().salt);
  });
  return deadlines;
}

void Estimators::FlushArms(Time now, wire::GatewayReport& report) {
  products_.ForEach([&](Product& product, const Pipeline&) { product.estimator.split().Flush(now, report); });
}

absl::Status Estimators::Report(const v1::Outcomes::Outcome& outcome) {
  absl::StatusOr<wire::Sample> sample = ReadReceipt(outcome.receipt());
  if (!sample.ok()) return sample.status();
  if (const auto found = by_receipt_layout_.find(ReceiptLayout::IdOf(*sample));
      found != by_receipt_layout_.end())
    Of(found->second).observer().receipt_layout().ToCatalog(*sample);
  // Clearing would keep its memory.
  google::protobuf::RepeatedField<uint32_t>().Swap(sample->mutable_used_scorers());
  const PipelinePtr& pipeline = snapshot_->pipelines().WithLayout(sample->layout());
  if (!pipeline) return OutdatedSample();
  sample->set_quality(outcome.quality());
  Estimator& estimator = Of(pipeline->product());
  absl::Status taken = estimator.observer().Report(*sample);
  if (taken.ok()) estimator.split().OnOutcome(*sample);
  return taken;
}

v1::Reported Estimators::Report(const v1::Outcomes& report) {
  v1::Reported reported;
  for (const v1::Outcomes::Outcome& outcome : report.outcomes()) {
    const absl::Status taken = Report(outcome);
    if (taken.ok()) continue;
    if (reported.rejected() == 0) reported.set_why(std::string(taken.message()));
    reported.set_rejected(reported.rejected() + 1);
  }
  reported.set_accepted(report.outcomes_size() - reported.rejected());
  accepted_ += reported.accepted();
  rejected_ += reported.rejected();
  return reported;
}

void Estimators::OnLearning(Time now, const Peer& from, const std::string& bytes) {
  std::optional<wire::Learning> learning = ReadLearning(from, bytes);
  if (!learning || !learning->has_guidance()) return;
  if (Product* product = products_.Find(IdOfProduct(learning->product())))
    product->estimator.OnGuidance(now, std::move(*learning->mutable_guidance()));
}

void Estimators::Tick(Time now, MeshRole& mesh) {
  std::vector<Observer*> observers;
  products_.ForEach([&](Product& product, const Pipeline&) {
    product.estimator.Tick(now);
    observers.push_back(&product.estimator.observer());
  });
  Observer::Tick(now, mesh, observers);
}

void Estimators::Collect(MetricSink& sink) const {
  const auto counter = [&](std::string_view name, std::string_view help, uint64_t total,
                           MetricSink::Labels labels = {}) {
    sink.Counter(name, help, static_cast<double>(total), labels);
  };
  Estimator::Counts counts = former_;
  products_.ForEach([&](const Product& product, const Pipeline& pipeline) {
    product.estimator.AddTo(counts);
    sink.Gauge("tariff_gateway_product_model", "The learned model that this gateway holds for the product.",
               static_cast<double>(product.estimator.model()), {{"product", pipeline.name()}});
  });
  sink.Gauge("tariff_gateway_model", "The learned model that this gateway holds for the product `default`.",
             static_cast<double>(ModelOf(IdOfProduct(kDefaultProduct))));
  counter("tariff_gateway_unknown_names_total",
          "Estimates that name a depth or scorer that the policy lacks.", counts.unknown_names);
  for (const auto& [of, total] :
       {std::pair("gain", counts.unchanged_gains), {"cost", counts.unchanged_costs}})
    counter("tariff_gateway_unchanged_estimates_total", "Estimates equal to the previous request's.", total,
            {{"of", of}});
  counter("tariff_gateway_explored_total", "Requests used to explore.", counts.explored);
  for (const auto& [result, total] : {std::pair("accepted", accepted_), {"rejected", rejected_}})
    counter("tariff_gateway_outcomes_total", "Outcomes that callers reported.", total, {{"result", result}});
  counter("tariff_gateway_samples_dropped_total", "Samples that could not be sent to the learner in time.",
          counts.dropped_samples);
}

}  // namespace tariff
