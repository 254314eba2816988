#include "tariff/host/optional_jobs.h"

#include <algorithm>

#include "tariff/economy/floats.h"

namespace tariff {
namespace {

using simd::kInfinity;

// A job that is running out of time passes those whose steps are worth this many times less.
constexpr float kMuchBetter = 2;

// The first index from `index` on whose figure is below the bar, or else the size.
size_t FirstBelow(std::span<const float> figures, size_t index, float bar) {
  using simd::Load, simd::Min;
  for (; index + 4 * simd::kWidth <= figures.size(); index += 4 * simd::kWidth) {
    const float* const some = &figures[index];
    const simd::Floats least = Min(Min(Load(some), Load(some + simd::kWidth)),
                                   Min(Load(some + 2 * simd::kWidth), Load(some + 3 * simd::kWidth)));
    if (std::min({least[0], least[1], least[2], least[3]}) < bar) break;
  }
  while (index < figures.size() && !(figures[index] < bar)) ++index;
  return index;
}

}  // namespace

float OptionalJobs::ReachOf(const Entry& entry) const {
  return entry.may_run ? std::min(entry.left, entry.spare - terms_.reserve).amount : kInfinity;
}

float OptionalJobs::UrgencyOf(const Entry& entry) const {
  const bool urgent = entry.may_run && entry.standing && entry.standing->slack < terms_.least_slack;
  return urgent ? -entry.standing->least.amount : kInfinity;
}

// Most often it is the job that was chosen last, the one before the last that a solution changed, or a new
// one.
size_t OptionalJobs::PlaceOf(const Job& job) {
  const std::span<const Entry> all = entries();
  for (const size_t place : {last_place_, last_place_ - 1}) {
    if (place < all.size() && all[place].job == &job) return last_place_ = place;
  }
  if (all.empty() || all.back().rank < job.rank()) return all.size();
  return last_place_ = std::ranges::lower_bound(all, job.rank(), {}, &Entry::rank) - all.begin();
}

void OptionalJobs::Put(Job& job) {
  const size_t place = PlaceOf(job);
  const Entry entry{&job, job.rank(), job.Left(), job.spare(), job.standing(), job.MayRun()};
  if (place < entries_.size() && entries()[place].job == &job) {
    entries_.items()[place] = entry;
    reaches_.items()[place] = ReachOf(entry);
    urgencies_.items()[place] = UrgencyOf(entry);
    return;
  }
  entries_.Insert(place, entry);
  reaches_.Insert(place, ReachOf(entry));
  urgencies_.Insert(place, UrgencyOf(entry));
}

void OptionalJobs::Erase(const Job& job) {
  const size_t place = PlaceOf(job);
  entries_.Erase(place);
  reaches_.Erase(place);
  urgencies_.Erase(place);
}

Job* OptionalJobs::Next(Terms terms) {
  const std::span<const Entry> all = entries();
  const std::span<float> reaches = reaches_.items();
  const std::span<float> urgencies = urgencies_.items();
  if (std::exchange(terms_, terms) != terms) {
    std::ranges::transform(all, reaches.begin(), [&](const Entry& entry) { return ReachOf(entry); });
    std::ranges::transform(all, urgencies.begin(), [&](const Entry& entry) { return UrgencyOf(entry); });
  }
  size_t next = all.size();
  float reach = kInfinity;
  for (size_t index = 0; reach > 0 && (index = FirstBelow(reaches, index, reach)) < all.size(); ++index) {
    if (all[index].left.amount < reach) next = index;
    reach = reaches[index];
  }
  if (next == all.size()) return nullptr;
  for (size_t index = 0; all[next].standing; next = index++) {
    index = FirstBelow(urgencies, index, -(all[next].standing->best * kMuchBetter).amount);
    if (index == all.size()) break;
  }
  last_place_ = next;
  return all[next].job;
}

}  // namespace tariff
