// A joined call: a job's baseline and the rest of its first stage, in one batch.
//
// The meters grant it as optional work, and baselines do not interrupt it. Its lane time is divided between
// the two parts by their items. If it fails before the baseline's end, the baseline runs again alone.
#include <algorithm>

#include "tariff/host/job.h"

namespace tariff {

// A copy runs its baseline alone, since its further items may be what holds up another host.
bool Job::MayJoin() const {
  return !is_copy_ && casualties_ == 0 && !leg_ && !costs_.probes() && !ready_->optimistic && ready_->untried;
}

Batch Job::TakeJoined() {
  const int items = JoinedItems();
  joined_ = true;
  return Hand(catalog().depths()[target_], {0, {0, items}, true},
              ready_->item_cost * static_cast<float>(items), due_);
}

Duration Job::PastBaseline(const BatchResult& result) const {
  const int scored = std::min(result.scored, ranking_->Length().value_or(result.scored));
  const int past = scored - catalog().depths()[kBaseline].stages.front().items;
  return past > 0 ? result.took * past / scored : Duration{};
}

}  // namespace tariff
