#include "tariff/host/shared_runs.h"

#include "absl/hash/hash.h"
#include "absl/types/span.h"

namespace tariff {
namespace {

constexpr Duration kCopiesExpected = std::chrono::seconds(2);

// Of all that an answer depends on.
size_t Fingerprint(const wire::Work& work) {
  const v1::RankRequest& request = work.request();
  return absl::HashOf(request.user_id(), request.surface(), request.value(),
                      absl::MakeConstSpan(request.features()), request.payload(), request.explain(),
                      work.layout());
}

}  // namespace

void SharedRuns::Forget(Time now) {
  for (; !finished_.empty() && finished_.front().second <= now; finished_.pop_front())
    runs_.erase(finished_.front().first);
}

void SharedRuns::Open(Time now, const Job::Origin& origin, const wire::Work& work, bool copy, Time due) {
  Forget(now);
  if (copy) copy_at_ = now;
  // A healthy cell sends no copies and has another host for one, so it is spared the cost of the record.
  if (origin.request_id == 0 || (work.may_bounce() && now >= copy_at_ + kCopiesExpected)) return;
  runs_.try_emplace(origin.request_id, Run{origin, Fingerprint(work), copy, due});
}

const wire::Reply* SharedRuns::Join(Time now, const Job::Origin& origin, const wire::Work& work, bool copy) {
  Forget(now);
  const auto found = runs_.find(origin.request_id);
  if (found == runs_.end()) return nullptr;
  Run& run = found->second;
  if (!(copy || run.copy) || now >= run.due || run.fingerprint != Fingerprint(work)) return nullptr;
  if (!run.finished()) run.copies.push_back(origin);
  return &run.latest;
}

std::vector<Job::Origin> SharedRuns::OnReply(const Job::Origin& origin, const wire::Reply& reply) {
  const auto found = runs_.find(origin.request_id);
  if (found == runs_.end()) return {};
  Run& run = found->second;
  if (run.origin.link != origin.link || run.origin.id != origin.id || run.finished()) return {};
  std::vector<Job::Origin> copies = run.copies;
  run.latest = reply;
  if (run.finished()) finished_.emplace_back(origin.request_id, run.due);
  if (!reply.has_answer()) runs_.erase(found);
  return copies;
}

std::vector<std::pair<Job::Origin, bool>> SharedRuns::Abandon(LinkId link) {
  std::vector<std::pair<Job::Origin, bool>> orphans;
  absl::erase_if(runs_, [&](const auto& entry) {
    const Run& run = entry.second;
    if (run.origin.link != link || run.finished()) return false;
    for (const Job::Origin& copy : run.copies) orphans.emplace_back(copy, !run.latest.has_answer());
    return true;
  });
  return orphans;
}

}  // namespace tariff
