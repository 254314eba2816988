// A matcher that restarts without a planner takes its floor back from its hosts, and they never run on more than the planner
// counts for it (src/tariff/budget/README.md, rule 7). The floor is one unit. There are two hosts and any number of restarts.
#include "rules.inc"

#define A_FLOOR_IS_SHOWN_WHILE_ITS_ESCROWS_RUN 1
#define A_SESSION_IS_LISTED_WHILE_ITS_ESCROW_RUNS 2
#define A_YOUNG_MATCHER_FREES_NOTHING 3
#define AN_ESCROW_ENDS_FIRST_AT_THE_HOST 4
#define NO_ESCROW_IS_TAKEN_AFTER_A_GRANT 5
#define A_SUCCESSOR_WAITS_OUT_SUBLEASES 6
#define A_SUCCESSOR_ADMITS_ONLY_HOSTS_WITH_ESCROWS 7

// Sets of hosts. Those with a running escrow, and with one that this process gave; those whose escrow is on its way to this
// process; and those with a running sublease, and with one that this process gave.
byte escrows, given, shown, running, lent;
// The process: its floor, its admitted hosts, and how far it has come. It is `young` until its predecessor's escrows have
// ended, and `waits` until its subleases have.
bool floor = true, granted = true, young, waits;
byte admitted = 1;
// The planner.
bool counted = true;
byte sessions = 1;

inline check() { assert(running != 3 && (!running || counted && running & sessions)) }

proctype host(byte it) {
  do
  :: d_step { floor && admitted & it -> escrows = escrows | it; given = given | it }
  :: d_step { escrows = escrows & ~it }
  :: d_step { !(escrows & it) || !keeps(AN_ESCROW_ENDS_FIRST_AT_THE_HOST) -> given = given & ~it }
  :: d_step { escrows & it -> shown = shown | it }
  :: d_step {
       shown & it && (!granted || !keeps(NO_ESCROW_IS_TAKEN_AFTER_A_GRANT)) ->
       floor = true; admitted = admitted | (keeps(A_SUCCESSOR_ADMITS_ONLY_HOSTS_WITH_ESCROWS) -> it : 3); shown = shown & ~it
     }
  :: d_step { floor && admitted & it && !lent && !waits -> lent = it; running = running | it; check() }
  :: d_step { running = running & ~it; lent = lent & ~it }
  :: d_step { !(lent & it) && (!(given & it) || !keeps(A_SESSION_IS_LISTED_WHILE_ITS_ESCROW_RUNS)) -> admitted = admitted & ~it }
  :: d_step { granted = true; floor = true; counted = true; admitted = admitted | it; sessions = sessions | it }
  od
}

init {
  atomic { read_weakened(); run host(1); run host(2) }
  do
  :: d_step { granted = true; floor = false }
  :: d_step {
       granted && !waits && (!young || !keeps(A_YOUNG_MATCHER_FREES_NOTHING)) ->
       counted = floor || lent || given && keeps(A_FLOOR_IS_SHOWN_WHILE_ITS_ESCROWS_RUN); sessions = admitted; check()
     }
  :: d_step {
       floor = false; granted = false; admitted = 0; given = 0; shown = 0; lent = 0;
       young = true; waits = keeps(A_SUCCESSOR_WAITS_OUT_SUBLEASES)
     }
  :: d_step { running == lent -> waits = false }
  :: d_step { !(escrows & ~given) && running == lent -> young = false }
  od
}
