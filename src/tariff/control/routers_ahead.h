#pragma once

#include <map>
#include <string>

#include "tariff/admin/status.h"
#include "tariff/control/store_link.h"
#include "tariff/wire/control.pb.h"

namespace tariff {

// The routers that hold a version which the store has lost. The store will give that number to another
// policy, so such a router is not heard again until it has another version, or the store has
// passed its number and accounts for its last change. Routers state that change, so a coordinator that
// has restarted finds them again. What a router says never moves the store.
class RoutersAhead {
 public:
  explicit RoutersAhead(StoreLink& store) : store_(store) {}

  // Notes a router's version, and returns whether the router must not be heard. One that is only a moment
  // ahead of the coordinator is cleared by a read.
  bool Check(Time now, const std::string& name, const std::string& region, Version version,
             const wire::LineageTip& tip);
  // Whether a read has shown that its version is lost.
  bool IsAhead(const std::string& name, Version version) const;
  void Fill(FleetView& view) const;
  // A coordinator without routers of its own, as at a third site, knows of them only from its colleagues.
  void Tell(wire::Control& control) const;
  void Hear(Time now, const wire::Control& control);
  // By router, the lost version that it holds.
  std::map<std::string, wire::LineageTip> Tips() const;

 private:
  struct Router {
    std::string region;
    Version version{};
    wire::LineageTip tip;
    // What the store had instead. Absent until it has said.
    std::optional<Version> stored;
    // Only a colleague has said so. That is not passed on, or it would go round for ever.
    bool hearsay = false;
  };

  Version known() const { return store_.known() ? store_.known()->version() : Version{}; }
  bool Stands(const Router& router) const;

  StoreLink& store_;
  std::map<std::string, Router> routers_;
};

}  // namespace tariff
