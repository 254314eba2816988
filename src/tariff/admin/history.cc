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
                   NameChange(entry->change()), " and ", NameChange(*next), "; give one of those"));
}

absl::StatusOr<Entry> FindEntryBefore(const HistoryReader& read, const wire::State& current,
                                      const Entry& later) {
  if (later.change().version() <= 1) return absl::NotFoundError("the first policy has no change to undo");
  absl::StatusOr<Entry> earlier = AtOrBelow(read, later.change().version() - 1);
  if (!earlier.ok() && !absl::IsNotFound(earlier.status())) return earlier;
  if (earlier.ok() && FollowsDirectly(*earlier, later, current.change())) return earlier;
  return absl::NotFoundError(absl::StrCat("the history lacks what came just before ",
                                          NameChange(later.change()),
                                          "; give a version from `tariff policy history`"));
}

std::string NameChange(const wire::Change& change) {
  return absl::StrCat("version ", change.version(), " (", change.summary(), ")");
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
