#include "tariff/budget/roll.h"

#include "tariff/budget/terms.h"

namespace tariff::budget {

void WriteRolls(const wire::CapId& cap, const Rolls& rolls, wire::Rolls& message) {
  for (const auto& [region, roll] : rolls) {
    wire::Roll& written = *message.add_rolls();
    *written.mutable_cap() = cap;
    written.set_region(region);
    written.set_share(roll.share);
    written.set_per_lane(roll.per_lane);
    written.set_spread(roll.spread);
    if (!roll.hosts) continue;
    written.set_complete(true);
    for (const auto& [host, lanes] : *roll.hosts) {
      written.add_hosts(host);
      written.add_lanes(lanes);
    }
  }
}

Rolls ReadRolls(const wire::CapId& cap, const wire::Rolls& message) {
  Rolls rolls;
  for (const wire::Roll& read : message.rolls()) {
    if (read.cap().fleet() != cap.fleet() || read.cap().since() != cap.since() ||
        read.hosts_size() != read.lanes_size() ||
        !(read.share() >= 0 && read.per_lane() >= 0 && read.spread() >= 0))
      continue;
    Roll& roll = rolls[read.region()] = {Within(read.share(), 1), Within(read.per_lane(), 1),
                                         Within(read.spread(), 1)};
    for (int i = 0; i < read.hosts_size(); ++i) roll.hosts->emplace(read.hosts(i), read.lanes(i));
    if (!read.complete()) roll.hosts.reset();
  }
  return rolls;
}

}  // namespace tariff::budget
