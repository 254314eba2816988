#include "tariff/node/host/clocked_lanes.h"

#include <spdlog/spdlog.h>

#include "absl/strings/escaping.h"

namespace tariff {
namespace {

// A pause shorter than their sum may go unnoticed.
constexpr Duration kCheckEvery = std::chrono::milliseconds(10);
constexpr Duration kLeastStall = std::chrono::milliseconds(10);
constexpr Duration kLogEvery = std::chrono::seconds(10);
constexpr size_t kStallsKept = 64;

}  // namespace

ClockedLanes::ClockedLanes(Loop& loop, int count)
    : busy_(count), check_(loop, [this](Time now) { CheckForStall(now); }) {}

void ClockedLanes::SetBusy(Time now, int lane, bool busy) {
  if (busy_[lane] == busy) return;
  busy_[lane] = busy;
  if (busy_count_ == 0) check_due_ = now;
  busy_count_ += busy ? 1 : -1;
  busy_count_ > 0 ? CheckForStall(now) : check_.Cancel();
}

Duration ClockedLanes::RunningTime(Time now, Time started, Time ended, Duration limit) {
  CheckForStall(now);
  Duration stalled{};
  for (const Stall& stall : stalls_) {
    stalled += std::max(std::min(stall.to, ended) - std::max(stall.from, started), Duration::zero());
  }
  return stalled == Duration::zero() ? ended - started : std::min(ended - started - stalled, limit);
}

void ClockedLanes::Finished(Time now, int lane, BatchResult result, const absl::Status& status) {
  SetBusy(now, lane, false);
  result.failed = !status.ok();
  if (absl::IsInvalidArgument(status)) {
    result.malformed = "the ranker rejects the request: " + std::string(status.message());
  } else if (result.failed && now - logged_at_ >= kLogEvery) {
    logged_at_ = now;
    spdlog::warn("the ranker failed: {}", absl::CHexEscape(status.ToString().substr(0, 500)));
  }
  done_(now, lane, result);
}

void ClockedLanes::CheckForStall(Time now) {
  if (busy_count_ == 0) return;
  if (now - check_due_ > kLeastStall) stalls_.push_back({check_due_, now});
  if (stalls_.size() > kStallsKept) stalls_.pop_front();
  check_due_ = now + kCheckEvery;
  check_.Set(check_due_);
}

}  // namespace tariff
