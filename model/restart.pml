// No host's version falls, and no matcher feeds hosts on a version older than the one that its cell has settled,
// or than a firm one that its host took while it was stopped
// (docs/protocol.md, "Catching up"). The model follows one version, and takes from release.pml what reads find.
#include "rules.inc"

#define A_HOST_CATCHES_UP_FROM_BOTH_MATCHERS 1
#define ONLY_THE_CAUGHT_UP_VOUCH 2
#define A_MATCHER_VOUCHES_ONLY_TO_A_HOST_THAT_WAS_NO_NEWER 3
#define ONLY_A_PARTNER_THAT_FEEDS_COUNTS 4
#define SETTLING_NEEDS_THE_STANDBY 5
#define ONLY_THE_LATEST_LINK_COUNTS 6
#define THE_STANDBY_FIRST_KNOWS_IT_FIRM 7
#define A_PARTIAL_READ_IS_NO_READ 8
#define A_STOPPED_MATCHER_CATCHES_UP 9
#define IT_GOES_ON_ALONE_ONLY_IF_NO_HOST_IS_AHEAD 10

bool released, firm;

// The matchers, by seat.
bool has[2], feeds[2] = true, has_read[2] = true, met_host[2];
// The standby's word that it has the version, on its way to the owner, and whether its sender has since restarted.
bool word, word_is_former;
bool settled;
// It fed hosts until it was stopped. When it woke, the host and any partner that fed it had the version.
bool resumed[2], missed[2];

bool host_has, host_works = true, host_applied;
bool vouched[2];
// The version is on its way to the host, from a life that may have ended.
bool in_transit[2];

inline check() {
  assert(!host_works || host_has || !host_applied);
  host_applied = host_applied || (host_works && host_has);
  assert((!missed[0] || !feeds[0] || has[0]) && (!missed[1] || !feeds[1] || has[1]));
  assert(!settled || ((!feeds[0] || has[0]) && (!feeds[1] || has[1])))
}

// The host closes its link to a matcher before it dials the next, and the state travels ahead of all else.
inline reach_host(m) {
  in_transit[m] = false; host_has = host_has || has[m]
}

inline meet_partner(m) {
  has[m] = has[m] || has[1 - m];
  if
  :: word_is_former && keeps(ONLY_THE_LATEST_LINK_COUNTS) -> word = false; word_is_former = false
  :: else
  fi
}

#define vouches(m) (has_read[m] || met_host[m] || !keeps(ONLY_THE_CAUGHT_UP_VOUCH))

proctype matcher(byte m) {
  do
  :: d_step { has[m] = true; released = true; check() }
  :: d_step { has[m] = has[m] || released; has_read[m] = true; feeds[m] = true; check() }
  :: d_step {
       has[m] = has[m] || firm; has_read[m] = has_read[m] || !keeps(A_PARTIAL_READ_IS_NO_READ); feeds[m] = true; check()
     }
  :: d_step { feeds[1 - m] || !keeps(ONLY_A_PARTNER_THAT_FEEDS_COUNTS) -> meet_partner(m); feeds[m] = true; check() }
  :: d_step {
       has[m] = false; feeds[m] = false; has_read[m] = false; met_host[m] = false;
       resumed[m] = false; missed[m] = false;
       word = word && m == 1; word_is_former = word;
       check()
     }
  :: d_step {
       feeds[m] -> resumed[m] = true; missed[m] = firm && host_has && (!feeds[1 - m] || has[1 - m]);
       feeds[m] = !keeps(A_STOPPED_MATCHER_CATCHES_UP); check()
     }
  :: d_step {
       resumed[m] && (has[m] || !host_has || !keeps(IT_GOES_ON_ALONE_ONLY_IF_NO_HOST_IS_AHEAD)) ->
       feeds[m] = true; resumed[m] = false; check()
     }
  :: d_step { has[m] = has[m] || released; reach_host(m); host_works = true; check() }  // the host's read
  :: d_step { has[m] -> in_transit[m] = true }
  :: d_step { in_transit[m] -> in_transit[m] = false; host_has = true; check() }
  :: d_step { vouches(m) -> reach_host(m); vouched[m] = true; check() }
  :: d_step {
       host_works && (has[m] || !host_has || !keeps(A_MATCHER_VOUCHES_ONLY_TO_A_HOST_THAT_WAS_NO_NEWER)) ->
       reach_host(m); met_host[m] = true; check()
     }
  od
}

init {
  atomic { read_weakened(); run matcher(0); run matcher(1) }
  do
  :: d_step {
       host_has = false; host_works = false; vouched[0] = false; vouched[1] = false;
       in_transit[0] = false; in_transit[1] = false; missed[0] = false; missed[1] = false
     }
  :: d_step {
       (keeps(A_HOST_CATCHES_UP_FROM_BOTH_MATCHERS) -> vouched[0] && vouched[1] : vouched[0]) -> host_works = true; check()
     }
  :: d_step { released -> firm = true }
  :: d_step { has[1] && !word && (firm || !keeps(THE_STANDBY_FIRST_KNOWS_IT_FIRM)) -> word = true }
  :: d_step {
       firm && (word || (has[0] && !keeps(SETTLING_NEEDS_THE_STANDBY))) ->
       has[0] = true; word = false; word_is_former = false; settled = true; check()
     }
  od
}
