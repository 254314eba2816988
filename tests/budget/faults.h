#pragma once

#include "budget/fleet.h"

namespace tariff::budget {

// For 20 s, a random half of the hosts is killed, paused or cut off for one second in two.
Fleet::Figures Churn(Fleet& fleet);
// Ten minutes without coordinators or store. Each matcher restarts twice, and a third of the hosts die.
Fleet::Figures Darkness(Fleet& fleet);

Fleet::Options RandomOptions(uint64_t seed);
// 40 s of overlapping faults and changes of every kind. At the end all are healed, and demand is steady.
Fleet::Figures RandomFaults(Fleet& fleet, uint64_t seed);
// Aimed at heirs: hosts are cut off with one matcher, while processes restart and nobody may plan.
void RandomSplits(Fleet& fleet, uint64_t seed);

}  // namespace tariff::budget
