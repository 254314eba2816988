#pragma once

#include <optional>
#include <span>
#include <vector>

#include "tariff/economy/catalog.h"

namespace tariff {

// The ways in which a product's depths divide between two hosts. The first runs a head, which completes the
// baseline, and the second a tail. Many depths share each, so they are priced once.
class Splits {
 public:
  struct Split {
    int depth = 0;
    int tail = 0;
  };
  struct Head {
    std::vector<Stage> stages;
    ScorerSet scorers = 0;
    // The depth that has just these stages, in the catalog `with_heads`.
    int depth = 0;
    // The depths that go on from it, and the one of them that keeps the most items.
    std::vector<Split> onward{};
    int widest = 0;
  };
  struct Tail {
    std::vector<Stage> stages;
    ScorerSet scorers = 0;
  };

  explicit Splits(const Catalog& catalog);

  const std::vector<Head>& heads() const { return heads_; }
  const std::vector<Tail>& tails() const { return tails_; }
  // The catalog with a depth for each head that is none of its own, if there is such a head. Nothing is
  // answered at those. Heads for which kMaxDepths leaves no room are left out.
  const std::optional<Catalog>& with_heads() const { return with_heads_; }
  // The depths that a host with these scorers can finish: from that head, or from any.
  DepthSet Finished(const Head& head, ScorerSet held) const;
  DepthSet Finished(ScorerSet held) const;

 private:
  std::vector<Head> heads_;
  std::vector<Tail> tails_;
  std::optional<Catalog> with_heads_;
};

constexpr bool Holds(ScorerSet held, ScorerSet needed) { return (needed & ~held) == 0; }

inline ScorerSet ScorersOf(std::span<const Stage> stages) {
  ScorerSet scorers = 0;
  for (const Stage& stage : stages) scorers |= ScorerSet{1} << stage.scorer;
  return scorers;
}

// Given what an item and a call of each scorer cost. Each stage is a call.
inline Compute CostOf(std::span<const Stage> stages, std::span<const Compute> item,
                      std::span<const Compute> call) {
  Compute cost;
  for (const Stage& stage : stages)
    cost += item[stage.scorer] * static_cast<float>(stage.items) + call[stage.scorer];
  return cost;
}

// A handoff takes messages, and a wait in a second queue. So a tail counts as this much dearer than it is.
inline constexpr float kHandoffToll = 1.03F;

}  // namespace tariff
