#pragma once

#include <memory>
#include <string>

#include "tariff/gateway/cell_map.h"
#include "tariff/gateway/streams.h"
#include "tariff/gateway/tally.h"
#include "tariff/mesh/open_requests.h"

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
        std::string region)
      : mesh_(mesh),
        cells_(cells),
        router_(router),
        streams_(streams),
        tally_(tally),
        region_(std::move(region)) {}

  void SetDeadline(Duration deadline);
  size_t size() const { return open_.size(); }

  // One of the next three must follow.
  Call& Open(Time now, Time due, const Addressee& caller);
  // Sends the call's work on its way.
  void Route(Time now, Call& call);
  // Ends the call with what it holds.
  void Conclude(Time now, Call& call);
  void Reject(Time now, Call& call, std::string error);

  void OnReply(Time now, Peer& matcher, wire::Reply& reply);
  // The matcher's watchdog has changed.
  void Watch(const Peer& matcher) {
    check_at_ = std::min(check_at_, matcher.watchdog.SilentAt(matcher.round_trip(), rhythm_));
  }
  // The matcher is silent or gone.
  void FailOver(Time now, Peer& matcher);

  // Ends the calls that are due, and says whether there were any.
  bool Expire(Time now);
  Time NextDue() const { return open_.NextDue(); }
  Time NextCheck() const { return check_at_; }
  // Returns whether a matcher has gone silent.
  bool Check(Time now);

 private:
  void Retry(Time now, Call& call);
  // Returns whether there would be no time for another attempt, should this one meet silence.
  bool Attempt(Time now, Call& call, Peer& matcher);
  void SendTo(Time now, Call& call, Peer& matcher);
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
  std::string region_;
  OpenRequests<Call> open_;
  Duration deadline_ = std::chrono::seconds(1);
  Rhythm rhythm_ = Rhythm::For({});
  Time check_at_ = kNever;
};

}  // namespace tariff
