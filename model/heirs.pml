// A matcher and its heir never lend more than the matcher's floor between them, though each takes the other for dead
// (src/tariff/budget/README.md, rules 14 to 16). Of four hosts, three have wills at first, and one may be admitted later.
// Hosts may lodge and go back, and either matcher may restart. A host that dies just stops being heard.
#include "rules.inc"

#define AN_HEIR_LENDS_ONLY_ITS_MAJORITY 1
#define THE_OWNER_LEAVES_THAT_UNSPENT 2
#define AN_HEIR_WAITS_UNLESS_IT_HAS_ALL 3
#define A_LODGER_CHECKS_OUT 4
#define AND_WAITS_IF_THE_HEIR_DID_NOT 5
#define A_NEW_HOST_NEEDS_A_WITNESS 6
#define AND_FOR_AN_ESCROW_ALL_OF_THEM 7
#define A_WILL_COUNTS_UNTIL_IT_IS_REVOKED 8
#define NO_WILL_IS_OLDER_THAN_ITS_HEIR 9
#define A_SUCCESSOR_COUNTS_MISSING_HOSTS 10

// It divides by any number of hosts. A set of hosts is a set of bits.
#define FLOOR 12
#define NEW 8
#define size(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) + ((set) >> 3 & 1))
#define portion(some, all) (2 * (some) > (all) -> FLOOR * (2 * (some) - (all)) / (all) : 0)

// Hosts: those that lodge, those that keep a will, and those whose will counts the new host.
byte lodging, wills = 7, aware;
// The owner: its admitted hosts, those that it takes to have wills, and those that it has lately heard. `missing` more
// had them from its predecessor.
byte admitted = 7, listed = 7, present = 7, missing;
// The heir: the lodgers that it has lately heard, those that it need not wait for, and the wills that it has revoked.
byte lodged, counted, revoked;

#define heard size(listed & present)
#define gone (size(listed & ~present) + missing)
#define witnessed (listed & aware || !(listed & present) || !keeps(A_NEW_HOST_NEEDS_A_WITNESS))
#define owner_lends (admitted & ~lodging & (witnessed -> 15 : 7) -> \
    FLOOR - (keeps(THE_OWNER_LEAVES_THAT_UNSPENT) -> portion(gone, gone + heard) : 0) : 0)
#define roster (lodged & aware -> 4 : 3)
#define heir_lends (counted & lodging -> \
    (keeps(AN_HEIR_LENDS_ONLY_ITS_MAJORITY) -> portion(size(counted), roster) : FLOOR * size(counted) / roster) : 0)

proctype host(byte it) {
  do
  :: d_step { admitted & ~lodging & it -> present = present | it }
  :: d_step { present = present & ~it }
  :: d_step {  // a deposit
       admitted & present & ~lodging & it &&
       (it != NEW || wills & it || !(listed & ~aware) && !missing || !keeps(AND_FOR_AN_ESCROW_ALL_OF_THEM)) ->
       wills = wills | it; listed = listed | it; revoked = revoked & ~it; aware = aware | (admitted & NEW || aware -> it : 0)
     }
  :: d_step { lodging = lodging | it }
  :: d_step { lodging & wills & ~revoked & it -> lodged = lodged | it }
  :: d_step { lodged & it && (!(present & it) || !keeps(AN_HEIR_WAITS_UNLESS_IT_HAS_ALL)) -> counted = counted | it }
  :: d_step { lodged = lodged & ~it; counted = counted & ~it }
  :: d_step {
       (!(lodged & it) || !keeps(A_LODGER_CHECKS_OUT)) && (!(counted & present) || !keeps(AND_WAITS_IF_THE_HEIR_DID_NOT)) ->
       lodging = lodging & ~it
     }
  :: d_step { revoked = revoked | it; lodged = lodged & ~it; counted = counted & ~it }
  :: d_step { revoked & it || !keeps(A_WILL_COUNTS_UNTIL_IT_IS_REVOKED) -> listed = listed & ~it }
  :: d_step {  // the owner restarts, and this host is the first to bring its escrow back
       wills & listed & ~lodging & it ->
       admitted = it; listed = it; present = it; missing = (keeps(A_SUCCESSOR_COUNTS_MISSING_HOSTS) -> (aware & it -> 3 : 2) : 0)
     }
  od
}

init {
  atomic { read_weakened(); run host(1); run host(2); run host(4); run host(NEW) }
  do
  :: d_step { admitted = admitted | NEW }
  :: d_step { size(lodged) >= roster -> counted = lodged }
  :: d_step { revoked == 15 -> missing = 0 }
  :: d_step { lodged = 0; counted = 0; revoked = (keeps(NO_WILL_IS_OLDER_THAN_ITS_HEIR) -> 15 : 0) }  // the heir restarts
  :: d_step { assert(owner_lends + heir_lends <= FLOOR) }
  od
}
