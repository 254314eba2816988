#include "tariff/mesh/layouts.h"

#include <algorithm>

#include "absl/strings/escaping.h"
#include "absl/strings/str_cat.h"
#include "absl/types/span.h"
#include "tariff/economy/estimate.h"

namespace tariff {
namespace {

using Figures = google::protobuf::RepeatedField<float>;

// Beyond one for each product.
constexpr ptrdiff_t kRemembered = 16;
constexpr size_t kQuotedBytes = 64;

Figures Gains(const Catalog& from, const Catalog& to, absl::Span<const float> gains) {
  Figures carried;
  carried.Resize(to.depth_count(), 0);
  const float baseline = gains[from.FindDepth(to.depths()[kBaseline].name).value_or(kBaseline)];
  for (const int depth : std::span(to.parents_first()).subspan(1)) {
    const std::optional<int> was = from.FindDepth(to.depths()[depth].name);
    // A depth that was left out has its parent's gain, and the parent may now be another.
    const bool offered = was && gains[*was] != gains[from.depths()[*was].parent];
    carried[depth] = offered ? gains[*was] - baseline : carried[to.depths()[depth].parent];
  }
  return carried;
}

Figures Costs(const Catalog& from, const Catalog& to, absl::Span<const float> costs) {
  Figures carried;
  for (const Scorer& scorer : to.scorers()) {
    const std::optional<int> was = from.FindScorer(scorer.name);
    carried.Add(was ? costs[*was] : scorer.item_cost_us);
  }
  return carried;
}

bool Fit(const Catalog& catalog, absl::Span<const float> gains, absl::Span<const float> costs) {
  return std::ssize(gains) == catalog.depth_count() && std::ssize(costs) == catalog.scorer_count();
}

// What a host measures could not be matched with what the gateway predicted.
void CarryStudy(const Catalog* from, const Catalog& to, wire::Study& study) {
  study.clear_measure();
  study.clear_judge();
  study.clear_step();
  study.clear_common_gain();
  std::ranges::fill(*study.mutable_true_worth(), 0);
  if (study.has_explored_depth()) study.set_explored_depth(kBaseline);
  const bool stated = from != nullptr && study.stated_cost_size() == from->scorer_count();
  *study.mutable_stated_cost() = stated ? Costs(*from, to, study.stated_cost()) : Figures();
  study.clear_timed_scorers();
  // A prior may now be any scorer's.
  if (study.probed_scorers() != 0) study.set_probed_scorers(~uint32_t{0});
  const bool usual = from != nullptr && study.usual_cost_us_size() == from->scorer_count();
  *study.mutable_usual_cost_us() = usual ? Costs(*from, to, study.usual_cost_us()) : Figures();
  const bool fit = from != nullptr && Fit(*from, study.supplied_gain(), study.supplied_cost_us());
  *study.mutable_supplied_gain() = fit ? Gains(*from, to, study.supplied_gain()) : Figures();
  *study.mutable_supplied_cost_us() = fit ? Costs(*from, to, study.supplied_cost_us()) : Figures();
}

int FixedDepth(const Catalog* from, const Pipeline& pipeline, uint32_t depth) {
  if (depth == kBaseline) return kBaseline;
  const int otherwise = pipeline.pinned_depth().value_or(kBaseline);
  if (from == nullptr || depth >= from->depths().size()) return otherwise;
  return pipeline.catalog().FindDepth(from->depths()[depth].name).value_or(otherwise);
}

}  // namespace

std::string UnknownProduct(std::string_view name) {
  if (name.empty()) return "the request names no product, and the policy has no product 'default'";
  return absl::StrCat("the policy has no product '", absl::CEscape(std::string(name.substr(0, kQuotedBytes))),
                      "'");
}

void Layouts::Remember(const Pipelines& former, const Pipelines& current) {
  if (&former == &current) return;
  for (const PipelinePtr& pipeline : former.all()) {
    if (!current.WithLayout(pipeline->id()) && Find(pipeline->id()) == nullptr) former_.push_back(pipeline);
  }
  const auto excess = std::ssize(former_) - kRemembered - std::ssize(current.all());
  if (excess > 0) former_.erase(former_.begin(), former_.begin() + excess);
}

const Catalog* Layouts::Find(uint64_t layout) const {
  const auto found = std::ranges::find(former_, layout, &Pipeline::id);
  return found == former_.end() ? nullptr : &(*found)->catalog();
}

const PipelinePtr& Layouts::PipelineFor(const Pipelines& current, frame::Work& work) const {
  const PipelinePtr& found = current.Named(work.request.product);
  if (found && found->id() != work.bid.layout) CarryOver(*found, work);
  // Its gateway may not yet have known of the rollout.
  if (found) KeepToArm(*found, work.bid);
  return found;
}

void Layouts::CarryOver(const Pipeline& pipeline, frame::Work& work) const {
  const Catalog& to = pipeline.catalog();
  frame::Bid& bid = work.bid;
  const Catalog* from = Find(bid.layout);
  if (from != nullptr && !Fit(*from, bid.gain, bid.item_cost_us)) from = nullptr;
  if (std::optional<uint32_t>& fixed = work.terms.fixed_depth) fixed = FixedDepth(from, pipeline, *fixed);
  work.terms.warm_chance.clear();
  work.terms.later_worth.clear();
  if (bid.study) CarryStudy(from, to, bid.study.Edit());
  if (from != nullptr) {
    bid.layout = to.layout();
    const Figures gains = Gains(*from, to, bid.gain);
    const Figures costs = Costs(*from, to, bid.item_cost_us);
    bid.gain.assign(gains.begin(), gains.end());
    bid.item_cost_us.assign(costs.begin(), costs.end());
    return;
  }
  const bool blind = bid.blind;
  MakeBlind(to, bid);
  bid.blind = blind;
  if (!blind) std::ranges::fill(bid.gain, 0);
}

}  // namespace tariff
