// Hosts never run on more than the budget, though a matcher's part is given away once its hosts have left it
// (src/tariff/budget/README.md, rules 1 to 4). The budget is one unit, which may be a lease or a floor. There are two
// matchers and two hosts, of which one moves to the other's matcher and back. Messages may be lost or late.
#include "rules.inc"

#define A_SUBLEASE_ENDS_FIRST_AT_THE_HOST 1
#define A_LEASE_ENDS_FIRST_AT_THE_MATCHER 2
#define NO_SUBLEASE_OUTLASTS_ITS_LEASE 3
#define A_MATCHER_WAITS_OUT_A_SUBLEASE 4
#define A_HOLDING_COUNTS_SUBLEASES 5
#define A_STALE_HOLDING_FREES_NOTHING 6
#define ONLY_ADMITTED_SESSIONS_GET_SUBLEASES 7
#define AN_ADMISSION_NEEDS_ROOM 8
#define A_SESSION_OUTLASTS_ITS_SUBLEASE 9
#define AN_ENDED_SESSION_NEVER_RESUMES 10

// A session is a bit. A host's sessions alternate between the matchers.
#define session(h) (1 << (3 * h + moves[h]))
#define of_host(h) (7 << 3 * h)
#define matcher_of(h) ((h + moves[h]) % 2)
#define present(m) ((matcher_of(0) == m -> session(0) : 0) | (matcher_of(1) == m -> session(1) : 0))
#define count(m) (counted[m] && sessions[m])

// Each host's moves, and the session of its running sublease.
byte moves[2], running[2];
// Each matcher: whether it has the unit, its admitted sessions, and the one that it has subleased to.
bool has[2];
byte admitted[2], lent[2];
// The planner: what it counts for each matcher. It hears at once that a session has ended, which is the worst case.
bool counted[2];
byte sessions[2];
// The last grant and holding of each matcher, if still on their way. A holding is stale once a later grant is sent.
bool granting[2], grant_has[2], took_last[2] = true, showing[2], show_has[2], show_stale[2];
byte grant_admits[2], show_admitted[2];

inline drop_grant(m) { granting[m] = false; grant_has[m] = false; grant_admits[m] = 0 }
inline drop_holding(m) { showing[m] = false; show_has[m] = false; show_stale[m] = false; show_admitted[m] = 0 }

inline grant(m, unit) {
  counted[m] = counted[m] || unit; sessions[m] = sessions[m] | present(m);
  granting[m] = true; grant_has[m] = unit; grant_admits[m] = present(m);
  took_last[m] = false; show_stale[m] = showing[m]
}

proctype matcher(byte m) {
  do
  :: d_step { !count(1 - m) || counted[m] && !keeps(AN_ADMISSION_NEEDS_ROOM) -> grant(m, true) }
  :: d_step { !count(1 - m) || !counted[m] -> grant(m, false) }
  :: d_step {
       granting[m] -> has[m] = grant_has[m]; admitted[m] = admitted[m] | grant_admits[m]; took_last[m] = true; drop_grant(m)
     }
  :: d_step { drop_grant(m) }
  :: d_step { has[m] = false }  // its lease ends
  :: d_step {
       !has[m] && !grant_has[m] && (!lent[m] || !keeps(NO_SUBLEASE_OUTLASTS_ITS_LEASE)) ||
       !lent[m] && !keeps(A_LEASE_ENDS_FIRST_AT_THE_MATCHER) -> counted[m] = false
     }
  :: d_step { admitted[m] = admitted[m] & lent[m] }  // it drops its silent hosts
  :: d_step {
       showing[m] = true; show_stale[m] = !took_last[m]; show_admitted[m] = admitted[m] & present(m);
       show_has[m] = has[m] || lent[m] && keeps(A_HOLDING_COUNTS_SUBLEASES)
     }
  :: d_step {
       showing[m] && (!show_stale[m] || !keeps(A_STALE_HOLDING_FREES_NOTHING)) ->
       counted[m] = counted[m] && show_has[m]; sessions[m] = show_admitted[m] & present(m); drop_holding(m)
     }
  :: d_step {
       lent[m] && (!((running[0] | running[1]) & lent[m]) || !keeps(A_SUBLEASE_ENDS_FIRST_AT_THE_HOST)) -> lent[m] = 0
     }
  od
}

proctype host(byte h) {
  do
  :: d_step {
       has[matcher_of(h)] && (!lent[matcher_of(h)] || !keeps(A_MATCHER_WAITS_OUT_A_SUBLEASE)) &&
       (admitted[matcher_of(h)] & session(h) || !keeps(ONLY_ADMITTED_SESSIONS_GET_SUBLEASES)) ->
       lent[matcher_of(h)] = session(h)
     }
  :: d_step {
       (lent[0] | lent[1]) & (keeps(AN_ENDED_SESSION_NEVER_RESUMES) -> session(h) : of_host(h)) ->
       running[h] = (lent[0] | lent[1]) & (keeps(AN_ENDED_SESSION_NEVER_RESUMES) -> session(h) : of_host(h));
       assert(!running[1 - h])
     }
  :: d_step { running[h] = 0 }
  :: d_step {
       h == 0 && moves[h] < 2 && (!running[h] || !keeps(A_SESSION_OUTLASTS_ITS_SUBLEASE)) ->
       sessions[matcher_of(h)] = sessions[matcher_of(h)] & ~session(h); moves[h]++
     }
  od
}

init {
  atomic { read_weakened(); run matcher(0); run matcher(1); run host(0); run host(1) }
}
