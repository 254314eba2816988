#include "lab/abilities.h"

#include "fmt/format.h"

namespace tariff::lab {

absl::Status CheckPlayable(const Scenario& scenario, const Abilities& abilities) {
  const auto cannot = [](const std::string& what) {
    return absl::InvalidArgumentError("this allocator cannot play " + what);
  };
  if (scenario.product_count() > 1 && !abilities.products)
    return cannot(fmt::format("several products, and the scenario has {}", scenario.product_count()));
  for (int index = 0; index < scenario.class_count(); ++index) {
    const HardwareClass& hardware = scenario.classes[index];
    if (!scenario.HasHosts(index)) continue;
    if (scenario.HardwareOf(index).speed == fennel::ByScorer{} && !abilities.products)
      return cannot("a class that holds no model, such as " + hardware.name);
  }
  return absl::OkStatus();
}

std::vector<std::string> UnusedFeatures(const Scenario& scenario, const Abilities& abilities) {
  std::vector<std::string> unused;
  if (scenario.handoffs && !abilities.handoffs) unused.emplace_back("handoffs");
  if (scenario.cache && !abilities.affinity) unused.emplace_back("affinity");
  return unused;
}

}  // namespace tariff::lab
