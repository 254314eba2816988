#pragma once

#include <span>

#include "tariff/economy/units.h"

namespace tariff {

// What a gateway has seen of a cell's queues.
struct Crowding {
  // When it was last crowded.
  Time at = kLongAgo;
  // When the gateway first heard it, and whether it then was not.
  Time met_at = kNever;
  bool had_room = false;
};

// How many more of a region's cells a gateway links to because its own are crowded. The arcs suit gateways
// that are equally busy, and a busier one needs the others' cells too. The number doubles while the cells
// that it finds have room. If they have none, the whole region is full, and it tries one more ever less
// often.
class Widening {
 public:
  struct Cell {
    bool spare = false;
    Crowding crowding;
  };

  // Call it a few times a second, with the linked cells that work. Returns at most `most`.
  size_t Update(Time now, std::span<const Cell> cells, size_t most);

 private:
  size_t extra_ = 0;
  Time grown_at_ = kLongAgo;
  // After which it tries one more, though the last had no room.
  Duration wait_{};
  // When any cell was last crowded, and when most were.
  Time needed_at_ = kLongAgo;
  Time pressed_at_ = kLongAgo;
};

}  // namespace tariff
