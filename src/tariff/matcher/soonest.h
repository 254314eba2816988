#pragma once

#include "tariff/matcher/market.h"

namespace tariff {

// The baseline alone, on the host that would finish it first, whatever the price. Hosts run baselines by
// deadline, so one that is due soon passes a queue of others, as long as those can spare the time.
// That is taken for granted up to `longest_wait_ms`. The hosts that it fits are compared `by` that wait.
std::optional<Match> MatchSoonest(Time now, std::span<const PoolView> pools, const ProductView& product,
                                  const frame::Work& work, Duration time_left, float longest_wait_ms,
                                  Wait by = &HostView::BaselineWaitMs);

// The baseline alone on a host that is leaving, if the others would keep it waiting for longer.
std::optional<Match> MatchLeaving(Time now, std::span<const PoolView> pools, const ProductView& product,
                                  const frame::Work& work, Duration time_left);

// Places baselines when processor time is short. Waking a host costs more than all else, so each gets several
// in one write, and the rest sleep.
class Packer {
 public:
  std::optional<tariff::Match> Match(Time now, std::span<const PoolView> pools, const ProductView& product,
                                     const frame::Work& work, Duration time_left);

 private:
  // The host that is being filled.
  int pool_ = 0;
  int host_ = 0;
};

}  // namespace tariff
