#include "tariff/economy/pipeline.h"

#include <algorithm>
#include <cmath>

#include "tariff/economy/stable_hash.h"

namespace tariff {
namespace {

float ValueOr(const google::protobuf::Map<std::string, double>& numbers, const std::string& key,
              float otherwise) {
  const auto found = numbers.find(key);
  return found == numbers.end() ? otherwise : static_cast<float>(found->second);
}

Duration DeadlineOf(const wire::Policy::Product& table, const wire::Policy& fleet, bool candidate = false) {
  const wire::Rollout& rollout = table.rollout();
  const wire::Policy::Product& own = candidate ? rollout.candidate() : table;
  if (own.has_deadline_ms()) return FromMillis(own.deadline_ms());
  return FromMillis(candidate && rollout.has_fleet_deadline_ms() ? rollout.fleet_deadline_ms()
                                                                 : fleet.deadline_ms());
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

Pipeline::Pipeline(const std::shared_ptr<const wire::Policy::Product>& table, const wire::Policy& fleet,
                   bool apart)
    : Pipeline(table, JointTable(*table), fleet, apart) {}

Pipeline::Pipeline(const std::shared_ptr<const wire::Policy::Product>& table,
                   const wire::Policy::Product& joint, const wire::Policy& fleet, bool apart)
    : table_(table),
      apart_(apart),
      product_(IdOfProduct(table_->name())),
      catalog_(joint, apart),
      deadline_(DeadlineOf(*table_, fleet)),
      weight_(WeightOf(*table_, fleet)),
      pinned_depth_(catalog_.FindDepth(joint.pinned_depth())),
      speeds_(SpeedsOf(joint, fleet)) {
  const wire::Rollout& rollout = table_->rollout();
  if (!IsUnderWay(rollout)) return;
  for (const bool candidate : {false, true}) {
    const wire::Policy::Product& own = candidate ? rollout.candidate() : *table_;
    Arm arm{catalog_.As(Catalog(own)), DeadlineOf(*table_, fleet, candidate), std::nullopt,
            candidate && IsTrial(rollout)};
    const std::string& fixed = arm.on_trial ? rollout.trial_depth() : own.pinned_depth();
    if (!fixed.empty() && !pinned_depth_) arm.fixed_depth = arm.catalog.FindDepth(fixed);
    deadline_ = std::max(deadline_, arm.deadline);
    arms_.push_back(std::move(arm));
  }
}

Pipeline::Pipeline(const wire::Policy& policy)
    : Pipeline(std::make_shared<wire::Policy::Product>(TopLevelProduct(policy)), policy) {}

bool Pipeline::HoldsUnder(const wire::Policy& fleet) const {
  return !staged() && !apart_ && deadline_ == DeadlineOf(*table_, fleet) &&
         weight_ == WeightOf(*table_, fleet) && speeds_ == SpeedsOf(*table_, fleet);
}

float Pipeline::MeanSpeed(int hardware) const {
  const int scorers = catalog_.scorer_count();
  float mean = 0;
  for (int scorer = 0; scorer < scorers; ++scorer)
    mean += std::log(Speed(hardware, scorer)) / static_cast<float>(scorers);
  return std::exp(mean);
}

}  // namespace tariff
