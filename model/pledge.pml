// A matcher that takes the word of its hosts has every version that its seat has settled (docs/protocol.md, "Pledges").
// The model follows one seat, three hosts and one new version. A pledge runs out at its host no later than its giver expects.
#include "rules.inc"

#define SETTLING_WAITS_FOR_PLEDGES 1
#define A_SUCCESSOR_INHERITS_THEM 2
#define MOST_HOSTS_MUST_BEAR_WITNESS 3
#define A_WITNESS_IS_NO_NEWER 4
#define THE_VERSION_GOES_BEFORE_A_PLEDGE 5
#define A_HELLO_REPLACES_WHAT_THE_HOST_HAD_STATED 6

#define N 3
#define ALL 7
#define count(set) ((set & 1) + (set >> 1 & 1) + (set >> 2 & 1))

// The matcher, and the sets of hosts that it counts as pledged to, as having the version, and as witnesses.
bool has, feeds = true, settled;
byte given, stated, witnesses;
// The hosts that have the version, and a running pledge.
byte newer, held;

proctype host(byte it) {
  do
  :: d_step { has -> newer = newer | it }
  :: d_step { newer & it -> stated = stated | it }
  :: d_step {
       feeds && (!has || newer & it || !keeps(THE_VERSION_GOES_BEFORE_A_PLEDGE)) ->
       held = held | it; given = given | it;
       stated = stated & (newer | ~it | (keeps(A_HELLO_REPLACES_WHAT_THE_HOST_HAD_STATED) -> 0 : it))
     }
  :: d_step { held = held & ~it }
  :: d_step { !(held & it) -> given = given & ~it }
  :: d_step { held & it && (has || !(newer & it) || !keeps(A_WITNESS_IS_NO_NEWER)) -> witnesses = witnesses | it }
  :: d_step { held = held & ~it; newer = newer & ~it }  // it restarts
  od
}

init {
  atomic { read_weakened(); run host(1); run host(2); run host(4) }
  do
  :: d_step { has = true; feeds = true }  // a read
  :: d_step { has && (count((given & ~stated)) <= N / 2 || !keeps(SETTLING_WAITS_FOR_PLEDGES)) -> settled = true }
  :: d_step {
       has = false; feeds = false; stated = 0; witnesses = 0; given = (keeps(A_SUCCESSOR_INHERITS_THEM) -> ALL : 0)
     }
  :: d_step {
       count(witnesses) > (keeps(MOST_HOSTS_MUST_BEAR_WITNESS) -> N / 2 : 0) -> feeds = true; assert(has || !settled)
     }
  od
}
