#pragma once

#include <functional>
#include <map>
#include <string>
#include <utility>
#include <vector>

#include "tariff/store/guard_api.h"

namespace tariff::store {

// Two of three members that lost sight of each other cannot rule out that one of them has been through a
// recovery with the third, and has forgotten it. Coordinators can: a majority of them knows every
// acknowledged change. This finds such a pair, and orders a recovery that loses none of those.
class PairRescue {
 public:
  // By the address at which they answered.
  using Reports = std::map<std::string, wire::GuardReport>;

  PairRescue(Rpc& rpc, std::vector<std::string> members) : rpc_(rpc), members_(std::move(members)) {}

  // Asks the guards now and then, and calls `found` if they are such a pair.
  void Look(Time now, const std::function<void(const Reports&)>& found);
  // `newest` is as new as any version that was released before those reports were made.
  void Order(const Reports& pair, const wire::LineageTip& newest);

 private:
  Rpc& rpc_;
  std::vector<std::string> members_;
  Reports reports_;
  Time look_at_ = kLongAgo;
};

}  // namespace tariff::store
