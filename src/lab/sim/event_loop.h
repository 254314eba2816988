#pragma once

#include <coroutine>
#include <functional>
#include <vector>

#include "lab/sim/costs.h"
#include "lab/sim/cpu.h"

namespace tariff::lab::sim {

// A packet that waits for the process.
struct Input {
  PacketPtr packet;
  const Credential* sender;
};

// The turns of one process, as net/loop.h takes them: input, then timers, then one write to each link, then
// handshakes, and then a nap if it is busy. Each step moves the port's clock on by what it costs.
class EventLoop {
 public:
  // The references outlive it. It takes its input from `inbox`, and adds to the counts in `chores`.
  EventLoop(Role& role, Port& port, Tcp& tcp, std::vector<Input>& inbox, std::function<Time()> clock,
            const ByChore& costs, ByChore& chores);
  EventLoop(const EventLoop&) = delete;
  EventLoop& operator=(const EventLoop&) = delete;
  ~EventLoop() { steps_.handle.destroy(); }

  // Runs until the port's clock reaches `limit`, or it goes to sleep. True if it would go on.
  bool Run(Instant limit, CoreState core);
  // Its clock has come this far.
  Instant busy_until() const { return busy_until_; }
  // When it next wants a core, timers aside.
  Instant NextTurn() const;
  // When its role's timer fires.
  Time NextWake() const { return std::min(tcp_.turns().Postpone(role_.NextWake()), role_.NextExactWake()); }

 private:
  // A coroutine that yields between any two steps, because its core may then go to another process.
  struct Steps {
    struct promise_type;
    std::coroutine_handle<promise_type> handle;
  };
  struct Pause {};

  Steps TakeTurns();
  void Look();
  void Read(Input& input);
  bool Write();
  void Nap();
  void Spend(Chore chore, double count = 1);
  bool TimerIsDue() const { return role_.NextWake() <= clock_(); }

  Role& role_;
  Port& port_;
  Tcp& tcp_;
  std::vector<Input>& inbox_;
  std::function<Time()> clock_;
  const ByChore& costs_;
  ByChore& chores_;
  std::vector<Input> seen_;  // at the latest look
  std::vector<Input> handshakes_;
  uint32_t looks_ = 0;
  int reads_ = 0;  // since the last writes
  bool asleep_ = true;
  Instant busy_until_{};
  Instant nap_until_{};
  double slowness_ = 1;
  double owed_us_ = 0;
  Steps steps_;
};

// NOLINTBEGIN(readability-identifier-naming, readability-convert-member-functions-to-static)
struct EventLoop::Steps::promise_type {
  Steps get_return_object() { return {std::coroutine_handle<promise_type>::from_promise(*this)}; }
  std::suspend_always initial_suspend() { return {}; }
  std::suspend_always final_suspend() noexcept { return {}; }
  std::suspend_always yield_value(Pause /*unused*/) { return {}; }
  void return_void() {}
  void unhandled_exception() { throw; }
};
// NOLINTEND(readability-identifier-naming, readability-convert-member-functions-to-static)

}  // namespace tariff::lab::sim
