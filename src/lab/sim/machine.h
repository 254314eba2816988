#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "lab/sim/cpu.h"
#include "lab/sim/event_loop.h"
#include "lab/stalls.h"

namespace tariff::lab::sim {

// How far simulated machines fall short of perfect ones.
struct Noise {
  // One way, and at least kLeastDelay. Threads gain more, the longer the second is.
  Duration in_rack = kLeastDelay;
  Duration between_racks = kLeastDelay;
  // Each packet takes its path's delay, and up to this much more.
  Duration jitter{100};
  // Each alarm is late by half to all of this.
  Duration alarm_lateness{100};
  // The scheduler keeps a process off the processor this often, for a twentieth to all of the longest.
  double stalls_per_second = 0.05;
  Duration longest_stall = std::chrono::milliseconds(20);
  // Each clock runs fast or slow by up to this share.
  double drift = 50e-6;
};

class Machine;

struct MachineSpec {
  int site = 0;
  int rack = 0;
  std::string address{};  // empty if it listens on nothing
  Credential credential{};
  // False for those that measure: they never stall, and their clocks tell the true time.
  bool noisy = true;
  double drift = 0;  // of its clock, on top of the noise's
  // The cores that its process shares. Without any, all its work takes no time, and nothing is batched.
  Cpu* cpu = nullptr;
  double weight = 1;  // its claim on them
  ByChore costs = kRouterCosts;
  std::shared_ptr<ControlMeter> meter{};
  // In place of the engine's next, so that adding this machine changes no other's.
  std::optional<uint64_t> seed{};
  // Makes the process, at each start. If empty, the machine only runs tasks.
  std::function<std::shared_ptr<Role>(Machine&)> boot{};
};

// One node: a clock, a network stack and a process that can be killed or paused.
class Machine final : private Cpu::Process {
 public:
  using Task = std::function<void(Time now)>;

  Machine(Port port, MachineSpec spec, const Noise& noise);

  // For the process.

  Network& network() { return tcp_; }
  Random& random() { return port_.random(); }
  const Paths& paths() const { return port_.paths(); }
  Instant now() const { return port_.now(); }
  Time ToLocal(Instant instant) const;
  Instant ToTrue(Time time) const;
  // Runs `task` in this process, unless it dies first.
  void After(Duration delay, Task task);
  // Runs `task` in whatever process another machine then has. No path is looked at.
  void Post(MachineId to, Duration delay, Task task);

  // For other machines too: these change only between the scheduler's runs.

  MachineId id() const { return port_.id(); }
  const MachineSpec& spec() const { return spec_; }
  bool alive() const { return alive_; }
  bool paused() const { return pauses_ > 0; }
  // Rises with each start and each kill.
  uint32_t life() const { return life_; }
  // Null while it is dead.
  Role* role() const { return role_.get(); }
  // What its processes have done so far, if it has cores.
  const ByChore& chores() const { return chores_; }
  ControlMeter* meter() const { return spec_.meter.get(); }
  size_t links() const { return tcp_.links(); }

  // For the engine.

  void Handle(Delivery&& delivery, const Credential& sender);
  void Start(Instant now);
  void Kill(Instant now);
  // Pauses nest.
  void Pause();
  void Resume(Instant now);
  // Unlike a pause, these are no business of the store's model.
  void Add(const Stalls& stalls) { stalls_.push_back(stalls); }
  void Tap(std::function<void(const wire::Message&)> tap) { tcp_.Tap(std::move(tap)); }
  // Runs `task` in the process as soon as it can run.
  void Call(Instant now, Task task);

 private:
  Burst Run(Instant now, CoreState core) override;
  void Deliver(Input input);
  bool Frozen();
  void Proceed();
  void PlanStall();
  void Arm();
  void SetAlarm(Instant at);

  Port port_;
  Tcp tcp_;
  std::shared_ptr<Role> role_;
  bool alive_ = false;
  int pauses_ = 0;
  uint32_t life_ = 0;
  Instant alarm_at_ = kEndOfTime;
  Instant alarm_for_ = kEndOfTime;  // what the role asked for
  Instant stall_from_ = kEndOfTime;
  Instant stall_until_ = kEndOfTime;
  std::vector<Stalls> stalls_;
  bool behind_ = false;    // it has stood still, and not yet read `waiting_`
  bool runnable_ = false;  // it has a core, or waits for one
  std::vector<Input> waiting_;
  std::unique_ptr<EventLoop> loop_;  // while it has cores and a role
  ByChore chores_{};
  Time clock_base_{};
  double drift_ = 0;
  Noise noise_;
  MachineSpec spec_;
};

}  // namespace tariff::lab::sim
