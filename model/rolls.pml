// A new planner gives a silent matcher's budget away at once, if every host on its predecessor's roll has turned up
// elsewhere (src/tariff/budget/README.md, rule 10). The budget is one unit, which the silent matcher holds. There are two
// hosts, which move at will, and three coordinators, which restart at will.
#include "rules.inc"

#define A_MAJORITY_KEEPS_A_ROLL_FIRST 1
#define A_PROPOSAL_BINDS_AT_ONCE 2
#define A_ROLL_HAS_EVERY_ADMITTED_HOST 3
#define THE_STORE_SAYS_WHEN_ROLLS_END 4
#define A_SUCCESSOR_HEARS_A_MAJORITY 5
#define ONE_THAT_HAS_FORGOTTEN_DOES_NOT_ANSWER 6
#define A_SUCCESSOR_ASKS_AFTER_THE_TENURE 7
#define A_HOST_IS_FOUND_AFTER_THE_TENURE 8

#define count(set) ((set & 1) + (set >> 1 & 1) + (set >> 2 & 1))
#define allowed (roll[kept] & (keeps(A_PROPOSAL_BINDS_AT_ONCE) -> roll[proposed] : 3))

// Sets of hosts: those that have a session with the silent matcher, and whose session is admitted.
byte attached, admitted;
// The first planner: its rolls by number, the last that it proposed and that a majority had, and who has answered.
byte roll[4], proposed, kept, keepers;
bool tenure = true, bound = true;
// The store says that it keeps to its rolls. The successor's claim fixes that.
bool stored = true, deposed;
// The number of each coordinator's roll, or 0.
byte has[3];
// The successor: who has answered, their latest roll, and the hosts that it has found at another matcher.
byte answered, latest, found;

proctype host(byte it) {
  do
  :: d_step { attached = attached | it }
  :: d_step { attached = attached & ~it; admitted = admitted & ~it }
  :: d_step { tenure && attached & it && (!bound || allowed & it) -> admitted = admitted | it }
  :: d_step { deposed && !(attached & it) && (!tenure || !keeps(A_HOST_IS_FOUND_AFTER_THE_TENURE)) -> found = found | it }
  od
}

proctype coordinator(byte c) {
  do
  :: d_step { tenure && proposed != kept -> has[c] = proposed; keepers = keepers | 1 << c }
  :: d_step { has[c] = 0 }
  :: d_step {
       deposed && stored && (!tenure || !keeps(A_SUCCESSOR_ASKS_AFTER_THE_TENURE)) &&
       (has[c] || !keeps(ONE_THAT_HAS_FORGOTTEN_DOES_NOT_ANSWER)) ->
       answered = answered | 1 << c; latest = (has[c] > latest -> has[c] : latest)
     }
  od
}

#define propose(hosts) d_step { \
    tenure && proposed == kept && proposed < 3 && (!(admitted & ~hosts) || !keeps(A_ROLL_HAS_EVERY_ADMITTED_HOST)) -> \
    proposed++; roll[proposed] = hosts }

init {
  atomic {
    read_weakened(); run host(1); run host(2);
    run coordinator(0); run coordinator(1); run coordinator(2)
  }
  do
  :: propose(0)
  :: propose(1)
  :: propose(3)
  :: d_step { count(keepers) > (keeps(A_MAJORITY_KEEPS_A_ROLL_FIRST) -> 1 : 0) -> kept = proposed; keepers = 0 }
  :: d_step { !deposed -> stored = false }
  :: d_step { !stored || !keeps(THE_STORE_SAYS_WHEN_ROLLS_END) -> bound = false }
  :: d_step { deposed = true }
  :: d_step { deposed -> tenure = false; keepers = 0 }
  // The successor gives the unit to the other matcher.
  :: d_step { count(answered) > (keeps(A_SUCCESSOR_HEARS_A_MAJORITY) -> 1 : 0) && !(roll[latest] & ~found) -> assert(!admitted) }
  od
}
