#include "tariff/policy/stored_form.h"

namespace tariff {

wire::Policy AsStated(wire::Policy policy) {
  policy.mutable_drained()->MergeFrom(policy.unlisted_drains());
  policy.clear_unlisted_drains();
  for (wire::Policy::PowerCap& cap : *policy.mutable_power_caps()) {
    if (cap.stated_share() != 0) cap.set_share(cap.stated_share());
    cap.clear_stated_share();
  }
  return policy;
}

}  // namespace tariff
