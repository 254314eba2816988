#pragma once

#include <sched.h>

#include <string_view>

#include "tariff/economy/units.h"

// A start costs as much processor time as hundreds of requests, mostly for its handshakes. Where many nodes
// of one machine start together, they would keep those that serve from its processors for longer than a
// request has. So a node that had to wait for a processor while it was loaded first pauses for a random time.
// That passes faster while processors are to spare, since a region is of no use until most of it is back.
namespace tariff {

// `schedstat` is the kernel's file of that name, and `chance` is from 0 to 1.
Duration StartPause(std::string_view schedstat, double chance);

// The time that those processors have idled, from the kernel's file `stat`.
Duration IdleTime(std::string_view stat, const cpu_set_t& cores);
// How much of a pause a span counts for, if that many processors had that much idle time in it.
Duration PauseServed(Duration span, Duration idle, int cores);

void StaggerStart();

}  // namespace tariff
