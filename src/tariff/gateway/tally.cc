#include "tariff/gateway/tally.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "absl/strings/ascii.h"

namespace tariff {
namespace {

// Of about 50 bytes each.
constexpr size_t kProductsInReport = 32;

}  // namespace

void Tally::Totals::AddRefusals(int reason, uint64_t count) {
  refusals += count;
  by_reason[v1::Refusal::Reason_IsValid(reason) ? reason : v1::Refusal::REASON_UNSPECIFIED] += count;
}

void Tally::OnCallersRefusals(const v1::OwnRefusals& refusals) {
  for (int reason = 0; reason < refusals.counts_size(); ++reason) {
    all_.totals.AddRefusals(reason, refusals.counts(reason));
    if (refusals.overdue()) all_.reported.AddRefusals(reason, refusals.counts(reason));
  }
}

void Tally::Account::Add(const frame::Outcome& outcome, Duration took, Duration deadline) {
  if (outcome.error) {
    ++totals.errors;
    return;
  }
  if (outcome.refusal) return totals.AddRefusals(outcome.refusal->reason, 1);
  ++totals.answers;
  const auto buckets = static_cast<int64_t>(latency.size());
  ++latency[std::clamp<int64_t>(took * buckets / deadline, 0, buckets - 1)];
}

template <class Report>
void Tally::Account::Flush(Report& report) {
  report.mutable_latency()->Add(latency.begin(), latency.end());
  report.set_answers(totals.answers - reported.answers);
  report.set_errors(totals.errors - reported.errors);
  report.set_fallbacks(totals.fallbacks - reported.fallbacks);
  for (uint32_t reason = 0; reason < totals.by_reason.size(); ++reason) {
    if (const uint64_t count = totals.by_reason[reason] - reported.by_reason[reason]; count > 0)
      (*report.mutable_refusals_by_reason())[reason] = count;
  }
  reported = totals;
  latency = {};
}

double Tally::Product::Urgency(const Pipeline& pipeline, uint64_t model) const {
  const auto fresh = [&](uint64_t Totals::*count) { return account.totals.*count - account.reported.*count; };
  // An operator may be waiting for a freeze to be in force.
  const bool frozen = pipeline.learning().has_frozen_model();
  if (fresh(&Totals::refusals) > 0 || (frozen && model != reported_model)) return HUGE_VAL;
  return static_cast<double>(fresh(&Totals::answers) + fresh(&Totals::errors) + (frozen ? 1 : 0));
}

void Tally::Adopt(Time now, const Pipelines& pipelines) {
  products_.Adopt(
      pipelines, [&](const PipelinePtr&) { return Product{.reported_at = now}; },
      [](Product& product, const PipelinePtr& pipeline) { product.deadline = pipeline->deadline(); });
}

void Tally::OnFallback(ProductId product) {
  ++all_.totals.fallbacks;
  if (Product* own = products_.Find(product)) ++own->account.totals.fallbacks;
}

void Tally::OnResponse(ProductId product, const frame::Outcome& outcome, Duration took, Duration deadline) {
  all_.Add(outcome, took, deadline);
  Product* own = products_.Find(product);
  if (own == nullptr) return;
  own->account.Add(outcome, took, own->deadline);
  if (outcome.answer) own->latencies.Add(took);
}

void Tally::Flush(Time now, const Snapshot& snapshot, ModelOf model_of, wire::GatewayReport& report) {
  for (int region = 0; region < snapshot.policy().regions_size(); ++region) {
    if (routed_[region] > 0)
      (*report.mutable_routed())[snapshot.policy().regions(region).name()] = routed_[region];
  }
  routed_ = {};
  report.set_model(model_of(IdOfProduct(kDefaultProduct)));
  report.set_refusals(all_.totals.refusals - all_.reported.refusals);
  all_.Flush(report);

  std::vector<Rota::Entry> waiting;
  products_.ForEach([&](Product& product, const Pipeline& pipeline) {
    const double urgency = product.Urgency(pipeline, model_of(pipeline.product()));
    if (urgency > 0) return waiting.push_back({pipeline.product(), urgency, 1});
    product.reported_at = now;
  });
  for (const ProductId id : rota_.Pick(now, waiting, kProductsInReport)) {
    Product& product = *products_.Find(id);
    wire::ProductTraffic& traffic = *report.add_products();
    traffic.set_product(static_cast<uint64_t>(id));
    traffic.set_period_us((now - std::exchange(product.reported_at, now)).count());
    product.reported_model = model_of(id);
    traffic.set_model(product.reported_model);
    product.account.Flush(traffic);
  }
}

void Tally::Collect(MetricSink& sink) const {
  const auto counter = [&](std::string_view name, std::string_view help, uint64_t total,
                           MetricSink::Labels labels = {}) {
    sink.Counter(name, help, static_cast<double>(total), labels);
  };
  counter("tariff_gateway_answers_total", "Requests answered.", all_.totals.answers);
  counter("tariff_gateway_errors_total", "Malformed requests.", all_.totals.errors);
  counter("tariff_gateway_fallbacks_total", "Requests for which the value model failed.",
          all_.totals.fallbacks);
  for (int reason = 1; reason < v1::Refusal::Reason_ARRAYSIZE; ++reason) {
    counter("tariff_gateway_refusals_total", "Requests refused.", all_.totals.by_reason[reason],
            {{"reason", absl::AsciiStrToLower(v1::Refusal::Reason_Name(reason))}});
  }
  const auto by_product = [&](std::string_view name, std::string_view help, uint64_t Totals::*count) {
    products_.ForEach([&](const Product& product, const Pipeline& pipeline) {
      counter(name, help, product.account.totals.*count, {{"product", pipeline.name()}});
    });
  };
  by_product("tariff_gateway_product_answers_total", "The product's requests that were answered.",
             &Totals::answers);
  by_product("tariff_gateway_product_refusals_total", "The product's requests that were refused.",
             &Totals::refusals);
  by_product("tariff_gateway_product_errors_total", "The product's malformed requests.", &Totals::errors);
  by_product("tariff_gateway_product_fallbacks_total", "Requests for which the product's value model failed.",
             &Totals::fallbacks);
  products_.ForEach([&](const Product& product, const Pipeline& pipeline) {
    product.latencies.Collect(sink, "tariff_gateway_latency_seconds",
                              "From a request's arrival to its final answer.", pipeline.name());
  });
}

}  // namespace tariff
