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
  // Folders are empty by rights as a fleet begins, and beside a version of a release that kept none.
  const bool has_begun =
      version.version() > Version{1} || (count(Shown::kFolder) > 0 && count(Shown::kCaughtUp) == 0);
  const bool had_folders = has_begun && !version.state().coordinators().empty();
  return count(Shown::kDamaged) == 0 && (count(Shown::kEmpty) == 0 || !had_folders);
}

std::string CommandToKeep(const wire::State& version) {
  return absl::StrCat("`tariff policy restore ", version.version(), " --history ",
                      HistoryName(TipOf(version)), "`");
}

}  // namespace tariff
