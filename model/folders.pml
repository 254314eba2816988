// Once a change is acknowledged, no majority releases a version without it, though the store goes back, any
// coordinator restarts, and one folder comes back empty (docs/protocol.md, "Catching up").
// The model follows one change. A coordinator takes it from the store or from a colleague that it hears.
#include "rules.inc"

#define A_RELEASE_NEEDS_A_MAJORITY 1
#define ONLY_A_SAVE_COUNTS 2
#define A_BLANK_COORDINATOR_HAS_NO_VOTE 3
#define A_BLANK_COORDINATOR_SAVES_NOTHING 4
#define IT_HEARS_EVERY_MEMBER_FIRST 5

#define EMPTY 0
#define WITHOUT 1
#define WITH 2
#define MAJORITY (keeps(A_RELEASE_NEEDS_A_MAJORITY) -> 2 : 1)
#define has(c) (keeps(ONLY_A_SAVE_COUNTS) -> folder[c] == WITH : holds[c])
#define lacks(c) (!holds[c] && (!blank[c] || !keeps(A_BLANK_COORDINATOR_HAS_NO_VOTE)))

byte folder[3] = WITHOUT;
bool holds[3], blank[3];
// The set of members that each has heard since its start.
byte heard[3];
bool stored = true, acknowledged, emptied;

inline restart(c) {
  holds[c] = folder[c] == WITH; blank[c] = folder[c] == EMPTY; heard[c] = 1 << c
}

inline hear(c, d) {
  holds[c] = holds[c] || holds[d]; heard[c] = heard[c] | 1 << d
}

proctype coordinator(byte c) {
  do
  :: d_step { stored -> holds[c] = true }
  :: d_step { hear(c, (c + 1) % 3) }
  :: d_step { hear(c, (c + 2) % 3) }
  :: d_step { !blank[c] || !keeps(A_BLANK_COORDINATOR_SAVES_NOTHING) -> folder[c] = (holds[c] -> WITH : WITHOUT) }
  :: d_step { heard[c] == 7 || heard[c] != 1 << c && !keeps(IT_HEARS_EVERY_MEMBER_FIRST) -> blank[c] = false }
  :: d_step { restart(c) }
  :: d_step { !emptied -> emptied = true; folder[c] = EMPTY; restart(c) }
  od
}

init {
  atomic { read_weakened(); run coordinator(0); run coordinator(1); run coordinator(2) }
  do
  :: d_step { has(0) + has(1) + has(2) >= MAJORITY -> acknowledged = true }
  :: d_step { stored = false }
  :: d_step { acknowledged -> assert(lacks(0) + lacks(1) + lacks(2) < 2) }
  od
}
