#include "tariff/learn/receipt_layout.h"

#include <algorithm>
#include <string>

namespace tariff {

ReceiptLayout::ReceiptLayout(const Catalog& catalog)
    : catalog_layout_(catalog.layout()), scorer_count_(catalog.scorer_count()) {
  wire::Policy::Product table;
  table.set_name(catalog.product());
  for (const Depth& depth : catalog.depths()) {
    wire::Policy::Depth& listed = *table.add_depths();
    listed.set_name(depth.name);
    for (const Stage& stage : depth.stages) {
      const std::string& scorer = catalog.scorers()[stage.scorer].name;
      wire::Policy::Stage& step = *listed.add_stages();
      step.set_scorer(scorer);
      step.set_items(stage.items);
      if (std::ranges::count(used_scorers_, stage.scorer) > 0) continue;
      used_scorers_.push_back(stage.scorer);
      table.add_scorers()->set_name(scorer);
    }
  }
  id_ = Catalog(table).layout();
}

void ReceiptLayout::FromCatalog(wire::Sample& sample) const {
  if (sample.layout() != catalog_layout_) return;
  sample.set_layout(id_);
  if (sample.supplied_steps().empty()) return;
  std::vector<float> steps;
  steps.reserve(used_scorers_.size());
  for (const int scorer : used_scorers_) steps.push_back(sample.supplied_steps(scorer));
  sample.mutable_supplied_steps()->Assign(steps.begin(), steps.end());
}

void ReceiptLayout::ToCatalog(wire::Sample& sample) const {
  const int supplied = sample.supplied_steps_size();
  if (sample.layout() != id_ || (supplied != 0 && supplied != std::ssize(used_scorers_))) return;
  sample.set_layout(catalog_layout_);
  if (supplied == 0) return;
  std::vector<float> steps(scorer_count_);
  for (int at = 0; at < supplied; ++at) steps[used_scorers_[at]] = sample.supplied_steps(at);
  sample.mutable_supplied_steps()->Assign(steps.begin(), steps.end());
}

}  // namespace tariff
