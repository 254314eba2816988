#include "tariff/admin/history.h"

#include <algorithm>
#include <optional>

#include "absl/strings/str_cat.h"
#include "tariff/admin/diff.h"
#include "tariff/admin/response.h"

namespace tariff {
namespace {

using Entry = wire::ChangeHistory::Entry;

constexpr uint32_t kPage = 16;

absl::StatusOr<Entry> AtOrBelow(const HistoryReader& read, uint64_t version) {
  wire::AdminRequest::History query;
  query.set_at_most(version);
  query.set_limit(1);
  query.set_with_policies(true);
  const absl::StatusOr<wire::ChangeHistory> history = version == 0 ? wire::ChangeHistory() : read(query);
  if (!history.ok()) return history.status();
  if (!history->entries().empty()) return history->entries(0);
  return absl::NotFoundError(absl::StrCat("the history holds no policy as old as version ", version));
}

// The oldest change after `version`, if there is one.
absl::StatusOr<std::optional<wire::Change>> NextAbove(const HistoryReader& read, uint64_t version) {
  std::optional<wire::Change> next;
  wire::AdminRequest::History query;
  query.set_limit(kPage);
  while (true) {
    const absl::StatusOr<wire::ChangeHistory> page = read(query);
    if (!page.ok()) return page.status();
    if (page->entries().empty()) return next;
    for (const Entry& entry : page->entries()) {
      if (entry.change().version() <= version) return next;
      next = entry.change();
    }
    query.set_at_most(page->entries().rbegin()->change().version() - 1);
  }
}

std::string Named(const wire::Change& change) {
  return absl::StrCat("version ", change.version(), " (", change.summary(), ")");
}

// `newest` lists the latest changes, also those that the history has lost.
bool FollowsDirectly(const Entry& earlier, const Entry& later, const wire::Change& newest) {
  if (later.change().previous_version() != 0)
    return later.change().previous_version() == earlier.change().version();
  const auto between = [&](uint64_t version) {
    return earlier.change().version() < version && version < later.change().version();
  };
  return std::ranges::none_of(newest.recent_versions(), between) &&
         Diff(earlier.policy(), later.policy()).empty();
}

// A cap began or ended by the clock, which no rollback can undo.
bool IsTimed(const wire::Change& change, const std::vector<wire::Difference>& differences) {
  return change.author() == kPlannerAuthor &&
         std::ranges::all_of(differences, [](const wire::Difference& difference) {
           return difference.path().starts_with("caps.");
         });
}

}  // namespace

absl::StatusOr<Entry> FindPolicyAt(const HistoryReader& read, Version version) {
  absl::StatusOr<Entry> entry = AtOrBelow(read, Number(version));
  if (!entry.ok() || Version{entry->change().version()} == version) return entry;
  const absl::StatusOr<std::optional<wire::Change>> found = NextAbove(read, Number(version));
  if (!found.ok()) return found.status();
  const std::optional<wire::Change>& next = *found;
  if (!next || next->previous_version() == entry->change().version()) return entry;
  return absl::NotFoundError(
      absl::StrCat("the policy of version ", Number(version), " is not known: the history has a gap between ",
                   Named(entry->change()), " and ", Named(*next), "; give one of those"));
}

absl::StatusOr<Entry> FindPolicyBefore(const HistoryReader& read, const wire::State& current) {
  Entry undone;
  *undone.mutable_change() = current.change();
  *undone.mutable_policy() = current.policy();
  // The planner's clock has passed this Unix time.
  int64_t ended = 0;
  // A command given twice, a file that a job applies every hour, or a restore must not hide the change
  // before.
  while (undone.change().version() > 1) {
    absl::StatusOr<Entry> earlier = AtOrBelow(read, undone.change().version() - 1);
    if (!earlier.ok() && !absl::IsNotFound(earlier.status())) return earlier.status();
    if (!earlier.ok() || !FollowsDirectly(*earlier, undone, current.change())) {
      return absl::NotFoundError(absl::StrCat("the history lacks what came just before ",
                                              Named(undone.change()),
                                              "; give a version from `tariff policy history`"));
    }
    const std::vector<wire::Difference> differences = Diff(earlier->policy(), undone.policy());
    auto& caps = *earlier->mutable_policy()->mutable_power_caps();
    if (!differences.empty() && !IsTimed(undone.change(), differences)) {
      const auto is_over = [&](const wire::Policy::PowerCap& cap) {
        return cap.end() != 0 && cap.end() <= ended;
      };
      caps.erase(std::remove_if(caps.begin(), caps.end(), is_over), caps.end());
      return earlier;
    }
    if (!differences.empty()) ended = std::max(ended, undone.change().unix_ms() / 1000);
    undone = *std::move(earlier);
  }
  return absl::NotFoundError("the first policy has no change to undo");
}

absl::StatusOr<wire::ChangeHistory> ProductHistory(const HistoryReader& read,
                                                   wire::AdminRequest::History query,
                                                   const std::string& product) {
  const int wanted = HistoryLimit(query);
  query.set_limit(UINT32_MAX);
  wire::ChangeHistory found;
  while (true) {
    const absl::StatusOr<wire::ChangeHistory> page = read(query);
    if (!page.ok()) return page.status();
    for (const Entry& entry : page->entries()) {
      if (std::ranges::count(entry.change().products(), product) > 0) *found.add_entries() = entry;
      if (found.entries_size() == wanted) return found;
    }
    if (page->entries().empty() || page->entries().rbegin()->change().version() <= 1) return found;
    query.set_at_most(page->entries().rbegin()->change().version() - 1);
  }
}

}  // namespace tariff
