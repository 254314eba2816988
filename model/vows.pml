// A host that restarts without a read serves on no lower version than before (src/tariff/membership/README.md, rules 6
// and 7). There are three matchers, of which the first is the host's contact, and two versions. A matcher that restarts
// may have the lower one. Vows are numbered in the order in which they are made, and that stands for their time.
#include "rules.inc"

#define A_HOST_KEEPS_ITS_VOWS 1
#define A_HOST_THAT_STARTS_HAS_JUST_VOWED 2
#define ONLY_A_MATCHER_THAT_IT_NAMES_ENDS_A_VOW 3
#define A_VOW_MUST_HAVE_RUN_AT_THE_START 4
#define EVERY_NAMED_MATCHER_ANSWERS 5
#define EVERY_CONTACT_ANSWERS 6
#define EACH_HAS_RUN_SINCE_THE_VOW 7
#define A_VOW_STATES_THE_VERSION 8
#define ONLY_A_HOST_THAT_HAS_CAUGHT_UP_STATES_ONE 9

#define CONTACT (1)
#define VOWS (2)
#define bit(n) (1 << (n))
#define names(v, m) (circle[v] & bit(m))
#define allows(v, m) (!(binding & bit(v)) || names(v, m))

// Each vow: the set of matchers that it names, and the host's version plus one, or 0 if it had not caught up.
byte circle[VOWS], stated[VOWS], made;
// Sets of vows: those whose term runs, that ran when this process started, and that bind it.
byte running, ran_at_start, binding;
// Each matcher: its version, the vows that it has, and the first that was made after its start.
bool newer[3];
byte book[3], up_since[3];
// The process. `young` is its own vow at the start.
bool version, current = true, young;
bool highest;

inline lapse(v) { running = running & ~bit(v); binding = binding & ~bit(v) }
inline release(v, m) {
  binding = (v < made - 1 && (names(v, m) || !keeps(ONLY_A_MATCHER_THAT_IT_NAMES_ENDS_A_VOW)) -> binding & ~bit(v) : binding)
}
#define vow(set) d_step { \
    made < VOWS -> circle[made] = set | CONTACT; \
    stated[made] = (current || !keeps(ONLY_A_HOST_THAT_HAS_CAUGHT_UP_STATES_ONE) -> version + 1 : 0); \
    running = running | bit(made); binding = binding | bit(made); made++ }
#define shown(v, set) (((set & 1 -> book[0] : 0) | (set & 2 -> book[1] : 0) | (set & 4 -> book[2] : 0)) & bit(v))
#define ran(v, set, m) (!(set & bit(m)) || up_since[m] <= v || !keeps(EACH_HAS_RUN_SINCE_THE_VOW))
#define heard(v, set) (!shown(v, set) || \
    (!(circle[v] & ~CONTACT & ~set) || !keeps(EVERY_NAMED_MATCHER_ANSWERS)) && \
    (stated[v] <= version + 1 || !keeps(A_VOW_STATES_THE_VERSION)))
#define anchors(v, set) (shown(v, set) && stated[v] && \
    (ran_at_start & bit(v) || !keeps(A_VOW_MUST_HAVE_RUN_AT_THE_START)) && ran(v, set, 0) && ran(v, set, 1) && ran(v, set, 2))

proctype matcher(byte m) {
  do
  :: d_step { m == 2 -> newer[m] = true }
  :: d_step { newer[m] = false; book[m] = 0; up_since[m] = made }
  // It takes the last vow, and the host hears of that.
  :: d_step {
       made && binding & bit(made - 1) -> book[m] = book[m] | bit(made - 1); release(0, m); young = young && m != 0
     }
  :: d_step {
       newer[m] && (allows(0, m) && allows(1, m) || !keeps(A_HOST_KEEPS_ITS_VOWS)) && !young ->
       version = true; highest = highest || current
     }
  od
}

#define take_the_word_of(set) d_step { \
    !current && (!(set & 4) || newer[2] <= version) && (set & CONTACT || !keeps(EVERY_CONTACT_ANSWERS)) && \
    heard(0, set) && heard(1, set) && (anchors(0, set) || anchors(1, set)) -> \
    assert(version >= highest); current = true; highest = version }

init {
  atomic { read_weakened(); run matcher(0); run matcher(1); run matcher(2) }
  do
  :: vow(2)
  :: vow(4)
  // Terms are of one length, so they end in order.
  :: d_step { lapse(0) }
  :: d_step { !(running & 1) -> lapse(1) }
  :: d_step { !(running & ran_at_start) -> young = false }
  :: d_step {
       version = false; current = false; binding = 0; ran_at_start = running;
       young = keeps(A_HOST_THAT_STARTS_HAS_JUST_VOWED)
     }
  :: d_step { !current && version >= highest -> current = true; highest = version }  // a read
  :: take_the_word_of(1)
  :: take_the_word_of(2)
  :: take_the_word_of(3)
  :: take_the_word_of(5)
  :: take_the_word_of(7)
  od
}
