#include "tariff/frame/host_load.h"

namespace tariff::frame {

HostLoad LoadOf(const wire::HostLoad& load) {
  return {.backlog = {load.backlog_ms()},
          .baseline_backlog = {load.baseline_ms()},
          .price = {load.price()},
          .matcher_price = {load.cell_price()},
          .spent_us = load.spent_us(),
          .baseline_call_ms = load.baseline_call_ms(),
          .blocked_ms = load.blocked_ms(),
          .tight_ms = load.tight_ms(),
          .overdrawn = load.overdrawn(),
          .short_of_cores = load.short_of_cores(),
          .layout = load.layout(),
          .failing_depths = load.failing_depths(),
          .pace = ByScorerList(load.pace().begin(), load.pace().end()),
          .call_ms = ByScorerList(load.call_ms().begin(), load.call_ms().end())};
}

void Fill(const HostLoad& from, wire::HostLoad& load) {
  load.set_backlog_ms(from.backlog.amount);
  load.set_baseline_ms(from.baseline_backlog.amount);
  load.set_price(from.price.amount);
  load.set_cell_price(from.matcher_price.amount);
  load.set_spent_us(from.spent_us);
  load.set_baseline_call_ms(from.baseline_call_ms);
  load.set_blocked_ms(from.blocked_ms);
  load.set_tight_ms(from.tight_ms);
  load.set_overdrawn(from.overdrawn);
  load.set_short_of_cores(from.short_of_cores);
  load.set_layout(from.layout);
  load.set_failing_depths(from.failing_depths);
  load.mutable_pace()->Assign(from.pace.begin(), from.pace.end());
  load.mutable_call_ms()->Assign(from.call_ms.begin(), from.call_ms.end());
}

}  // namespace tariff::frame
