#include "tariff/policy/migration.h"

#include "tariff/policy/census_rows.h"
#include "tariff/policy/packing.h"
#include "tariff/policy/succession.h"

namespace tariff {
namespace {

constexpr uint32_t kFormatWithGrants = 1;

}  // namespace

void Migrate(wire::State& state) {
  if (state.format() != kFormatWithGrants) return;
  state.set_format(kStateFormat);
  state.mutable_plan()->DiscardUnknownFields();
  wire::State::GetReflection()->MutableUnknownFields(&state)->Clear();
  const wire::State uncapped = state;
  CarryCaps(uncapped, state);
  CarryCensus(uncapped, state);
}

}  // namespace tariff
