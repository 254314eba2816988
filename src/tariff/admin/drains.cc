#include "tariff/admin/drains.h"

#include <algorithm>
#include <vector>

#include "absl/container/flat_hash_set.h"
#include "absl/strings/str_cat.h"
#include "tariff/policy/cells.h"
#include "tariff/policy/settings.h"
#include "tariff/policy/snapshot.h"
#include "tariff/policy/validate.h"

namespace tariff {
namespace {

using Policy = wire::Policy;
using NameSet = absl::flat_hash_set<std::string>;

// Keeps a response far below the size of a frame.
constexpr int kMaxKept = 1000;

// Fails for the first of `names` that is neither `known` nor drained already.
absl::Status CheckPlaces(const Policy& policy, const std::vector<std::string>& names,
                         const std::vector<std::string>& known) {
  NameSet allowed(known.begin(), known.end());
  allowed.insert(policy.drained().begin(), policy.drained().end());
  const auto name = std::ranges::find_if(names, [&](const auto& one) { return !allowed.contains(one); });
  if (name == names.end()) return absl::OkStatus();
  std::string text = "there is no region, cell or host " + Quote(*name);
  if (!policy.cells().empty()) {
    const Policy::Cell& cell = policy.cells(0);
    absl::StrAppend(&text, "; give names such as ", cell.region(), ", ", cell.name(), " or ",
                    HostsOf(cell).front(), ", with spaces between them");
  }
  return absl::InvalidArgumentError(text);
}

// Returns the names that were not `drained` before.
std::vector<std::string> Drain(std::vector<std::string> names, NameSet drained, Policy& policy) {
  std::erase_if(names, [&](const std::string& name) { return !drained.insert(name).second; });
  for (const std::string& name : names) policy.add_drained(name);
  return names;
}

NameSet Stated(const Policy& policy) { return {policy.drained().begin(), policy.drained().end()}; }

}  // namespace

absl::Status EditDrains(const wire::ChangeRequest& request, Policy& policy) {
  const auto& given = (request.has_drain() ? request.drain() : request.undrain()).names();
  const std::vector<std::string> names(given.begin(), given.end());
  // The running fleet may have names that no cell lists, and admin/nodes.h checks a drain against those.
  absl::Status known = CheckPlaces(
      policy, names, request.has_drain() ? PossiblePlaces(policy, names) : KnownPlaces(policy, names));
  if (request.has_drain()) {
    Drain(names, Stated(policy), policy);
  } else {
    const NameSet ended(names.begin(), names.end());
    auto& drained = *policy.mutable_drained();
    drained.erase(std::remove_if(drained.begin(), drained.end(),
                                 [&](const auto& name) { return ended.contains(name); }),
                  drained.end());
  }
  return known;
}

absl::Status ApplyDrains(const wire::ChangeRequest& request, const Policy& old, Policy& policy,
                         google::protobuf::RepeatedPtrField<std::string>& kept) {
  if (request.rollback() && request.apply().exact()) return absl::OkStatus();
  const std::vector<std::string> stated(policy.drained().begin(), policy.drained().end());
  if (absl::Status known = CheckPlaces(old, stated, KnownPlaces(policy, stated));
      !known.ok() && !request.rollback())
    return known;
  const auto keep = [&](const std::vector<std::string>& names, const NameSet& drained) {
    for (const std::string& name : Drain(PossiblePlaces(policy, names), drained, policy)) {
      if (kept.size() < kMaxKept) kept.Add("the drain of " + name);
    }
  };
  if (!request.apply().exact()) keep({old.drained().begin(), old.drained().end()}, Stated(policy));
  const NameSet before = Stated(old);
  const NameSet after = Stated(policy);
  std::vector<std::string> hosts;
  for (const Policy::Cell& cell : old.cells()) {
    if (before.contains(cell.name()) && after.contains(cell.name()))
      std::ranges::move(HostsOf(cell), std::back_inserter(hosts));
  }
  keep(hosts, DrainedNames(policy));
  return absl::OkStatus();
}

bool ListsOpenHost(const Policy& policy) {
  const NameSet drained = Stated(policy);
  const auto is_open = [&](const std::string& name) { return !drained.contains(name); };
  return policy.cells().empty() || std::ranges::any_of(policy.cells(), [&](const Policy::Cell& cell) {
           return is_open(cell.name()) && is_open(cell.region()) &&
                  std::ranges::any_of(HostsOf(cell), is_open);
         });
}

}  // namespace tariff
