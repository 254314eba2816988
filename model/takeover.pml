// Two planners never give out more than the budget, though leases are not stored and the first may not know that it has
// been deposed (src/tariff/budget/README.md, rules 5 and 6). The budget is one unit, and there are two matchers. Grants may
// be lost or late. sessions.pml has late holdings.
#include "rules.inc"

#define A_SUCCESSOR_WAITS_OUT_THE_TENURE 1
#define A_READ_FINDS_THE_SUCCESSOR 2
#define ONLY_LISTED_MATCHERS_GET_LEASES 3
#define A_FLOOR_IS_STORED_FIRST 4
#define A_PROPOSAL_BINDS_AT_ONCE 5
#define A_SUCCESSOR_INHERITS_LEASES 6
#define A_SUCCESSOR_INHERITS_FLOORS 7
#define A_RENEWAL_ADDS_NOTHING 8
#define AN_EARLIER_EPOCH_IS_IGNORED 9
#define ONLY_ITS_OWN_EPOCH_FREES_ANYTHING 10

// What is held, counted, granted or allowed is a set of these two bits.
#define LEASE (1)
#define FLOOR (2)
#define RENEWS (4)
#define SENT (8)
#define slot(p, m) (2 * p + m)
#define in_office(p) (p == 0 -> tenure : deposed && (!tenure || !keeps(A_SUCCESSOR_WAITS_OUT_THE_TENURE)))

// Each matcher: what it holds, and whose grant it took last.
byte held[2], epoch[2];
// By planner and matcher: the count, the grant on its way, and whether the last one was taken.
byte counted[4], grant[4];
bool took_last[4];
// By matcher, LEASE if it is listed and FLOOR if that is stored: in the store, in the first planner's write under way, and
// as that planner keeps to it.
byte stored[2], proposed[2], allowed[2];
bool deposed, tenure = true;

#define give(p, m, terms) \
  counted[slot(p, m)] = counted[slot(p, m)] | terms & (LEASE | FLOOR); grant[slot(p, m)] = terms | SENT; took_last[slot(p, m)] = false

#define may(p, m, terms, rule) (in_office(p) && !counted[slot(p, 1 - m)] && (p == 1 || (allowed[m] & (terms)) == (terms) || !keeps(rule)))

proctype account(byte p; byte m) {
  do
  :: d_step { may(p, m, LEASE, ONLY_LISTED_MATCHERS_GET_LEASES) -> give(p, m, LEASE) }
  :: d_step { may(p, m, LEASE | FLOOR, A_FLOOR_IS_STORED_FIRST) && (p == 1 || allowed[m]) -> give(p, m, (LEASE | FLOOR)) }
  :: d_step { in_office(p) -> give(p, m, 0) }
  :: d_step { in_office(p) && (p == 1 || allowed[m]) -> give(p, m, (RENEWS | (p == 1 -> LEASE | FLOOR : allowed[m]))) }
  :: d_step {
       grant[slot(p, m)] && (p >= epoch[m] || !keeps(AN_EARLIER_EPOCH_IS_IGNORED)) ->
       held[m] = grant[slot(p, m)] & (grant[slot(p, m)] & RENEWS && keeps(A_RENEWAL_ADDS_NOTHING) -> held[m] : LEASE | FLOOR);
       epoch[m] = p; grant[slot(p, m)] = 0; took_last[slot(p, m)] = true; took_last[slot(1 - p, m)] = false;
       assert(!(held[0] && held[1]))
     }
  :: d_step { grant[slot(p, m)] = 0 }
  :: d_step {
       took_last[slot(p, m)] && epoch[m] == p || p > epoch[m] && deposed && !grant[slot(p, m)] && !keeps(ONLY_ITS_OWN_EPOCH_FREES_ANYTHING) ->
       counted[slot(p, m)] = held[m]
     }
  // A planner sees the end of its own leases, and of its predecessor's.
  :: d_step {
       !(held[m] & LEASE && epoch[m] <= p) && !((grant[slot(p, m)] | grant[slot(0, m)]) & LEASE) && (p == 0 || !tenure) ->
       counted[slot(p, m)] = counted[slot(p, m)] & FLOOR
     }
  od
}

proctype matcher(byte m) {
  do
  :: d_step { held[m] = held[m] & FLOOR }
  :: d_step { !deposed && proposed[m] == stored[m] -> proposed[m] = LEASE | FLOOR }
  :: d_step {
       !deposed && proposed[m] == stored[m] ->
       proposed[m] = (counted[slot(0, m)] -> counted[slot(0, m)] | LEASE : 0);
       allowed[m] = allowed[m] & (keeps(A_PROPOSAL_BINDS_AT_ONCE) -> proposed[m] : LEASE | FLOOR)
     }
  :: d_step { !deposed && proposed[m] != stored[m] -> stored[m] = proposed[m]; allowed[m] = stored[m] }
  od
}

#define inherited ((keeps(A_SUCCESSOR_INHERITS_LEASES) -> LEASE : 0) | (keeps(A_SUCCESSOR_INHERITS_FLOORS) -> FLOOR : 0))
// The first planner's writes now fail, so the store is of no further interest.
#define inherit(m) counted[slot(1, m)] = stored[m] & inherited; stored[m] = 0; proposed[m] = 0

init {
  atomic {
    read_weakened(); run matcher(0); run matcher(1);
    run account(0, 0); run account(0, 1); run account(1, 0); run account(1, 1)
  }
  do
  :: d_step { tenure = false }
  :: d_step { !deposed || !keeps(A_READ_FINDS_THE_SUCCESSOR) -> tenure = true }
  :: d_step { !deposed -> deposed = true; inherit(0); inherit(1) }
  od
}
