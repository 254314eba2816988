// A job whose depth is one call in place of the baseline.
//
// It waits among the baselines, and the knapsack aims it like any other, at the extra cost over the baseline.
// Its aim is final once a lane takes it. A deep call is optional work to the meters. From then on the job
// counts as past its baseline, but has no answer until that call ends.
#include <bit>

#include "tariff/host/job.h"

namespace tariff {

void Job::BeginAsOneCall() {
  call_ = OneCall::kOpen;
  progress_.SetListwise(0);
  any_listwise_ = true;
  // A copy is the fallback for a call elsewhere.
  if (is_copy_ && !aimed_) return Stop(v1::Explanation::FAILURE);
  Refresh();
}

Time Job::KeepToTime(Time now, float duty) {
  if (call_ != OneCall::kOpen) return kNever;
  const auto latest_start = [&](int depth) { return plan_by_ - FromMillis(CostOf(depth).amount / duty); };
  DepthSet too_long = 0;
  for (DepthSet rest = allowed_ & ~DepthSet{1}; rest != 0; rest &= rest - 1) {
    if (latest_start(std::countr_zero(rest)) <= now) too_long |= rest & -rest;
  }
  if (too_long != 0) Forgo(too_long);
  if (Has(too_long, target_)) {
    while (target_ != kBaseline && !(Has(allowed_, target_) && worth(target_) > worth(kBaseline)))
      target_ = catalog().depths()[target_].parent;
    if (!fixed_) NoteStop(v1::Explanation::DEADLINE);
    Refresh();
  }
  return target_ == kBaseline ? kNever : latest_start(target_);
}

void Job::CommitToOneCall() {
  has_baseline_ = target_ != kBaseline;
  call_ = has_baseline_ ? OneCall::kDeep : OneCall::kShallow;
  allowed_ = has_baseline_ ? DepthSet{1} << target_ : 0;
}

// The ranking opens its first stage anew.
void Job::FallBack() {
  call_ = OneCall::kShallow;
  has_baseline_ = false;
  progress_.StartOver();
  Stop(v1::Explanation::FAILURE);
}

// A ranker that is busy, or has died, would only fail the baseline too. The matcher then asks another host,
// within its budget for resends.
void Job::FailDeepCall(const BatchResult& result, const absl::Status& error) {
  if (absl::IsInternal(error) && !result.lost && catalog().second_calls()) return FallBack();
  status_.Update(error);
  Refresh();
}

}  // namespace tariff
