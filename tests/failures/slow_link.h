#pragma once

#include <algorithm>
#include <vector>

#include "failures/trial.h"
#include "tariff/economy/random.h"

namespace tariff::lab {

// What is wrong with the link between one machine and all others.
struct SlowLink {
  // Each packet that leaves, or else that enters, waits this long, and up to `jitter` more.
  bool outward = true;
  Duration delay{};
  Duration jitter{};
  // Each direction is a queue that takes this long for a message.
  Duration per_message{};
};

inline sim::Paths::DelayRule RuleFor(const SlowLink& link, std::vector<NodeId> machine) {
  return [link, machine = std::move(machine), random = Random(1), free_at = std::array<sim::Instant, 2>{}](
             sim::MachineId from, sim::MachineId to, sim::Instant now, const sim::Packet&) mutable {
    const bool leaves = std::ranges::count(machine, from) > 0;
    if (leaves == (std::ranges::count(machine, to) > 0)) return Duration{};
    sim::Instant& through = free_at[leaves ? 1 : 0];
    through = std::max(through, now) + link.per_message;
    return through - now +
           (leaves == link.outward ? link.delay + FromMillis(Millis(link.jitter) * random.Uniform()) : 0ms);
  };
}

}  // namespace tariff::lab
