#include "lab/sim/machine.h"

#include <algorithm>
#include <cmath>

namespace tariff::lab::sim {
namespace {

constexpr double kLongestUptimeSeconds = 1e7;

Duration Scale(Duration duration, double factor) {
  return Duration(static_cast<int64_t>(static_cast<double>(duration.count()) * factor));
}

}  // namespace

Machine::Machine(Port port, MachineSpec spec, const Noise& noise)
    : Process(spec.weight),
      port_(port),
      tcp_(port_, noise.jitter, spec.meter.get(), spec.credential.kind),
      noise_(noise),
      spec_(std::move(spec)) {
  if (spec_.cpu != nullptr) spec_.cpu->Join(port_);
  if (!spec_.noisy) return;
  clock_base_ += FromSeconds(kLongestUptimeSeconds * random().Uniform());
  drift_ = spec_.drift + noise_.drift * (2 * random().Uniform() - 1);
  PlanStall();
}

Time Machine::ToLocal(Instant instant) const { return clock_base_ + instant + Scale(instant, drift_); }

Instant Machine::ToTrue(Time time) const {
  const Duration passed = time - clock_base_;
  return passed - Scale(passed, drift_ / (1 + drift_));
}

void Machine::After(Duration delay, Task task) {
  PacketPtr packet = MakePacket(Packet::Kind::kTask, LinkId{life_});
  packet->task = std::move(task);
  port_.Emit(now() + delay, id(), std::move(packet));
}

void Machine::Post(MachineId to, Duration delay, Task task) {
  PacketPtr packet = MakePacket(Packet::Kind::kTask);
  packet->task = std::move(task);
  port_.Emit(now() + std::max(delay, noise_.between_racks), to, std::move(packet));
}

void Machine::Call(Instant now, Task task) {
  port_.Advance(now);
  After(Duration::zero(), std::move(task));
}

void Machine::Start(Instant now) {
  if (alive_) return;
  port_.Advance(now);
  alive_ = true;
  ++life_;
  if (!spec_.boot) return;
  role_ = spec_.boot(*this);
  role_->Start(ToLocal(now));
  if (spec_.cpu != nullptr) {
    loop_ = std::make_unique<EventLoop>(
        *role_, port_, tcp_, waiting_, [this] { return ToLocal(port_.now()); }, spec_.costs, chores_);
  }
  Arm();
}

void Machine::Kill(Instant now) {
  if (!alive_) return;
  port_.Advance(now);
  alive_ = false;
  ++life_;
  pauses_ = 0;
  tcp_.CloseAll();
  loop_ = nullptr;
  role_ = nullptr;
  waiting_.clear();
  behind_ = false;
  alarm_at_ = alarm_for_ = kEndOfTime;
}

void Machine::Pause() {
  if (!alive_) return;
  ++pauses_;
  behind_ = true;
}

void Machine::Resume(Instant now) {
  if (pauses_ == 0 || --pauses_ > 0) return;
  port_.Advance(now);
  SetAlarm(now);
}

void Machine::Handle(Delivery&& delivery, const Credential& sender) {
  port_.Advance(delivery.at);
  if (!delivery.packet) {
    if (delivery.at != alarm_at_) return;
    alarm_at_ = alarm_for_ = kEndOfTime;
    if (!Frozen()) Proceed();
    return;
  }
  const Packet& packet = *delivery.packet;
  if (packet.kind == Packet::Kind::kDispatch) return spec_.cpu->Dispatch(now());
  if (packet.kind == Packet::Kind::kTask) {
    if (!alive_ || (packet.link != LinkId{} && packet.link != LinkId{life_})) return;
  } else if (!tcp_.Accept(delivery.from, packet, role_ != nullptr)) {
    return;
  }
  Input input{std::move(delivery.packet), &sender};
  if (Frozen() || behind_) return waiting_.push_back(std::move(input));
  if (loop_) {
    waiting_.push_back(std::move(input));
    // Input that waits already has seen to the next turn.
    if (waiting_.size() == 1) Proceed();
    return;
  }
  Deliver(std::move(input));
  Arm();
}

Cpu::Process::Burst Machine::Run(Instant now, CoreState core) {
  // A process runs this far ahead of the others at most, and sees no input meanwhile.
  constexpr Duration kBurst{250};
  port_.Advance(now);
  runnable_ = loop_ && !Frozen() && loop_->Run(now + kBurst, core);
  port_.SetRunnable(runnable_);
  Arm();
  return {port_.now(), runnable_};
}

void Machine::Deliver(Input input) {
  if (input.packet->kind == Packet::Kind::kTask) return input.packet->task(ToLocal(now()));
  tcp_.Deliver(ToLocal(now()), std::move(*input.packet), *input.sender, *role_);
}

bool Machine::Frozen() {
  if (paused()) return true;
  while (now() >= stall_until_) PlanStall();
  Instant until = now() < stall_from_ ? now() : stall_until_;
  for (Stalls& stalls : stalls_) {
    while (now() >= stalls.until()) stalls.Next();
    if (now() >= stalls.from()) until = std::max(until, stalls.until());
  }
  if (until == now()) return false;
  behind_ = true;
  if (alarm_at_ != until) SetAlarm(until);
  return true;
}

void Machine::Proceed() {
  const Time local = ToLocal(now());
  behind_ = false;
  if (loop_) {
    if (runnable_) return;
    runnable_ = loop_->NextTurn() <= now() || (loop_->busy_until() <= now() && loop_->NextWake() <= local);
    port_.SetRunnable(runnable_);
    return runnable_ ? spec_.cpu->Wake(*this, now()) : Arm();
  }
  for (Input& input : std::exchange(waiting_, {})) Deliver(std::move(input));
  if (role_ != nullptr && role_->NextWake() <= local) role_->OnWake(local);
  Arm();
}

void Machine::PlanStall() {
  if (noise_.stalls_per_second <= 0) return;
  const Instant after = stall_until_ == kEndOfTime ? Instant::zero() : stall_until_;
  stall_from_ = after + FromSeconds(-std::log(1 - random().Uniform()) / noise_.stalls_per_second);
  stall_until_ = stall_from_ + Scale(noise_.longest_stall, std::pow(0.05, random().Uniform()));
}

void Machine::Arm() {
  if (role_ == nullptr || behind_ || runnable_) return;
  const Time wake = loop_ ? loop_->NextWake() : role_->NextWake();
  Instant due = wake == kNever ? kEndOfTime : wake <= ToLocal(now()) ? now() : ToTrue(wake);
  if (loop_) due = std::clamp(due, loop_->busy_until(), loop_->NextTurn());
  // An alarm that has become too early stays: Proceed sets the next one.
  if (due >= alarm_for_) return;
  SetAlarm(due + Duration(2) + Scale(noise_.alarm_lateness, 0.5 + 0.5 * random().Uniform()));
  alarm_for_ = due;
}

void Machine::SetAlarm(Instant at) {
  alarm_at_ = at;
  port_.Emit(at, id(), nullptr);
}

}  // namespace tariff::lab::sim
