// The other design: each host has a floor by the policy, and only the rest is leased. It is safe only if something keeps the
// hosts with floors to those that the policy expects. The policy expects two hosts, and three start.
#include "rules.inc"

#define ONLY_NUMBERED_HOSTS_HAVE_FLOORS 1
#define A_NUMBER_IS_FREE_ONLY_ONCE_ITS_HOST_HAS_STOPPED 2
#define FLOORS_ARE_NEVER_LEASED 3
#define A_SILENT_HOST_KEEPS_ITS_FLOOR 4
#define A_LEASE_ENDS_FIRST_AT_THE_HOST 5

// A floor is one unit.
#define BUDGET (3)
#define EXPECTED (2)
#define size(set) ((set & 1) + (set >> 1 & 1) + (set >> 2 & 1))

// Sets of hosts. Those that run, that have a number and that have a lease; and the last two as the givers count them.
byte up, numbered, leased, taken, counted, silent;

#define floors (keeps(ONLY_NUMBERED_HOSTS_HAVE_FLOORS) -> numbered : up)
#define reserved (keeps(FLOORS_ARE_NEVER_LEASED) * EXPECTED - !keeps(A_SILENT_HOST_KEEPS_ITS_FLOOR) * size((silent & taken)))

inline check() { assert(size(floors) + size(leased) <= BUDGET) }

proctype host(byte it) {
  do
  :: d_step { up = up | it; check() }
  :: d_step { up = up & ~it; numbered = numbered & ~it; leased = leased & ~it }
  :: d_step { silent = silent ^ it }
  :: d_step { up & it && size(taken) < EXPECTED -> taken = taken | it; numbered = numbered | it; check() }
  :: d_step { !(numbered & it) || silent & it && !keeps(A_NUMBER_IS_FREE_ONLY_ONCE_ITS_HOST_HAS_STOPPED) -> taken = taken & ~it }
  :: d_step { up & it && size(counted) + reserved < BUDGET -> counted = counted | it; leased = leased | it; check() }
  :: d_step { leased = leased & ~it }
  :: d_step { !(leased & it) || !keeps(A_LEASE_ENDS_FIRST_AT_THE_HOST) -> counted = counted & ~it }
  od
}

init {
  atomic { read_weakened(); run host(1); run host(2); run host(4) }
}
