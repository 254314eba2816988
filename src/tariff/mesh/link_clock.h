#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <optional>

#include "tariff/economy/units.h"

namespace tariff {

// A link's round trip: the least of the last few samples, so that one stall does not lengthen it.
class RoundTrip {
 public:
  void Add(Duration sample);
  bool known() const { return count_ > 0; }
  Duration get() const { return least_; }
  Duration latest() const { return samples_[(count_ - 1) % samples_.size()]; }

 private:
  std::array<Duration, 8> samples_{};
  size_t count_ = 0;
  Duration least_{};
};

// Follows a high quantile, near the 95th percentile, of some delay. It is near 0 on a quiet machine.
class Lateness {
 public:
  void Add(Duration sample) {
    // A pause is a failure, and no guide to what is usual.
    const float ms = std::clamp(Millis(sample), 0.F, 4 * ms_ + 2);
    ms_ += ms > ms_ ? 0.1F * (ms - ms_) : -0.003F * ms_;
  }
  Duration get() const { return FromMillis(std::min(ms_, 1e3F)); }

 private:
  float ms_ = 0;
};

// The mean of some delay over the last half second, or over a dozen samples if those take longer. One pause
// does not move it, and delay that every message meets, as on a slow link, counts in full at once. Busy
// moments count no more than quiet ones, since a router that lags is soon made quiet.
class Lag {
 public:
  void Add(Time now, Duration sample) {
    least_ms_ = count_ == 0 ? Millis(sample) : std::min(least_ms_, Millis(sample));
    sum_ms_ += Millis(sample);
    count_ += 1;
    if (now >= since_ + kStep) Step(now);
  }
  Duration get() const { return lag_; }

 private:
  static constexpr Duration kStep = FromMillis(100);

  void Step(Time now);

  Duration lag_{};
  float mean_ms_ = 0;
  // The samples since the mean last moved.
  Time since_ = kLongAgo;
  float sum_ms_ = 0;
  float count_ = 0;
  // The means of the last few steps. Their median counts.
  std::array<float, 5> steps_ms_{};
  size_t steps_ = 0;
  // The least sample of this step, and of the last.
  float least_ms_ = 0;
  float least_before_ms_ = 0;
};

// How much of a delay is put down to the loss of this share of a link's packets: 20 ms for each percent.
constexpr Duration DelayOfLoss(float loss) { return FromMillis(2000 * loss); }

// The part of a delay that queues have built. Where packets are lost, some messages are very late and others
// not at all. So there a part is left out, which grows with the loss, but never what all the latest have met.
// A packet that is lost several times silences its link, and what lay behind it has not queued meanwhile.
class Queueing {
 public:
  Duration Of(Time now, Duration delay, float loss);

 private:
  Time since_ = kLongAgo;
  Duration least_{};
  Duration least_before_{};
  Time heard_at_ = kLongAgo;
  Time gap_ended_at_ = kLongAgo;
};

// The least difference so far between two clocks' stamps on the same messages.
class LeastOffset {
 public:
  // Returns how much more than the least this one is.
  Duration Add(Time now, int64_t offset_us);
  // Of the last.
  const std::optional<Time>& at() const { return at_; }

 private:
  std::optional<Time> at_;
  double least_us_ = 0;
};

// What a link's round trip has gained by a change of route, and both ends still take for a wait. That comes
// at one stroke and then stays the same, which no queue does.
class Detour {
 public:
  // `waits` is the part of this round trip that is taken for waiting.
  void Add(Time now, Duration trip, Duration waits);
  Duration get() const { return length_; }

 private:
  Duration length_{};
  Time sampled_at_ = kLongAgo;
  // Since the waits were last no more than the detour.
  std::array<Duration, 8> trips_{};
  size_t count_ = 0;
};

// Finds a link that has just turned slow, within two of its round trips. One long trip may have met a stall,
// so it is timed again at once. A stall is over by then, and a queue has changed.
class StandingDelay {
 public:
  // Above a turn of batching at each end.
  static constexpr Duration kLeast = FromMillis(15);

  // `usual` is what the link's round trip has been so far.
  void Add(Time now, Duration trip, Duration usual);
  // Whether the last trip is to be timed again.
  bool in_doubt() const { return in_doubt_; }
  // The round trip of a slow link, and 0 for any other.
  Duration trip() const { return trip_; }

 private:
  // The last long trip, when it ended, and how many there have been in a row.
  Duration last_{};
  Time timed_at_ = kLongAgo;
  int64_t count_ = 0;
  bool in_doubt_ = false;
  Duration trip_{};
};

// Tells how long a message waited in buffers, from the sender's stamps and without synchronised clocks:
// the fastest message so far waited for nothing. The clocks' rates may differ by 0.2%.
class LinkClock {
 public:
  // Notes a stamp, and returns the delay beyond the link's least.
  Duration Observe(Time now, int64_t sent_us);
  // The last stamp plus the time since it arrived, from which its sender can tell the round trip.
  std::optional<int64_t> Echo(Time now) const;
  // After Observe, for the same message.
  void OnEcho(Time now, int64_t echo_us);
  const RoundTrip& round_trip() const { return round_trip_; }
  // What to take off the time that a request is given. When a link has become slower, the other end takes the
  // extra time on the way there for a wait, and takes that off itself.
  Duration UnchargedTrip() const;
  Duration detour() const { return detour_.get(); }
  const StandingDelay& standing() const { return standing_; }
  // What Observe last returned.
  Duration waited() const { return waited_; }
  // Whether that message was held up by a pause or a cut, and so says nothing of the time since.
  bool backlog() const { return offset_.at() && *offset_.at() - waited_ < resumed_at_; }

 private:
  Duration waited_{};
  Time resumed_at_ = kLongAgo;
  int64_t last_sent_us_ = 0;
  LeastOffset offset_;
  RoundTrip round_trip_;
  // As the other end sees this one's stamps, and the round trip without the waits that it finds.
  LeastOffset their_offset_;
  RoundTrip uncharged_;
  Detour detour_;
  StandingDelay standing_;
};

}  // namespace tariff
