#pragma once

#include <string>

#include "absl/container/flat_hash_map.h"
#include "tariff/economy/catalog.h"
#include "tariff/economy/units.h"
#include "tariff/stage/users.h"
#include "tariff/v1/ranking.pb.h"

namespace tariff {

// What one gateway has said of the products' deadlines.
class ProductDeadlines {
 public:
  ProductDeadlines() = default;
  explicit ProductDeadlines(const v1::Deadlines& told) {
    for (const v1::Deadlines::Product& product : told.products()) {
      products_[product.name()] = product;
      if (product.name() == kDefaultProduct) products_[""] = product;
    }
  }

  // `user` is as UserOf gives it. The longest duration if the product has the policy's.
  Duration Of(const std::string& product, uint64_t user) const {
    if (products_.empty()) return Duration::max();
    const auto found = products_.find(product);
    if (found == products_.end()) return Duration::max();
    const v1::Deadlines::Product& told = found->second;
    return Duration(UserDraw{told.salt(), told.staged_share()}.Has(user) ? told.staged_deadline_us()
                                                                         : told.deadline_us());
  }
  bool IsStaged(const std::string& product) const {
    const auto found = products_.find(product);
    return found != products_.end() && found->second.staged_share() > 0;
  }

 private:
  absl::flat_hash_map<std::string, v1::Deadlines::Product> products_;
};

}  // namespace tariff
