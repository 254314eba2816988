#include "tariff/control/routers_ahead.h"

namespace tariff {
namespace {

constexpr size_t kMostRouters = 1 << 16;
constexpr int kMostTold = 256;

bool Lacks(const Snapshot& stored, Version version, const wire::LineageTip& tip) {
  return stored.version() < version || DivergesFrom(stored, tip);
}

}  // namespace

bool RoutersAhead::Stands(const Router& router) const {
  return router.stored && (known() <= router.version || DivergesFrom(*store_.known(), router.tip));
}

bool RoutersAhead::IsAhead(const std::string& name, Version version) const {
  const auto found = routers_.find(name);
  return found != routers_.end() && found->second.version == version && Stands(found->second);
}

bool RoutersAhead::Check(Time now, const std::string& name, const std::string& region, Version version,
                         const wire::LineageTip& tip) {
  if (const auto found = routers_.find(name); found != routers_.end()) {
    const Router& router = found->second;
    if (router.version == version && (!router.stored || Stands(router))) return true;
    // A report from before its last version may come late, by way of a colleague.
    if (version == Version{} || version >= router.version || !Stands(router)) routers_.erase(found);
  }
  const bool lacked = store_.known() ? Lacks(*store_.known(), version, tip) : version > Version{};
  if (!lacked || !store_.Reachable(now)) return false;
  if (!store_.known() || store_.Behind() || routers_.size() >= kMostRouters) return true;
  if (!routers_.emplace(name, Router{region, version, tip, std::nullopt}).second) return true;
  store_.Read(now, [this, name, version](Time /*at*/, const absl::StatusOr<SnapshotPtr>& read) {
    const auto found = routers_.find(name);
    if (found == routers_.end() || found->second.version != version || found->second.stored) return;
    if (read.ok() && *read && !store_.Behind() && Lacks(**read, version, found->second.tip)) {
      found->second.stored = (*read)->version();
    } else {
      routers_.erase(found);
    }
  });
  return true;
}

std::map<std::string, wire::LineageTip> RoutersAhead::Tips() const {
  std::map<std::string, wire::LineageTip> tips;
  for (const auto& [name, router] : routers_) {
    if (Stands(router)) tips[name] = router.tip;
  }
  return tips;
}

void RoutersAhead::Tell(wire::Control& control) const {
  for (const auto& [name, router] : routers_) {
    if (router.hearsay || !Stands(router) || control.ahead_size() == kMostTold) continue;
    wire::Control::RouterAhead& told = *control.add_ahead();
    told.set_name(name);
    told.set_region(router.region);
    told.set_version(Number(router.version));
    *told.mutable_tip() = router.tip;
  }
}

void RoutersAhead::Hear(Time now, const wire::Control& control) {
  for (const wire::Control::RouterAhead& told : control.ahead()) {
    const auto known = routers_.find(told.name());
    if (known != routers_.end() && !known->second.hearsay) continue;
    Check(now, told.name(), told.region(), Version{told.version()}, told.tip());
    if (const auto found = routers_.find(told.name()); found != routers_.end()) found->second.hearsay = true;
  }
}

void RoutersAhead::Fill(FleetView& view) const {
  for (const auto& [name, router] : routers_) {
    if (Stands(router)) view.ahead.push_back({name, router.region, router.version});
  }
}

}  // namespace tariff
