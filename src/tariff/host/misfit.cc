#include "tariff/host/misfit.h"

#include <algorithm>
#include <vector>

#include "absl/strings/escaping.h"
#include "absl/strings/str_cat.h"
#include "absl/strings/str_join.h"
#include "tariff/economy/inventory.h"

namespace tariff {
namespace {

constexpr size_t kMostNames = 12;

std::string Listed(std::vector<std::string> names) {
  const size_t more = names.size() - std::min(names.size(), kMostNames);
  names.resize(names.size() - more);
  return absl::StrCat(absl::CHexEscape(absl::StrJoin(names, ", ")),
                      more > 0 ? absl::StrCat(" and ", more, " more") : "");
}

// To hold nothing of a product is no fault, unless the host serves no other.
std::string Lacks(const Pipelines& pipelines, std::vector<std::string> scorers, bool resumes) {
  const absl::StatusOr<Inventory> inventory = Inventory::Parse(scorers);
  if (!inventory.ok()) return std::string(inventory.status().message());
  const bool serves = std::ranges::any_of(pipelines.all(), [&](const PipelinePtr& pipeline) {
    const Catalog& catalog = pipeline->catalog();
    const ScorerSet held = inventory->Of(catalog);
    return Has(inventory->Depths(catalog), kBaseline) ||
           (resumes && (pipeline->splits().Finished(held) & catalog.enabled()) != 0);
  });
  std::vector<std::string> lacking;
  for (const PipelinePtr& pipeline : pipelines.all()) {
    const Catalog& catalog = pipeline->catalog();
    const ScorerSet held = inventory->Of(catalog);
    if ((held == 0 && serves) || inventory->Depths(catalog) == catalog.enabled()) continue;
    const std::string prefix = pipeline->name() == kDefaultProduct ? "" : pipeline->name() + "/";
    for (int index = 0; const auto& scorer : pipeline->table().scorers()) {
      if (!Has(held, index++) && !scorer.disabled()) lacking.push_back(prefix + scorer.name());
    }
    for (int depth = 0; depth < catalog.depth_count(); ++depth) {
      if (Has(catalog.DepthsWith(held), depth) && !inventory->HasSizeOf(catalog, depth))
        lacking.push_back(
            absl::StrCat("an entry of --depth-values for ", prefix, catalog.depths()[depth].name));
    }
  }
  if (lacking.empty()) return "";
  if (scorers.empty()) scorers.emplace_back("default/*");
  return absl::StrCat(serves ? "serves only some depths" : "takes no work", ": the ranker lacks ",
                      Listed(std::move(lacking)), ", and has ", Listed(std::move(scorers)));
}

}  // namespace

std::string Misfit(const Snapshot& state, const wire::Hello& host) {
  std::vector<std::string> faults;
  if (std::string lacks =
          Lacks(state.pipelines(), {host.scorers().begin(), host.scorers().end()}, host.resumes());
      !lacks.empty())
    faults.push_back(std::move(lacks));
  if (const auto stated = state.policy().classes(*state.FindClass(host.hardware())).lanes();
      stated != host.lanes()) {
    faults.push_back(
        absl::StrCat("has --lanes ", host.lanes(), ", but its class has ", stated, " in the policy"));
  }
  return absl::StrJoin(faults, "; ");
}

}  // namespace tariff
