// No budget is passed after a restore that some cell cannot confirm (docs/planning.md, "After a restore").
// Three cells share a budget of 3. The planner moves it about, the store is restored at any moment, and cells take
// versions when they please. A cell spends by the version that it has, and its hosts may have confirmed one that its
// matcher missed. The backup says nothing of use: by its hosts, a cell could spend 1.
#include "rules.inc"

#define ALLOWANCES_START_FROM_NOTHING 1
#define ONLY_WHAT_IS_RETURNED_IS_GRANTED 2
#define A_CELL_RETURNS_ONLY_WHAT_IT_HAS_STOPPED_SPENDING 3
#define A_MATCHER_THAT_IS_BEHIND_ITS_HOSTS_SAYS_NOTHING 4
#define A_CELL_IS_COUNTED_ONCE 5
#define A_MATCHER_THAT_RESTARTED_RETURNS_NOTHING 6
#define EVERY_CELL_CONFIRMS_BEFORE_THE_REST_IS_FREE 7
#define ONLY_THE_LAST_LOST_VERSION_IS_RECALLED 8

#define max(x, y) (x > y -> x : y)
#define BUDGET 3
#define sum(a) (a[0] + a[1] + a[2])

// By cell: the newest plan, the most that its holds count, what it spends, and what its matcher says that it had.
byte plan[3], held[3], spends[3], recalls[3];
// Whether its hosts have had a version that its matcher lacks, and whether either has the restored one.
bool behind[3], told[3], confirmed[3], counted[3];
bool restored;
byte returned;
// What a coordinator recalls of the first cell's plan. It stands in for matchers that have restarted.
byte noted;

#define is_open (restored && !(keeps(EVERY_CELL_CONFIRMS_BEFORE_THE_REST_IS_FREE) \
                 -> confirmed[0] && confirmed[1] && confirmed[2] : confirmed[0] && confirmed[1]))
#define ceiling(i) max(plan[i], held[i])
#define by_backup (!confirmed[0] + !confirmed[1] + !confirmed[2])
#define reserved (is_open -> (keeps(ONLY_WHAT_IS_RETURNED_IS_GRANTED) -> BUDGET - returned : by_backup) : 0)
#define may_return(i) (keeps(A_CELL_RETURNS_ONLY_WHAT_IT_HAS_STOPPED_SPENDING) -> confirmed[i] : told[i])

inline begin(i) { plan[i] = 1; spends[i] = 1; recalls[i] = 1 }

inline restore(i) {
  plan[i] = !keeps(ALLOWANCES_START_FROM_NOTHING);
  held[i] = 0;
  recalls[i] = (behind[i] && keeps(A_MATCHER_THAT_IS_BEHIND_ITS_HOSTS_SAYS_NOTHING) -> 0 : recalls[i]);
  behind[i] = false
}

#define steps(c) \
  :: d_step { plan[c] > 0 -> held[c] = ceiling(c); plan[c]-- } \
  :: d_step { plan[c] < held[c] || ceiling(0) + ceiling(1) + ceiling(2) + reserved < BUDGET -> plan[c]++ } \
  :: d_step { !restored -> spends[c] = plan[c]; recalls[c] = plan[c]; held[c] = 0; behind[c] = false } \
  :: d_step { !restored -> spends[c] = plan[c]; held[c] = 0; behind[c] = true } \
  :: d_step { restored -> told[c] = true } \
  :: d_step { told[c] -> spends[c] = plan[c]; held[c] = 0; confirmed[c] = true } \
  :: d_step { restored && !counted[c] -> recalls[c] = !keeps(A_MATCHER_THAT_RESTARTED_RETURNS_NOTHING) } \
  :: d_step { may_return(c) && !counted[c] && returned < BUDGET -> \
              returned = returned + recalls[c]; recalls[c] = recalls[c] * !keeps(A_CELL_IS_COUNTED_ONCE); \
              counted[c] = keeps(A_CELL_IS_COUNTED_ONCE) }

init {
  d_step { read_weakened(); begin(0); begin(1); begin(2) }
  do
  steps(0)
  steps(1)
  steps(2)
  :: d_step { !restored && !keeps(ONLY_THE_LAST_LOST_VERSION_IS_RECALLED) -> noted = plan[0] }
  :: d_step { !restored -> restored = true; restore(0); restore(1); restore(2) }
  :: d_step {
       !restored -> restored = true;
       recalls[0] = (keeps(ONLY_THE_LAST_LOST_VERSION_IS_RECALLED) -> plan[0] : noted); behind[0] = false;
       restore(0); restore(1); restore(2)
     }
  :: assert(sum(spends) <= BUDGET)
  od
}
