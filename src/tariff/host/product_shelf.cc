#include "tariff/host/product_shelf.h"

#include <algorithm>
#include <limits>

#include "tariff/mesh/silence.h"
#include "tariff/policy/shared_deadline.h"

namespace tariff {
namespace {

constexpr Duration kNewsLasts = 4 * kBeatPeriod;

std::vector<int> FewestCallsFilled(const Catalog& catalog, const Pace& pace, int batch_items) {
  std::vector<int> fewest(catalog.scorer_count(), std::numeric_limits<int>::max());
  for (const Depth& depth : catalog.depths()) {
    for (const auto [scorer, items] : depth.stages) {
      const int filled = CallsFilled(items, pace.BatchItems(pace.keys()[scorer], batch_items));
      fewest[scorer] = std::min(fewest[scorer], filled);
    }
  }
  std::ranges::replace(fewest, std::numeric_limits<int>::max(), 0);
  return fewest;
}

// Ageing only lowers figures, so their sum shows whether any has moved.
float SumOfFigures(const Pace& pace) {
  float sum = 0;
  for (const ScorerKey key : pace.keys()) sum += pace.PlannedOf(key) + pace.PlannedFullCall(key).amount;
  return sum;
}

}  // namespace

void ProductShelf::Adopt(Time now, const Snapshot& state, std::string_view hardware,
                         const Inventory& inventory) {
  pipelines_ = &state.pipelines();
  last_ = nullptr;
  hardware_ = state.FindClass(hardware);
  const bool restocked = inventory != inventory_;
  if (restocked) inventory_ = inventory;
  products_.Adopt(
      state.pipelines(), [](const PipelinePtr&) { return Product{}; },
      [&](Product& product, const PipelinePtr& pipeline) {
        product.pipeline = pipeline;
        if (!restocked) Stock(now, product);
      });
  held_.clear();
  serves_any_ = false;
  shortest_deadline_ = state.deadline();
  products_.ForEach([&](Product& product, const Pipeline& pipeline) {
    if (restocked) Stock(now, product);
    if (product.pace != nullptr) held_.push_back(&product);
    if (!product.served() && !product.finishes) return;
    serves_any_ = true;
    shortest_deadline_ = SharedDeadline(pipeline.deadline(), shortest_deadline_);
  });
  if (turn_ >= held_.size()) turn_ = 0;
}

ProductShelf::Product* ProductShelf::Search(std::string_view name) {
  const PipelinePtr& pipeline = pipelines_->Named(name);
  if (!pipeline) return nullptr;
  last_name_ = name;
  last_id_ = pipeline->product();
  return last_ = products_.Find(last_id_);
}

void ProductShelf::Stock(Time now, Product& product) {
  const Catalog& catalog = product.pipeline->catalog();
  const ScorerSet scorers = inventory_.Of(catalog);
  product.depths = inventory_.Depths(catalog);
  product.scorers = scorers;
  product.finishes = resumes_ && (product.pipeline->splits().Finished(scorers) & catalog.enabled()) != 0;
  product.pace = scorers != 0 ? &scheduler_.pace(*product.pipeline) : nullptr;
  if (product.pace == nullptr) return;
  std::vector<float> speeds(catalog.scorer_count(), 1);
  for (int scorer = 0; hardware_ && scorer < catalog.scorer_count(); ++scorer)
    speeds[scorer] = product.pipeline->Speed(*hardware_, scorer);
  product.pace->Adopt(now, catalog, speeds);
  for (int scorer = 0; scorer < catalog.scorer_count(); ++scorer)
    product.pace->LimitCalls(product.pace->keys()[scorer], ranker_.BatchItemsOf(catalog, scorer));
  product.calls_filled = FewestCallsFilled(catalog, *product.pace, scheduler_.lanes().batch_items());
}

void ProductShelf::Describe(Time now, const Product* found, frame::HostLoad& load) const {
  if (found == nullptr || found->pace == nullptr) return;
  const Product& product = *found;
  const Pace& pace = *product.pace;
  const bool calls_cost = !scheduler_.lanes().interruptible();
  load.layout = product.pipeline->id();
  load.failing_depths = scheduler_.failing().Withdrawn(now, product.pipeline->catalog(), pace.keys());
  if (calls_cost) {
    const Stage& first = product.pipeline->catalog().depths()[kBaseline].stages.front();
    load.baseline_call_ms = pace.PlannedCallOf(pace.keys()[first.scorer], first.items).amount;
  }
  for (size_t index = 0; index < pace.keys().size(); ++index) {
    const Pace::Quote& quote = pace.QuoteOf(pace.keys()[index]);
    load.pace.push_back(quote.planned_of);
    if (!calls_cost) continue;
    const Compute full_calls = quote.planned_full_call * static_cast<float>(product.calls_filled[index]);
    load.call_ms.push_back((quote.planned_share_of_fixed + full_calls).amount);
  }
}

void ProductShelf::NextTurn(Time now) {
  turn_until_ = now + kBeatPeriod;
  bool any_news = false;
  for (Product* product : held_) {
    const float before = SumOfFigures(*product->pace);
    scheduler_.AgePace(now, *product->pace);
    if (SumOfFigures(*product->pace) != before ||
        scheduler_.failing().Withdrawn(now, product->pipeline->catalog(), product->pace->keys()) != 0) {
      product->news_until = now + kNewsLasts;
    }
    any_news = any_news || now < product->news_until;
  }
  turn_ = (turn_ + 1) % held_.size();
  while (any_news && now >= held_[turn_]->news_until) turn_ = (turn_ + 1) % held_.size();
}

void ProductShelf::DescribeInTurn(Time now, frame::HostLoad& load) {
  if (held_.empty()) return;
  if (now >= turn_until_) NextTurn(now);
  scheduler_.AgePace(now, *held_[turn_]->pace);
  Describe(now, held_[turn_], load);
}

}  // namespace tariff
