#pragma once

#include <deque>

#include "tariff/mesh/mesh_role.h"

namespace tariff {

// Tells the owner when the hosts that a version took from the cell have lost the numbers that they had
// claimed. They have, once both matchers have outlived their agreement on it by as long as a number is kept.
// Until then a successor that lacks the version could let them keep those.
class Parting {
 public:
  // The link to the standby is new or gone, so that may have restarted.
  void OnPartnerChange() { agreed_.clear(); }
  void OnPartnerBeat(Time now, const Peer& partner, Version agreed);
  Version parted() const { return parted_; }

 private:
  struct Agreement {
    Version version{};
    Time at;
  };

  // Those that are not yet parted, oldest first.
  std::deque<Agreement> agreed_;
  Version parted_{};
};

}  // namespace tariff
