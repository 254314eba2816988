#pragma once

#include <cstdint>

#include "tariff/economy/units.h"

namespace tariff {

// The requests that a gateway has sent to one region and has no answer to, and the wait that they imply.
//
// By Little's law, the next request will queue for
//
//   wait = (unanswered - in service) / rate of replies
//
// wherever on its way the queue is. That rises with each request that is sent, and so has none of the lag of
// a measured delay. *In service* are those that travel, run or wait for lanes, however long they take. They
// are what the measured delay leaves unexplained, lately: mean unanswered - rate * mean delay.
//
// The window *binds* once the measured delay has stood for a whole deadline, as in CoDel (Nichols and
// Jacobson, 2012), and for as long as it refuses more than a few.
//
// Its *limit* is the wait that it allows. A longer queue lets busy processes batch more, but its tail misses
// the deadline. So the limit starts low, rises while under kMissed of the requests do, and falls while more
// do.
class SendWindow {
 public:
  void OnSend(Time now) { Change(now, 1); }
  // The request has its first answer, has gone elsewhere or has ended. If `missed`, it ran out of time.
  void OnEnd(Time now, bool missed);
  // For each first reply: how long its request queued before it was sent, and since.
  void OnReply(Time now, Duration before, Duration since, Duration deadline);
  void OnRefusal() { ++review_.refusals; }

  Time binds_until() const { return binds_until_; }
  Duration Wait() const;
  // As a share of the deadline.
  double limit() const { return limit_; }
  int64_t unanswered() const { return unanswered_; }

 private:
  static constexpr double kFirstLimit = 0.25;

  // Sums over a quarter of a deadline.
  struct Review {
    Time began = kLongAgo;
    double request_seconds = 0;
    int replies = 0;
    int refusals = 0;
    int missed = 0;
    Duration before{};
    Duration since{};
  };

  void Change(Time now, int by);
  void Conclude(Time now, const Review& review, Duration deadline);

  int64_t unanswered_ = 0;
  Time changed_at_ = kLongAgo;
  Review review_;
  // Recent means: replies a second, requests in service, and the share refused.
  double rate_ = 0;
  double in_service_ = 0;
  double refused_ = 0;
  double limit_ = kFirstLimit;
  // The end of the last review whose delay was short.
  Time calm_at_ = kLongAgo;
  Time binds_until_ = kLongAgo;
};

}  // namespace tariff
