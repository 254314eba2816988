#include "tariff/control/showings.h"

#include <algorithm>

#include "absl/strings/str_cat.h"
#include "tariff/policy/lineage.h"

namespace tariff {

void Showings::Note(const std::string& name, wire::Beat::FolderFault fault, bool caught_up) {
  Shown shown = caught_up ? Shown::kCaughtUp : Shown::kFolder;
  if (fault != wire::Beat::NO_FAULT) shown = fault == wire::Beat::EMPTY ? Shown::kEmpty : Shown::kDamaged;
  Shown& best = by_name_.try_emplace(name, shown).first->second;
  best = std::max(best, shown);
}

bool Showings::ShowEveryVote(const Members& members, const Snapshot& version) const {
  const auto count = [&](Shown kind) {
    return static_cast<size_t>(std::ranges::count_if(
        by_name_, [&](const auto& one) { return one.second == kind && members.Has(one.first); }));
  };
  // Every majority has one of those that have caught up.
  if (count(Shown::kCaughtUp) + members.Majority() > members.size()) return true;
  if (count(Shown::kDamaged) > 0) return false;
  // Folders are empty by rights as a fleet begins. Earlier releases name no store, and some kept no folder.
  const bool none_has_a_folder = count(Shown::kFolder) + count(Shown::kCaughtUp) == 0;
  if (version.version() == Version{1} && (none_has_a_folder || count(Shown::kCaughtUp) > 0)) return true;
  return count(Shown::kEmpty) == 0 || (none_has_a_folder && version.state().store_members().empty());
}

std::string CommandToKeep(const wire::State& version) {
  return absl::StrCat("`tariff policy restore ", version.version(), " --history ",
                      HistoryName(TipOf(version)), "`");
}

}  // namespace tariff
