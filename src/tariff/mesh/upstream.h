#pragma once

#include <array>
#include <cstdint>

#include "tariff/mesh/ejection.h"
#include "tariff/mesh/error_budget.h"
#include "tariff/mesh/link_clock.h"
#include "tariff/mesh/role.h"
#include "tariff/mesh/silence.h"

namespace tariff {

// For a figure that has crossed a socket.
constexpr Duration StatedLag(float lag_ms) { return FromMillis(lag_ms > 0 ? std::min(lag_ms, 1e3F) : 0); }

// Whether those that feed a router should hear of its lag before their next beat.
constexpr bool LagHasMoved(Duration told, Duration lag, const Rhythm& rhythm) {
  return std::chrono::abs(lag - told) > rhythm.pulse / 3 + std::min(told, lag) / 2;
}

// A stall costs a request its depth. Those above this rank have most to lose, and the rest can fill the
// lanes. They keep to steady peers only if those have this much of the capacity, as one of two shards does.
inline constexpr float kNeedsSteadyPeer = 0.85F;
inline constexpr float kMostlySteady = 0.4F;

// What a node knows of a peer that it sends requests to.
struct Upstream {
  LinkId link{};
  LinkClock clock;
  // As Network::Loss said when it was last heard.
  float loss = 0;
  // Of the transits that its replies state.
  Queueing queueing;
  Time heard_at;
  Duration beat_period = kBeatPeriod;
  // Peers of one region are alternatives at the same distance. Peers of one zone tend to fail together.
  int region = 0;
  int zone = 0;
  // As it states them: whether it takes work, the round trip from it to a cell, and how long messages lie
  // unread at it and below.
  bool serving = false;
  Duration onward{};
  Duration stated_lag{};
  // It does not serve yet, but takes the work that has no other way.
  bool gathering = false;

  // The rest is kept by the Dispatcher.

  // How late its messages come: on average, and at the 95th percentile.
  Lag link_lag;
  Lateness lateness;
  // The shortest way through another region.
  Duration elsewhere = Duration::max();
  // Requests sent, and those that it says it has read.
  uint64_t sent = 0;
  uint64_t read = 0;
  // One of them at a time is timed until then.
  uint64_t timed = 0;
  Time timed_at;
  // When it was sent a probe that it has yet to answer.
  Time probed_at = kNever;
  // When it should have spoken of a request whose timer a second copy has taken over.
  Time overdue_at = kNever;
  // A probe costs an idle peer as much as a request does, so it gets one a deadline at most.
  Time spared_until = kLongAgo;
  // When it timed out. It is ejected until it has read all that it was sent.
  Time silent_since = kNever;
  Time timed_out_at = kLongAgo;  // the last time
  // Its first answers: how many, and when the last few came.
  uint64_t answers = 0;
  std::array<Time, 8> answered_at{};
  Ejection ejection;
  // Its ranker has failed on a request, and it has answered none since. Either may be at fault. Once
  // another has served that request, this is kNever, and further failures need no proof.
  Time suspect_until = kLongAgo;
  ErrorBudget::Account account;
  // When it last said that a ranker was busy.
  Time busy_at = kLongAgo;

  Duration round_trip() const { return clock.round_trip().get(); }
  // To a host and back.
  Duration way() const { return round_trip() + onward; }
  // The round trip, with what it has gained too lately to show there. A link that still brings old messages
  // may be short of bandwidth.
  Duration trip() const {
    return std::max({round_trip(), clock.standing().trip(), clock.backlog() ? clock.waited() : Duration{}});
  }
  Duration lag() const { return std::max(stated_lag + link_lag.get(), trip() - round_trip()); }
  bool silent() const { return silent_since != kNever; }
  bool Ejected(Time now) const { return silent() || now < ejection.until; }
  void CountAnswer(Time now) { answered_at[answers++ % answered_at.size()] = now; }
  // It has answered several requests since then, so one that it has kept that long says little of it.
  bool KeepsAnswering(Time since) const {
    return answers >= answered_at.size() && answered_at[answers % answered_at.size()] > since;
  }
  // It has timed out of late, as on a machine that stalls, and may well again. Lag hardly shows that.
  bool Unsteady(Time now) const { return now < timed_out_at + std::chrono::seconds(3); }
  // It may be down: a neighbour has just timed out, or it has missed a beat.
  bool Doubtful(Time now, const Rhythm& rhythm) const {
    return probed_at != kNever || now - heard_at > beat_period + 2 * rhythm.patience;
  }

  // The one score: how long a first answer may take. A doubtful peer may cost a timeout for nothing.
  Duration Score(Time now, const Rhythm& rhythm) const {
    return way() + kWorstOverMean * lag() + (Doubtful(now, rhythm) ? way() + rhythm.patience : Duration{});
  }
  // How much more than `best` it lags, beyond a factor of two. So when all are slow, none is an outlier.
  Duration Excess(Time now, const Upstream& best, const Rhythm& rhythm) const {
    return (Score(now, rhythm) - best.Score(now, rhythm)) / kWorstOverMean - best.lag() - rhythm.pulse / 5;
  }
  // Whether a request had better go elsewhere. An outlier sheds first what has least time to spare, and the
  // rest by `chance`, from 0 to 1, since senders that all left it at once would swamp the next.
  bool IsOutlier(Time now, const Upstream& best, Duration time_left, double chance,
                 const Rhythm& rhythm) const {
    return Micros(Excess(now, best, rhythm)) * kSpareOverExcess > chance * Micros(time_left - way());
  }

  static constexpr int kWorstOverMean = 3;
  static constexpr int kSpareOverExcess = 8;
};

}  // namespace tariff
