#include "lab/change_request.h"

#include <algorithm>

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
    auto& disabled = *request.mutable_disabled();
    for (const std::string& name : change.disabled) {
      const auto has = [&](const Product& it) {
        return it.models.cost[fennel::FindScorer(name).value()] > 0;
      };
      if (std::ranges::any_of(scenario.products, has)) disabled.add_names(name);
    }
  }
  return request;
}

}  // namespace tariff::lab
