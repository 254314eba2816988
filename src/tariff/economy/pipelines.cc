#include "tariff/economy/pipelines.h"

#include <algorithm>

#include "google/protobuf/util/message_differencer.h"

namespace tariff {
namespace {

using Table = std::shared_ptr<const wire::Policy::Product>;

std::vector<Table> Copies(const wire::Policy& policy) {
  std::vector<Table> tables;
  for (const auto& product : policy.products())
    tables.push_back(std::make_shared<wire::Policy::Product>(product));
  return tables;
}

PipelinePtr KeepOrMake(const Table& table, const wire::Policy& policy, const Pipelines* before) {
  PipelinePtr kept = before != nullptr ? before->Named(table->name()) : nullptr;
  if (kept && kept->HoldsUnder(policy) &&
      (kept->shared_table() == table ||
       google::protobuf::util::MessageDifferencer::Equals(kept->table(), *table))) {
    return kept;
  }
  return std::make_shared<Pipeline>(table, policy);
}

}  // namespace

Pipelines::Pipelines(const wire::Policy& policy, const Pipelines* before)
    : Pipelines(policy, Copies(policy), before) {}

Pipelines::Pipelines(const wire::Policy& policy, std::span<const Table> listed, const Pipelines* before) {
  if (!policy.depths().empty())
    all_.push_back(
        KeepOrMake(std::make_shared<wire::Policy::Product>(TopLevelProduct(policy)), policy, before));
  for (const Table& table : listed) {
    PipelinePtr pipeline = KeepOrMake(table, policy, before);
    // The layout of `default` lacks its name, so a product that is named like its first scorer can match it.
    if (!policy.depths().empty() && pipeline->id() == all_.front()->id())
      pipeline = std::make_shared<Pipeline>(table, policy, /*apart=*/true);
    all_.push_back(std::move(pipeline));
  }
  std::ranges::sort(all_, {}, &Pipeline::name);
  for (const PipelinePtr& pipeline : all_) {
    by_name_[pipeline->name()] = pipeline;
    by_id_[pipeline->product()] = pipeline;
    by_layout_[pipeline->id()] = pipeline;
    shortest_deadline_ = std::min(shortest_deadline_, pipeline->deadline());
  }
  default_ = ByName(kDefaultProduct);
}

const PipelinePtr& Pipelines::ByName(std::string_view name) const {
  if (all_.size() == 1) return first().name() == name ? all_.front() : none_;
  return At(by_name_, name);
}

const PipelinePtr& Pipelines::ById(ProductId product) const { return At(by_id_, product); }

const PipelinePtr& Pipelines::ByLayout(uint64_t layout) const { return At(by_layout_, layout); }

}  // namespace tariff
