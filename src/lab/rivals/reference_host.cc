#include "lab/rivals/reference_host.h"

#include <algorithm>
#include <utility>

namespace tariff::lab::rivals {
namespace {

// Where calls are free, short ones let lanes share a stage, and baselines pass.
constexpr Duration kLongestFreeCall = std::chrono::milliseconds(2);

}  // namespace

double Job::LeftUs() const {
  if (cancelled) return 0;
  double left = -given * item_us[scorer()];
  for (int next = stage; next < end_stage; ++next)
    left += depth->stages[next].items * item_us[depth->stages[next].scorer];
  return left;
}

ReferenceHost::ReferenceHost(HostId id, const fennel::Hardware& hardware, Grant grant)
    : id_(id),
      hardware_(hardware),
      grant_(std::move(grant)),
      lanes_(std::make_unique<fennel::EmulatedLanes>(hardware)),
      states_(hardware.lanes) {}

Duration ReferenceHost::Backlog(Duration due_by) const {
  double work_us = 0;
  for (const auto& job : jobs_) work_us += job->due <= due_by ? job->LeftUs() : 0;
  return FromMillis(work_us / 1e3 / (hardware_.lanes * allowance_));
}

bool ReferenceHost::StartCall(Duration now, int lane) {
  std::vector<std::shared_ptr<Job>> ready;
  std::ranges::copy_if(jobs_, std::back_inserter(ready),
                       [](const auto& job) { return job->ranking && job->given < job->StepEnd(); });
  if (ready.empty()) return false;
  std::ranges::stable_sort(ready, {},
                           [](const auto& job) { return std::pair(!job->InBaseline(), job->due); });
  const auto model = [](const Job& job) {
    return std::pair(job.ranking->subject().product.salt, job.scorer());
  };
  double room_us = Micros(lanes_->interruptible() ? kLongestFreeCall : ready.front()->longest_call);
  int room_items = hardware_.batch_items > 0 ? hardware_.batch_items : INT32_MAX;
  Call call{.start = Time(now), .limit = kWindow};
  for (const auto& job : ready) {
    if (model(*job) != model(*ready.front())) continue;
    const double item_us = job->item_us[job->scorer()];
    const int items = std::min({job->StepEnd() - job->given, room_items,
                                std::max(1, static_cast<int>(std::min(room_us / item_us, 1e6)))});
    call.batches.push_back({job->ranking, job->stage, job->given, job->given + items, {}, job->scorer()});
    states_[lane].jobs.push_back(job);
    job->given += items;
    room_us -= items * item_us;
    room_items -= items;
    if (hardware_.batch_items == 0 || room_items == 0 || room_us < item_us) break;
  }
  lanes_->Run(Time(now), lane, std::move(call));
  return true;
}

void ReferenceHost::Charge(const fennel::EmulatedLanes::Finished& call, Duration until) {
  Lane& lane = states_[call.lane];
  Duration took{};
  for (size_t batch = 0; batch < call.result.size(); ++batch) {
    const Duration start = call.result[batch].started.time_since_epoch();
    if (start >= until) break;
    const Job& job = *lane.jobs[batch];
    const Duration duration = std::min(call.result[batch].took, until - start);
    grant_({id_, job.request_id, start, duration, !job.InBaseline()});
    took += duration;
  }
  lane.rests_until = until + FromMillis(Millis(took) * (1 / allowance_ - 1));
}

void ReferenceHost::Credit(Job& job, int items) {
  const int end = job.StepEnd();
  job.scored += items;
  if (job.scored < end || job.cancelled) return;
  const std::vector<Stage>& stages = job.depth->stages;
  const int model = job.stage > 0 ? stages[1].scorer : 0;
  const bool stage_done = end == stages[job.stage].items;
  const bool last = stage_done && job.stage + 1 == job.end_stage;
  job.on_depth(fennel::FindDepth(job.stage == 0 ? end : stages[0].items, model, job.stage == 2).value(),
               last);
  job.cancelled |= last;
  if (last || !stage_done) return;
  job.given = job.scored = 0;
  job.ranking->Open(*job.depth, ++job.stage);
}

Duration ReferenceHost::Advance(Duration now) {
  while (const auto call = lanes_->TakeFinished(Time(now))) {
    Charge(*call, now);
    const auto jobs = std::exchange(states_[call->lane].jobs, {});
    for (size_t batch = 0; batch < jobs.size(); ++batch) Credit(*jobs[batch], call->result[batch].scored);
  }
  std::erase_if(jobs_, [](const auto& job) { return job->cancelled; });
  Duration next = Duration::max();
  bool has_work = true;
  for (int lane = 0; lane < hardware_.lanes && has_work; ++lane) {
    if (!states_[lane].jobs.empty()) continue;
    if (states_[lane].rests_until > now) {
      next = std::min(next, states_[lane].rests_until);
    } else {
      has_work = StartCall(now, lane);
    }
  }
  const Time finish = lanes_->NextFinish();
  return finish == kNever ? next : std::min(next, finish.time_since_epoch());
}

std::list<std::shared_ptr<Job>> ReferenceHost::Stop(Duration now) {
  while (lanes_->NextFinish() != kNever) {
    const fennel::EmulatedLanes::Finished call = lanes_->TakeFinished(lanes_->NextFinish()).value();
    Charge(call, now);
    states_[call.lane].jobs.clear();
  }
  lanes_ = std::make_unique<fennel::EmulatedLanes>(hardware_);
  return std::exchange(jobs_, {});
}

}  // namespace tariff::lab::rivals
