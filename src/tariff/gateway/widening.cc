#include "tariff/gateway/widening.h"

#include <algorithm>
#include <utility>

namespace tariff {
namespace {

using std::chrono_literals::operator""ms;

// A cell that is just full is crowded on and off.
constexpr Duration kLately = 500ms;
constexpr Duration kShortestWait = 200ms;
constexpr Duration kLongestWait = 10000ms;
constexpr Duration kKept = 10000ms;
constexpr size_t kFirstStep = 2;

}  // namespace

size_t Widening::Update(Time now, std::span<const Cell> cells, size_t most) {
  size_t calm = 0;
  // Of the cells that the last step found: those with room, less the others.
  int promise = 0;
  for (const auto& [spare, crowding] : cells) {
    const bool crowded = now < crowding.at + kLately;
    if (crowded) needed_at_ = now;
    calm += crowded ? 0 : 1;
    if (spare && crowding.met_at != kNever && crowding.met_at >= grown_at_)
      promise += crowding.had_room ? 1 : -1;
  }
  if (now >= needed_at_ + kKept) extra_ = 0;
  if (3 * calm < cells.size()) {
    if (std::exchange(pressed_at_, now) < now - kLately) wait_ = kShortestWait;
    if (promise > 0 || now >= grown_at_ + wait_) {
      extra_ += promise > 0 || extra_ == 0 ? std::max(extra_, kFirstStep) : 1;
      wait_ = promise > 0 ? kShortestWait : std::min(2 * wait_, kLongestWait);
      grown_at_ = now;
    }
  }
  return extra_ = std::min(extra_, most);
}

}  // namespace tariff
