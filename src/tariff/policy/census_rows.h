#pragma once

#include <string>
#include <vector>

#include "tariff/budget/class_lanes.h"
#include "tariff/wire/state.pb.h"

// The stored census, as changes of the policy and operators see it. budget/README.md has the rules.
namespace tariff {

// What the census counts one host of each class for.
budget::ClassLanes LanesOfAHost(const wire::Policy& policy);

// Null if there is none.
const wire::Census* FindCensus(const wire::State& state, const std::string& region);

// The generation that the state gives the region's nodes, or 0.
uint64_t GenerationOf(const wire::State& state, const std::string& region);

// Gives each region of the policy a row, if it has none.
void OpenCensus(wire::State& state);

// Notes in each row the budgets of `before` that `after` tightens, since its nodes may not hear of that.
void CarryCensus(const wire::State& before, wire::State& after);

// The name that stands for the nodes that a restore may have lost.
std::string StandInName(const std::string& region);

// Its matchers, and what stands for any that no planner has heard.
std::vector<std::string> CountedNames(const wire::Census& row);

}  // namespace tariff
