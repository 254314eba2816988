#pragma once

#include <optional>
#include <string>
#include <vector>

#include "tariff/economy/units.h"
#include "tariff/frame/types.h"
#include "tariff/v1/ranking.pb.h"

namespace tariff {

// The share of its requests that one caller should keep back, lowest value first, from a gateway that sheds.
//
// The caller knows only its own values, and the gateway sees only what is sent. So the share is steered by
// what becomes of this caller's requests, as in the adaptive throttling of Google's SRE book:
//
//   error = kSurplus * share admitted - 1  +  2 * room^3  +  kRankWeight * (mean rank - 1/2)
//   share sent *= exp(kGain * error * deadlines elapsed)
//
// By the first term it settles where the gateway refuses only the surplus, so nothing is shed twice. The
// second ends it quickly once the queue has gone. The third moves room to the callers whose requests are
// worth more.
class ShedShare {
 public:
  // What the gateway made of one request. These are as in Admission.
  struct Verdict {
    float room = 0;
    Duration deadline{};
    float rank = 0.5;
  };
  struct Outcome {
    // The share of such requests that the caller has been asked to send.
    float sent = 1;
    // It should be told anew.
    bool moved = false;
  };

  // `by_kind` is whether each product and surface needs a share of its own.
  Outcome Add(Time now, const frame::Request& request, const Verdict& verdict, bool by_kind);
  // It is above 0, so that the caller knows of the queues. With several kinds, it is their least.
  float Of(Time now) const;
  // Nothing unless the last request was added by its kind.
  std::optional<v1::ShedShares> ByKind(Time now) const;

 private:
  class Throttle {
   public:
    // Returns whether the share has moved.
    bool Add(Time now, const Verdict& verdict);
    // A caller's values may change, so what is a second old no longer counts.
    float Sent(Time now) const { return now - added_at_ < kWindow ? sent_ : 1; }
    bool Idle(Time now) const { return now - refused_at_ >= kWindow && Sent(now) == 1; }

   private:
    float sent_ = 1;
    Time added_at_ = kLongAgo;
    Time refused_at_ = kLongAgo;
    // Since the last review.
    Time reviewed_at_;
    int requests_ = 0;
    int admitted_ = 0;
    float room_ = 0;
    float ranks_ = 0;
  };
  struct Kind {
    std::string product;
    std::string surface;
    Throttle throttle;
  };

  Throttle all_;
  // Only those that have had a request refused.
  std::vector<Kind> kinds_;
  bool by_kind_ = false;
  // When a request of any other kind last came.
  Time other_at_ = kLongAgo;
};

}  // namespace tariff
