#include "tariff/models/onnx/watchdog.h"

#include <algorithm>
#include <condition_variable>
#include <mutex>
#include <thread>
#include <utility>

#include "tariff/net/loop.h"

namespace tariff::models {
namespace {

constexpr Duration kLongestSleep = std::chrono::seconds(10);

// The one thread of all watchdogs. It sleeps on through entries that go in time, so most runs do not wake it.
class Timers {
 public:
  // Never destroyed, since a lane that hangs may outlive main().
  static Timers& Get() {
    static auto* const timers = new Timers;
    return *timers;
  }

  Watchdog::Entries::iterator Add(Time when, std::function<void()> stop) {
    const std::lock_guard lock(mutex_);
    if (when < wake_at_) {
      wake_at_ = when;
      sooner_.notify_one();
    }
    return entries_.emplace(when, std::move(stop));
  }

  void Remove(Watchdog::Entries::iterator entry) {
    const std::lock_guard lock(mutex_);
    entries_.erase(entry);
  }

 private:
  Timers() { std::thread(&Timers::Run, this).detach(); }

  [[noreturn]] void Run() {
    std::unique_lock lock(mutex_);
    for (;;) {
      const Time now = Now();
      if (wake_at_ <= now) wake_at_ = now + kLongestSleep;
      for (auto& [when, stop] : entries_) {
        if (when > now) {
          wake_at_ = std::min(wake_at_, when);
        } else if (stop) {
          std::exchange(stop, nullptr)();
        }
      }
      sooner_.wait_for(lock, wake_at_ - now);
    }
  }

  std::mutex mutex_;
  std::condition_variable sooner_;
  // These two are under `mutex_`.
  Watchdog::Entries entries_;
  Time wake_at_ = kLongAgo;
};

}  // namespace

Watchdog::Watchdog(Time when, std::function<void()> stop)
    : entry_(Timers::Get().Add(when, std::move(stop))) {}

Watchdog::~Watchdog() { Timers::Get().Remove(entry_); }

}  // namespace tariff::models
