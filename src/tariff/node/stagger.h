#pragma once

#include <string_view>

#include "tariff/economy/units.h"

// A start costs as much processor time as hundreds of requests, mostly for its handshakes. Where many nodes
// of one machine start together, they would keep those that serve from its processors for longer than a
// request has. So a node that had to wait for a processor while it was loaded first pauses for a random time.
namespace tariff {

// `schedstat` is the kernel's file of that name, and `chance` is from 0 to 1.
Duration StartPause(std::string_view schedstat, double chance);

void StaggerStart();

}  // namespace tariff
