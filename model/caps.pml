// Matchers on any mix of versions spend no more than the loosest cap that one of them holds, through cuts, raises, restores,
// and the change that first divides the budget (src/tariff/budget/README.md, rule 8). Two matchers share a cap in halves.
#include "rules.inc"

#define A_GRANT_IS_A_SHARE 1
#define OPENINGS_SUM_TO_THE_CAP 2
#define THE_PLANNER_COUNTS_OPENINGS 3
#define AN_OPENING_IS_TIMED_FROM_THE_READ 4
#define AN_OPENING_NEEDS_AN_EARLIER_READ 5
#define A_GRANT_ENDS_WITH_ITS_CAP 6

// Versions 0 and 3 divide nothing. 1 and 4 begin a spell, and list the openings.
#define LAST (5)
#define divided(v) (v % 3 != 0)
#define lanes(v) (v == 1 || v == 5 -> 4 : 2)
#define spell(v) (v / 3)
#define opening(m) (m == 0 && !keeps(OPENINGS_SUM_TO_THE_CAP) -> 2 : 1)
#define spend(m) (halves[m] * (keeps(A_GRANT_IS_A_SHARE) -> lanes(version[m]) : lanes(granted_under[m])) / 2)
#define loosest (lanes(version[0]) > lanes(version[1]) -> lanes(version[0]) : lanes(version[1]))

byte newest;
// Each matcher: its version, that of its last read, what it holds, and the version that this was given under.
byte version[2], last_read[2], halves[2], granted_under[2];
// The planner's counts in the present spell.
byte counted[2];

// A matcher of another spell has yet to hear that this one has begun, and the undivided budget between them counts for it.
inline check() {
  assert(!divided(version[0]) || !divided(version[1]) || spell(version[0]) != spell(version[1]) || spend(0) + spend(1) <= loosest)
}

inline adopt(m, v) {
  if
  :: divided(v) && divided(version[m]) && (spell(v) == spell(version[m]) || !keeps(A_GRANT_ENDS_WITH_ITS_CAP))
  :: else ->
     halves[m] = (v % 3 == 1 && (last_read[m] < v || !keeps(AN_OPENING_NEEDS_AN_EARLIER_READ)) -> opening(m) : 0);
     granted_under[m] = v
  fi;
  version[m] = v; check()
}

#define current(m) (divided(newest) && divided(version[m]) && spell(version[m]) == spell(newest))

proctype matcher(byte m) {
  do
  :: d_step { version[m] < newest -> adopt(m, (version[m] + 1)) }
  :: d_step { version[m] < newest -> adopt(m, newest) }
  :: d_step { version[m] = 0; last_read[m] = LAST + 1; halves[m] = 0; granted_under[m] = 0 }  // it restarts
  :: d_step { version[m] == newest -> last_read[m] = newest }
  :: d_step { last_read[m] = LAST + 1 }  // that read is as old as a floor's term
  :: d_step { current(m) && halves[m] > 0 -> halves[m]-- }
  :: d_step { current(m) -> counted[m] = halves[m] }
  :: d_step {
       current(m) && counted[0] + counted[1] < 2  ->
       counted[m]++; halves[m] = counted[m]; granted_under[m] = newest; check()
     }
  :: d_step { !halves[m] && (current(m) || last_read[m] > 3 * spell(newest) || !keeps(AN_OPENING_IS_TIMED_FROM_THE_READ)) -> counted[m] = 0 }
  od
}

init {
  atomic { read_weakened(); run matcher(0); run matcher(1) }
  do
  :: d_step {
       newest < LAST -> newest++;
       if
       :: newest % 3 == 1 ->
          counted[0] = keeps(THE_PLANNER_COUNTS_OPENINGS) * opening(0); counted[1] = keeps(THE_PLANNER_COUNTS_OPENINGS) * opening(1)
       :: else
       fi
     }
  od
}
