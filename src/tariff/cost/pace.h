#pragma once

#include <algorithm>
#include <limits>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "tariff/cost/call_cost.h"
#include "tariff/cost/unit_costs.h"
#include "tariff/cost/warm_cost.h"
#include "tariff/cost/worst_case.h"

namespace tariff {

// What each of one product's scorers costs on a host, by that scorer's own calls. Only finished work counts,
// never waiting, so load cannot make a figure drift.
//
// Work that is thought slow is not run, and so could never prove otherwise. A figure therefore lasts only as
// long again as it had held, from 0.4 to 5 s, and is then stale. Work is then chosen by the policy's figure,
// if that is lower, but calls are still sized and metered by the measured one.
//
// The baseline runs most often, so it warns of a change in the whole host. If it has slowed since a scorer's
// last call, the next one has room for the same. If it has sped up, that scorer's figure is stale.
class Pace {
 public:
  // One finished call.
  struct Observation {
    // Its items' estimated cost, and that of those among them that came back.
    Compute asked;
    Compute returned;
    Duration took{};
    // That shared it.
    int requests = 1;
    // Each one's forecast may have come of short lists.
    bool suspect = false;
    // Its items that are known to exist: they came back, or are among their request's candidates.
    int counted = 0;
    // The part of `asked` that was warm. Estimates and paces are those of cold items.
    Compute warm{};
    // An earlier call has shown each request to be unusual.
    bool repeat = false;
  };

  // Short lists pass for cheap items, which matters where a call cannot be stopped. A ranker in the host's
  // process does not say how many items a call found. Another returns them, but may have dropped the rest.
  enum class ShortLists { kHarmless, kUnseen, kLikeDrops };

  // What one item may take, whatever its mean.
  struct Bounds {
    // The upper bound: what the policy declares, or else its figure for the mean, or what this host's
    // dearest lists suggest if that is more. Only items that were counted lower the policy's figure.
    Compute item;
    bool declared = false;
    // Without a declaration, the least mean to size a call by until the request's own calls have shown what
    // its list costs: by the dearest lists that the host has had lately, and by the policy's figure too.
    Compute of_dearest_list;
    Compute of_full_list;
    // Worst cases, which calls allow for only as far as baselines stay on time: of a list that turns full and
    // ten times dearer than the policy says, and of the last overspend or a slowed host. Each is 0 if there
    // is no such risk.
    Compute worst_of_full_list;
    Compute worst_seen;
  };

  // Unless `calls_cost`, the fixed part is known to be 0. Paces with different `number`s share no key.
  explicit Pace(bool calls_cost = false, ShortLists lists = ShortLists::kHarmless, size_t number = 0)
      : calls_cost_(calls_cost), lists_(lists), first_key_(static_cast<ScorerKey>(number) << 32) {}
  static size_t NumberOf(ScorerKey key) { return static_cast<size_t>(key >> 32); }

  // Carries what it has learned over to a policy. `speeds` are the class's, by the catalog's scorers.
  void Adopt(Time now, const Catalog& catalog, std::span<const float> speeds);
  // By the scorers of the last catalog.
  std::span<const ScorerKey> keys() const { return keys_; }

  // Returns whether work was being chosen by a lower figure until then.
  bool Observe(Time now, ScorerKey key, const Observation& call);
  // For a stage of so many items that cannot be probed in part. If an old figure or a guess makes it too long
  // to run, that falls to one which lets it, but not below what the ranker's `trial` gives for an item.
  void LowerToTrial(Time now, ScorerKey key, Compute trial, int items, Compute longest);
  WorstCase& worst_case(ScorerKey key) { return At(key).worst; }
  // A stale figure is dropped if it makes even a call of one item longer than `longest`.
  void Age(Time now, Duration longest);
  // Whether the scorer has not run for so long that even the policy's figure may be what keeps it out.
  bool DueForProbe(Time now, ScorerKey key) const;

  bool Unmeasured(ScorerKey key) const { return !At(key).cost.measured(); }

  // As measured.
  float Of(ScorerKey key) const { return At(key).stated * At(key).cost.factor(); }
  Bounds BoundsOf(ScorerKey key, Compute estimated) const;
  Compute Fixed(ScorerKey key) const;
  const WarmCost& Warm(ScorerKey key) const { return At(key).warm; }
  // The fewest of the items `asked` for that a call can have scored, given the scorer's usual drops.
  float FewestScored(ScorerKey key, float asked, float returned) const {
    return std::min(returned / At(key).most_returned, asked);
  }
  // To choose work by.
  float PlannedOf(ScorerKey key) const { return At(key).stated * PlannedFactor(key); }
  // What one more request adds to the fixed parts, which is less than its share of them.
  Compute PlannedShareOfFixed(ScorerKey key) const;
  // The fixed part of a call that nobody shares.
  Compute PlannedFullCall(ScorerKey key) const;
  // Such a call with its items, at the policy's estimate.
  Compute PlannedCallOf(ScorerKey key, int items) const {
    return PlannedFullCall(key) + ItemByPolicy(key) * (PlannedFactor(key) * static_cast<float>(items));
  }

 private:
  struct Known {
    std::string name;
    // The policy's figures.
    float item_cost_us = 0;
    float stated = 1;
    CallCost cost;
    // The baseline's factor at this scorer's last call.
    float baseline_then = 1;
    float companions = 0;
    // The greatest share of its items that has lately come back from a call.
    float most_returned = 1;
    // After few have come back, so many calls must return theirs before the pace holds for full lists.
    int full_calls_wanted = 0;
    // The highest pace that has held for a spell, so neither a first guess nor a stall. It fades slowly.
    double dearest = 0;
    // The most that an item which exists may take, by the latest calls. It rises at once, and falls by steps.
    Compute counted_bound{std::numeric_limits<float>::infinity()};
    // 0 if the policy declares none.
    float max_item_cost_us = 0;
    WarmCost warm{};
    WorstCase worst{};
  };

  Known& At(ScorerKey key) { return known_[key - first_key_]; }
  const Known& At(ScorerKey key) const { return known_[key - first_key_]; }
  void Restate(ScorerKey key, float item_cost_us, float stated);
  // Learns what warmth saves. Returns the cold call that would have taken as long, once that is known.
  std::optional<Observation> AsCold(ScorerKey key, Observation call);
  // The cost of the items that the call scored, unless it says nothing new.
  std::optional<Compute> Scored(ScorerKey key, const Observation& call);
  Compute ItemByPolicy(ScorerKey key) const { return {At(key).item_cost_us * 1e-3F * At(key).stated}; }
  void BoundByCount(ScorerKey key, const Observation& call);
  float PlannedFactor(ScorerKey key) const;
  // How many times slower the baseline has become since the scorer's last call.
  float Slowed(ScorerKey key) const { return At(baseline_).cost.factor() / At(key).baseline_then; }

  bool calls_cost_;
  ShortLists lists_;
  ScorerKey first_key_;
  // By key. It grows only with new names.
  std::vector<Known> known_;
  std::vector<ScorerKey> keys_;
  Time aged_at_ = kLongAgo;
  // The baseline's first scorer.
  ScorerKey baseline_ = first_key_;
};

}  // namespace tariff
