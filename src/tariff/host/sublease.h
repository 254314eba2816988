#pragma once

#include <memory>

#include "tariff/budget/session_memory.h"
#include "tariff/host/allowance.h"
#include "tariff/host/scheduler.h"

namespace tariff {

// The host budget while no cap covers the host, and otherwise its matcher's sublease (budget/README.md).
// `started` is when the process did, and `seed` differs between processes. The references outlive it.
std::unique_ptr<Allowance> MakeSublease(Time started, MeshRole& host, Scheduler& scheduler, Ledger* ledger,
                                        uint64_t seed, std::shared_ptr<budget::SessionMemory> memory);

}  // namespace tariff
