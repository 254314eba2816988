#include "tariff/control/lease_post.h"

#include <algorithm>

#include "tariff/budget/terms.h"

namespace tariff {
namespace {

constexpr size_t kMostWays = 1 << 16;

}  // namespace

bool LeasePost::OnHolding(Time now, LinkId from, const wire::Holding& holding) {
  if (now > pruned_at_ + budget::kLeaseTerm) {
    pruned_at_ = now;
    std::erase_if(ways_, [&](const auto& way) { return now > way.second.used_at + budget::kLeaseTerm; });
  }
  const std::pair key(holding.matcher(), holding.cap().fleet());
  if (ways_.size() >= kMostWays && !ways_.contains(key)) return false;
  Way& way = ways_[key];
  if (way.process != holding.process() || way.number < holding.number()) {
    way = {holding.process(), holding.number(), now, {from}, way.passed};
    return true;
  }
  if (way.number == holding.number() && way.links.size() < kMostLinks &&
      std::ranges::count(way.links, from) == 0)
    way.links.push_back(from);
  return false;
}

void LeasePost::PassDown(const wire::Message& message) {
  const wire::Grant& grant = message.grant();
  const auto way = ways_.find({grant.matcher(), grant.cap().fleet()});
  const std::pair order(grant.epoch(), grant.serial());
  if (way == ways_.end()) return;
  auto& passed = way->second.passed;
  if (order.first == passed.first && order.second <= passed.second) return;
  passed = order;
  for (const LinkId link : way->second.links) {
    if (const Peer* peer = mesh_.FindPeer(link)) mesh_.SendCopy(*peer, message);
  }
}

}  // namespace tariff
