#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "tariff/economy/units.h"
#include "tariff/wire/policy.pb.h"

namespace tariff {

inline constexpr int kMaxDepths = 64;
inline constexpr int kMaxScorers = 12;
inline constexpr int kMaxStages = 8;
inline constexpr int kBaseline = 0;
inline constexpr std::string_view kDefaultProduct = "default";

// A set of depths, a bit for each.
using DepthSet = uint64_t;
constexpr bool Has(DepthSet set, int depth) { return ((set >> depth) & 1) != 0; }
// Likewise, of scorers.
using ScorerSet = uint32_t;

// The policy's top-level scorers, depths, pin and learning, which are the product `default`.
wire::Policy::Product TopLevelProduct(const wire::Policy& policy);

struct Scorer {
  std::string name;
  float item_cost_us = 0;
  // 0 if the policy declares no upper bound.
  float max_item_cost_us = 0;
};

// Scores the `items` best of the stage before it, or the first `items` candidates.
struct Stage {
  int scorer = 0;
  int items = 0;

  bool operator==(const Stage&) const = default;
};

struct Depth {
  std::string name;
  std::vector<Stage> stages;
  // The deepest depth that is complete on the way to this one. The baseline is its own parent.
  int parent = kBaseline;
  // The policy's mean quality over the baseline's, or 0 if it states none.
  float blind_gain = 0;
};

// A stage in the tree of all depths' stages. Depths that begin alike share those nodes.
struct StageNode {
  static constexpr int kRoot = kMaxDepths * kMaxStages;
  static constexpr int kCount = kRoot + 1;

  Stage stage;
  // How many stages come before it.
  int16_t place = 0;
  // A depth's last stage has the depth's number.
  int16_t number = 0;
  int16_t parent = kRoot;
};

// The scorers and depths of one product, numbered for the request path.
class Catalog {
 public:
  // Either has passed validation. One that is set `apart` has another layout than it would otherwise.
  explicit Catalog(const wire::Policy::Product& product, bool apart = false);
  explicit Catalog(const wire::Policy& policy) : Catalog(TopLevelProduct(policy)) {}

  const std::string& product() const { return product_; }
  const std::vector<Scorer>& scorers() const { return scorers_; }
  const std::vector<Depth>& depths() const { return depths_; }
  int scorer_count() const { return static_cast<int>(scorers_.size()); }
  int depth_count() const { return static_cast<int>(depths_.size()); }
  std::optional<int> FindScorer(std::string_view name) const;
  std::optional<int> FindDepth(std::string_view name) const;

  // Equal for two catalogs of one product that number the same scorers and depths alike, whatever they
  // disable.
  uint64_t layout() const { return layout_; }
  // The depths that use no disabled scorer.
  DepthSet enabled() const { return enabled_; }
  // The enabled depths that a ranker with these scorers can serve. No scorers means all.
  DepthSet Servable(const std::vector<std::string>& scorers) const;
  // The enabled depths that use no other scorers.
  DepthSet DepthsWith(ScorerSet held) const;
  DepthSet Using(int scorer) const { return using_[scorer]; }
  bool states_quality() const { return states_quality_; }
  // Whether each depth is one call of the only scorer, in place of the baseline.
  bool one_call() const { return one_call_; }
  // Whether a request that may have been called may be called again.
  bool second_calls() const { return second_calls_; }
  // Every depth, each after its parent.
  const std::vector<int>& parents_first() const { return parents_first_; }
  // In the order of their places.
  std::span<const StageNode> stage_tree() const { return stage_tree_; }

  // A copy in which each depth has the name, the stated gain and the state of the one with the same stages in
  // `other`. One that `other` lacks has no name, and is not enabled.
  Catalog As(const Catalog& other) const;
  // A copy with one more depth, the last, which adds `stage` to `parent`. There is room for both.
  Catalog Extended(int parent, Stage stage) const;
  // A copy with these depths after its own, for which there is room. They are not enabled.
  Catalog With(std::span<const Depth> more) const;

  // Fills `costs` with each whole depth's cost, given what one item costs in each scorer.
  void Costs(std::span<const Compute> item_costs, std::span<Compute> costs) const;
  // Likewise, with what a call of each scorer costs. Each stage is a call, and the baseline has its own
  // unless a depth replaces it.
  void Costs(std::span<const Compute> item_costs, std::span<const Compute> call_costs,
             std::span<Compute> costs) const;
  // The same at the policy's figures.
  std::vector<Compute> StatedCosts() const;

 private:
  void CountWork();
  void GrowStageTree();
  void LinkParents();
  void SetBlindGains(const wire::Policy::Product& product);

  std::string product_;
  std::vector<Scorer> scorers_;
  std::vector<Depth> depths_;
  std::vector<DepthSet> using_;
  std::vector<int> parents_first_;
  std::vector<StageNode> stage_tree_;
  // [scorer][depth]
  std::vector<float> items_;
  std::vector<float> calls_;
  DepthSet enabled_ = 0;
  uint64_t layout_ = 0;
  bool states_quality_ = false;
  bool one_call_ = false;
  bool second_calls_ = true;
};

// Whether doing `whole` completes `part` on the way.
bool IsPrefix(std::span<const Stage> part, std::span<const Stage> whole);

}  // namespace tariff
