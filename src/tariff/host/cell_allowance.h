#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "tariff/host/allowance.h"
#include "tariff/host/scheduler.h"

namespace tariff {

struct CellHooks {
  // Takes a number, or gives its own up.
  std::function<void(Time, std::optional<uint32_t>)> renumber;
  // A matcher has said when a predecessor's work is paid for.
  std::function<void(Time)> reopen;
};

// For a host that a policy lists in a cell. The references outlive it.
std::unique_ptr<Allowance> MakeCellAllowance(Time now, MeshRole& host, Scheduler& scheduler, Ledger* ledger,
                                             CellHooks hooks);

}  // namespace tariff
