// No budget is passed when a host changes cell (docs/planning.md, "Allowances").
// A budget of 3 starts with hosts 0 and 1 in the old cell and host 2 in the new one, 1 each. Version 1 moves host 1 to
// the new cell, and version 2 is the planner's. As lending.pml shows, a cell spends at most the total of a version that
// one of its matchers is on, but on any of its hosts. So it does not matter where the process of host 1 runs.
#include "rules.inc"

#define A_HOST_BRINGS_NO_SHARE_ALONG 1
#define ITS_HOLD_ADDS_TO_ITS_NEW_SHARE 2
#define THOSE_THAT_STAY_CANNOT_CONFIRM_FOR_IT 3
#define BOTH_OLD_MATCHERS_CONFIRM 4

#define max(x, y) (x > y -> x : y)
#define BUDGET 3

byte newest;
// By version: the share of host 1 in the new cell.
byte moved[3];
// What host 1 had in the old cell still counts.
bool held;
// The versions of each cell's two matchers, and of host 0.
byte old_cell[2], new_cell[2], stayer;

#define old_total(version) (version == 0 -> 2 : 1)
#define spend (max(old_total(old_cell[0]), old_total(old_cell[1])) + 1 + max(moved[new_cell[0]], moved[new_cell[1]]))
#define ceiling_with(share) (2 + (keeps(ITS_HOLD_ADDS_TO_ITS_NEW_SHARE) -> held + share : max(held, share)))

init {
  d_step { read_weakened() }
  do
  :: d_step { newest == 0 -> newest = 1; held = true; moved[1] = !keeps(A_HOST_BRINGS_NO_SHARE_ALONG) }
  :: d_step { newest == 1 && ceiling_with(1) <= BUDGET -> newest = 2; moved[2] = 1 }

  :: old_cell[0] = newest
  :: old_cell[1] = newest
  :: new_cell[0] = newest
  :: new_cell[1] = newest
  :: stayer = max(old_cell[0], old_cell[1])

  :: d_step { old_cell[0] > 0 && (old_cell[1] > 0 || !keeps(BOTH_OLD_MATCHERS_CONFIRM)) -> held = false }
  :: d_step { stayer > 0 && !keeps(THOSE_THAT_STAY_CANNOT_CONFIRM_FOR_IT) -> held = false }
  :: assert(spend <= BUDGET)
  od
}
