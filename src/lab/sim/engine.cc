#include "lab/sim/engine.h"

#include <algorithm>

namespace tariff::lab::sim {

Engine::Engine(uint64_t seed, const Noise& noise, int threads)
    : seeds_(seed),
      noise_(noise),
      paths_(noise.in_rack, noise.between_racks),
      scheduler_(threads, noise.between_racks, [this](Delivery&& delivery) {
        const Credential& sender = machine(delivery.from).spec().credential;
        Machine& receiver = machine(delivery.to);
        const auto handle = [&] { receiver.Handle(std::move(delivery), sender); };
        receiver.meter() != nullptr ? receiver.meter()->Time(handle) : handle();
      }) {}

MachineId Engine::Add(MachineSpec spec) {
  const auto node = static_cast<MachineId>(machines_.size());
  paths_.Place(node, spec.site, spec.rack, spec.address);
  scheduler_.Place(spec.rack);
  const uint64_t seed = spec.seed ? *spec.seed : seeds_.Next();
  machines_.push_back(
      std::make_unique<Machine>(Port(node, scheduler_, paths_, seed), std::move(spec), noise_));
  return node;
}

void Engine::At(Instant instant, std::function<void()> action) {
  actions_.emplace(std::max(instant, now_), std::move(action));
}

void Engine::RunUntil(Instant end) {
  const auto advance = [this](Instant to) {
    if (to <= now_) return;
    scheduler_.RunUntil(to);
    now_ = to;
  };
  while (!actions_.empty() && actions_.begin()->first <= end) {
    const auto action = actions_.extract(actions_.begin());
    advance(action.key());
    action.mapped()();
  }
  advance(end);
}

}  // namespace tariff::lab::sim
