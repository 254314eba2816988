#include "tariff/policy/migration.h"

#include <algorithm>

#include "tariff/policy/former_allowances.h"
#include "tariff/policy/packing.h"
#include "tariff/policy/stored_form.h"
#include "tariff/policy/succession.h"
#include "tariff/wire/former.pb.h"

namespace tariff {
namespace {

constexpr uint32_t kFormatWithGrants = 1;

}  // namespace

void Migrate(wire::State& state) {
  if (state.format() != kFormatWithGrants) return;
  state.set_format(kStateFormat);
  CarryCaps({}, state);
  ReserveFormerAllowances(state);
  CountFormerCells(state);
  if (wire::FormerPlan plan; plan.ParseFromString(state.plan().SerializeAsString()))
    *state.mutable_drained_hosts() = plan.drained_hosts();
  DropUndrainedHosts(state);
  state.mutable_plan()->DiscardUnknownFields();
  wire::State::GetReflection()->MutableUnknownFields(&state)->Clear();
}

void DropUndrainedHosts(wire::State& state) {
  auto& hosts = *state.mutable_drained_hosts();
  if (hosts.empty()) return;
  const auto drained = AsStated(state.policy()).drained();
  const auto ended = [&](const wire::DrainedHost& host) {
    return std::ranges::count(drained, host.name()) == 0;
  };
  hosts.erase(std::remove_if(hosts.begin(), hosts.end(), ended), hosts.end());
}

}  // namespace tariff
