#pragma once

#include <string>
#include <vector>

#include "tariff/wire/state.pb.h"

// Releases up to 0.3.0 granted allowance to cells for good. Their nodes cannot hear today's, so a cell goes
// on spending its last grant until its matchers are upgraded or stopped.
namespace tariff {

// Puts the grants of such a release's packed `remainder` where its plain states have them.
void UnpackFormerAllowances(const std::string& remainder, wire::State& state);

// Sets each cell's allowance aside in the caps of such a state, as the floor CELL/allowance.
void ReserveFormerAllowances(wire::State& state);

// Enters their matchers in the census, so that the others make up for any cap that begins later.
void CountFormerCells(wire::State& state);
// Those of them that the census does not yet show as upgraded or retired.
std::vector<std::string> FormerMatchers(const wire::State& state);

// Those cells hear of no new figure, so their floors keep their lanes, and may be over a whole cap.
void RescaleFormerAllowances(const wire::Policy& before, wire::State& after);

}  // namespace tariff
