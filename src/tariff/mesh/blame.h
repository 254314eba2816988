#pragma once

#include <span>
#include <vector>

#include "tariff/mesh/requests.h"
#include "tariff/mesh/upstream.h"

namespace tariff {

// Tells a request that brings its peers down from one that meets peers which are failing anyway, as a rack's
// do. Each peer that is lost without the request excuses one that was lost with it.
class Blame {
 public:
  // The peer's link has closed, or its ranker has lost a call. That is remembered for `memory`.
  void OnLoss(Time now, const Upstream& peer, Duration memory);

  // How many of the request's peers have been lost with it and are not excused. `silence_counts` for one
  // that still owes an answer. Other senders of the request may have brought down `explained` more.
  uint32_t Unexcused(const OpenRequest& request, std::span<Upstream* const> peers, bool silence_counts,
                     uint32_t explained) const;

 private:
  struct Loss {
    LinkId link{};
    Time at;
  };

  // One for each link.
  std::vector<Loss> losses_;
};

}  // namespace tariff
