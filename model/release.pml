// A read finds every version that was released before it began
// (docs/protocol.md, "Catching up").
// The model follows one version, and a coordinator that restarts has lost it, as with an old folder.
// Any step may wait for ever, which covers pauses, partitions and a store that is down.
#include "rules.inc"

#define RELEASE_NEEDS_A_MAJORITY 1
#define POLL_NEEDS_A_MAJORITY 2
#define ONLY_THE_CAUGHT_UP_ANSWER 3
#define A_RESTART_OUTWAITS_ITS_WORD 4

#define N 3
#define HOLDERS (keeps(RELEASE_NEEDS_A_MAJORITY) -> 2 : 1)
#define MAJORITY (keeps(POLL_NEEDS_A_MAJORITY) -> 2 : 1)
#define ROUTER N
#define count(set) ((set & 1) + (set >> 1 & 1) + (set >> 2 & 1))

bool holds[N + 1];
bool caught_up[N + 1] = true;
bool polling[N + 1];
byte answered[N + 1];
// Coordinator 0 stands for whichever releases the version first. Whose word it has, and which of those have restarted.
byte words, former_words;
bool released;
byte restarts = 3;

inline restart(c) {
  holds[c] = false; caught_up[c] = false; polling[c] = false; answered[c] = 0;
  if
  :: c == 0 -> words = 0; former_words = 0
  :: else -> former_words = former_words | (words & 1 << c)
  fi
}

inline finish(c) {
  caught_up[c] = true; polling[c] = false; answered[c] = 0
}

// An answer comes after the state, and is given after the poll began.
#define may_answer(c, d) (polling[c] && c != d && (caught_up[d] || !keeps(ONLY_THE_CAUGHT_UP_ANSWER)))
inline answer(to, from) {
  answered[to] = answered[to] | 1 << from; holds[to] = holds[to] || holds[from]
}

proctype coordinator(byte c) {
  do
  :: d_step { !holds[c] -> holds[c] = true }
  :: d_step { !caught_up[c] -> holds[c] = true; finish(c) }  // it reads the store
  :: d_step { restarts > 0 -> restarts--; restart(c) }
  :: d_step { c != 0 && holds[c] && !released -> words = words | 1 << c; former_words = former_words & ~(1 << c) }
  :: d_step { words & 1 << c -> words = words & ~(1 << c); former_words = former_words & ~(1 << c) }  // it lapses
  :: d_step { !caught_up[c] && (!(former_words & 1 << c) || !keeps(A_RESTART_OUTWAITS_ITS_WORD)) -> polling[c] = true }
  :: d_step { may_answer(0, c) -> answer(0, c) }
  :: d_step { may_answer(1, c) -> answer(1, c) }
  :: d_step { may_answer(2, c) -> answer(2, c) }
  :: d_step { may_answer(ROUTER, c) -> answer(ROUTER, c) }
  :: d_step { polling[c] && count(answered[c]) >= MAJORITY -> finish(c) }
  od
}

init {
  atomic {
    read_weakened();
    run coordinator(0); run coordinator(1); run coordinator(2)
  }
  do
  :: d_step {
       !released && holds[0] && 1 + count(words) >= HOLDERS ->
       released = true; words = 0; former_words = 0
     }
  :: d_step { released -> polling[ROUTER] = true }
  :: d_step { count(answered[ROUTER]) >= MAJORITY -> assert(holds[ROUTER]) }
  od
}
