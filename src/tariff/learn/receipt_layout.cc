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
  if (sample.layout() != catalog_layout_ || id_ == catalog_layout_) return;
  sample.set_depths_layout(id_);
  if (!sample.supplied_steps().empty())
    sample.mutable_used_scorers()->Assign(used_scorers_.begin(), used_scorers_.end());
}

void ReceiptLayout::ToCatalog(wire::Sample& sample) const {
  if (IdOf(sample) != id_) return;
  if (!sample.supplied_steps().empty()) {
    const bool placed = sample.depths_layout() != 0;
    if ((placed ? sample.used_scorers_size() : sample.supplied_steps_size()) != std::ssize(used_scorers_))
      return;
    std::vector<float> steps(scorer_count_);
    for (int at = 0; at < std::ssize(used_scorers_); ++at) {
      const int64_t place = placed ? int64_t{sample.used_scorers(at)} : at;
      if (place >= sample.supplied_steps_size()) return;
      steps[used_scorers_[at]] = sample.supplied_steps(static_cast<int>(place));
    }
    sample.mutable_supplied_steps()->Assign(steps.begin(), steps.end());
  }
  sample.set_layout(catalog_layout_);
  sample.clear_depths_layout();
}

}  // namespace tariff
