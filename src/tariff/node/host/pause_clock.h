#pragma once

#include <atomic>
#include <mutex>
#include <thread>

#include "tariff/disk/descriptor.h"
#include "tariff/economy/units.h"

namespace tariff {

// Adds up the time in which the whole process stood still. A thread that does nothing else tells, by missing
// its own timer. A SIGCONT handler would miss frozen containers and virtual machines. The timer runs only
// while someone watches, so short calls never wake that thread. Where they are many, setting it for each
// would cost more, and it runs on until the thread finds nobody watching.
class PauseClock {
 public:
  // For any thread.
  class Watching {
   public:
    explicit Watching(PauseClock& clock);
    ~Watching();
    Watching(const Watching&) = delete;
    Watching& operator=(const Watching&) = delete;

    // Since it was made. It is up to 10 ms too much for each pause, and misses those under 20 ms.
    Duration Paused() const { return clock_.Read() - before_; }

   private:
    PauseClock& clock_;
    Duration before_{};
  };

  // Throws std::system_error if the process is out of file descriptors or threads.
  PauseClock();
  ~PauseClock();

 private:
  Duration Read();
  // These two are called under `mutex_`.
  Duration Note(Time now);
  void StopIfUnwatched();
  // With 0, it stops.
  void SetTimer(Duration period) const;

  Descriptor timer_;
  std::mutex mutex_;
  // Under `mutex_`. The timer runs at least while there are watchers.
  int watchers_ = 0;
  bool ticking_ = false;
  // The watches that have begun since that time, which is at most a tick before the last.
  int watches_ = 0;
  Time counted_from_;
  Time seen_at_;
  Duration paused_{};
  std::atomic<bool> closed_ = false;
  std::thread thread_;
};

}  // namespace tariff
