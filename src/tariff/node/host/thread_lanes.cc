#include "tariff/node/host/thread_lanes.h"

#include <algorithm>
#include <atomic>
#include <condition_variable>
#include <mutex>
#include <optional>
#include <thread>

namespace tariff {
namespace {

constexpr auto kExitWait = std::chrono::milliseconds(500);

absl::Status ScoreCatching(Ranking& ranking, int stage, int begin, int end) {
  try {
    return ranking.Score(stage, begin, end);
  } catch (const std::exception& exception) {
    return absl::InternalError(exception.what());
  }
}

// How many more items to score in one call; 0 if the next would pass the limit.
int NextChunk(const Batch& batch, int scored, Duration used, Duration chunk) {
  const double item_us =
      std::max(scored == 0 ? Micros(batch.expected_item_time) : Micros(used) / scored, 0.01);
  const double fit = Micros(batch.limit - used) / item_us;
  if (scored > 0 && fit < 1) return 0;
  // A part of what fits, and at most a few times what has been timed, so that a wrong pace shows in time.
  const double items = std::min({Micros(chunk) / item_us, fit / 4, scored == 0 ? 16.0 : 8.0 * scored});
  return std::min(std::max(static_cast<int>(std::max(items, 0.0)), 1), batch.end - batch.begin - scored);
}

}  // namespace

// Shared by a lane's thread and the loop, since either may outlive the other.
class ThreadLanes::Worker : public std::enable_shared_from_this<Worker> {
 public:
  Worker(ThreadLanes& owner, int lane, Duration chunk, std::shared_ptr<Ranker> ranker,
         std::shared_ptr<PauseClock> pauses)
      : owner_(owner),
        visit_(owner.loop_.Visitor()),
        lane_(lane),
        chunk_(chunk),
        ranker_(std::move(ranker)),
        pauses_(std::move(pauses)) {}

  void Launch() {
    thread_ = std::thread([self = shared_from_this()] { self->Serve(); });
  }

  void Give(Batch batch) {
    {
      const std::lock_guard lock(mutex_);
      interrupted_ = false;
      batch_ = std::move(batch);
    }
    changed_.notify_one();
  }

  void Interrupt() { interrupted_ = true; }

  void Close(std::chrono::steady_clock::time_point deadline) {
    std::unique_lock lock(mutex_);
    closed_ = true;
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
  std::optional<Batch> Await() {
    std::unique_lock lock(mutex_);
    changed_.wait(lock, [&] { return closed_ || batch_; });
    if (!closed_) return std::exchange(batch_, std::nullopt);
    exited_ = true;
    changed_.notify_all();
    return std::nullopt;
  }

  void Serve() {
    while (std::optional<Batch> batch = Await()) {
      BatchResult result;
      const absl::Status status = Score(*batch, result);
      if (closed_) continue;
      // The batch goes along, so that its ranking is destroyed in a turn of the loop.
      visit_([self = shared_from_this(), done = *std::move(batch), result, status] {
        if (!self->closed_) self->owner_.Finished(self->owner_.loop_.Tick(), self->lane_, result, status);
      });
    }
  }

  absl::Status Score(const Batch& batch, BatchResult& result) {
    const LaneStopwatch watch(*pauses_);
    result.started = watch.started();
    absl::Status status;
    while (const int items = NextChunk(batch, result.scored, Now() - result.started, chunk_)) {
      const int begin = batch.begin + result.scored;
      status = ScoreCatching(*batch.ranking, batch.stage, begin, begin + items);
      if (!status.ok()) break;
      result.scored += items;
      if (interrupted_) break;
    }
    result.took = watch.Read(batch.limit);
    return status;
  }

  ThreadLanes& owner_;  // not touched once closed
  const std::function<void(Loop::Task)> visit_;
  const int lane_;
  const Duration chunk_;
  const std::shared_ptr<Ranker> ranker_;
  const std::shared_ptr<PauseClock> pauses_;
  std::thread thread_;
  std::atomic<bool> interrupted_ = false;
  std::mutex mutex_;
  std::condition_variable changed_;
  std::optional<Batch> batch_;
  std::atomic<bool> closed_ = false;  // written only while the loop does not run
  bool exited_ = false;
};

ThreadLanes::ThreadLanes(Loop& loop, int count, Duration chunk, const std::shared_ptr<Ranker>& ranker)
    : RealLanes(count), loop_(loop) {
  const auto pauses = std::make_shared<PauseClock>();
  for (int lane = 0; lane < count; ++lane) {
    workers_.push_back(std::make_shared<Worker>(*this, lane, chunk, ranker, pauses));
    workers_.back()->Launch();
  }
}

ThreadLanes::~ThreadLanes() {
  for (const auto& worker : workers_) worker->Interrupt();
  const auto deadline = std::chrono::steady_clock::now() + kExitWait;
  for (const auto& worker : workers_) worker->Close(deadline);
}

void ThreadLanes::Run(Time /*now*/, int lane, Batch batch) { workers_[lane]->Give(std::move(batch)); }

void ThreadLanes::Interrupt(Time /*now*/, int lane) { workers_[lane]->Interrupt(); }

}  // namespace tariff
