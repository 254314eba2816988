#pragma once

#include <memory>
#include <span>
#include <string_view>
#include <utility>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "absl/functional/function_ref.h"
#include "tariff/economy/last_found.h"
#include "tariff/economy/pipeline.h"

namespace tariff {

inline constexpr int kMaxProducts = 1024;

// One version's pipelines, one for each product. An edit of one product leaves every other pointer as it was.
class Pipelines {
 public:
  // Keeps each pipeline of `before` that has not changed. That may be null. `policy` has passed validation.
  Pipelines(const wire::Policy& policy, const Pipelines* before);
  // Likewise, with `listed` in place of the policy's `products`. A table that `before` shares is not
  // compared.
  Pipelines(const wire::Policy& policy, std::span<const std::shared_ptr<const wire::Policy::Product>> listed,
            const Pipelines* before);

  // In the order of their names, and never empty.
  std::span<const PipelinePtr> all() const { return all_; }
  const Pipeline& first() const { return *all_.front(); }
  // Each is null if there is none. An empty name is `default`.
  const PipelinePtr& Named(std::string_view name) const { return name.empty() ? default_ : ByName(name); }
  const PipelinePtr& WithId(ProductId product) const {
    return first().product() == product ? all_.front() : ById(product);
  }
  const PipelinePtr& WithLayout(uint64_t layout) const {
    return first().id() == layout ? all_.front() : ByLayout(layout);
  }
  Duration shortest_deadline() const { return shortest_deadline_; }
  // Whether gateways must know which matcher has which pool: there are several products, or a model is on
  // trial.
  bool by_pools() const {
    return all_.size() > 1 || (all_.front()->staged() && all_.front()->arm(true).on_trial);
  }

 private:
  // Requests look their product up several times, so a fleet that has one does without these.
  const PipelinePtr& ByName(std::string_view name) const;
  const PipelinePtr& ById(ProductId product) const;
  const PipelinePtr& ByLayout(uint64_t layout) const;
  template <class Key>
  const PipelinePtr& At(const absl::flat_hash_map<Key, PipelinePtr>& index, const Key& key) const {
    const auto found = index.find(key);
    return found == index.end() ? none_ : found->second;
  }

  std::vector<PipelinePtr> all_;
  absl::flat_hash_map<std::string_view, PipelinePtr> by_name_;
  absl::flat_hash_map<ProductId, PipelinePtr> by_id_;
  absl::flat_hash_map<uint64_t, PipelinePtr> by_layout_;
  Duration shortest_deadline_ = Duration::max();
  PipelinePtr default_;
  PipelinePtr none_;
};

// A role's state for each product. It is visited in the order of names, so simulations repeat. A T never
// moves. Even its lookups are for one thread at a time.
template <class T>
class ByProduct {
 public:
  // Makes a T for each new product, drops those that have gone, and calls `changed` for the new and the
  // edited.
  void Adopt(const Pipelines& pipelines, absl::FunctionRef<T(const PipelinePtr&)> make,
             absl::FunctionRef<void(T&, const PipelinePtr&)> changed) {
    absl::erase_if(entries_, [&](const auto& entry) { return !pipelines.WithId(entry.first); });
    order_.clear();
    last_.Forget();
    std::vector<Entry*> edited;
    for (const PipelinePtr& pipeline : pipelines.all()) {
      std::unique_ptr<Entry>& entry = entries_[pipeline->product()];
      if (!entry) entry = std::make_unique<Entry>(make, pipeline);
      order_.push_back(entry.get());
      if (std::exchange(entry->pipeline, pipeline) != pipeline) edited.push_back(entry.get());
    }
    for (Entry* entry : edited) changed(entry->value, entry->pipeline);
  }

  // Null for an unknown product.
  T* Find(ProductId product) { return Lookup(product); }
  const T* Find(ProductId product) const { return Lookup(product); }
  size_t size() const { return order_.size(); }

  void ForEach(absl::FunctionRef<void(T&, const Pipeline&)> visit) {
    for (Entry* entry : order_) visit(entry->value, *entry->pipeline);
  }
  void ForEach(absl::FunctionRef<void(const T&, const Pipeline&)> visit) const {
    for (const Entry* entry : order_) visit(entry->value, *entry->pipeline);
  }

 private:
  struct Entry {
    Entry(absl::FunctionRef<T(const PipelinePtr&)> make, const PipelinePtr& first) : value(make(first)) {}
    T value;
    PipelinePtr pipeline;
  };

  T* Lookup(ProductId product) const {
    return last_.Get(product, [this](ProductId id) -> T* {
      const auto found = entries_.find(id);
      return found == entries_.end() ? nullptr : &found->second->value;
    });
  }

  LastFound<ProductId, T> last_;
  absl::flat_hash_map<ProductId, std::unique_ptr<Entry>> entries_;
  std::vector<Entry*> order_;
};

}  // namespace tariff
