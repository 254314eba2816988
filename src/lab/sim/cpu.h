#pragma once

#include <optional>
#include <tuple>
#include <vector>

#include "lab/sim/tcp.h"

namespace tariff::lab::sim {

struct CoreState {
  double slowness = 1;  // all work takes this many times as long as usual
  bool was_idle = false;
};

// Cores that processes share, much as under Linux's fair scheduler: the process that has had the least of its
// share goes next, and keeps its core until it sleeps or its slice ends. There is one queue for all cores.
class Cpu {
 public:
  class Process {
   public:
    struct Burst {
      Instant end;
      bool more = false;  // it would go on
    };

    virtual ~Process() = default;
    // Runs for a moment from `now`.
    virtual Burst Run(Instant now, CoreState core) = 0;

   protected:
    explicit Process(double weight) : weight_(weight) {}

   private:
    friend class Cpu;
    double weight_;
    double virtual_time_ = 0;
  };

  explicit Cpu(double cores) : usual_(cores) { Limit(std::nullopt); }

  // Each process's node does this once. They all stand in one rack.
  void Join(Port& port) { port_ = &port; }
  // For a process that neither runs nor waits for a core.
  void Wake(Process& process, Instant now);
  // Hands out the cores that are free. A kDispatch packet asks for it.
  void Dispatch(Instant now);
  // Leaves only so many cores, or gives all back. A fraction makes them slower.
  void Limit(std::optional<double> cores);

 private:
  struct Core {
    Instant free_at{};
    Process* holder = nullptr;
    Instant slice_end{};
  };
  // By virtual time, and then in order of arrival.
  using Waiting = std::tuple<double, uint64_t, Process*>;

  void Enqueue(Process& process);
  void Run(Core& core, Instant now);

  double usual_;
  double slowness_ = 1;
  std::vector<Core> cores_;
  std::vector<Waiting> queue_;  // a heap
  uint64_t arrivals_ = 0;
  // The time that a process of weight 1 would have had, had it always been runnable.
  double virtual_time_ = 0;
  double runnable_weight_ = 0;
  Instant dispatch_at_ = kEndOfTime;
  Port* port_ = nullptr;
};

}  // namespace tariff::lab::sim
