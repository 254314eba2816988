#pragma once

#include <array>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "tariff/matcher/books.h"
#include "tariff/matcher/order.h"
#include "tariff/matcher/roster.h"
#include "tariff/mesh/open_requests.h"

namespace tariff {

// A matcher's requests in flight. It sends each to a host, moves it when that host refuses or goes silent,
// and passes the replies up.
class Orders {
 public:
  // The references outlive it. `on_hosts` is called when a host has gone silent, before its work is moved.
  Orders(MeshRole& mesh, Roster& roster, Trader& trader, Books& books, std::function<void(Time)> on_hosts)
      : mesh_(mesh), roster_(roster), trader_(trader), books_(books), on_hosts_(std::move(on_hosts)) {}

  // `cell` is empty if it has left the policy.
  void Adopt(const Snapshot& snapshot, std::optional<int> cell);
  // Of any version so far.
  Duration longest_deadline() const { return longest_deadline_; }
  const Rhythm& rhythm() const { return rhythm_; }
  // A crowded cell hands work straight back if the gateway knows of room elsewhere.
  void SetCrowded(bool crowded) { crowded_ = crowded; }
  bool crowded() const { return crowded_; }
  // How long a gateway's message lay unread. The lag is the mean of that.
  Duration Waited(Time now, Peer& gateway, int64_t sent_us);
  Duration LagFor(Time now, const Peer& gateway) const {
    return std::max(lag_.get(), gateway.clock.Standing(now)) + hosts_delay_.get(now);
  }
  size_t size() const { return open_.size(); }

  // Null if the work was handed straight back, as by a matcher that is not yet `trusted` to feed hosts.
  // Otherwise Dispatch must follow.
  Order* Open(Time now, Peer& gateway, wire::Message&& message, bool trusted);
  void Dispatch(Time now, Order& order);
  void OnReply(Time now, Peer& host, wire::Message&& message);
  void OnBeat(Time now, Peer& host);
  // The host is silent, or its link is `closed`.
  void FailOver(Time now, Peer& host, bool closed);
  void RollCall(Time now);

  Time NextWake() const { return std::min(vigil_.NextCheck(), open_.NextDue()); }
  void OnWake(Time now);

 private:
  struct Placed {
    uint64_t request_id = 0;
    LinkId host{};
  };

  void NoteDelay(Time now, const Peer& host);
  void Place(Time now, Order& order, v1::Refusal::Reason otherwise);
  // False if no host can take it. It prefers one that has spoken since `heard_since`.
  bool TryPlace(Time now, Order& order, std::optional<Time> heard_since = std::nullopt);
  // The roster's views, in which only the hosts that have spoken since then are usable.
  std::vector<PoolView> HeardSince(Time since) const;
  // False if the order has time for more than a few baselines.
  bool PlaceInHaste(Time now, Order& order, Duration time_left);
  std::optional<Trader::Trade> Soonest(Time now, const Order& order, Duration time_left);
  void SendTo(Time now, Order& order, const Trader::Trade& trade, Duration time_left);
  // For an order whose host has failed it. A cell's hosts often share their trouble, and a sluggish way
  // back leaves no time to find out.
  bool BetterElsewhere(const Order& order) const {
    return order.may_bounce && (crowded_ || order.attempts.size() > 1 || order.message.work().sluggish());
  }
  void Rescue(Time now, Peer& host);
  void Refuse(Time now, Order& order, v1::Refusal::Reason reason);
  void Forward(Time now, Order& order, wire::Message&& message);
  void Close(Order& order);
  // A cell's hosts are near. One that seems far has a slow link, and is not to be waited for.
  Time SilentAt(const Peer& peer) const {
    return peer.watchdog.SilentAt(std::min(peer.round_trip(), rhythm_.patience), rhythm_);
  }
  void CheckLinks(Time now);
  // Has CheckLinks look at the peer in time, if either end owes the other a word.
  void Watch(Time now, Peer& peer);

  MeshRole& mesh_;
  Roster& roster_;
  Trader& trader_;
  Books& books_;
  std::function<void(Time)> on_hosts_;
  OpenRequests<Order> open_;
  // The latest placements, for duplicates to avoid.
  std::array<Placed, 1024> placed_{};
  size_t placements_ = 0;
  Time duplicate_at_ = kLongAgo;
  std::string region_;  // empty while the policy has no such cell
  Rhythm rhythm_ = Rhythm::For({});
  Duration longest_deadline_{};
  bool crowded_ = false;
  Vigil vigil_;
  // Most links are idle at any moment. These are not, or were not at the last check.
  std::vector<LinkId> watched_;
  std::vector<LinkId> checking_;
  Lag lag_;
  StandingDelay hosts_delay_;
  Time silence_at_ = kLongAgo;
  Time roll_call_at_ = kLongAgo;
};

}  // namespace tariff
