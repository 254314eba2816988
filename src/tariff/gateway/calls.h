#pragma once

#include <memory>
#include <string>

#include "tariff/gateway/cell_map.h"
#include "tariff/gateway/estimator.h"
#include "tariff/gateway/streams.h"
#include "tariff/gateway/tally.h"
#include "tariff/mesh/hedges.h"

namespace tariff {

struct Call {
  uint64_t id = 0;
  Time due;
  Time arrived;
  Duration margin{};
  Addressee caller;
  // Holds the work, ready to send again.
  wire::Message message;
  Attempts attempts;
  // Of the latest attempt.
  int region = 0;
  Time hedge_at = kNever;
  // Its second copy goes at once.
  bool twice = false;
  // Its caller holds the baseline, keeps the deadline, and has other gateways.
  bool self_reliant = false;
  // As in `RankRequest`.
  bool may_bounce = false;
  // What to say if nothing better comes in time.
  std::unique_ptr<v1::Answer> baseline;
  v1::Refusal refusal;
};

// A gateway's requests in flight. It sends each to a cell, moves it when that cell refuses or goes silent,
// and gives it exactly one final response in time.
class Calls {
 public:
  // The references outlive it.
  Calls(MeshRole& mesh, CellMap& cells, RegionRouter& router, Streams& streams, Tally& tally,
        Estimator& estimator, std::string region)
      : mesh_(mesh),
        cells_(cells),
        router_(router),
        streams_(streams),
        tally_(tally),
        estimator_(estimator),
        region_(std::move(region)) {}

  void SetDeadline(Duration deadline);
  size_t size() const { return open_.size(); }

  // One of the next three must follow.
  Call& Open(Time now, Time due, const Addressee& caller);
  // Sends the call's work on its way.
  void Route(Time now, Call& call);
  // Routes the calls that found no cell, if there now is one.
  void Resume(Time now);
  // Ends the call with what it holds.
  void Conclude(Time now, Call& call);
  void Reject(Time now, Call& call, std::string error);
  // Ends a call that was a report of outcomes.
  void Confirm(Time now, Call& call, v1::Reported reported);

  void OnReply(Time now, Peer& matcher, wire::Reply& reply);
  // The matcher's watchdog has changed.
  void Watch(Time now, const Peer& matcher) { vigil_.Watch(now, SilentAt(matcher), rhythm_); }
  // This node's timer has gone off this late.
  void OnTimer(Time now, Duration late_by);
  // The matcher is silent, or its link is `closed`.
  void FailOver(Time now, Peer& matcher, bool closed);
  // Sends the second copies that are due.
  void Hedge(Time now);

  // Ends the calls that are due, and says whether there were any.
  bool Expire(Time now);
  Time NextDue() const { return std::min(open_.NextDue(), hedges_.NextDue()); }
  Time NextCheck() const { return vigil_.NextCheck(); }
  // Returns whether a matcher has gone silent.
  bool Check(Time now);

 private:
  // A peer that stood still with this node speaks now, but is heard only after the way here.
  Time SilentAt(const Peer& matcher) const {
    const Rhythm rhythm = matcher.sluggish ? ForSluggish(rhythm_, deadline_, matcher.round_trip()) : rhythm_;
    return std::max(matcher.watchdog.SilentAt(matcher.round_trip(), rhythm),
                    woke_at_ + matcher.round_trip() / 2 + rhythm_.pulse);
  }
  void Retry(Time now, Call& call);
  bool MayBounceToCaller(Time now, const Call& call);
  // Sends the call, and plans a second copy.
  void Attempt(Time now, Call& call, const CellMap::Target& target);
  void SendTo(Time now, Call& call, const CellMap::Target& target);
  void OnRefusal(Time now, Call& call, Attempts::Attempt& attempt, const v1::Refusal& refusal);
  void OnLastRefusal(Time now, Call& call);
  Call* FindBare(uint64_t id) const {
    Call* call = open_.Find(id);
    return call != nullptr && !call->baseline ? call : nullptr;
  }
  void Respond(Time now, Call& call, wire::Message&& message);
  CellMap& cells(Time now) {
    cells_.Refresh(now, mesh_.peers());
    return cells_;
  }

  MeshRole& mesh_;
  CellMap& cells_;
  RegionRouter& router_;
  Streams& streams_;
  Tally& tally_;
  Estimator& estimator_;
  std::string region_;
  OpenRequests<Call> open_;
  std::vector<uint64_t> stranded_;
  Duration deadline_ = std::chrono::seconds(1);
  Rhythm rhythm_ = Rhythm::For({});
  Vigil vigil_;
  // The end of this node's last long stall.
  Time woke_at_ = kLongAgo;
  Hedges hedges_;
  // How long a first answer takes, the round trip aside.
  Lateness usual_;
  RoundTrip quickest_;
};

}  // namespace tariff
