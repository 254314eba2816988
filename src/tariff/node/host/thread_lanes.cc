#include "tariff/node/host/thread_lanes.h"

#include <pthread.h>

#include <algorithm>
#include <atomic>
#include <condition_variable>
#include <mutex>
#include <optional>
#include <thread>

#include "absl/container/flat_hash_map.h"
#include "tariff/host/contain.h"
#include "tariff/net/loop.h"

namespace tariff {
namespace {

constexpr auto kExitWait = std::chrono::milliseconds(500);
constexpr int kUntimedItems = 16;
constexpr double kLeastItemUs = 0.001;
// If a ranker hangs as a whole, new threads would only pile up.
constexpr size_t kMostStuckForEachLane = 16;
// A thread stands still if it runs for less than this part of the time.
constexpr int kStillPart = 100;

bool SameItems(const Slice& slice, const Batch& batch) {
  return slice.ranking == batch.ranking.get() && slice.begin == batch.begin && slice.end == batch.end;
}

}  // namespace

// Shared by a lane's thread and the loop, since either may outlive the other.
class ThreadLanes::Worker : public std::enable_shared_from_this<Worker> {
 public:
  Worker(ThreadLanes& owner, int lane)
      : owner_(owner),
        lane_(lane),
        chunk_(owner.chunk_),
        costly_(owner.costly_),
        ranker_(owner.ranker_),
        pauses_(owner.pauses_) {}

  void Launch() {
    thread_ = std::thread([self = shared_from_this()] { self->Serve(); });
  }

  void Give(Call call) {
    {
      const std::lock_guard lock(mutex_);
      interrupted_ = false;
      call_ = std::move(call);
    }
    changed_.notify_one();
  }

  void Interrupt() {
    {
      const std::lock_guard lock(mutex_);
      interrupted_ = true;
    }
    changed_.notify_one();
  }

  void Close(std::chrono::steady_clock::time_point deadline) {
    std::unique_lock reporting(reporting_);
    std::unique_lock lock(mutex_);
    closed_ = true;
    reporting.unlock();
    changed_.notify_all();
    const bool exited = changed_.wait_until(lock, deadline, [&] { return exited_; });
    lock.unlock();
    if (exited) {
      thread_.join();
    } else {
      thread_.detach();
    }
  }

  // If its call has stood still since the last time that this was asked, and is older than `patience`: fails
  // that, and closes.
  std::optional<CallOutcome> GiveUp(Time now, Duration patience) {
    const std::scoped_lock lock(reporting_, mutex_);
    if (!running_) return std::nullopt;
    const Duration ran = CpuTime();
    const auto [seen_at, seen_ran] = std::exchange(seen_, {now, ran});
    if (seen_at < began_ || now - began_ < patience || (ran - seen_ran) * kStillPart >= now - seen_at)
      return std::nullopt;
    closed_ = interrupted_ = true;
    CallOutcome outcome(*running_);
    outcome.Fail(absl::DeadlineExceededError("a call does not return, so its lane gets a new thread"));
    outcome.lost = true;
    outcome.started = began_;
    outcome.took = std::min(running_->limit, now - began_);
    return outcome;
  }

  // After GiveUp: whether the call has returned. Its rankings are then let go.
  bool Reap() {
    if (const std::lock_guard lock(mutex_); !exited_) return false;
    thread_.join();
    running_.reset();
    return true;
  }

 private:
  Duration CpuTime() {
    clockid_t clock{};
    timespec time{};
    if (pthread_getcpuclockid(thread_.native_handle(), &clock) == 0) clock_gettime(clock, &time);
    return std::chrono::seconds(time.tv_sec) +
           std::chrono::round<Duration>(std::chrono::nanoseconds(time.tv_nsec));
  }

  // The call to run, or null once it is closed.
  const Call* Await() {
    std::unique_lock lock(mutex_);
    changed_.wait(lock, [&] { return closed_ || call_; });
    if (call_ && call_->start > Now()) {
      changed_.wait_until(lock, call_->start, [&] { return closed_ || interrupted_; });
    }
    if (!closed_ && call_) {
      began_ = Now();
      return &running_.emplace(*std::exchange(call_, std::nullopt));
    }
    exited_ = true;
    changed_.notify_all();
    return nullptr;
  }

  void Serve() {
    while (const Call* call = Await()) {
      const CallOutcome outcome = Score(*call);
      const std::lock_guard lock(reporting_);
      if (closed_) continue;
      // The host holds the rankings too, so none is destroyed beside its other calls.
      running_.reset();
      owner_.Finished(lane_, outcome);
    }
  }

  CallOutcome Score(const Call& call) {
    CallOutcome outcome(call);
    if (interrupted_) {
      outcome.slices.front().end = outcome.slices.front().begin;
      outcome.started = Now();
      return outcome;
    }
    const LaneStopwatch watch(*pauses_);
    outcome.started = watch.started();
    outcome.ends_at_failure = !costly_;
    const absl::Status called = Contain([&] {
      costly_ ? ranker_->ScoreTogether(outcome.slices)
              : ScoreInChunks(call, outcome.started, outcome.slices.front());
    });
    if (!called.ok()) outcome.Fail(called);
    if (costly_ && !std::ranges::equal(outcome.slices, call.batches, SameItems)) {
      outcome.slices = CallOutcome(call).slices;
      outcome.Fail(absl::InternalError("ScoreTogether must leave its slices' items and order as they are"));
    }
    outcome.took = watch.Read(call.limit);
    return outcome;
  }

  void ScoreInChunks(const Call& call, Time started, Slice& slice) {
    const Batch& batch = call.batches.front();
    double& timed_us = timed_item_us_[call.scorer];
    // Estimates may be far off, so the first chunk goes by this lane's last call too, or is only a few items.
    double item_us = std::max({Micros(batch.expected) / batch.size(), timed_us, kLeastItemUs});
    double trusted = timed_us > 0 ? batch.size() : kUntimedItems;
    slice.end = slice.begin;
    for (Duration used{}; slice.end < batch.end && (slice.end == slice.begin || !interrupted_);) {
      const double fit = Micros(call.limit - used) / item_us;
      if (fit < 1 && slice.end > slice.begin) return;
      const double wanted = std::min({Micros(chunk_) / item_us, fit / 4, trusted});
      const int items = static_cast<int>(std::clamp<double>(wanted, 1, batch.end - slice.end));
      slice.status = slice.ranking->Score(slice.stage, slice.end, slice.end + items);
      if (!slice.status.ok()) return;
      slice.end += items;
      used = Now() - started;
      timed_us = item_us = std::max(Micros(used) / (slice.end - slice.begin), kLeastItemUs);
      trusted = 8.0 * (slice.end - slice.begin);
    }
  }

  ThreadLanes& owner_;  // not touched once closed
  const int lane_;
  const Duration chunk_;
  const bool costly_;
  const std::shared_ptr<Ranker> ranker_;
  const std::shared_ptr<PauseClock> pauses_;
  std::thread thread_;
  absl::flat_hash_map<ScorerKey, double> timed_item_us_;  // 0 until the lane has run that scorer
  std::atomic<bool> interrupted_ = false;
  // Held while it uses `owner_`. It comes before the other.
  std::mutex reporting_;
  std::mutex mutex_;
  std::condition_variable changed_;
  std::optional<Call> call_;
  std::optional<Call> running_;  // written under either lock
  Time began_;
  // When GiveUp last saw it running, and the processor time that it had used by then.
  std::pair<Time, Duration> seen_{kLongAgo, {}};
  bool closed_ = false;  // written under both locks
  bool exited_ = false;
};

ThreadLanes::ThreadLanes(int count, Duration chunk, const std::shared_ptr<Ranker>& ranker)
    : RealLanes(count),
      chunk_(chunk),
      ranker_(ranker),
      batch_items_(std::max(ranker->BatchItems(), 0)),
      costly_(batch_items_ > 0 || ranker->CallsAreCostly()) {
  for (int lane = 0; lane < count; ++lane) workers_.push_back(Launch(lane));
}

std::shared_ptr<ThreadLanes::Worker> ThreadLanes::Launch(int lane) {
  auto worker = std::make_shared<Worker>(*this, lane);
  worker->Launch();
  return worker;
}

ThreadLanes::~ThreadLanes() {
  for (const auto& worker : workers_) worker->Interrupt();
  const auto deadline = std::chrono::steady_clock::now() + kExitWait;
  for (const auto& worker : workers_) worker->Close(deadline);
  for (const auto& worker : stuck_) worker->Close({});
}

void ThreadLanes::Run(Time /*now*/, int lane, Call call) {
  const std::lock_guard lock(mutex_);
  // The host makes no other call of the ranker meanwhile, so rankings may be destroyed.
  std::erase_if(stuck_, [](const auto& worker) { return worker->Reap(); });
  workers_[lane]->Give(std::move(call));
}

void ThreadLanes::Interrupt(Time /*now*/, int lane) {
  const std::lock_guard lock(mutex_);
  workers_[lane]->Interrupt();
}

void ThreadLanes::FreeStuck(Time now, Duration patience) {
  for (int lane = 0; lane < count(); ++lane) {
    if (const std::lock_guard lock(mutex_); stuck_.size() >= kMostStuckForEachLane * count()) return;
    const std::optional<CallOutcome> outcome = workers_[lane]->GiveUp(now, patience);
    if (!outcome) continue;
    {
      const std::lock_guard lock(mutex_);
      stuck_.push_back(std::exchange(workers_[lane], Launch(lane)));
    }
    Finished(lane, *outcome);
  }
}

}  // namespace tariff
