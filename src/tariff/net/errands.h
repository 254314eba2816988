#pragma once

#include <functional>

namespace tariff {

// Errands are calls that may block for long: look-ups of names, reads of credentials, and writes to logs.
// Each gets a thread, so that one that hangs holds up no other. While the system refuses more threads, they
// take turns on those that there are. Nothing waits for them at exit.

// Starts the threads that stay for good. A program that will serve calls it first.
void ReserveErrandThreads();

// Any thread may call it. Only in a process that has never had a thread for errands, and can get none, does
// the errand run inside the call. So the caller must hold no lock that the errand takes.
void RunErrand(std::function<void()> errand);

}  // namespace tariff
