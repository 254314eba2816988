#include "fennel/user_cache.h"

namespace fennel {

using tariff::Time;

bool UserCache::Holds(Time now, const Key& key) const {
  const auto found = until_.find(key);
  return found != until_.end() && now <= found->second;
}

bool UserCache::Remembers(Time now, const Subject& subject, ScorerId scorer) const {
  const std::lock_guard lock(mutex_);
  return Holds(now, KeyOf(subject, scorer));
}

double UserCache::Begin(Time now, const Subject& subject, ScorerId scorer, Stage& stage) {
  if (!Caches(scorer)) return 1;
  const std::lock_guard lock(mutex_);
  if (stage.calls++ == 0) stage.warm = Holds(now, KeyOf(subject, scorer));
  return stage.warm ? rule_.value().warm : 1;
}

void UserCache::End(Time now, const Subject& subject, ScorerId scorer, int scored, Stage& stage) {
  if (!Caches(scorer)) return;
  const std::lock_guard lock(mutex_);
  if (scored == 0) --stage.calls;
  stage.scored += scored;
  if (scored == 0 || stage.scored < kStageItems[scorer]) return;
  for (; !expiries_.empty() && expiries_.front().first < now; expiries_.pop_front()) {
    if (const Key& old = expiries_.front().second; !Holds(now, old)) until_.erase(old);
  }
  const auto& [until, key] = expiries_.emplace_back(now + rule_.value().keep, KeyOf(subject, scorer));
  until_[key] = until;
}

}  // namespace fennel
