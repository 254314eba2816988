#include "tariff/net/errands.h"

#include <pthread.h>

#include <chrono>
#include <condition_variable>
#include <csignal>
#include <deque>
#include <mutex>
#include <system_error>
#include <thread>
#include <utility>

namespace tariff {
namespace {

// One may be stuck, as behind a log that nobody reads.
constexpr size_t kReserved = 2;
constexpr std::chrono::seconds kLinger(1);

class Runners {
 public:
  void Reserve() {
    const std::lock_guard lock(mutex_);
    for (size_t count = threads_; count < kReserved; ++count) TryToGrow();
  }

  void Run(std::function<void()> errand) {
    std::unique_lock lock(mutex_);
    if (waiting_.size() >= idle_) TryToGrow();
    if (threads_ == 0) {
      lock.unlock();
      return errand();
    }
    waiting_.push_back(std::move(errand));
    came_.notify_one();
  }

 private:
  void TryToGrow() try {
    std::thread([this] { Serve(); }).detach();
    ++threads_;
    ++idle_;
  } catch (const std::system_error&) {
    // The next errand tries again.
  }

  void Serve() {
    // A library must not change its program's handlers, and by default SIGPIPE and SIGXFSZ would end it.
    sigset_t all;
    sigfillset(&all);
    pthread_sigmask(SIG_BLOCK, &all, nullptr);
    std::unique_lock lock(mutex_);
    const auto has_errand = [this] { return !waiting_.empty(); };
    while (came_.wait_for(lock, kLinger, has_errand) || threads_ <= kReserved) {
      came_.wait(lock, has_errand);
      std::function<void()> errand = std::move(waiting_.front());
      waiting_.pop_front();
      --idle_;
      lock.unlock();
      std::exchange(errand, nullptr)();
      lock.lock();
      ++idle_;
    }
    --idle_;
    --threads_;
  }

  std::mutex mutex_;
  std::condition_variable came_;
  std::deque<std::function<void()>> waiting_;
  size_t threads_ = 0;
  // Those of them that are in no errand.
  size_t idle_ = 0;
};

// Never destroyed, since errands may outlast main(). A forked child has none of its threads.
Runners& TheRunners() {
  static Runners* runners = [] {
    pthread_atfork(nullptr, nullptr, [] { runners = new Runners; });
    return new Runners;
  }();
  return *runners;
}

}  // namespace

void ReserveErrandThreads() { TheRunners().Reserve(); }

void RunErrand(std::function<void()> errand) { TheRunners().Run(std::move(errand)); }

}  // namespace tariff
