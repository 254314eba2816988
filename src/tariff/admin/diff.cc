#include "tariff/admin/diff.h"

#include <algorithm>
#include <map>

#include "absl/strings/match.h"
#include "absl/strings/str_cat.h"
#include "absl/strings/str_join.h"
#include "tariff/admin/stage_text.h"
#include "tariff/economy/arms.h"
#include "tariff/economy/catalog.h"
#include "tariff/economy/utf8.h"
#include "tariff/policy/named.h"
#include "tariff/policy/products.h"
#include "tariff/policy/settings.h"

namespace tariff {
namespace {

constexpr size_t kSummaryLength = 300;

// A drain has a line of its own, because there can be thousands.
std::vector<Setting> Lines(const wire::Policy& policy) {
  std::vector<Setting> lines = ListSettings(policy);
  std::erase_if(lines, [](const Setting& line) { return line.Path() == "drained"; });
  for (const auto* names : {&policy.drained(), &policy.unlisted_drains()}) {
    for (const std::string& name : *names) lines.push_back({"drained", FormatKey(name), "true"});
  }
  return lines;
}

wire::Difference MakeDifference(const std::string& path, const std::string& before,
                                const std::string& after) {
  wire::Difference difference;
  difference.set_path(path);
  difference.set_before(before);
  difference.set_after(after);
  return difference;
}

// The names in `list` that `other` has too.
template <class List>
std::string SharedOrder(const List& list, const List& other) {
  std::vector<std::string> names;
  for (const auto& entry : list) {
    if (Named(other, entry.name()) != nullptr) names.push_back(entry.name());
  }
  return absl::StrJoin(names, ", ");
}

template <class List>
void DiffOrder(const std::string& table, const List& before, const List& after,
               std::vector<wire::Difference>& out) {
  const std::string was = SharedOrder(before, after);
  const std::string is = SharedOrder(after, before);
  if (was != is) out.push_back(MakeDifference("the order of " + table, was, is));
}

std::string StagePath(const std::string& product) { return "stage." + FormatKey(product); }

void DiffRollouts(const wire::Policy& before, const wire::Policy& after, std::vector<wire::Difference>& out) {
  for (const wire::Policy::Product& table : Tables(after)) {
    if (!table.has_rollout()) continue;
    const wire::Rollout& is = table.rollout();
    const wire::Rollout was = TableOf(before, table.name()).value_or(wire::Policy::Product()).rollout();
    if ((was.id() == is.id() && was.step() == is.step()) || (!IsUnderWay(was) && !IsUnderWay(is))) continue;
    out.push_back(IsUnderWay(was)
                      ? MakeDifference(StagePath(table.name()), DescribeStep(was), DescribeStep(is))
                      : MakeDifference(StagePath(table.name()), "", DescribeStep(is) + ": " + is.summary()));
  }
}

bool ListsDefault(const wire::Policy& policy) { return Named(policy.products(), kDefaultProduct) != nullptr; }

// The same policy, with the product `default` listed among the others.
wire::Policy WithDefaultListed(wire::Policy policy) {
  if (!HasTopLevelProduct(policy)) return policy;
  wire::Policy::Product table = TopLevelProduct(policy);
  // Only a table with a deadline is listed.
  table.set_deadline_ms(0);
  SetTable(std::move(table), policy);
  std::ranges::find(*policy.mutable_products(), kDefaultProduct, &wire::Policy::Product::name)
      ->clear_deadline_ms();
  return policy;
}

std::vector<wire::Difference> DiffPaths(const wire::Policy& before, const wire::Policy& after) {
  std::map<std::string, std::string> old;
  for (Setting& line : Lines(before)) old.emplace(line.Path(), std::move(line.value));
  std::vector<wire::Difference> differences;
  DiffRollouts(before, after, differences);
  for (const Setting& line : Lines(after)) {
    const auto was = old.extract(line.Path());
    if (was && was.mapped() == line.value) continue;
    differences.push_back(MakeDifference(line.Path(), was ? was.mapped() : "", line.value));
  }
  for (const auto& [path, value] : old) differences.push_back(MakeDifference(path, value, ""));
  DiffOrder("scorers", before.scorers(), after.scorers(), differences);
  DiffOrder("depths", before.depths(), after.depths(), differences);
  for (const auto& product : after.products()) {
    const wire::Policy::Product* was = Named(before.products(), product.name());
    if (was == nullptr) continue;
    const std::string table = "products." + FormatKey(product.name());
    DiffOrder(table + ".scorers", was->scorers(), product.scorers(), differences);
    DiffOrder(table + ".depths", was->depths(), product.depths(), differences);
  }
  return differences;
}

}  // namespace

std::vector<wire::Difference> Diff(const wire::Policy& before, const wire::Policy& after) {
  if (ListsDefault(before) == ListsDefault(after)) return DiffPaths(before, after);
  // A deadline of its own moves `default` from the top of the policy, which changes none of its other
  // settings.
  return DiffPaths(WithDefaultListed(before), WithDefaultListed(after));
}

std::optional<std::string> StagedProduct(const wire::Change& change) {
  for (const std::string& product : change.products()) {
    if (absl::StrContains(change.summary(), " " + StagePath(product) + " = ")) return product;
  }
  return std::nullopt;
}

std::string Describe(const wire::Difference& difference) {
  if (difference.before().empty()) return absl::StrCat("+ ", difference.path(), " = ", difference.after());
  if (difference.after().empty()) return absl::StrCat("- ", difference.path(), " = ", difference.before());
  return absl::StrCat("~ ", difference.path(), " = ", difference.before(), " -> ", difference.after());
}

std::string Summarize(const std::vector<wire::Difference>& differences) {
  if (differences.empty()) return "no difference";
  std::string summary = WholeLetters(Describe(differences.front()).substr(0, kSummaryLength));
  for (size_t shown = 1; shown < differences.size(); ++shown) {
    const std::string next = Describe(differences[shown]);
    if (summary.size() + next.size() > kSummaryLength) {
      return absl::StrCat(summary, "; and ", differences.size() - shown, " more");
    }
    absl::StrAppend(&summary, "; ", next);
  }
  return summary;
}

}  // namespace tariff
