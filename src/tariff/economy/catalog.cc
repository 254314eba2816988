#include "tariff/economy/catalog.h"

#include <algorithm>
#include <array>
#include <cstring>
#include <numeric>

#include "tariff/economy/floats.h"
#include "tariff/economy/stable_hash.h"

namespace tariff {
namespace {

template <class Named>
std::optional<int> Find(const std::vector<Named>& list, std::string_view name) {
  const auto found = std::ranges::find(list, name, &Named::name);
  if (found == list.end()) return std::nullopt;
  return static_cast<int>(found - list.begin());
}

// Orders the depths along any one path.
std::pair<size_t, int> Reach(const Depth& depth) { return {depth.stages.size(), depth.stages.back().items}; }

}  // namespace

bool IsPrefix(std::span<const Stage> part, std::span<const Stage> whole) {
  if (part.size() > whole.size()) return false;
  const size_t last = part.size() - 1;
  return std::ranges::equal(part.first(last), whole.first(last)) && part[last].scorer == whole[last].scorer &&
         part[last].items <= whole[last].items;
}

wire::Policy::Product TopLevelProduct(const wire::Policy& policy) {
  wire::Policy::Product product;
  product.set_name(std::string(kDefaultProduct));
  *product.mutable_scorers() = policy.scorers();
  *product.mutable_depths() = policy.depths();
  product.set_pinned_depth(policy.pinned_depth());
  product.set_shadow(policy.shadow());
  if (policy.has_learning()) *product.mutable_learning() = policy.learning();
  if (policy.has_rollout()) *product.mutable_rollout() = policy.rollout();
  return product;
}

Catalog::Catalog(const wire::Policy::Product& product, bool apart) : product_(product.name()) {
  // No name is empty, so no other layout begins so.
  if (apart) Absorb(layout_, "");
  // Callers keep receipts across upgrades, and those of `default` have never had its name.
  if (product_ != kDefaultProduct) Absorb(layout_, product_);
  for (const auto& scorer : product.scorers()) {
    scorers_.push_back({scorer.name(), static_cast<float>(scorer.item_cost_us()),
                        static_cast<float>(scorer.max_item_cost_us())});
    Absorb(layout_, scorer.name());
    one_call_ = scorer.one_call();
    second_calls_ = !scorer.no_second_calls();
  }
  for (int index = 0; index < product.depths_size(); ++index) {
    Depth& depth = depths_.emplace_back();
    depth.name = product.depths(index).name();
    Absorb(layout_, depth.name);
    bool enabled = true;
    for (const auto& stage : product.depths(index).stages()) {
      const int scorer = FindScorer(stage.scorer()).value_or(0);
      depth.stages.push_back({scorer, static_cast<int>(stage.items())});
      enabled = enabled && !product.scorers(scorer).disabled();
      Absorb(layout_, scorer);
      Absorb(layout_, stage.items());
    }
    if (enabled) enabled_ |= DepthSet{1} << index;
  }
  CountWork();
  LinkParents();
  SetBlindGains(product);
}

Catalog Catalog::Extended(int parent, Stage stage) const {
  Catalog extended = *this;
  Depth& depth = extended.depths_.emplace_back(depths_[parent]);
  depth.name += "+" + scorers_[stage.scorer].name;
  depth.stages.push_back(stage);
  depth.parent = parent;
  extended.parents_first_.push_back(depth_count());
  extended.CountWork();
  return extended;
}

Catalog Catalog::With(std::span<const Depth> more) const {
  Catalog extended = *this;
  extended.depths_.insert(extended.depths_.end(), more.begin(), more.end());
  extended.CountWork();
  extended.LinkParents();
  return extended;
}

Catalog Catalog::As(const Catalog& other) const {
  const auto same_stage = [&](const Stage& own, const Stage& others) {
    return own.items == others.items && scorers_[own.scorer].name == other.scorers_[others.scorer].name;
  };
  Catalog seen = *this;
  seen.enabled_ = 0;
  for (int index = 0; index < depth_count(); ++index) {
    Depth& depth = seen.depths_[index];
    depth.name.clear();
    for (int twin = 0; twin < other.depth_count(); ++twin) {
      if (!std::ranges::equal(depth.stages, other.depths_[twin].stages, same_stage)) continue;
      depth.name = other.depths_[twin].name;
      depth.blind_gain = other.depths_[twin].blind_gain;
      if (Has(other.enabled_, twin)) seen.enabled_ |= DepthSet{1} << index;
    }
  }
  return seen;
}

void Catalog::CountWork() {
  using_.assign(scorers_.size(), 0);
  items_.assign(scorers_.size() * depths_.size(), 0);
  calls_ = items_;
  const std::vector<Stage>& baseline = depths_[kBaseline].stages;
  for (size_t depth = 0; depth < depths_.size(); ++depth) {
    const std::vector<Stage>& stages = depths_[depth].stages;
    const auto own = std::ranges::mismatch(stages, baseline);
    for (const Stage& stage : stages) {
      using_[stage.scorer] |= DepthSet{1} << depth;
      items_[stage.scorer * depths_.size() + depth] += static_cast<float>(stage.items);
      ++calls_[stage.scorer * depths_.size() + depth];
    }
    if (one_call_) continue;
    for (const Stage& stage : std::span(own.in2, baseline.end()))
      ++calls_[stage.scorer * depths_.size() + depth];
  }
  GrowStageTree();
}

void Catalog::GrowStageTree() {
  stage_tree_.clear();
  std::vector<int16_t> reached(depths_.size(), StageNode::kRoot);
  auto next_number = static_cast<int16_t>(depth_count());
  for (int16_t place = 0; place < kMaxStages; ++place) {
    const auto first = std::ssize(stage_tree_);
    for (int depth = 0; depth < depth_count(); ++depth) {
      if (std::ssize(depths_[depth].stages) == place + 1)
        stage_tree_.push_back(
            {depths_[depth].stages[place], place, static_cast<int16_t>(depth), reached[depth]});
    }
    for (int depth = 0; depth < depth_count(); ++depth) {
      if (std::ssize(depths_[depth].stages) <= place + 1) continue;
      const Stage stage = depths_[depth].stages[place];
      auto node = std::find_if(stage_tree_.begin() + first, stage_tree_.end(), [&](const StageNode& known) {
        return known.parent == reached[depth] && known.stage == stage;
      });
      if (node == stage_tree_.end())
        node = stage_tree_.insert(node, {stage, place, next_number++, reached[depth]});
      reached[depth] = node->number;
    }
  }
}

void Catalog::LinkParents() {
  parents_first_.resize(depths_.size());
  std::iota(parents_first_.begin(), parents_first_.end(), 0);
  std::stable_sort(parents_first_.begin() + 1, parents_first_.end(),
                   [&](int a, int b) { return Reach(depths_[a]) < Reach(depths_[b]); });
  for (size_t child = 1; child < depths_.size(); ++child) {
    Depth& depth = depths_[parents_first_[child]];
    for (const int earlier : std::span(parents_first_).first(child)) {
      if (IsPrefix(depths_[earlier].stages, depth.stages)) depth.parent = earlier;
    }
  }
}

void Catalog::SetBlindGains(const wire::Policy::Product& product) {
  states_quality_ = std::ranges::any_of(product.depths(), [](const auto& d) { return d.quality() != 0; });
  for (int index = 1; index < depth_count(); ++index) {
    depths_[index].blind_gain =
        static_cast<float>(product.depths(index).quality() - product.depths(kBaseline).quality());
  }
}

std::vector<Compute> Catalog::StatedCosts() const {
  std::array<Compute, kMaxScorers> item_costs{};
  for (int scorer = 0; scorer < scorer_count(); ++scorer) {
    item_costs[scorer] = {scorers_[scorer].item_cost_us * 1e-3F};
  }
  std::vector<Compute> costs(depths_.size());
  Costs(item_costs, costs);
  return costs;
}

std::optional<int> Catalog::FindScorer(std::string_view name) const { return Find(scorers_, name); }
std::optional<int> Catalog::FindDepth(std::string_view name) const { return Find(depths_, name); }

DepthSet Catalog::Servable(const std::vector<std::string>& scorers) const {
  if (scorers.empty()) return enabled_;
  ScorerSet held = 0;
  for (const std::string& name : scorers) {
    if (const std::optional<int> scorer = FindScorer(name)) held |= ScorerSet{1} << *scorer;
  }
  return DepthsWith(held);
}

DepthSet Catalog::DepthsWith(ScorerSet held) const {
  DepthSet depths = enabled_;
  for (int scorer = 0; scorer < scorer_count(); ++scorer) {
    if (!Has(held, scorer)) depths &= ~using_[scorer];
  }
  return depths;
}

void Catalog::Costs(std::span<const Compute> item_costs, std::span<Compute> costs) const {
  Costs(item_costs, {}, costs);
}

void Catalog::Costs(std::span<const Compute> item_costs, std::span<const Compute> call_costs,
                    std::span<Compute> costs) const {
  const size_t count = depths_.size();
  item_costs = item_costs.first(scorers_.size());
  if (!call_costs.empty()) call_costs = call_costs.first(scorers_.size());
  // A block's sums stay in registers. The last block overlaps the one before.
  const auto sum_in_blocks = [&]<class Block>(const Block& zeros) {
    constexpr size_t kWidth = sizeof(Block) / sizeof(float);
    for (size_t next = 0; next < count; next += kWidth) {
      const size_t first = std::min(next, count - kWidth);
      Block sums = zeros;
      const auto add = [&](std::span<const Compute> by_scorer, const float* counts) {
        for (const Compute each : by_scorer) {
          for (size_t part = 0; part < sums.size(); ++part) {
            typename Block::value_type some;
            std::memcpy(&some, counts + first + part * kWidth / sums.size(), sizeof some);
            sums[part] += each.amount * some;
          }
          counts += count;
        }
      };
      add(item_costs, items_.data());
      add(call_costs, calls_.data());
      for (size_t part = 0; part < sums.size(); ++part)
        std::memcpy(static_cast<void*>(&costs[first + part * kWidth / sums.size()]), &sums[part],
                    sizeof sums[part]);
    }
  };
  using Vectors = std::array<simd::Floats, 4>;
  if (count >= sizeof(Vectors) / sizeof(float)) return sum_in_blocks(Vectors{});
  count >= simd::kWidth ? sum_in_blocks(std::array<simd::Floats, 1>{})
                        : sum_in_blocks(std::array<float, 1>{});
}

}  // namespace tariff
