#pragma once

#include "lab/sim/machine_room.h"

namespace tariff::lab {

// Those asked for, but free processors for the few tests that fail on others. With TARIFF_NO_FREE_PROCESSORS
// set, those tests too get what they ask for.
sim::Machines MachinesForThisTest(sim::Machines asked);

}  // namespace tariff::lab
