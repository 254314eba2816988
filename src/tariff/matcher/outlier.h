#pragma once

#include <algorithm>
#include <cmath>
#include <vector>

#include "tariff/economy/units.h"
#include "tariff/matcher/fading.h"
#include "tariff/wire/report.pb.h"

namespace tariff {

// Whether one host's ranker fails, rejects requests or returns empty lists far more often than its peers'.
// Such a host is done at once, so it looks idle and draws more than its share of requests.
//
// Counts alone would blame the host that a burst of bad requests, or one bad caller's key, happens to reach.
// So they only make it a suspect, whose rejections and empty lists are tried on another host. It is ejected
// for the requests that another host then serves. Each kEjection it is let back in on trial, as a suspect
// still, until its counts are like its peers'.
//
// A host's excess is its faults among its last kReplies or so, less its peers' usual share and three standard
// deviations of that.
class Outlier {
 public:
  // A trial costs callers nothing but a hop, so ejections need not grow longer.
  static constexpr Duration kEjection = std::chrono::seconds(1);
  // How long a result of UsualAmong stands.
  static constexpr Duration kUsualLasts = FromMillis(250);

  // The peers' median share of faults. Most of them may be sick, so it is no more than the best one's can be.
  static float UsualAmong(std::vector<const Outlier*> peers) {
    if (peers.empty()) return 0;
    const auto median = peers.begin() + (std::ssize(peers) - 1) / 2;
    std::ranges::nth_element(peers, median, {}, &Outlier::share);
    float usual = (*median)->share();
    for (const Outlier* peer : peers) usual = std::min(usual, peer->HighestShare());
    return usual;
  }

  // A host's first reply to a request. `usual` is the peers' share of faults.
  void OnReply(Time now, wire::RankerFault fault, float usual) {
    replies_ = replies_ * kKept + 1;
    faults_ = Faded(faults_, kKept) + (fault != wire::NO_FAULT ? 1.F : 0.F);
    replied_at_ = now;
    if (fault != wire::NO_FAULT || suspect_) suspect_ = Excess(usual) > kSuspectExcess;
    if (!suspect_) proofs_ = 0;
  }
  // Another host has served a request on which this one had a fault. Returns whether that calls for Judge.
  bool OnProof() {
    proofs_ = suspect_ ? std::min(proofs_ + 1, kProofs) : 0;
    return proofs_ == kProofs;
  }
  // With the peers' present share, since they may all have begun to fail. It is ejected only if there is
  // `room` for that.
  void Judge(Time now, wire::RankerFault fault, float usual, bool room) {
    const bool on_trial = Cause(now) != wire::NO_FAULT;
    if (!room || Excess(usual) <= (on_trial ? kSuspectExcess : kEjectedExcess)) {
      proofs_ = 0;
      return;
    }
    cause_ = fault;
    ejected_at_ = now;
  }

  bool suspect() const { return suspect_; }
  bool Ejected(Time now) const { return now < ejected_at_ + kEjection; }
  // Why it is ejected or on trial, if it is.
  wire::RankerFault Cause(Time now) const {
    const bool on_trial = proofs_ >= kProofs && now < ejected_at_ + kLongestTrial;
    return Ejected(now) || on_trial ? cause_ : wire::NO_FAULT;
  }
  // Whether it has replied lately enough to be compared with.
  bool Known(Time now) const { return now < replied_at_ + kKnownFor; }
  float share() const { return faults_ / replies_; }

 private:
  static constexpr float kReplies = 64;
  static constexpr float kKept = 1 - 1 / kReplies;
  static constexpr float kSuspectExcess = 2;
  static constexpr float kEjectedExcess = 5;
  static constexpr int kProofs = 3;
  static constexpr Duration kLongestTrial = std::chrono::minutes(1);
  static constexpr Duration kKnownFor = std::chrono::seconds(10);

  // Three standard deviations above its count, which also holds for a count of 0.
  float HighestShare() const { return (faults_ + 3 * std::sqrt(faults_) + 9) / replies_; }
  float Excess(float usual) const {
    return faults_ - usual * replies_ - 3 * std::sqrt(std::max(usual * (1 - usual), 0.F) * replies_);
  }

  // Fading sums.
  float replies_ = 0;
  float faults_ = 0;
  Time replied_at_ = kLongAgo;
  bool suspect_ = false;
  // Since it became a suspect.
  int proofs_ = 0;
  wire::RankerFault cause_ = wire::NO_FAULT;
  Time ejected_at_ = kLongAgo;
};

}  // namespace tariff
