#pragma once

#include <algorithm>
#include <string>
#include <string_view>
#include <vector>

#include "tariff/economy/inventory.h"
#include "tariff/economy/pipelines.h"
#include "tariff/host/scheduler.h"
#include "tariff/mesh/latencies.h"

namespace tariff {

// What a host holds of each product, and what it tells its matchers about that. A load describes one product,
// so its size does not follow their number.
class ProductShelf {
 public:
  struct Product {
    bool served() const { return Has(depths, kBaseline); }

    PipelinePtr pipeline;
    // The enabled depths that the ranker has.
    DepthSet depths = 0;
    ScorerSet scorers = 0;
    // It can run the later stages of some enabled depth, for another host.
    bool finishes = false;
    // Null unless the ranker has one of its scorers.
    Pace* pace = nullptr;
    // By scorer. A matcher counts one call a stage, so it is told the cost of all those of the smallest.
    std::vector<int> calls_filled;
    // Until then it has news that no reply may come to carry: its figures have turned stale, or depths fail.
    Time news_until = kLongAgo;
    Latencies latencies{};
  };

  // `scheduler` and `ranker` outlive it.
  ProductShelf(Scheduler& scheduler, const Ranker& ranker, bool resumes)
      : scheduler_(scheduler), ranker_(ranker), resumes_(resumes) {}

  // `state` lasts until the next call.
  void Adopt(Time now, const Snapshot& state, std::string_view hardware, const Inventory& inventory);
  // Of the state that was last adopted. Each is null if there is none. An empty name is `default`.
  Product* Named(std::string_view name) {
    return last_ != nullptr && name == last_name_ ? last_ : Search(name);
  }
  Product* Find(ProductId id) { return last_ != nullptr && id == last_id_ ? last_ : products_.Find(id); }
  const ByProduct<Product>& products() const { return products_; }
  bool serves_any() const { return serves_any_; }
  bool only_finishes() const { return serves_any_ && std::ranges::none_of(held_, &Product::served); }
  // The SharedDeadline of the products that it serves.
  Duration shortest_deadline() const { return shortest_deadline_; }

  // Says nothing of a product that has gone, which is null.
  void Describe(Time now, const Product* found, frame::HostLoad& load) const;
  // For a beat. Ages the paces, and describes the product whose turn it is. Those with news go first.
  void DescribeInTurn(Time now, frame::HostLoad& load);

 private:
  Product* Search(std::string_view name);
  void Stock(Time now, Product& product);
  void NextTurn(Time now);

  Scheduler& scheduler_;
  const Ranker& ranker_;
  bool resumes_;
  Inventory inventory_;
  std::optional<int> hardware_;
  ByProduct<Product> products_;
  const Pipelines* pipelines_ = nullptr;
  // The product that was last asked for by name. Most hosts are only ever asked for one.
  Product* last_ = nullptr;
  ProductId last_id_{};
  std::string last_name_;
  // Those that have a pace.
  std::vector<Product*> held_;
  bool serves_any_ = false;
  Duration shortest_deadline_{};
  // A turn lasts long enough for every matcher to get a beat.
  size_t turn_ = 0;
  Time turn_until_ = kLongAgo;
};

}  // namespace tariff
