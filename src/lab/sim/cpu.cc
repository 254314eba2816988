#include "lab/sim/cpu.h"

#include <algorithm>
#include <cmath>
#include <functional>

namespace tariff::lab::sim {
namespace {

// Linux's, on eight cores or more.
constexpr Duration kSlice{2800};

}  // namespace

void Cpu::Wake(Process& process, Instant now) {
  // Sleep earns no credit, and a debt is at most a slice.
  process.virtual_time_ =
      std::clamp(process.virtual_time_, virtual_time_, virtual_time_ + Seconds(kSlice) / process.weight_);
  runnable_weight_ += process.weight_;
  Enqueue(process);
  Dispatch(now);
}

void Cpu::Enqueue(Process& process) {
  queue_.emplace_back(process.virtual_time_, arrivals_++, &process);
  std::ranges::push_heap(queue_, std::greater());
}

void Cpu::Dispatch(Instant now) {
  if (dispatch_at_ <= now) dispatch_at_ = kEndOfTime;
  for (Core& core : cores_) {
    while (core.free_at <= now && (core.holder != nullptr || !queue_.empty())) Run(core, now);
  }
  Instant next = dispatch_at_;
  for (const Core& core : cores_) {
    if (core.holder != nullptr || !queue_.empty()) next = std::min(next, core.free_at);
  }
  if (next == dispatch_at_) return;
  dispatch_at_ = next;
  port_->Emit(next, port_->id(), MakePacket(Packet::Kind::kDispatch));
}

void Cpu::Run(Core& core, Instant now) {
  if (core.holder != nullptr && now >= core.slice_end) Enqueue(*std::exchange(core.holder, nullptr));
  if (core.holder == nullptr) {
    std::ranges::pop_heap(queue_, std::greater());
    core.holder = std::get<Process*>(queue_.back());
    core.slice_end = now + kSlice;
    queue_.pop_back();
  }
  Process& process = *core.holder;
  const auto [end, more] = process.Run(now, {slowness_, core.free_at < now});
  core.free_at = end;
  process.virtual_time_ += Seconds(end - now) / process.weight_;
  virtual_time_ += Seconds(end - now) / runnable_weight_;
  if (more) return;
  core.holder = nullptr;
  runnable_weight_ -= process.weight_;
}

void Cpu::Limit(std::optional<double> cores) {
  const double left = std::min(usual_, cores.value_or(usual_));
  const auto count = static_cast<size_t>(std::ceil(left));
  slowness_ = static_cast<double>(count) / left;
  // A process that loses its core waits for another. Its burst must end first, as its clock has moved on.
  for (; cores_.size() > count; cores_.pop_back()) {
    if (cores_.back().holder != nullptr) Enqueue(*cores_.back().holder);
    for (Core& core : cores_) core.free_at = std::max(core.free_at, cores_.back().free_at);
  }
  cores_.resize(count, {.free_at = cores_.empty() ? Instant{} : cores_.front().free_at});
}

}  // namespace tariff::lab::sim
