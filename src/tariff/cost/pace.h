#pragma once

#include <algorithm>
#include <limits>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "tariff/cost/unit_costs.h"
#include "tariff/cost/warm_cost.h"
#include "tariff/cost/worst_case.h"

namespace tariff {

// Learns what one product's calls cost on a host: a fixed part, and lane time for each unit of their items'
// estimated cost. Baselines, which every request has, measure the host as a whole; each scorer's calls
// measure that scorer against it. So a host that turns slow is known to be slow for every scorer at once.
// Only finished work counts, never waiting, so load cannot make it drift.
//
// Work that is thought slow is not run, and so could never prove otherwise. A figure that nothing has
// confirmed for a while is therefore stale. Work is then chosen by the policy's figure, if that is lower,
// but calls are still sized and metered by the measured one.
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
    // ten times dearer than the policy says, and of the last overspend. Each is 0 if there is no such risk.
    Compute worst_of_full_list;
    Compute worst_seen;
  };

  // The figures of one scorer that every new request and every load needs.
  struct Quote {
    // As the functions of these names give them.
    float of = 1;
    float planned_of = 1;
    Compute planned_share_of_fixed;
    Compute planned_full_call;
    // BoundsOf, unless that depends on the request's estimate.
    std::optional<Bounds> bounds;
  };

  // Unless `calls_cost`, the fixed part is known to be 0. Paces with different `number`s share no key.
  explicit Pace(bool calls_cost = false, ShortLists lists = ShortLists::kHarmless, size_t number = 0)
      : calls_cost_(calls_cost), lists_(lists), first_key_(static_cast<ScorerKey>(number) << 32) {}
  static size_t NumberOf(ScorerKey key) { return static_cast<size_t>(key >> 32); }

  // Carries what it has learned over to a policy. `speeds` are the class's, by the catalog's scorers.
  void Adopt(Time now, const Catalog& catalog, std::span<const float> speeds);
  // By the scorers of the last catalog.
  std::span<const ScorerKey> keys() const { return keys_; }

  // The most items in one of the scorer's shared calls, on lanes that take `most`. A `limit` of 0 is none.
  void LimitCalls(ScorerKey key, int limit) { At(key).batch_items = limit; }
  int BatchItems(ScorerKey key, int most) const {
    return At(key).batch_items > 0 ? std::min(At(key).batch_items, most) : most;
  }

  // Returns whether work was being chosen by a lower figure until then.
  bool Observe(Time now, ScorerKey key, const Observation& call);
  // For a stage of so many items that cannot be probed in part. If an old figure or a guess makes it too long
  // to run, that falls to one which lets it, but not below what the ranker's `trial` gives for an item.
  void LowerToTrial(Time now, ScorerKey key, Compute trial, int items, Compute longest);
  // For an edit that is made at once.
  WorstCase& worst_case(ScorerKey key) {
    ++revision_;
    return At(key).worst;
  }
  // A stale figure is dropped if it makes even a call of one item longer than `longest`.
  void Age(Time now, Duration longest);
  // Whether the scorer has not run for so long that even the policy's figure may be what keeps it out.
  bool DueForProbe(Time now, ScorerKey key) const;

  // Whether a call of the scorer was observed after that time.
  bool ObservedSince(ScorerKey key, Time since) const {
    const Tracker& tracker = key == baseline_ ? host_ : At(key).tracker;
    return !tracker.fresh() && tracker.at() > since;
  }
  bool Unmeasured(ScorerKey key) const { return (key == baseline_ ? host_ : At(key).tracker).fresh(); }

  // Worked out once for each change of the pace, so once for the requests that are read together.
  const Quote& QuoteOf(ScorerKey key) const {
    const Known& known = At(key);
    if (known.quoted != revision_) Requote(key);
    return known.quote;
  }

  // As measured. A host that seems far faster than its class may only have a baseline that the policy
  // overstates.
  float Of(ScorerKey key) const {
    const bool unproved = key != baseline_ && At(key).tracker.fresh() && host_.factor() < 1 / kSlowHost;
    return At(key).stated * (unproved ? 1 : Factor(key));
  }
  Bounds BoundsOf(ScorerKey key, Compute estimated) const;
  Compute Fixed(ScorerKey key) const {
    const Tracker& tracker = At(key).tracker;
    return {tracker.fresh() ? host_.fixed() : tracker.fixed() * host_.factor()};
  }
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
  Compute PlannedFullCall(ScorerKey key) const { return PlannedFixed(key); }
  // Such a call with its items, at the policy's estimate.
  Compute PlannedCallOf(ScorerKey key, int items) const {
    return PlannedFullCall(key) + ItemByPolicy(key) * (PlannedFactor(key) * static_cast<float>(items));
  }

 private:
  // A host that takes this many times as long as its class is far slower.
  static constexpr float kSlowHost = 2;

  // A Kalman filter on `took = factor * work + fixed`, in which both are steady but for rare jumps. Its state
  // is the factor's logarithm, and the fixed part in milliseconds.
  class Tracker {
   public:
    explicit Tracker(Time since = kLongAgo) : at_(since) {}

    // Before the first Observe, if there is a fixed part: a guess, which the first call may overturn.
    void GuessFixed(float fixed, float work, float took);
    // If it is stale, a quick call is believed at once, as far down as the time that was `planned`.
    // If the factor is `suspect`, a jump upwards is its alone. Returns by how much it then rose, or else 1.
    float Observe(Time now, float work, float took, float noise, float planned, bool suspect);
    // For a change of the units in which `work`, or both it and `took`, are counted.
    void ScaleFactor(float by) { factor_ *= by; }
    void ScaleFixed(float by);
    void Scale(float by);
    void MarkStale() { stale_ = true; }
    void MarkMeasured(Time now) {
      fresh_ = false;
      at_ = now;
    }

    bool fresh() const { return fresh_; }
    bool stale() const { return stale_; }
    // Of those that it has observed, up to a few.
    int calls() const { return calls_; }
    Time at() const { return at_; }
    float factor() const { return factor_; }
    float fixed() const { return fixed_; }

   private:
    // Both parts have changed by this factor, and the call that showed it should now take `expected`.
    void Jump(float by, float expected, float noise);

    float factor_ = 1;
    float fixed_ = 0;
    float factor_variance_ = 0.05F;
    float fixed_variance_ = 0;
    float covariance_ = 0;
    float surprise_ = 0;
    int calls_ = 0;
    bool fresh_ = true;
    bool stale_ = false;
    Time at_;
  };
  // The highest pace that has held for a whole spell, so neither a first guess nor a stall. It fades slowly.
  struct Dearest {
    void Observe(Time now, float latest);

    float pace = 0;
    // Of the spell under way.
    Time since = kLongAgo;
    int calls = 0;
    float lowest = 0;
  };
  struct Known {
    std::string name;
    // The policy's figures.
    float item_cost_us = 0;
    float stated = 1;
    // Unused for the baseline's first scorer.
    Tracker tracker;
    float companions = 0;
    // The greatest share of its items that has lately come back from a call.
    float most_returned = 1;
    // After few have come back, so many calls must return theirs before the pace holds for full lists.
    int full_calls_wanted = 0;
    Dearest dearest{};
    // The most that an item which exists may take, by the latest calls. It rises at once, and falls by steps.
    Compute counted_bound{std::numeric_limits<float>::infinity()};
    // 0 if the policy declares none.
    float max_item_cost_us = 0;
    int batch_items = 0;
    WarmCost warm{};
    WorstCase worst{};
    // The revision that `quote` is of.
    mutable uint64_t quoted = 0;
    mutable Quote quote{};
  };

  Known& At(ScorerKey key) { return known_[key - first_key_]; }
  const Known& At(ScorerKey key) const { return known_[key - first_key_]; }
  void Requote(ScorerKey key) const;
  void Rebase();
  void Restate(ScorerKey key, float item_cost_us, float stated);
  // No other scorer's measured figure changes.
  void ScaleAlone(ScorerKey key, float by);
  // Learns what warmth saves. Returns the cold call that would have taken as long, once that is known.
  std::optional<Observation> AsCold(ScorerKey key, Observation call);
  // The cost of the items that the call scored, unless it says nothing new.
  std::optional<Compute> Scored(ScorerKey key, const Observation& call);
  Compute ItemByPolicy(ScorerKey key) const { return {At(key).item_cost_us * 1e-3F * At(key).stated}; }
  void BoundByCount(ScorerKey key, const Observation& call);
  float Factor(ScorerKey key) const { return host_.factor() * At(key).tracker.factor(); }
  // Whether the scorer still runs though baselines have stopped, so that their stale figure is no guide to
  // it.
  bool RunsAlone(ScorerKey key) const;
  float PlannedFactor(ScorerKey key) const;
  Compute PlannedFixed(ScorerKey key) const;

  bool calls_cost_;
  ShortLists lists_;
  ScorerKey first_key_;
  // By key. It grows only with new names.
  std::vector<Known> known_;
  std::vector<ScorerKey> keys_;
  // Rises with each change of a figure.
  uint64_t revision_ = 1;
  Tracker host_;
  Time aged_at_ = kLongAgo;
  // The scorer that `host_` follows, and the policy's.
  ScorerKey baseline_ = first_key_;
  ScorerKey next_baseline_ = first_key_;
  int next_baselines_calls_ = 0;
};

}  // namespace tariff
