#include "tariff/matcher/parting.h"

#include "tariff/matcher/leases.h"

namespace tariff {

void Parting::OnPartnerBeat(Time now, const Peer& partner, Version agreed) {
  if (!partner.beat.has_echo_us()) return;
  // A successor of the standby that agreed may lack the version.
  if (partner.version >= agreed && agreed > (agreed_.empty() ? parted_ : agreed_.back().version))
    agreed_.push_back({agreed, now});
  // An echo is never later than its beat's sending.
  for (; !agreed_.empty() && partner.beat.echo_us() >= Stamp(agreed_.front().at + WithDrift(kNumberKept));
       agreed_.pop_front())
    parted_ = agreed_.front().version;
}

}  // namespace tariff
