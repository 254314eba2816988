#include "lab/change_request.h"

#include "lab/product_tables.h"
#include "tariff/economy/random.h"

namespace tariff::lab {

wire::ChangeRequest ToChangeRequest(const Scenario& scenario, int event) {
  const Event& change = scenario.events[event];
  const std::string region = change.region ? scenario.regions[*change.region].name : "";
  wire::ChangeRequest request;
  request.set_id(Random(Random::Mix(scenario.seed) + event).Next() | 1);
  if (change.kind == Event::Kind::kBudget) {
    request.mutable_budget()->set_region(region);
    request.mutable_budget()->set_share(change.value);
  } else if (change.kind == Event::Kind::kFloor) {
    request.mutable_floor()->set_region(region);
    request.mutable_floor()->set_hardware(change.hardware ? scenario.classes[*change.hardware].name : "");
    request.mutable_floor()->set_price(change.value);
  } else {
    if (scenario.product_count() > 1) request.set_product("*");
    auto& disabled = *request.mutable_disabled();
    for (const std::string& name : change.disabled) {
      if (AnyProductHas(scenario, fennel::FindScorer(name).value())) disabled.add_names(name);
    }
  }
  return request;
}

}  // namespace tariff::lab
