#pragma once

#include <utility>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "tariff/economy/pipeline.h"
#include "tariff/matcher/outlier.h"
#include "tariff/mesh/ejection.h"
#include "tariff/mesh/role.h"

namespace tariff {

// The last two products for which a host has given a sound reply.
class LatelyServed {
 public:
  void Add(Time now, ProductId product) {
    if (std::exchange(last_, product) != product) other_at_ = last_at_;
    last_at_ = now;
  }
  bool AnyBut(Time now, ProductId product) const {
    return now < (product != last_ ? last_at_ : other_at_) + kLately;
  }

 private:
  static constexpr Duration kLately = std::chrono::seconds(10);

  ProductId last_{};
  Time last_at_ = kLongAgo;
  Time other_at_ = kLongAgo;
};

// What each host's ranker does with each product, since one model can break while the others are sound. A
// fault here keeps only that product's requests from the host, and never from their last way.
//
// A product has records from its first fault on, so a sound fleet pays nothing for them.
class ProductHealth {
 public:
  // Returns whether the host is a suspect for this product, as outlier.h has it.
  bool OnReply(Time now, ProductId product, LinkId host, int pool, wire::RankerFault fault);
  // Another host has served a request on which this one had that fault.
  void OnServedElsewhere(Time now, ProductId product, LinkId host, wire::RankerFault fault);
  // As Dispatcher::OnFailure does with a whole host. `holders` have the product, this one included.
  void SetAside(Time now, ProductId product, LinkId host, int holders, Duration patience);
  void OnGone(LinkId host);

  bool AvoidsAny(Time now, ProductId product) const {
    const Product* found = now < avoids_until_ ? Find(product) : nullptr;
    return found != nullptr && now < found->avoids_until;
  }
  bool Avoids(Time now, ProductId product, LinkId host) const;
  bool IsSuspect(ProductId product, LinkId host) const;
  // Why the host is ejected or on trial for that product, or for any.
  wire::RankerFault Cause(Time now, ProductId product, LinkId host) const;
  wire::RankerFault Cause(Time now, LinkId host) const;

 private:
  struct Record {
    Outlier outlier;
    int pool = 0;
    Ejection aside;
    uint64_t answers = 0;
    // The other hosts' share of faults, which takes a pass over them.
    float usual = 0;
    Time usual_until = kLongAgo;

    bool Avoided(Time now) const { return outlier.Ejected(now) || now < aside.until; }
  };
  struct Product {
    absl::flat_hash_map<LinkId, Record> hosts;
    Time avoids_until = kLongAgo;
  };

  const Product* Find(ProductId product) const;
  const Record* Find(ProductId product, LinkId host) const;
  // In the host's own pool, since other pools may run other depths. A host that is alone there goes by all.
  static float UsualBeside(Time now, const Product& product, const Record& host);
  void AvoidUntil(Time until, Product& product);

  absl::flat_hash_map<ProductId, Product> products_;
  // No product avoids a host after this.
  Time avoids_until_ = kLongAgo;
  // For each host, the products for which it has been ejected.
  absl::flat_hash_map<LinkId, std::vector<ProductId>> ejected_for_;
};

}  // namespace tariff
