// No mix of versions, restarts and partitions passes a budget (docs/protocol.md, "Lending").
// A budget of 2 starts with a cell of two hosts, 1 each. The next version leaves only host 0 its 1, and once that is
// confirmed another cell gets the other. Time passes in ticks: a lease ends at the next, and a promise lasts two.
// Any step may wait for ever, and one message may be under way in each direction.
// A restarted matcher keeps a settled version, as restart.pml shows, and regains any other by a read. The hosts are in
// different pools, and host 0 never hears of the next version, which is the worst case.
#include "rules.inc"

#define A_RESTART_OUTWAITS_ITS_PROMISE 1
#define LOANS_END_WITH_THE_PROMISE 2
#define A_PROMISE_IS_KEPT 3
#define A_PROMISE_RUNS_FROM_ITS_ECHO 4
#define A_RAISE_COUNTS_THE_STANDBY 5
#define A_RAISE_COUNTS_OLD_LEASES 6
#define A_RAISE_OUTWAITS_PREDECESSORS 7
#define A_RAISE_COUNTS_ORDERS_UNDER_WAY 8
#define SETTLING_COUNTS_THE_SHARES 9
#define THE_HOSTS_WORD_IS_NO_USE_WHILE_BOUND 10
#define THE_PLANNER_AWAITS_CONFIRMATION 11
#define LENDING_AWAITS_A_READ 12
#define AN_AGREED_VERSION_NEEDS_THE_HOSTS_WORD 13

#define PROMISE 2
#define max(x, y) (x > y -> x : y)
#define min(x, y) (x < y -> x : y)
#define planned(version, host) (version == 0 || host == 0 -> 1 : 0)
#define total(version) (2 - version)

// By host.
typedef Shares { unsigned a : 2; unsigned b : 2 }

typedef Matcher {
  unsigned version : 1;
  bool knows_shares = true;
  // It has lost the next version in a restart, and has made no read since.
  bool forgot;
  // Ticks left: of its own promise, of its partner's, of the partner's last stamp, and of its predecessor's leases.
  unsigned bound : 2;
  unsigned promised : 2;
  unsigned heard : 2;
  unsigned young : 2;
  // 0 while a predecessor's leases may run, and then 1 more than the version under which all of its own were given.
  unsigned trail : 2 = 1;
  Shares share;
  Shares leased
}

typedef Message {
  bool sent;
  unsigned version : 1;
  // Ticks left of a promise that runs from its sending, and of the one that it carries.
  unsigned stamp : 2;
  unsigned promise : 2;
  Shares share
}

Matcher m[2];
// To the standby, and its answer.
Message order, answer;
Shares answer_held;
unsigned answer_trail : 2;
// The owner has ordered other shares since.
bool answer_is_overtaken;
Shares ordered, standby_held;
unsigned standby_trail : 2;

// What the hosts may count on, from any life of either matcher.
Shares spendable;
bool hosts_have_next, agreed, other_cell_has_it;
// Whether the standby will know that the next version is firm.
bool firm;
byte restarts = 1;
#define settled (agreed && firm)

#define set(to, x, y) to.a = x; to.b = y
#define raise(to, x, y) to.a = max(to.a, x); to.b = max(to.b, y)
inline lower(ticks) { ticks = (ticks > 0 -> ticks - 1 : 0) }
inline clear(message) { message.sent = false; message.version = 0; message.stamp = 0; message.promise = 0; set(message.share, 0, 0) }
inline clear_answer() { clear(answer); set(answer_held, 0, 0); answer_trail = 0; answer_is_overtaken = false }

// Lending::Adopt and Lending::Update.
inline update(i) {
  if
  :: m[i].share.a + m[i].share.b > total(m[i].version) -> set(m[i].share, min(m[i].share.a, 1), (m[i].share.a == 0))
  :: else
  fi;
  if
  :: m[i].bound == 0 || (m[i].promised == 0 && m[i].young == 0 && !keeps(A_PROMISE_IS_KEPT)) ->
     set(m[i].share, planned(m[i].version, 0), planned(m[i].version, 1)); m[i].knows_shares = true
  :: else ->
     if
     :: m[i].promised == 0 && keeps(LOANS_END_WITH_THE_PROMISE) ->
        set(m[i].share, min(m[i].share.a, planned(m[i].version, 0)), min(m[i].share.b, planned(m[i].version, 1)))
     :: else
     fi
  fi
}

// A host that has the next version takes no more from a matcher that lacks it than the plan gives, and its loan.
#define loan(i, host, number) (m[i].share.host - min(m[i].share.host, planned(0, number)))
#define taken(i, host, number) \
  (hosts_have_next && m[i].version == 0 -> min(m[i].share.host, planned(1, number) + loan(i, host, number)) : m[i].share.host)

// Both matchers feed both hosts whenever they can, which is the worst case.
inline feed() {
  update(0); update(1);
  raise(m[0].leased, m[0].share.a, m[0].share.b); raise(spendable, m[0].share.a, taken(0, b, 1));
  raise(m[1].leased, m[1].share.a, m[1].share.b); raise(spendable, m[1].share.a, taken(1, b, 1));
  assert(spendable.a + spendable.b + other_cell_has_it <= 2)
}

inline age(i) {
  lower(m[i].bound); lower(m[i].promised); lower(m[i].heard); lower(m[i].young);
  m[i].trail = (m[i].young > 0 -> 0 : m[i].version + 1);
  set(m[i].leased, 0, 0)
}

inline restart(i) {
  restarts--;
  m[i].forgot = m[i].version && !settled; m[i].version = m[i].version && settled;
  m[i].knows_shares = false; m[i].promised = 0; m[i].heard = 0; m[i].trail = 0; m[i].young = PROMISE;
  m[i].bound = (keeps(A_RESTART_OUTWAITS_ITS_PROMISE) -> PROMISE : 0);
  set(m[i].share, 0, 0); set(m[i].leased, 0, 0);
  // Each end heeds only its latest link.
  clear(order); clear_answer(); standby_trail = 0; m[1 - i].heard = 0;
  if
  :: i == 0 -> set(standby_held, 0, 0); set(ordered, 0, 0)
  :: else
  fi
}

inline send(i, message) {
  message.sent = true; message.version = m[i].version; message.stamp = PROMISE; message.promise = m[i].heard;
  set(message.share, m[i].share.a, m[i].share.b)
}

inline receive(i, message) {
  // The state travels ahead.
  m[i].version = max(m[i].version, message.version); feed();
  m[i].bound = PROMISE; m[i].heard = message.stamp;
  m[i].promised = max(m[i].promised, (keeps(A_PROMISE_RUNS_FROM_ITS_ECHO) -> message.promise : PROMISE))
}

inline send_answer() {
  send(1, answer); answer_trail = m[1].trail;
  set(answer_held, max(m[1].leased.a, m[1].share.a), max(m[1].leased.b, m[1].share.b))
}

#define held(host, share) max(max(share, (keeps(A_RAISE_COUNTS_OLD_LEASES) -> m[0].leased.host : 0)), \
                              (keeps(A_RAISE_COUNTS_THE_STANDBY) -> standby_held.host : 0))
#define fits(x, y) (held(a, x) + held(b, y) <= total(m[0].version))
#define cleared min(m[0].trail, standby_trail)
#define may_raise (m[0].promised > 0 && (cleared > 0 || !keeps(A_RAISE_OUTWAITS_PREDECESSORS)))
#define lend (!(m[0].forgot || m[1].forgot) || !keeps(LENDING_AWAITS_A_READ))
#define passes_on_word(i) (m[i].version == 1 && (m[i].bound == 0 || !keeps(THE_HOSTS_WORD_IS_NO_USE_WHILE_BOUND)))

init {
  d_step { read_weakened(); feed() }
  if
  :: firm = true
  :: skip
  fi;
  do
  :: d_step {
       age(0); age(1); lower(order.stamp); lower(order.promise); lower(answer.stamp); lower(answer.promise);
       set(spendable, 0, 0); feed()
     }
  :: d_step { m[0].version = 1; m[0].forgot = false; feed() }
  :: d_step { m[1].version = 1; m[1].forgot = false; feed() }
  :: d_step { restarts > 0 -> restart(0); feed() }
  :: d_step { restarts > 0 -> restart(1); feed() }

  // The owner wants any shares at all.
  :: d_step { m[0].promised > 0 && m[0].share.a > 0 -> m[0].share.a--; feed() }
  :: d_step { m[0].promised > 0 && m[0].share.b > 0 -> m[0].share.b--; feed() }
  :: d_step { may_raise && fits(m[0].share.a + 1, m[0].share.b) -> m[0].share.a++; feed() }
  :: d_step { may_raise && fits(m[0].share.a, m[0].share.b + 1) -> m[0].share.b++; feed() }

  :: d_step {
       lend && !order.sent && m[0].knows_shares -> send(0, order);
       answer_is_overtaken = answer.sent && (answer_is_overtaken || m[0].share.a != ordered.a || m[0].share.b != ordered.b);
       set(ordered, m[0].share.a, m[0].share.b);
       raise(standby_held, m[0].share.a, m[0].share.b)
     }
  :: d_step {
       order.sent && !answer.sent -> receive(1, order); set(m[1].share, order.share.a, order.share.b); clear(order);
       feed(); send_answer()
     }
  :: d_step { lend && !m[0].knows_shares -> set(m[0].share, m[1].share.a, m[1].share.b); m[0].knows_shares = true; feed() }
  :: d_step {
       answer.sent -> receive(0, answer); standby_trail = answer_trail;
       if
       :: !keeps(A_RAISE_COUNTS_ORDERS_UNDER_WAY) -> set(standby_held, answer_held.a, answer_held.b)
       :: else ->
          if
          :: answer_is_overtaken -> raise(standby_held, answer_held.a, answer_held.b)
          :: else -> set(standby_held, max(answer_held.a, ordered.a), max(answer_held.b, ordered.b))
          fi
       fi;
       clear_answer(); feed();
       if
       :: cleared == 2 && (fits(m[0].share.a, m[0].share.b) || !keeps(SETTLING_COUNTS_THE_SHARES)) ->
          agreed = true; other_cell_has_it = other_cell_has_it || firm
       :: else
       fi;
       feed()
     }

  // Host 1 applies the next version, and pays for what it ran before.
  :: d_step { !hosts_have_next && (m[0].version || m[1].version) -> hosts_have_next = true; spendable.b = 0; feed() }
  :: d_step {
       hosts_have_next && (passes_on_word(0) || passes_on_word(1)) -> other_cell_has_it = true; feed()
     }
  :: d_step { agreed && (hosts_have_next || !keeps(AN_AGREED_VERSION_NEEDS_THE_HOSTS_WORD)) -> other_cell_has_it = true; feed() }
  :: d_step { !keeps(THE_PLANNER_AWAITS_CONFIRMATION) -> other_cell_has_it = true; feed() }
  od
}
