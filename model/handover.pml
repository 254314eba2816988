// No host serves on a lower version when it changes cell (docs/protocol.md, "Changing cell").
// There are two cells and one host. As restart.pml shows, a restarted host works on a version that is as new as any that
// its cell gave it, and a cell feeds none below the one that it has settled. So each cell is one version here.
#include "rules.inc"

#define A_MOVE_MAKES_A_HANDOVER 1
#define SO_DOES_A_REMOVAL 2
#define IT_ENDS_ONLY_ONCE_THE_OLD_CELL_HAS_SETTLED 3
#define IT_OUTLASTS_OTHER_CHANGES 4

#define LAST 6
#define NONE 2

byte newest;
// By version: the cell that lists the host, and the one that it must be handed over from.
byte listed[LAST + 1], from[LAST + 1] = NONE;
byte until;
// The cells' versions, the cell that the host's process is linked to, and the highest version that it has served on.
byte version[2], linked = NONE, served;

#define admits(cell) (listed[version[cell]] == cell && from[version[cell]] == NONE)

inline list_in(cell) {
  newest++;
  listed[newest] = cell;
  if
  :: from[newest - 1] != NONE && keeps(IT_OUTLASTS_OTHER_CHANGES) -> from[newest] = from[newest - 1]
  :: else ->
     from[newest] = (keeps((cell == NONE -> SO_DOES_A_REMOVAL : A_MOVE_MAKES_A_HANDOVER)) -> listed[newest - 1] : NONE);
     until = newest
  fi;
  from[newest] = (from[newest] == cell -> NONE : from[newest])
}

proctype cell_of(byte cell) {
  do
  :: d_step {
       version[cell] < newest -> version[cell] = newest;
       linked = (linked == cell && listed[newest] != cell -> NONE : linked)
     }
  :: d_step { admits(cell) -> linked = cell }
  :: d_step { linked == cell -> assert(version[cell] >= served); served = version[cell] }
  od
}

init {
  atomic { read_weakened(); run cell_of(0); run cell_of(1) }
  do
  :: d_step { newest < LAST -> list_in(0) }
  :: d_step { newest < LAST -> list_in(1) }
  :: d_step { newest < LAST -> list_in(NONE) }
  :: d_step {
       newest < LAST && from[newest] != NONE &&
       (version[from[newest]] >= until || !keeps(IT_ENDS_ONLY_ONCE_THE_OLD_CELL_HAS_SETTLED)) ->
       newest++; listed[newest] = listed[newest - 1]
     }
  od
}
