#include "tariff/control/tenure.h"

#include <algorithm>

namespace tariff {
namespace {

constexpr Duration kReadPeriod = budget::kTenure / 4;

}  // namespace

void Tenure::Claim(wire::State& next) {
  wire::Plan& plan = *next.mutable_plan();
  if (held()) former_ = stored_epoch();
  if (held() && plan.planner() == mesh_.self().name() && former_ == Version{plan.epoch()}) return;
  claimed_ = Version{next.version()};
  plan.set_planner(mesh_.self().name());
  plan.set_epoch(next.version());
  next.clear_rolls();
}

std::optional<budget::Office> Tenure::Office(Time now) {
  if (!held() || !quorum_.released() || quorum_.released()->version() < stored_epoch()) return std::nullopt;
  if (!office_ || office_->epoch != stored_epoch()) {
    // The wait for a predecessor's leases runs from the claim's release, which can be a tick ago. Nobody has
    // planned before the first version.
    const Time since = stored_epoch() == Version{1} ? kLongAgo : std::min(now, quorum_.released_at());
    office_ = budget::Office{stored_epoch(), since};
  }
  return office_;
}

// A poll costs the store's disks nothing, and works while they are away. The store is asked if polls are
// slow.
Time Tenure::Renew(Time now) {
  if (!held()) return read_at_;
  if (now >= polled_at_ + kReadPeriod) {
    polled_at_ = now;
    quorum_.PollForItself(now);
  }
  read_at_ = std::max(read_at_, quorum_.current_at());
  if (now >= quorum_.current_at() + 2 * kReadPeriod && now >= asked_store_at_ + kReadPeriod) {
    asked_store_at_ = now;
    store_.Read(now, [this, now](Time at, const absl::StatusOr<SnapshotPtr>& read) {
      // A store that has lost its successor's claim would name it again, but a majority knows better.
      if (read.ok() && *read && !store_.Behind() && Names(**read) && quorum_.CanRelease(at))
        read_at_ = std::max(read_at_, now);
    });
  }
  return read_at_;
}

}  // namespace tariff
