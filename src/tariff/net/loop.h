#pragma once

#include <sys/epoll.h>

#include <array>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "tariff/disk/descriptor.h"
#include "tariff/mesh/role.h"
#include "tariff/net/busy_history.h"
#include "tariff/net/turns.h"

namespace tariff {

// The monotonic clock. Any thread may read it.
inline Time Now() { return std::chrono::floor<Duration>(std::chrono::steady_clock::now()); }
inline timespec ToTimespec(Duration time) {
  return {time.count() / 1'000'000, time.count() % 1'000'000 * 1000};
}

class CoreTime;
class Mailbox;
class SideThread;
class Timer;
class Watch;

// When a descriptor is served. All prompt ones that are ready are served in every turn, before timers. Those
// of each later rank take turns, for about as long as all before them took, so none can starve another rank.
enum class Rank {
  kPrompt,
  // A caller that takes little time, and one that has just used up its quantum.
  kLight,
  kHeavy,
  // Connections that are being made or torn down.
  kSlow,
};

// One thread's events, on epoll. Each turn delivers the prompt input that is waiting, wakes roles and timers
// that are due, writes all that they sent, and then gives some time to each other rank. However much input
// there is, a turn takes some tens of milliseconds of processor time at most, plus one read for each prompt
// descriptor. It outlives everything that is made on it.
class Loop {
 public:
  using Task = std::function<void()>;

  // Throws std::system_error if the process is out of file descriptors.
  Loop();
  ~Loop();

  // Returns after Stop().
  void Run();
  // These two are for any thread. All else is for the loop's thread, or for before and after Run().
  void Stop();
  void Post(Task task);
  // Posts like Post, and may be kept by a thread that outlives the loop.
  std::function<void(Task)> Poster() const;

  // Wakes `role` whenever its NextWake() has come, until Release(). It does not call Start().
  void Drive(Role& role);
  void Release(Role& role);
  // Runs `task` at the end of this turn.
  void Defer(Task task) { deferred_.push_back(std::move(task)); }

  // Runs `work` on another thread, and `then` on this one afterwards. It is for the slow rank's long jobs,
  // and that rank waits while many are unfinished.
  void RunAside(Task work, Task then);

  // Lets roles end the requests that are due, if the loop has been busy for long. A descriptor's callback
  // calls it between the parts of a long job, outside any role. It may run deferred tasks.
  void KeepDeadlines();
  // How long a descriptor's callback may go on reading. If it leaves input, it calls Hurry().
  Duration quantum() const { return quantum_; }
  // The next turn follows at once, however the loop batches.
  void Hurry() { hurried_ = true; }
  // What has been written leaves after the input in hand, and not at the end of the turn.
  void FlushEarly() { flush_at_ = kLongAgo; }

  // From now on it sleeps only briefly. It cannot tell a stall from sleep, so this bounds how much longer
  // than Watch::ready_since() input may have waited.
  void SleepLightly() { sleeps_lightly_ = true; }

  // For a role whose timers do its work, and whose peers may be silent for a second. Input then keeps timers
  // and output waiting for about a millisecond, where a router reads all of its input before it judges a
  // peer.
  void FavourTimers() { favours_timers_ = true; }

  // A busy loop keeps input waiting, for the least of its roles' BatchPeriod() at most. A quiet loop, and
  // every timer, is not delayed. This replaces the roles' period.
  void Batch(Duration period) { batch_ = period; }
  Turns& turns() { return turns_; }
  // As Network::CoreWait.
  Duration BusyWithin(Time now, Duration span);

  // Reads the clock for an event that is about to be delivered. Roles get their times only from here or
  // from a callback's argument, so that those never fall.
  Time Tick() { return now_ = Now(); }
  // The latest time that a role may have been given.
  Time now() const { return now_; }

 private:
  friend class Watch;
  friend class Timer;
  using Timers = std::multimap<Time, Timer*>;
  // Each later rank has an epoll inside the first. It names ready descriptors in rotation.
  struct Queue {
    std::unique_ptr<Watch> epoll;
    bool ready = false;
    // Whatever was ready before this has been served.
    Time clear_at = Now();
  };

  void Nap();
  Duration LookTime() const;
  Time DeliverInput(Time until);
  Time NoteClear(Time looked_at);
  void LookAgain(Time looked_at);
  void Serve(Rank rank);
  Queue& QueueOf(Rank rank) { return queues_[static_cast<size_t>(rank)]; }
  int EpollOf(Rank rank);
  void Expire();
  // Both say whether any request was ended.
  bool ExpireAt(Time now);
  bool EndLongOverdue(Time now);
  void WakeDue();
  void RunDeferred();
  Time NextWake() const;

  const Descriptor epoll_;
  std::vector<epoll_event> events_;
  std::span<epoll_event> undelivered_;
  std::array<Queue, static_cast<size_t>(Rank::kSlow) + 1> queues_;
  std::shared_ptr<Mailbox> mailbox_;
  std::unique_ptr<Watch> doorbell_;
  std::unique_ptr<SideThread> side_thread_;
  int aside_ = 0;
  std::vector<Role*> roles_;
  Timers timers_;
  std::vector<Task> deferred_;
  std::vector<Task> running_;
  std::optional<Duration> batch_;
  Turns turns_;
  // Of the thread that is in Run().
  std::unique_ptr<CoreTime> core_time_;
  BusyHistory busy_;
  Time now_ = Now();
  Time busy_since_ = now_;
  Time expire_at_ = kNever;
  Time flush_at_ = kNever;
  Duration quantum_{};
  bool hurried_ = false;
  bool sleeps_lightly_ = false;
  bool favours_timers_ = false;
  bool stopped_ = false;
};

// Owns a non-blocking file descriptor, and calls back for as long as it is ready.
class Watch {
 public:
  // `on_ready` gets epoll's flags. It may destroy the watch.
  Watch(Loop& loop, Descriptor descriptor, std::function<void(uint32_t events)> on_ready);
  Watch(const Watch&) = delete;
  Watch& operator=(const Watch&) = delete;
  ~Watch();

  int number() const { return descriptor_.get(); }
  // EPOLLIN at first.
  void Await(uint32_t events);
  // kPrompt at first.
  void SetRank(Rank rank);
  Rank rank() const { return rank_; }
  // In its callback, and below kPrompt: it was not ready before this, unless its last callback left it so.
  Time ready_since() const { return loop_.QueueOf(rank_).clear_at; }

 private:
  friend class Loop;

  void Deliver(uint32_t events) const;

  Loop& loop_;
  const Descriptor descriptor_;
  Rank rank_ = Rank::kPrompt;
  Time served_at_ = kLongAgo;
  uint32_t awaited_ = EPOLLIN;
  std::function<void(uint32_t)> on_ready_;
};

// Calls back once for each Set(), unless it is set again, cancelled or destroyed first.
class Timer {
 public:
  Timer(Loop& loop, std::function<void(Time now)> on_due) : loop_(loop), on_due_(std::move(on_due)) {}
  Timer(const Timer&) = delete;
  Timer& operator=(const Timer&) = delete;
  ~Timer() { Cancel(); }

  // With `slack` it may come that much later, so as to share a wake-up.
  void Set(Time at, Duration slack = {});
  void Cancel();

 private:
  friend class Loop;

  Loop& loop_;
  std::function<void(Time)> on_due_;
  std::optional<Loop::Timers::iterator> entry_;
  Time earliest_;
};

}  // namespace tariff
