#include "tariff/net/conversions.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <list>
#include <mutex>
#include <utility>

#include "tariff/net/errands.h"

namespace tariff {
namespace {

constexpr double kFirstMicrosAByte = 0.05;
constexpr double kWeightOfLatest = 0.1;
// One stall must not make the queue seem long.
constexpr double kMostSurprise = 4;

}  // namespace

class Conversions::Queue : public std::enable_shared_from_this<Queue> {
 public:
  struct Job {
    Kind kind;
    size_t bytes;
    Loop::Task work;
    // It expires with the ticket.
    std::weak_ptr<Loop::Task> then;
    bool begun = false;
  };
  using JobPtr = std::shared_ptr<Job>;

  class Place final : public Ticket {
   public:
    Place(std::shared_ptr<Queue> queue, Job job, Loop::Task then)
        : queue_(std::move(queue)),
          then_(std::make_shared<Loop::Task>(std::move(then))),
          job_(std::make_shared<Job>(std::move(job))) {
      job_->then = then_;
      queue_->Add(job_);
    }
    ~Place() override { queue_->Withdraw(job_); }

    bool begun() const override {
      const std::lock_guard lock(queue_->mutex_);
      return job_->begun;
    }

   private:
    const std::shared_ptr<Queue> queue_;
    const std::shared_ptr<Loop::Task> then_;
    const JobPtr job_;
  };

  Queue(Loop& loop, int threads) : post_(loop.Poster()), most_threads_(threads) {}

  Duration Wait() {
    const std::lock_guard lock(mutex_);
    if (threads_ < most_threads_) return {};
    return (lines_[0].TimeFor(lines_[0].bytes) + lines_[1].TimeFor(lines_[1].bytes)) / threads_;
  }
  Duration Forecast(Kind kind, size_t bytes) {
    const std::lock_guard lock(mutex_);
    return LineOf(kind).TimeFor(bytes);
  }

 private:
  struct Line {
    Duration TimeFor(size_t size) const {
      return Duration(std::llround(micros_a_byte * static_cast<double>(size)));
    }

    std::list<JobPtr> waiting;
    // Of those, and of the ones that have begun.
    size_t bytes = 0;
    double micros_a_byte = kFirstMicrosAByte;
  };

  Line& LineOf(Kind kind) { return lines_.at(static_cast<size_t>(kind)); }

  void Add(const JobPtr& job) {
    std::unique_lock lock(mutex_);
    LineOf(job->kind).waiting.push_back(job);
    LineOf(job->kind).bytes += job->bytes;
    if (threads_ == most_threads_) return;
    ++threads_;
    lock.unlock();
    RunErrand([self = shared_from_this()] { self->Serve(); });
  }

  void Withdraw(const JobPtr& job) {
    const std::lock_guard lock(mutex_);
    if (job->begun) return;
    LineOf(job->kind).waiting.remove(job);
    LineOf(job->kind).bytes -= job->bytes;
  }

  void Serve() {
    std::unique_lock lock(mutex_);
    while (!lines_[0].waiting.empty() || !lines_[1].waiting.empty()) {
      Line& line = lines_[0].waiting.empty() ? lines_[1] : lines_[0];
      const JobPtr job = std::move(line.waiting.front());
      line.waiting.pop_front();
      job->begun = true;
      lock.unlock();
      const Time began = Now();
      std::exchange(job->work, nullptr)();
      const double micros_a_byte =
          static_cast<double>((Now() - began).count() + 1) / static_cast<double>(job->bytes);
      lock.lock();
      line.bytes -= job->bytes;
      line.micros_a_byte = std::lerp(
          line.micros_a_byte, std::min(micros_a_byte, kMostSurprise * line.micros_a_byte), kWeightOfLatest);
      post_([wanted = job->then] {
        if (const auto then = wanted.lock()) (*then)();
      });
    }
    --threads_;
  }

  const std::function<void(Loop::Task)> post_;
  const int most_threads_;
  std::mutex mutex_;
  // By kind.
  std::array<Line, 2> lines_;
  // Those that are in Serve, or on their way there.
  int threads_ = 0;
};

Conversions::Conversions(Loop& loop, int threads) : queue_(std::make_shared<Queue>(loop, threads)) {}

Duration Conversions::Wait() const { return queue_->Wait(); }

Duration Conversions::Forecast(Kind kind, size_t bytes) const { return queue_->Forecast(kind, bytes); }

std::unique_ptr<Conversions::Ticket> Conversions::Add(Kind kind, size_t bytes, Loop::Task work,
                                                      Loop::Task then) {
  return std::make_unique<Queue::Place>(queue_, Queue::Job{kind, bytes, std::move(work), {}},
                                        std::move(then));
}

}  // namespace tariff
