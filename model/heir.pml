// A piece of a matcher's floor follows its host to an heir without a planner, and is never spent twice. No role does this:
// journal/subleases.md has the design. The floor is one unit. The owner and the heir may restart, and messages may be late.
#include "rules.inc"

#define A_PIECE_IS_COUNTED_UNTIL_IT_IS_VOID 1
#define AN_HEIR_KEEPS_ITS_WORD 2
#define AN_HEIR_VOIDS_NOTHING_THAT_RUNS 3
#define A_YOUNG_HEIR_INHERITS_NOTHING 4
#define A_LATE_WORD_VOIDS_NO_LATER_PIECE 5
#define AN_HEIR_WITHHOLDS_THE_END_OF_THE_SESSION 6
#define A_SUCCESSOR_COUNTS_THE_FLOOR_AS_OUT 7
#define AN_HEIR_IS_STORED_WHILE_A_PIECE_IS_OUT 8
#define A_HOST_LEAVES_AFTER_ITS_SUBLEASE 9

#define PIECES 3

// The host: the number of the piece in its escrow or 0, and whether it has gone to the heir.
byte piece;
bool left;
// Who runs on the unit: the host under the owner, another host under the owner, the host under the heir, or another matcher.
bool at_owner, elsewhere, at_heir, given_away;
// The owner: its floor, and the latest piece that may be out or 0. Numbers stand for the order of deposits.
bool floor = true;
byte made, out;
// The heir: the pieces up to this one are void, and so are all while it is young. Its word may be on its way.
byte voided, word;
bool young;
// The planner: whether the heir is stored, and whether the owner has another session than the host's.
bool stored, others;

inline check() { assert(at_owner + elsewhere + at_heir + given_away <= 1) }

#define free (!out || !keeps(A_PIECE_IS_COUNTED_UNTIL_IT_IS_VOID))

init {
  read_weakened();
  do
  :: d_step { stored = true }
  :: d_step { !out || !keeps(AN_HEIR_IS_STORED_WHILE_A_PIECE_IS_OUT) -> stored = false }
  :: d_step { floor && stored && !elsewhere && !given_away && made < PIECES -> made++; out = made; piece = (left -> piece : made) }
  :: d_step { piece = 0 }
  :: d_step { !left && !piece -> out = 0 }  // the host shows a deposit without one
  :: d_step { floor && !left && !elsewhere -> at_owner = true; check() }
  :: d_step { at_owner = false }
  :: d_step { !given_away -> others = true }
  :: d_step { floor && others && !at_owner && free -> elsewhere = true; check() }
  :: d_step { elsewhere = false }
  :: d_step { !at_owner && !elsewhere && free -> floor = false; given_away = true; check() }
  :: d_step { !at_owner || !keeps(A_HOST_LEAVES_AFTER_ITS_SUBLEASE) -> left = true }
  :: d_step { left && piece && (piece > voided || !keeps(AN_HEIR_KEEPS_ITS_WORD)) && !young -> at_heir = true; check() }
  :: d_step { at_heir = false }
  :: d_step { !at_heir || !keeps(AN_HEIR_VOIDS_NOTHING_THAT_RUNS) -> voided = made; word = made }
  :: d_step { word && (word >= out || !keeps(A_LATE_WORD_VOIDS_NO_LATER_PIECE)) -> out = 0; word = 0 }
  :: d_step {
       left && !others && (!at_heir || !keeps(AN_HEIR_WITHHOLDS_THE_END_OF_THE_SESSION)) ->
       voided = made; given_away = true; check()
     }
  :: d_step { !at_heir -> voided = 0; young = keeps(A_YOUNG_HEIR_INHERITS_NOTHING) }  // the heir restarts
  :: d_step { !piece -> young = false }
  :: d_step { !at_owner && !elsewhere -> out = (stored && keeps(A_SUCCESSOR_COUNTS_THE_FLOOR_AS_OUT) -> made : 0) }  // the owner does
  od
}
