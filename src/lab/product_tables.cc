#include "lab/product_tables.h"

#include <algorithm>

#include "fennel/catalog.h"
#include "tariff/policy/products.h"

namespace tariff::lab {
namespace {

double ExactMillis(Duration time) { return static_cast<double>(time.count()) / 1e3; }

}  // namespace

void FillProducts(const Scenario& scenario, wire::Policy& policy) {
  const Duration longest = scenario.product_count() == 1 ? scenario.Deadline(0) : scenario.deadline;
  policy.set_deadline_ms(ExactMillis(longest));
  for (int product = 0; product < scenario.product_count(); ++product) {
    wire::Policy::Product table =
        fennel::MakeTable(scenario.NameInPolicy(product), scenario.products[product].models);
    if (scenario.Deadline(product) < longest) table.set_deadline_ms(ExactMillis(scenario.Deadline(product)));
    SetTable(std::move(table), policy);
  }
}

void DisableScorers(const std::vector<std::string>& names, wire::Policy& policy) {
  const auto mark = [&](auto& table) {
    for (wire::Policy::Scorer& scorer : *table.mutable_scorers())
      scorer.set_disabled(std::ranges::count(names, scorer.name()) > 0);
  };
  mark(policy);
  std::ranges::for_each(*policy.mutable_products(), mark);
}

bool AnyProductHas(const Scenario& scenario, int scorer) {
  return std::ranges::any_of(scenario.products,
                             [&](const Product& it) { return it.models.cost[scorer] > 0; });
}

}  // namespace tariff::lab
