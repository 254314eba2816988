#pragma once

#include "tariff/control/census_book.h"

// After a restore, the stored floors may lack a matcher, or be lower than what it holds. Unless the
// coordinators are sure that they are not, each cap lists a stand-in for each of its regions, named
// REGION/unknown. No matcher answers for it, so it is counted like any that is silent: until its floor ends,
// or an operator retires it.
namespace tariff {

// Gives each stand-in the whole of its cap, and has the census count the expected hosts. `former` is the
// policy from before, whose regions count too.
void DoubtFloors(const wire::Policy& former, wire::State& state);

bool HasStandIns(const wire::State& state);

// Lowers each stand-in to what those of its region's expected hosts could spend that no matcher reports.
// Returns whether it has changed any.
bool NarrowDoubts(const Snapshot& snapshot, const CensusBook& census,
                  google::protobuf::RepeatedPtrField<wire::Cap>& caps);

}  // namespace tariff
