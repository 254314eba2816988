#include "tariff/mesh/hedges.h"

namespace tariff {
namespace {

constexpr Duration kTroubledFor = FromMillis(1500);

}  // namespace

Time Hedges::Plan(Time now, uint64_t id, Time due, const Ways& ways, const Rhythm& rhythm) {
  const auto last_call = [&](Duration way) {
    const Time overdue = now + ways.trip + ways.usual;
    if (due - overdue - ways.least < way) return kNever;
    const Time wanted = std::max(overdue + ways.usual / 3, due - way - rhythm.patience * 3 / 2);
    return std::min(wanted, due - way - ways.least);
  };
  Time at = last_call(ways.elsewhere);
  if (at == kNever) {
    at = last_call(ways.trip);
    // With no time to find out, it goes twice now if there is reason to fear the worst. An idle link may have
    // been cut for as long as beats are apart.
    const bool troubled = now - trouble_at_ < kTroubledFor;
    const bool idle = now - ways.heard_at > 2 * rhythm.patience;
    const bool could_go_elsewhere = ways.elsewhere < due - now - ways.least;
    if (plentiful() && troubled && (at == kNever ? idle || could_go_elsewhere : idle && could_go_elsewhere))
      at = now;
  }
  if (at != kNever) PlanAt(at, id);
  return at;
}

}  // namespace tariff
