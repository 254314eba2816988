#include "tariff/control/fleet_clock.h"

#include <algorithm>

namespace tariff {
namespace {

// One that is heard tells the others itself, several times in this span.
constexpr int64_t kSilentMs = 1000;

}  // namespace

void FleetClock::Hear(Time now, const wire::Control& control) {
  for (const wire::Control::Clock& clock : control.clocks()) {
    if (clock.coordinator() == name_ || clock.age_ms() < 0 || clock.age_ms() > clock.unix_ms()) continue;
    const Reading heard{clock.coordinator(), now - std::chrono::milliseconds(clock.age_ms()),
                        clock.unix_ms() - clock.age_ms()};
    const auto known = readings_.emplace(heard.coordinator, heard).first;
    // A reading loses its time in transit at each hop, so one that comes back must not replace itself.
    if (clock.age_ms() == 0 || known->second.AgeMs(now) > 2 * clock.age_ms()) known->second = heard;
  }
}

std::vector<const FleetClock::Reading*> FleetClock::Votes(size_t others) const {
  std::vector<const Reading*> votes;
  votes.reserve(readings_.size());
  for (const auto& [name, reading] : readings_) votes.push_back(&reading);
  std::ranges::stable_sort(votes, std::greater(), &Reading::at);
  votes.resize(std::min(votes.size(), others));
  return votes;
}

void FleetClock::Tell(Time now, size_t others, wire::Control& control) const {
  if (!unix_ms_) return;
  const auto tell = [&](const Reading& reading) {
    wire::Control::Clock& clock = *control.add_clocks();
    clock.set_coordinator(reading.coordinator);
    clock.set_age_ms(reading.AgeMs(now));
    clock.set_unix_ms(reading.unix_ms + clock.age_ms());
  };
  tell({name_, now, unix_ms_()});
  for (const Reading* reading : Votes(others)) {
    if (reading->AgeMs(now) > kSilentMs) tell(*reading);
  }
}

wire::FleetTime FleetClock::Read(Time now, size_t others) const {
  wire::FleetTime time;
  if (!unix_ms_) return time;
  std::vector<int64_t> clocks = {unix_ms_()};
  for (const Reading* reading : Votes(others)) clocks.push_back(reading->unix_ms + reading->AgeMs(now));
  std::ranges::sort(clocks, std::greater());
  const size_t all = others + 1;
  const size_t half = (all + 1) / 2;
  if (clocks.size() < half) return time;
  const size_t unknown = all - clocks.size();
  time.set_reached_ms(clocks[half - 1]);
  // Where just half are known, they are no minority, and must all agree.
  time.set_passed_ms(clocks[std::min(all / 2, clocks.size() - 1)]);
  time.set_latest_ms(clocks[half - 1 - std::min(unknown, half - 1)]);
  return time;
}

}  // namespace tariff
