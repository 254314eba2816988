#pragma once

#include "tariff/wire/state.pb.h"

// Releases up to 0.3.0 stored states of format 1, whose plans granted allowance to each cell's hosts.
namespace tariff {

// Gives a stored state today's format, and leaves one of any other format alone. The policy and the history
// stay as they are. Each divided budget gets a cap, which counts as a cut, so a region is taken to spend in
// full until it is heard. Every coordinator must get the same result, so it depends on nothing else.
void Migrate(wire::State& state);

}  // namespace tariff
