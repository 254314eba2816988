// An acknowledged change is in every later release, and no write drops it, unless an operator saw it and gave it up
// (docs/protocol.md, "Histories"). Coordinators use either of two stores at any step, and either may go back.
// release.pml has the restarts.
#include "rules.inc"

#define A_WRITE_COMPARES_MARKS 1
#define A_RELEASE_COMPARES_HISTORIES 2
#define ONLY_A_DESCENDANT_IS_ADOPTED 3
#define A_REFILL_ACCOUNTS_FOR_THE_STORE 4
#define A_RESTORE_GIVES_UP_ONLY_WHAT_IT_SAW 5

// Copies 0 to 2 are the coordinators', and 3 and 4 the stores'. The last is an old disk.
#define DISK 5
#define RESTORE 8
#define within(some, all) (((some) & ~(all)) == 0)

// Sets of changes: those that a version has, and those that its lineage accounts for.
byte number[6], has[6], lineage[6];
byte next_change = 1;
byte acknowledged, seen, given_up;
bool previewed, restored, refilled, saved, rewound;

inline copy(to, from) {
  number[to] = number[from]; has[to] = has[from]; lineage[to] = lineage[from]
}

inline write() {
  assert(within(has[s] & acknowledged, has[c] | given_up));
  copy(s, c)
}

inline leap() {
  number[c] = (number[c] > number[s] -> number[c] : number[s]) + 1
}

#define matches (number[s] == number[c] && (lineage[s] == lineage[c] || !keeps(A_WRITE_COMPARES_MARKS)))
#define may_adopt(from) \
  (number[from] > number[c] && (within(lineage[c], lineage[from]) || !keeps(ONLY_A_DESCENDANT_IS_ADOPTED)))
#define holds(d) (number[d] >= number[c] && (lineage[d] == lineage[c] || !keeps(A_RELEASE_COMPARES_HISTORIES)))

// What coordinator c does with store s, and with colleague d.
proctype link(byte c, s, d) {
  do
  :: d_step { may_adopt(s) -> copy(c, s) }
  :: d_step { may_adopt(d) -> copy(c, d) }
  :: d_step {
       next_change < RESTORE && matches ->
       number[c]++; has[c] = has[c] | next_change; lineage[c] = lineage[c] | next_change;
       next_change = 2 * next_change; write()
     }
  :: d_step { holds(d) -> assert(within(acknowledged, has[c] | given_up)); acknowledged = acknowledged | has[c] }
  :: d_step {
       !refilled && !matches && (within(lineage[s], lineage[c]) || !keeps(A_REFILL_ACCOUNTS_FOR_THE_STORE)) ->
       refilled = true; leap(); write()
     }
  :: d_step { c == 0 && !previewed -> previewed = true; seen = lineage[s] }
  :: d_step {
       c == 0 && previewed && !restored &&
       (within(lineage[s], lineage[c] | seen) || !keeps(A_RESTORE_GIVES_UP_ONLY_WHAT_IT_SAW)) ->
       restored = true; given_up = seen & ~has[c]; seen = 0;
       lineage[c] = lineage[c] | lineage[s] | RESTORE; leap(); write()
     }
  od
}

init {
  atomic {
    read_weakened();
    run link(0, 3, 1); run link(0, 4, 2); run link(1, 3, 2); run link(1, 4, 0); run link(2, 3, 0); run link(2, 4, 1)
  }
  do
  :: d_step { !saved -> saved = true; copy(DISK, 3) }
  :: d_step { saved && !rewound -> rewound = true; copy(3, DISK); number[DISK] = 0; has[DISK] = 0; lineage[DISK] = 0 }
  od
}
