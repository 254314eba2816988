// The planner never counts on fewer hosts than can be spending under a looser budget than the stored one, through first cuts, restores
// and restarts of all coordinators (src/tariff/budget/README.md, the census). One region has two matchers, and expects two hosts.
#include "rules.inc"

#define THE_LANES_ARE_STORED 1
#define THE_MATCHERS_ARE_STORED 2
#define THE_LOOSEST_BUDGET_IS_STORED 3
#define A_STANDBY_COUNTS 4
#define A_SILENT_MATCHER_MAY_HAVE_A_RAISE 5
#define NO_CUT_IS_CONFIRMED_BY_TIME 6
#define A_NEW_HOST_STANDS_FOR_NO_SILENT_ONE 7
#define A_RESTORE_DOUBTS_THE_CENSUS 8

// A budget is 1, 2 or none.
#define NONE (3)
#define MOST_LANES (3)
#define looser(a, b) (a > b -> a : b)

typedef Stored { byte budget, loosest, lanes; bool doubted };
Stored store, backup;
// A node that is heard has the stored budget.
bool matcher_heard[2], runs[2], heard[2];
byte matcher_budget[2], host_budget[2];
// The planner's memory: the matchers and host processes that it can name, and the other lanes.
bool listed[2], named[2];
byte unnamed;

#define feeds_loosely(m) (matcher_budget[m] > store.budget)
#define spends_loosely(h) (runs[h] && host_budget[h] > store.budget && (feeds_loosely(0) || feeds_loosely(1)))
#define missed(m) (listed[m] && !matcher_heard[m] && (m == 0 || keeps(A_STANDBY_COUNTS)))
#define silent_lanes (unnamed + (named[0] && !heard[0]) + (named[1] && !heard[1]))
#define by_census (store.loosest > store.budget && (missed(0) || missed(1)) -> silent_lanes : 0)
#define by_doubt (store.doubted -> 2 - heard[0] - heard[1] : 0)

inline settle() {
  matcher_budget[0] = (matcher_heard[0] -> store.budget : matcher_budget[0]);
  matcher_budget[1] = (matcher_heard[1] -> store.budget : matcher_budget[1]);
  host_budget[0] = (heard[0] -> store.budget : host_budget[0]);
  host_budget[1] = (heard[1] -> store.budget : host_budget[1]);
  store.lanes = unnamed + named[0] + named[1];
  assert(spends_loosely(0) + spends_loosely(1) <= looser(by_census, by_doubt))
}

inline hear(h, counted) {
  unnamed = unnamed - (!named[h] && counted && unnamed > 0);
  heard[h] = true; named[h] = true
}

inline restart_coordinators() {
  unnamed = (keeps(THE_LANES_ARE_STORED) && store.lanes > heard[0] + heard[1] -> store.lanes - heard[0] - heard[1] : 0);
  named[0] = heard[0]; named[1] = heard[1];
  listed[0] = matcher_heard[0] || keeps(THE_MATCHERS_ARE_STORED);
  listed[1] = matcher_heard[1] || keeps(THE_MATCHERS_ARE_STORED);
  store.loosest = (keeps(THE_LOOSEST_BUDGET_IS_STORED) -> store.loosest : store.budget)
}

inline change(to) {
  store.loosest = (keeps(A_SILENT_MATCHER_MAY_HAVE_A_RAISE) || !(missed(0) || missed(1)) -> looser(store.loosest, to) : store.loosest);
  store.budget = to; settle()
}

proctype matcher(byte m) {
  do
  :: d_step { matcher_heard[m] = false; settle() }
  :: d_step { matcher_heard[m] = true; listed[m] = true; settle() }
  :: d_step { matcher_budget[m] = store.budget; settle() }  // a version crosses a cut that is one way
  od
}

proctype host(byte h) {
  do
  :: d_step { !runs[h] && store.lanes < MOST_LANES -> runs[h] = true; hear(h, !keeps(A_NEW_HOST_STANDS_FOR_NO_SILENT_ONE)); settle() }
  :: d_step { runs[h] -> heard[h] = false; settle() }
  :: d_step { runs[h] -> hear(h, true); settle() }
  :: d_step { runs[h] -> host_budget[h] = store.budget; settle() }
  :: d_step { runs[h] -> unnamed = unnamed + named[h]; runs[h] = false; heard[h] = false; named[h] = false; host_budget[h] = 0; settle() }  // it crashes
  :: d_step { heard[h] -> runs[h] = false; heard[h] = false; named[h] = false; host_budget[h] = 0; settle() }  // it stops in order
  od
}

init {
  atomic {
    read_weakened();
    store.budget = NONE; store.loosest = NONE; backup.budget = NONE; backup.loosest = NONE; listed[0] = true; listed[1] = true;
    run matcher(0); run matcher(1); run host(0); run host(1)
  }
  do
  :: d_step { change(1) }
  :: d_step { change(2) }
  :: d_step { change(NONE) }
  :: d_step { !(missed(0) || missed(1)) || !keeps(NO_CUT_IS_CONFIRMED_BY_TIME) -> store.loosest = store.budget; settle() }
  :: d_step { restart_coordinators(); settle() }
  :: d_step { backup.budget = store.budget; backup.loosest = store.loosest; backup.lanes = store.lanes }
  :: d_step {
       store.budget = backup.budget; store.loosest = backup.loosest; store.lanes = backup.lanes;
       store.doubted = keeps(A_RESTORE_DOUBTS_THE_CENSUS); restart_coordinators(); settle()
     }
  :: d_step { heard[0] && heard[1] -> store.doubted = false }
  od
}
