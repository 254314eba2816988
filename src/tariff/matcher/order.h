#pragma once

#include "tariff/frame/kept.h"
#include "tariff/matcher/cache_odds.h"
#include "tariff/matcher/market.h"
#include "tariff/matcher/queue_deadline.h"
#include "tariff/mesh/mesh_role.h"
#include "tariff/mesh/requests.h"
#include "tariff/mesh/tagged_calls.h"
#include "tariff/wire/report.pb.h"

namespace tariff {

// A gateway that has sent work. Its orders are withdrawn before it goes.
struct Sender {
  Peer& gateway;
  // Its open orders, by its ids for them.
  TaggedCalls ids;
};

// A request in flight at a matcher.
struct Order : OpenRequest {
  Sender* sender = nullptr;
  uint64_t gateway_id = 0;
  // How long it lay unread, and the part of that which was for lack of processor time.
  Duration waited{};
  Duration core_wait{};
  // As the gateway sent them.
  Duration margin{};
  // Of its earlier casualties, those that its gateway has yet to hear of.
  uint32_t twins_casualties = 0;
  // A cancel can find it. That is not so if it was turned away at once.
  bool listed = false;
  bool may_bounce = false;
  // Its tenant's share keeps it to the baseline.
  bool over_share = false;
  // As in its work, which has left the processor's cache by the time of an answer.
  uint64_t layout = 0;
  ProductId product{};
  bool logged = false;
  // The page of the books on which it counts as demand, or 0.
  uint64_t page = 0;
  // Since when it counts towards its product's need.
  std::optional<Time> needed_at;
  // The lane time that its failed or rejected attempts took, in baselines.
  float ran = 0;
  // The latest.
  Match match;
  // Set while the prices count it, by its first match.
  struct Counted {
    int pool = 0;
    uint32_t sample = 0;
  };
  std::optional<Counted> counted;
  // What its key's visit is filed under, or 0; and how long before its match each scorer had run on that
  // host.
  uint64_t affinity = 0;
  std::array<HitRates::Age, kMaxScorers> ages{};
  // What its tenant is charged for its latest attempt, until the host says what that took.
  struct Deposit {
    Compute cost;
    Compute baseline;
  };
  std::optional<Deposit> deposit;
  // Its first attempt is a probe; and no host has time for it by its forecast, nor has answered a probe
  // lately.
  bool probe = false;
  bool long_shot = false;
  Time matched_at;
  // From when it is sent until its first answer.
  std::optional<QueueDeadline::Place> place;
  // Until then its host is only working off the queue that it was known to have.
  Time queued_until = kLongAgo;
  // The gateway has been sent a reply of any kind.
  bool replied = false;
  // It has been answered with a baseline that has items.
  bool had_items = false;
  // The hosts whose rankers have failed it, or gave a reply that was set aside for another host's.
  struct Fault {
    LinkId host{};
    wire::RankerFault kind = wire::NO_FAULT;
    // Of an empty list.
    uint32_t depth = kBaseline;
  };
  std::vector<Fault> faults;
  // The last such reply, which stands if no other comes, unless its host was known to be sick.
  std::unique_ptr<frame::Kept<frame::Reply>> doubted;
  // From a handoff on: the first host's final reply, which stands unless the second host betters it.
  std::unique_ptr<frame::Kept<frame::Reply>> held;
  // Ready to send again. It comes last, since a reply reads none of the bytes at its end.
  static constexpr size_t kKeptBytes = 192;
  frame::Kept<frame::Work, kKeptBytes> work;
};

}  // namespace tariff
