#include "tariff/node/host/thread_lanes.h"

#include <algorithm>
#include <atomic>
#include <condition_variable>
#include <future>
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

bool SameItems(const Slice& slice, const Batch& batch) {
  return slice.ranking == batch.ranking.get() && slice.begin == batch.begin && slice.end == batch.end;
}

}  // namespace

// Shared by a lane's thread and the loop, since either may outlive the other.
class ThreadLanes::Worker : public std::enable_shared_from_this<Worker> {
 public:
  Worker(ThreadLanes& owner, int lane, Duration chunk, std::shared_ptr<Ranker> ranker,
         std::shared_ptr<PauseClock> pauses)
      : owner_(owner),
        lane_(lane),
        chunk_(chunk),
        costly_(owner.costly_),
        ranker_(std::move(ranker)),
        pauses_(std::move(pauses)) {}

  void Launch() {
    thread_ = std::thread([self = shared_from_this()] { self->Serve(); });
  }

  absl::Status AwaitWarm() { return warm_.get_future().get(); }

  void Give(Call call) {
    {
      const std::lock_guard lock(mutex_);
      interrupted_ = false;
      call_ = std::move(call);
    }
    changed_.notify_one();
  }

  Time in_ranker_since() const { return in_ranker_since_; }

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

 private:
  // Nothing once it is closed.
  std::optional<Call> Await() {
    std::unique_lock lock(mutex_);
    changed_.wait(lock, [&] { return closed_ || call_; });
    if (call_ && call_->start > Now()) {
      changed_.wait_until(lock, call_->start, [&] { return closed_ || interrupted_; });
    }
    if (!closed_) return std::exchange(call_, std::nullopt);
    exited_ = true;
    changed_.notify_all();
    return std::nullopt;
  }

  void Serve() {
    warm_.set_value(Contain([&] { ranker_->WarmUp(); }));
    while (std::optional<Call> call = Await()) {
      in_ranker_since_ = Now();
      const CallOutcome outcome = Score(*call);
      in_ranker_since_ = kNever;
      // The host holds the rankings too, so none is destroyed beside its other calls.
      call.reset();
      const std::lock_guard lock(reporting_);
      if (!closed_) owner_.Finished(lane_, outcome);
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
    outcome.ended = Now();
    for (const Slice& slice : outcome.slices) {
      const Duration waited = std::max(std::min(slice.waited, outcome.took - Duration(1)), Duration::zero());
      outcome.started += waited;
      outcome.took -= waited;
    }
    if (std::ranges::all_of(outcome.slices, &Slice::deferred)) outcome.took = {};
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
      const int left = batch.end - slice.end;
      const int items = batch.whole ? left : static_cast<int>(std::clamp<double>(wanted, 1, left));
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
  std::promise<absl::Status> warm_;
  std::thread thread_;
  absl::flat_hash_map<ScorerKey, double> timed_item_us_;  // 0 until the lane has run that scorer
  std::atomic<bool> interrupted_ = false;
  std::atomic<Time> in_ranker_since_ = kNever;
  // Held while it uses `owner_`. It comes before the other.
  std::mutex reporting_;
  std::mutex mutex_;
  std::condition_variable changed_;
  std::optional<Call> call_;
  bool closed_ = false;  // written under both locks
  bool exited_ = false;
};

ThreadLanes::ThreadLanes(int count, Duration chunk, const std::shared_ptr<Ranker>& ranker)
    : RealLanes(count),
      batch_items_(std::max(ranker->BatchItems(), 0)),
      costly_(batch_items_ > 0 || ranker->CallsAreCostly()) {
  const auto pauses = std::make_shared<PauseClock>();
  try {
    for (int lane = 0; lane < count; ++lane) {
      const auto worker = std::make_shared<Worker>(*this, lane, chunk, ranker, pauses);
      worker->Launch();
      workers_.push_back(worker);
    }
  } catch (const std::system_error&) {
    Close();
    throw;
  }
}

ThreadLanes::~ThreadLanes() { Close(); }

void ThreadLanes::Close() {
  for (const auto& worker : workers_) worker->Interrupt();
  const auto deadline = std::chrono::steady_clock::now() + kExitWait;
  for (const auto& worker : workers_) worker->Close(deadline);
}

absl::Status ThreadLanes::AwaitWarm() {
  absl::Status first;
  for (const auto& worker : workers_) first.Update(worker->AwaitWarm());
  return first;
}

Time ThreadLanes::InRankerSince() const {
  Time since = kNever;
  for (const auto& worker : workers_) since = std::min(since, worker->in_ranker_since());
  return since;
}

void ThreadLanes::Run(Time /*now*/, int lane, Call call) { workers_[lane]->Give(std::move(call)); }

void ThreadLanes::Interrupt(Time /*now*/, int lane) { workers_[lane]->Interrupt(); }

}  // namespace tariff
