// A silent matcher is counted only for the hosts that have not left it, though it may put its whole floor on one of them
// (src/tariff/budget/README.md, rule 12). It has two units and two hosts, so its spread is one. One host may leave.
#include "rules.inc"

#define IT_LENDS_ONLY_FOR_HOSTS_THAT_ARE_PRESENT 1
#define PRESENCE_IS_TIMED_FROM_THE_SENDING 2
#define THE_PLANNER_WAITS_OUT_THE_PRESENCE 3
#define AND_THEN_THE_SUBLEASES 4
#define A_HIGHER_SPREAD_NEEDS_ROOM 5

// The host that may leave. Its message on the way, whether that was sent lately, and whether the matcher counts it.
bool left, sent, fresh, present;
// The matcher's spread, the other host's sublease, and what the planner has given elsewhere.
byte spread = 1, running, given;

init {
  read_weakened();
  do
  :: d_step { !left -> sent = true; fresh = true }
  :: d_step { sent -> present = present || fresh || !keeps(PRESENCE_IS_TIMED_FROM_THE_SENDING); sent = false }
  :: d_step { fresh = false; present = false }
  :: d_step { left = true }
  :: d_step {
       running = (present || spread == 2 || !keeps(IT_LENDS_ONLY_FOR_HOSTS_THAT_ARE_PRESENT) -> 2 : 1);
       assert(running + given <= 2)
     }
  :: d_step { running = 0 }
  :: d_step { !given || !keeps(A_HIGHER_SPREAD_NEEDS_ROOM) -> spread = 2 }
  :: d_step {
       left && (!fresh || !keeps(THE_PLANNER_WAITS_OUT_THE_PRESENCE)) && (running <= spread || !keeps(AND_THEN_THE_SUBLEASES)) ->
       given = 2 - spread; assert(running + given <= 2)
     }
  od
}
