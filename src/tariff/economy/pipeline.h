#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "tariff/economy/arms.h"
#include "tariff/economy/catalog.h"
#include "tariff/economy/splits.h"

namespace tariff {

// A hash of a product's name, which every edit keeps.
enum class ProductId : uint64_t {};
// An empty name is `default`.
ProductId IdOfProduct(std::string_view name);

// All that a policy says about how one product's requests are ranked: scorers, depths, baseline, deadline,
// pin and learning. It knows nothing of regions, hosts or budgets, and never changes, so a request can keep
// the one that it began under.
class Pipeline {
 public:
  // The policy has passed validation. `apart` is as in Catalog.
  Pipeline(const std::shared_ptr<const wire::Policy::Product>& table, const wire::Policy& fleet,
           bool apart = false);
  // That of the policy's top level.
  explicit Pipeline(const wire::Policy& policy);

  ProductId product() const { return product_; }
  const std::string& name() const { return table_->name(); }
  const wire::Policy::Product& table() const { return *table_; }
  const std::shared_ptr<const wire::Policy::Product>& shared_table() const { return table_; }
  // Whether the same table would make the same pipeline under that policy's deadline, weights and classes.
  bool HoldsUnder(const wire::Policy& fleet) const;

  // What work, samples and reports carry to say whose positions their lists follow. A new deadline, pin or
  // disabled scorer moves no position, and so keeps it.
  uint64_t id() const { return catalog_.layout(); }
  const Catalog& catalog() const { return catalog_; }
  const Splits& splits() const { return splits_; }
  // The catalog in which every head is a depth.
  const Catalog& with_heads() const { return splits_.with_heads() ? *splits_.with_heads() : catalog_; }
  Duration deadline() const { return deadline_; }
  std::optional<int> pinned_depth() const { return pinned_depth_; }
  bool shadow() const { return table_->shadow(); }
  const wire::Policy::Learning& learning() const { return table_->learning(); }
  // Multiplies a request's value, to turn the product's unit of quality into the fleet's.
  float weight() const { return weight_; }

  // Whether a rollout is under way. The catalog, deadline and pin above are then those of both arms together.
  bool staged() const { return !arms_.empty(); }
  const Arm& arm(bool candidate) const { return arms_[candidate ? 1 : 0]; }
  // The catalog as a request on that side knows it: with its own names, and only its own depths enabled.
  const Catalog& SeenBy(bool candidate) const { return staged() ? arm(candidate).catalog : catalog_; }

  // The stated speed of the policy's class at that position.
  float Speed(int hardware, int scorer) const { return speeds_[hardware * catalog_.scorer_count() + scorer]; }
  // The geometric mean over the scorers.
  float MeanSpeed(int hardware) const;

 private:
  Pipeline(const std::shared_ptr<const wire::Policy::Product>& table, const wire::Policy::Product& joint,
           const wire::Policy& fleet, bool apart);

  std::shared_ptr<const wire::Policy::Product> table_;
  bool apart_;
  ProductId product_;
  Catalog catalog_;
  Splits splits_{catalog_};
  Duration deadline_;
  float weight_;
  std::optional<int> pinned_depth_;
  std::vector<float> speeds_;
  std::vector<Arm> arms_;
};

using PipelinePtr = std::shared_ptr<const Pipeline>;

}  // namespace tariff
