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
    way = {holding.process(), holding.number(), now, {from}, way.giver, way.serial};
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
  const std::pair giver(grant.epoch(), grant.cap().since());
  if (way == ways_.end() || (giver == way->second.giver && grant.serial() <= way->second.serial)) return;
  way->second.giver = giver;
  way->second.serial = grant.serial();
  for (const LinkId link : way->second.links) {
    if (const Peer* peer = mesh_.FindPeer(link)) mesh_.SendCopy(*peer, message);
  }
}

}  // namespace tariff
