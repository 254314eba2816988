#pragma once

#include <algorithm>
#include <cmath>
#include <utility>

#include "tariff/economy/units.h"
#include "tariff/frame/types.h"
#include "tariff/net/brevity.h"

namespace tariff {

// Rations a loop's turns, because waking and writing cost more than all the work in between. Turns come from
// a token bucket, so a quiet loop never waits. They are as far apart as the load needs, or as the most
// hurried of the recent requests can spare, whichever is more. Waiting costs a little depth, so they are
// further apart only while the machine is short of cores. A turn that is full waits for no more. Under a full
// load, Brevity shortens the waits again.
class Turns {
 public:
  // Turns that may come in quick succession: a few requests and their replies.
  static constexpr int kBurst = 16;
  // Messages a second, sent and received. Below the first, the processor time is not worth anyone's wait.
  // From the second, turns are the whole period apart however hurried the requests are.
  static constexpr double kQuietLoad = 2400;
  static constexpr double kFullLoad = 48'000;
  static constexpr double kLeastShare = 0.125;
  // A request spares each of its waits this part of the time that it has beyond the reserve.
  static constexpr int kSlackParts = 70;
  static constexpr Duration kReserve = std::chrono::milliseconds(25);
  // At a short deadline that would be nothing. But a request that still has half of its deadline, which is so
  // many periods, can spare ten times what a turn costs.
  static constexpr int kUnhurriedPeriods = 22;
  static constexpr Duration kShortGap = std::chrono::milliseconds(1);

  // With so many messages, and so many more for each socket that it reads, a turn's own cost is a small part
  // of the whole: about 100 us, and 20 for a socket, against 2 or 3 for a message.
  static constexpr double kFullTurn = 128;
  static constexpr double kFullRead = 16;

  // How long the thread waits for a core, over how long it then runs. From the first, turns save processor
  // time for others. At the second they are twice the period apart, or the longest gap.
  static constexpr double kAmpleCores = 0.3;
  static constexpr double kScarceCores = 0.8;
  // Only a turn with fewer messages is mostly wake-up. A longer wait for more would save less than it costs.
  static constexpr double kThinTurn = 16;
  static constexpr Duration kLongestGap = std::chrono::milliseconds(4);
  static constexpr Duration kShortestGap = std::chrono::microseconds(100);
  static constexpr Duration kCountFor = std::chrono::milliseconds(100);

  // About once in kCountFor, with the sums since the last time.
  void CountCoreTime(Duration waited, Duration ran) {
    // One stall is no shortage.
    const double ratio = std::min(Seconds(waited) / std::max(Seconds(ran), 1e-6), 2 * kScarceCores);
    core_waits_ = std::lerp(core_waits_, ratio, ratio > core_waits_ ? kWaitsRise : kWaitsFall);
  }
  // Likewise.
  void CountSpareTime(Duration elapsed, Duration waited, Duration ran) {
    load_ >= kFullLoad ? brevity_.Count(elapsed, ran, waited) : brevity_.Reset();
  }
  Brevity& brevity() { return brevity_; }
  void CountReads(int sockets) { reads_ += sockets; }
  void CountMessage() { ++messages_; }
  void CountSent(const wire::Message& message) {
    CountMessage();
    if (message.has_work()) CountRequest(Duration(message.work().time_left_us()));
    if (message.call().has_time_left_us()) CountRequest(Duration(message.call().time_left_us()));
  }
  void CountSent(frame::AnyConst frame) {
    CountMessage();
    if (const auto* work = std::get_if<const frame::Work*>(&frame)) CountRequest((*work)->attempt.time_left);
    if (const auto* call = std::get_if<const frame::Call*>(&frame); call != nullptr && (*call)->timed)
      CountRequest((*call)->attempt.time_left);
  }
  // A request was sent on with this much time left.
  void CountRequest(Duration time_left) { least_left_ = std::min(least_left_, time_left); }

  // A turn has ended. `period` is the most that input may wait.
  void Take(Time now, Duration period) {
    // A surge ends the count early, since a quiet loop's turns would flood the network until then.
    const bool surge = messages_ >= std::max(kQuietLoad, 1.5 * load_) * Seconds(kCountFor);
    if (now - counted_from_ >= (surge ? period : kCountFor) && now > counted_from_) {
      full_turn_ = kFullTurn + kFullRead * std::exchange(reads_, 0) / (std::exchange(turns_, 0) + 1);
      load_ = std::exchange(messages_, 0) / Seconds(now - counted_from_);
      least_left_before_ = std::exchange(least_left_, Duration::max());
      counted_from_ = now;
    }
    ++turns_;
    const double share = std::clamp(load_ / kFullLoad, kLeastShare, 1.0);
    const auto needed = std::chrono::duration_cast<Duration>(period * share);
    gap_ = load_ < kQuietLoad ? needed : std::max(needed, Spared(period));
    const double shortage = std::clamp((core_waits_ - kAmpleCores) / (kScarceCores - kAmpleCores), 0.0, 1.0);
    const double thrifty =
        std::min(Seconds(std::min(2 * period, kLongestGap)) * shortage, kThinTurn / std::max(load_, 1.0));
    gap_ = std::max(gap_, FromSeconds(thrifty));
    if (load_ * Seconds(gap_) > full_turn_) gap_ = FromSeconds(full_turn_ / load_);
    if (gap_ > kShortestGap)
      gap_ = std::max(std::chrono::duration_cast<Duration>(gap_ * brevity_.share()), kShortestGap);
    timer_slack_ = std::chrono::duration_cast<Duration>(period * std::max(2 * share - 1, 0.0));
    next_at_ = After(now);
  }

  // The earliest time for the next turn, which has passed unless the loop is busy.
  Time next_at() const { return next_at_; }
  // The same, during a turn.
  Time After(Time now) const { return std::clamp(next_at_ + gap_, now - kBurst * gap_, now + gap_); }
  // When a timer for `at` fires, if it can wait. Trouble sets a timer for every request, and a turn for each
  // would multiply a busy loop's packets just when its peers are behind.
  Time Postpone(Time at) const { return at < next_at_ ? std::min(at + timer_slack_, next_at_) : at; }

 private:
  // A shortage counts within a few tenths of a second, and is forgotten in two seconds.
  static constexpr double kWaitsRise = 0.25;
  static constexpr double kWaitsFall = 0.05;

  Duration Spared(Duration period) const {
    const Duration left = std::min(least_left_, least_left_before_);
    const double unhurried =
        std::clamp(Seconds(left) / Seconds(std::max(kUnhurriedPeriods * period, kShortGap)), 0.0, 1.0);
    return std::max(std::min((std::max(left, kReserve) - kReserve) / kSlackParts, period),
                    FromSeconds(Seconds(std::min(period, kShortGap)) * unhurried));
  }

  double core_waits_ = 0;
  Brevity brevity_;
  Time next_at_ = kLongAgo;
  Duration gap_{};
  Duration timer_slack_{};
  // The count that is under way, and the one before.
  Time counted_from_ = kLongAgo;
  int messages_ = 0;
  int reads_ = 0;
  int turns_ = 0;
  Duration least_left_ = Duration::max();
  double load_ = 0;
  double full_turn_ = kFullTurn;
  Duration least_left_before_ = Duration::max();
};

}  // namespace tariff
