#include "tariff/control/former_store.h"

#include <algorithm>
#include <vector>

namespace tariff {
namespace {

constexpr Duration kAskAgain = std::chrono::seconds(1);

}  // namespace

bool FormerStore::Leave(Time now, const wire::State& last, Version next) {
  const std::vector<std::string> present = store_.members();
  std::vector<std::string> former(last.store_members().begin(), last.store_members().end());
  std::erase_if(former, [&](const std::string& member) {
    return member.empty() || std::ranges::count(present, member) > 0;
  });
  const VersionId id{Version{last.version()}, last.mark()};
  // Members that are not a majority cannot go on as a store.
  if (2 * std::ssize(former) <= last.store_members_size() || left_ == id) return true;
  if (now < ask_at_) return false;
  ask_at_ = kNever;
  store_.MarkFormer(former, last.fleet(), next, [this, id](Time at, const absl::Status& marked) {
    ask_at_ = at + kAskAgain;
    trouble_ = std::string(marked.message());
    if (marked.ok()) left_ = id;
  });
  return false;
}

}  // namespace tariff
