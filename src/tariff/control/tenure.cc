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
  // Nobody has planned before the first version.
  if (!office_ || office_->epoch != stored_epoch())
    office_ = budget::Office{stored_epoch(), stored_epoch() == Version{1} ? kLongAgo : now};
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
      // A store that has lost its successor's claim would name it again, but half of the others know better.
      if (read.ok() && *read && !store_.Behind() && Names(**read) && quorum_.CanRelease(at))
        read_at_ = std::max(read_at_, now);
    });
  }
  return read_at_;
}

}  // namespace tariff
