#include "tariff/mesh/subset.h"

#include <algorithm>
#include <utility>

#include "tariff/mesh/silence.h"

namespace tariff {

bool Subset::Update(Time now, const std::vector<std::string>& order, size_t size, Duration deadline,
                    Works works, size_t extra) {
  const Members before = std::exchange(members_, {});
  const std::span regulars = std::span(order).first(std::min(size, order.size()));
  size_t lost = 0;
  for (const std::string& name : regulars) {
    const auto known = before.find(name);
    const Time seen_at = known == before.end() || works(name) ? now : known->second.seen_at;
    const bool is_lost = now - seen_at > kDeadAfter;
    members_[name] = {is_lost ? Place::kLost : Place::kRegular, seen_at};
    lost += is_lost ? 1 : 0;
  }
  AddSpares(now, std::span(order).subspan(regulars.size()), lost + extra, before, works);

  const bool was_replaced = replaced_;
  replaced_ = std::ranges::any_of(members_, [&](const auto& member) { return works(member.first); });
  for (const auto& [name, member] : before) {
    const bool of_use = (member.place != Place::kLeaving || !was_replaced) && works(name);
    const Time seen_at = of_use ? now : member.seen_at;
    if (now - seen_at <= deadline) members_.try_emplace(name, Member{Place::kLeaving, seen_at});
  }
  const auto same = [](const auto& a, const auto& b) {
    return a.first == b.first && a.second.place == b.second.place;
  };
  return replaced_ != was_replaced || !std::ranges::equal(members_, before, same);
}

// A spare stays while it works. The search for one goes round all the candidates before it tries any again.
void Subset::AddSpares(Time now, std::span<const std::string> candidates, size_t needed,
                       const Members& before, Works works) {
  if (needed == 0) next_spare_ = 0;
  for (const auto& [name, member] : before) {
    if (needed == 0 || member.place != Place::kSpare || std::ranges::count(candidates, name) == 0) continue;
    const Time seen_at = works(name) ? now : member.seen_at;
    if (now - seen_at > kDeadAfter) continue;
    members_[name] = {Place::kSpare, seen_at};
    --needed;
  }
  for (size_t tries = 0; needed > 0 && tries < candidates.size(); ++tries) {
    if (members_.try_emplace(candidates[next_spare_++ % candidates.size()], Member{Place::kSpare, now})
            .second)
      --needed;
  }
}

}  // namespace tariff
