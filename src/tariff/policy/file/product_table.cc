#include "tariff/policy/file/product_table.h"

#include "tariff/policy/named.h"

namespace tariff::policy_file {
namespace {

using Policy = wire::Policy;

void ReadScorers(const Value& table, Policy::Product& product) {
  for (const Value& entry : table["scorers"].Members()) {
    entry.AllowOnly({"item_cost_us", "max_item_cost_us", "speed", "one_call", "second_calls"});
    Policy::Scorer& scorer = *product.add_scorers();
    scorer.set_name(entry.key());
    scorer.set_item_cost_us(entry["item_cost_us"].Number());
    if (const Value bound = entry["max_item_cost_us"]) scorer.set_max_item_cost_us(bound.Number());
    ReadNumbers(entry["speed"], *scorer.mutable_speed());
    if (const Value one = entry["one_call"]) scorer.set_one_call(one.Flag());
    if (const Value second = entry["second_calls"]) scorer.set_no_second_calls(!second.Flag());
  }
  for (const Value& name : table["disabled"].Items()) {
    Policy::Scorer* scorer = Named(*product.mutable_scorers(), name.Text());
    if (scorer == nullptr) name.Fail("there is no scorer " + Quote(name.Text()));
    scorer->set_disabled(true);
  }
}

void ReadDepth(const Value& entry, Policy::Depth& depth) {
  entry.AllowOnly({"stages", "quality"});
  depth.set_name(entry.key());
  depth.set_quality(entry["quality"].Number(0));
  for (const Value& item : entry["stages"].Items()) {
    if (!item.IsTable() || item.Members().size() != 1) item.Fail("each must be { SCORER = ITEMS }");
    const Value only = item.Members().front();
    Policy::Stage& stage = *depth.add_stages();
    stage.set_scorer(only.key());
    stage.set_items(only.Count());
  }
}

void ReadDepths(const Value& table, Policy::Product& product) {
  const std::vector<Value> entries = table.Members();
  const bool rated =
      std::ranges::any_of(entries, [](const Value& entry) { return static_cast<bool>(entry["quality"]); });
  for (const Value& entry : entries) {
    // A missing figure would read as 0.
    if (rated && !entry["quality"]) entry["quality"].Fail("is missing; give it for every depth or for none");
    ReadDepth(entry, *product.add_depths());
  }
}

void ReadLearning(const Value& table, Policy::Learning& learning) {
  table.AllowOnly({"enabled", "explore_share", "holdout", "judge", "frozen_model"});
  learning.set_off(!table["enabled"].Flag(true));
  if (const Value share = table["explore_share"]) learning.set_explore_share(share.Number());
  if (const Value holdout = table["holdout"]) {
    holdout.AllowOnly({"depth", "share"});
    learning.set_holdout_depth(holdout["depth"].Text());
    learning.set_holdout_share(holdout["share"].Number());
  }
  if (const Value judge = table["judge"]) {
    judge.AllowOnly({"scorer", "items", "share"});
    learning.set_judge(judge["scorer"].Text());
    learning.set_judge_items(judge["items"].Count());
    learning.set_judge_share(judge["share"].Number(kDefaultJudgeShare));
  }
  if (const Value model = table["frozen_model"]) learning.set_frozen_model(model.Count());
}

}  // namespace

Policy::Product ReadProduct(const Value& table, const std::string& name,
                            std::vector<absl::string_view> other_keys) {
  other_keys.insert(other_keys.end(),
                    {"deadline_ms", "disabled", "pinned_depth", "shadow", "learning", "scorers", "depths"});
  table.AllowOnly(other_keys);
  Policy::Product product;
  product.set_name(name);
  if (const Value deadline = table["deadline_ms"]) product.set_deadline_ms(deadline.Number());
  ReadScorers(table, product);
  ReadDepths(table["depths"], product);
  if (!table["learning"].Members().empty()) ReadLearning(table["learning"], *product.mutable_learning());
  product.set_pinned_depth(table["pinned_depth"].Text(""));
  product.set_shadow(table["shadow"].Flag());
  return product;
}

}  // namespace tariff::policy_file
