#include "tariff/economy/pipeline.h"

#include <cmath>

#include "tariff/economy/stable_hash.h"

namespace tariff {
namespace {

float ValueOr(const google::protobuf::Map<std::string, double>& numbers, const std::string& key,
              float otherwise) {
  const auto found = numbers.find(key);
  return found == numbers.end() ? otherwise : static_cast<float>(found->second);
}

Duration DeadlineOf(const wire::Policy::Product& table, const wire::Policy& fleet) {
  return FromMillis(table.has_deadline_ms() ? table.deadline_ms() : fleet.deadline_ms());
}

float WeightOf(const wire::Policy::Product& table, const wire::Policy& fleet) {
  return ValueOr(fleet.product_weights(), table.name(), 1);
}

std::vector<float> SpeedsOf(const wire::Policy::Product& table, const wire::Policy& fleet) {
  std::vector<float> speeds;
  for (const auto& hardware : fleet.classes()) {
    for (const auto& scorer : table.scorers())
      speeds.push_back(ValueOr(scorer.speed(), hardware.name(), ValueOr(hardware.speed(), scorer.name(), 1)));
  }
  return speeds;
}

}  // namespace

ProductId IdOfProduct(std::string_view name) {
  uint64_t hash = 0;
  Absorb(hash, name.empty() ? kDefaultProduct : name);
  return ProductId{hash};
}

Pipeline::Pipeline(std::shared_ptr<const wire::Policy::Product> table, const wire::Policy& fleet)
    : table_(std::move(table)),
      product_(IdOfProduct(table_->name())),
      catalog_(*table_),
      deadline_(DeadlineOf(*table_, fleet)),
      weight_(WeightOf(*table_, fleet)),
      pinned_depth_(catalog_.FindDepth(table_->pinned_depth())),
      speeds_(SpeedsOf(*table_, fleet)) {}

Pipeline::Pipeline(const wire::Policy& policy)
    : Pipeline(std::make_shared<wire::Policy::Product>(TopLevelProduct(policy)), policy) {}

bool Pipeline::HoldsUnder(const wire::Policy& fleet) const {
  return deadline_ == DeadlineOf(*table_, fleet) && weight_ == WeightOf(*table_, fleet) &&
         speeds_ == SpeedsOf(*table_, fleet);
}

float Pipeline::MeanSpeed(int hardware) const {
  const int scorers = catalog_.scorer_count();
  float mean = 0;
  for (int scorer = 0; scorer < scorers; ++scorer)
    mean += std::log(Speed(hardware, scorer)) / static_cast<float>(scorers);
  return std::exp(mean);
}

}  // namespace tariff
