#pragma once

#include <optional>
#include <vector>

#include "lab/abilities.h"
#include "lab/rivals/reference_host.h"

namespace tariff::lab::rivals {

// The rule of `simple`, over the whole fleet: a price for each class in each region follows its mean backlog,
// and each offers its least busy host. With affinity it also offers the host that the user hashes to, where a
// cold start is charged only to the share of the requests that do not return.
class ReferenceMarket {
 public:
  struct Place {
    ReferenceHost* host = nullptr;
    fennel::ByScorer item_us{};
  };
  struct Plan {
    int depth = 0;
    Place first;
    // After `first_stages`, unless that is 0.
    Place second{};
    int first_stages = 0;
  };

  // `scenario` outlives it. `backlog` is the target, in deadlines.
  ReferenceMarket(const Scenario& scenario, const Abilities& abilities, double backlog);

  void SetHosts(const std::vector<ReferenceHost*>& live);
  void Disable(const std::vector<std::string>& scorers) { disabled_ = scorers; }
  void MovePrices(Duration elapsed);
  // Nothing if no host has time for the baseline.
  std::optional<Plan> Choose(Duration now, const Request& request) const;

  // One way between a region's users and a host.
  Duration Trip(int origin, int region) const;
  // When an answer must leave a host of the region.
  Duration Due(const Request& request, int region) const;

 private:
  struct Pool {
    std::vector<ReferenceHost*> hosts;
    double price = 0;  // in worth per lane-microsecond
  };
  struct Offer {
    Place place;
    // In microseconds: how long its queue lasts, and how long the request has once it is in the region.
    double wait = 0;
    double time_left = 0;
    // By scorer, for an item. Infinite for a scorer that cannot run there.
    fennel::ByScorer charge{};
    fennel::ByScorer elapsed{};
  };

  std::vector<Offer> OffersIn(int region, Duration now, const Request& request) const;
  Offer OfferOf(ReferenceHost& host, bool hashed, Duration now, const Request& request) const;
  double Excess(Duration backlog) const;

  const Scenario& scenario_;
  double backlog_;
  bool handoffs_;
  bool affinity_;
  double first_price_ = 0;
  std::vector<Pool> pools_;  // by region, then class
  std::vector<std::string> disabled_;
};

}  // namespace tariff::lab::rivals
