#pragma once

#include <algorithm>

#include "absl/container/inlined_vector.h"
#include "tariff/mesh/role.h"

namespace tariff {

// What a hop keeps back from the time that it passes on, for the reply's way. A request that is nearly out of
// time is better off risking a late reply.
constexpr Duration HopMargin(Duration time_left) { return std::min(FromMillis(0.4), time_left / 50); }

// Whether the same way may work a moment later.
constexpr bool MayPass(v1::Refusal::Reason reason) {
  return reason == v1::Refusal::NO_TIME || reason == v1::Refusal::NO_HOST;
}

// Where one request has been sent. An attempt that was given up on may still answer.
class Attempts {
 public:
  struct Attempt {
    LinkId link{};
    uint64_t ticket = 0;  // from the link's Watchdog
    bool ended = false;   // it gave a final reply, or its link closed
    // The peer was asked to hand it back unless it could start soon, and whether it did.
    bool may_bounce = false;
    bool bounced = false;
    // The peer went silent, or said that the request should be tried elsewhere.
    bool given_up = false;
  };

  // Bounds how far retries can multiply the load.
  static constexpr size_t kMost = 4;

  void Add(LinkId link, uint64_t ticket, bool may_bounce = false) {
    list_.push_back({link, ticket, false, may_bounce});
  }
  // The latest attempt is a long shot, which must not hold up an ordinary retry.
  void MarkAsCopy() { list_.back().given_up = true; }
  // The latest attempt on the link.
  Attempt* On(LinkId link) {
    const auto found =
        std::find_if(list_.rbegin(), list_.rend(), [&](auto& one) { return one.link == link; });
    return found == list_.rend() ? nullptr : &*found;
  }
  const Attempt* On(LinkId link) const { return const_cast<Attempts*>(this)->On(link); }
  // The link has gone silent, or closed. Returns whether the request now needs another attempt.
  bool GiveUp(LinkId link, bool closed) {
    Attempt& attempt = *On(link);
    attempt.ended = attempt.ended || closed;
    attempt.given_up = true;
    return !AnyHopeful();
  }
  // Whether some attempt is still expected to answer.
  bool AnyHopeful() const {
    return std::ranges::any_of(list_, [](const Attempt& one) { return !one.ended && !one.given_up; });
  }
  bool AllEnded() const { return std::ranges::all_of(list_, &Attempt::ended); }
  // Bounces cost no work and do not count. Only the first few attempts may bounce.
  bool spent() const { return list_.size() - std::ranges::count(list_, true, &Attempt::bounced) >= kMost; }
  bool next_may_bounce() const { return list_.size() + 1 < kMost; }
  const Attempt& latest() const { return list_.back(); }
  size_t size() const { return list_.size(); }
  auto begin() const { return list_.begin(); }
  auto end() const { return list_.end(); }

 private:
  absl::InlinedVector<Attempt, 2> list_;
};

}  // namespace tariff
