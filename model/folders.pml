// Once a change is acknowledged, no majority votes without it while any folder has it, though the store goes
// back, and coordinators restart with old or empty folders (docs/protocol.md, "Catching up").
// The model follows one change. A coordinator takes it from the store or from a colleague that it hears.
#include "rules.inc"

#define A_RELEASE_NEEDS_A_MAJORITY 1
#define ONLY_A_SAVE_COUNTS 2
#define A_RESTARTED_COORDINATOR_HAS_NO_VOTE 3
#define IT_HEARS_EVERY_MEMBER_FIRST 4
#define ONLY_A_COMPLETE_STORE_VOUCHES 5
#define ALL_MEMBERS_FIND_A_STORE_COMPLETE 6

#define MAJORITY (keeps(A_RELEASE_NEEDS_A_MAJORITY) -> 2 : 1)
#define has(c) (keeps(ONLY_A_SAVE_COUNTS) -> saved[c] : holds[c])
#define lacks(c) (!holds[c] && (trusted[c] || !keeps(A_RESTARTED_COORDINATOR_HAS_NO_VOTE)))
#define NEXT(c) ((c + 1) % 3)
#define LAST(c) ((c + 2) % 3)

bool saved[3], holds[3];
bool trusted[3] = true;
// The set of members that each has heard since its start.
byte heard[3];
bool stored = true, complete = true, acknowledged;

inline restart(c) {
  holds[c] = saved[c]; trusted[c] = false; heard[c] = 1 << c
}

inline hear(c, d) {
  holds[c] = holds[c] || holds[d]; heard[c] = heard[c] | 1 << d
}

proctype coordinator(byte c) {
  do
  :: d_step {
       holds[c] = holds[c] || stored;
       trusted[c] = trusted[c] || complete || !keeps(ONLY_A_COMPLETE_STORE_VOUCHES)
     }
  :: d_step { hear(c, NEXT(c)) }
  :: d_step { hear(c, LAST(c)) }
  :: d_step { trusted[c] -> saved[c] = holds[c] }
  :: d_step { heard[c] == 7 || heard[c] != 1 << c && !keeps(IT_HEARS_EVERY_MEMBER_FIRST) -> trusted[c] = true }
  :: d_step { holds[c] -> stored = true }
  :: d_step { stored || !holds[c] && !holds[NEXT(c)] && (!holds[LAST(c)] || !keeps(ALL_MEMBERS_FIND_A_STORE_COMPLETE)) -> complete = true }
  :: d_step { restart(c) }
  :: d_step { !acknowledged || saved[NEXT(c)] || saved[LAST(c)] -> saved[c] = false; restart(c) }
  od
}

init {
  atomic { read_weakened(); run coordinator(0); run coordinator(1); run coordinator(2) }
  do
  :: d_step { has(0) + has(1) + has(2) >= MAJORITY -> acknowledged = true }
  :: d_step { stored = false; complete = false }
  :: d_step { acknowledged -> assert(lacks(0) + lacks(1) + lacks(2) < 2) }
  od
}
