#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

#include "tariff/economy/units.h"
#include "tariff/frame/packed.h"
#include "tariff/v1/ranking.pb.h"

// The messages that each request causes, as plain structs. A frame owns no memory: its lists and texts are
// views, and one that was parsed is valid only as long as its bytes. README.md has the rules.
namespace tariff::frame {

// The first byte of a frame on a link.
enum class Type : uint8_t { kCall = 0x20, kWork, kCancel, kAnswer, kRefusal, kError, kAck, kHostLoad };

// What the caller asked, as in `v1::RankRequest`. No hop changes it.
struct Request {
  uint64_t request_id = 0;
  uint64_t user_id = 0;
  uint64_t affinity_key = 0;
  double value = 0;
  uint32_t answer_items = 0;
  bool explain = false;
  bool receipt = false;
  std::string_view product;
  std::string_view surface;
  std::string_view traceparent;
  Packed<double> features;
  // A serialized `v1::Estimate`, which only the gateway reads, and `v1::Candidates`, which only the host
  // does.
  std::optional<std::string_view> estimate;
  std::optional<std::string_view> candidates;
  std::string_view payload;

  bool operator==(const Request&) const = default;
};

// One sending of a request. Each hop writes its own, for each attempt.
struct Attempt {
  // The sender's name for the request, which replies and cancels repeat.
  uint64_t id = 0;
  // The same in all copies of one request, so that copies which meet on a host share a run.
  uint64_t key = 0;
  // By the sender's clock.
  Time sent_at;
  // Until the reply must leave the receiver, counted from `sent_at` plus the link's least delay.
  Duration time_left{};
  // How much earlier the host should plan to finish: the usual lateness of the links on the way back.
  Duration margin{};
  // How long after `time_left` a first answer is still of use.
  Duration grace{};
  // How many hosts the request's other copies may have crashed or hung.
  uint8_t casualties = 0;
  // An earlier attempt has been counted as demand.
  bool retry = false;
  // The sender knows of room elsewhere, so a full receiver should refuse rather than queue.
  bool may_bounce = false;

  bool operator==(const Attempt&) const = default;
};

// From the client library to a gateway.
struct Call {
  static constexpr Type kType = Type::kCall;

  Attempt attempt;
  // A gateway has already refused the request, so another refusal is not counted.
  bool refused_before = false;
  Request request;

  bool operator==(const Call&) const = default;
};

// The gateway's estimate of a request, made once.
struct Bid {
  // The `Catalog::layout()` that lists by depth or by scorer follow, here and in `Terms`.
  uint64_t layout = 0;
  // The worth of a unit of quality, with the surface's weight.
  float value = 0;
  // The estimate is the fallback that ignores the request.
  bool blind = false;
  // By depth: quality over the baseline's.
  Packed<float> gain;
  // By scorer: microseconds an item at speed 1.
  Packed<float> item_cost_us;

  bool operator==(const Bid&) const = default;
};

// How a request entered the fleet, as its gateway tells the matcher.
struct Entry {
  uint16_t region = 0;
  uint16_t segment = 0;
  // The time that the gateway had.
  Duration time_left{};
  // The caller's whole timeout, if that is clearly shorter than the policy's deadline.
  std::optional<Duration> short_timeout;
  // The plan's shares kept the request in the region where it entered.
  bool turnout = false;
  // The request is to get no depth.
  bool baseline_only = false;
  // For a product that saves on warm hosts: the hash by which the gateway picked the region and the matcher.
  uint64_t affinity = 0;
  // The key in the policy's `shares` that the request counts against, if any.
  std::string_view tenant;

  bool operator==(const Entry&) const = default;
};

// What a matcher has decided for one host.
struct Terms {
  // Of this host's lane time.
  Price price;
  // The time, as a multiple of the deadline, against which backlogs are measured.
  float horizon = 0;
  // The host is to serve this depth whatever the price.
  std::optional<uint8_t> fixed_depth;
  // A final answer that took the host this long may wait for the host's next write.
  std::optional<Duration> hold_after;
  // The baseline is forecast to take too long. The host is to begin it anyway, and judge by its first items.
  bool trial = false;
  // By head, as economy/splits.h numbers them: the worth of stopping there. Empty if no second host would go
  // on.
  Packed<float> handoff_worth;
  // The part of the time left that is the second host's.
  Duration handoff_time{};
  // By scorer: the chance that the request's key is warm on this host. Empty if there is none.
  Packed<float> warm_chance;
  // By depth: what the key's later requests gain by the scorers that this one leaves warm. It may be empty.
  Packed<float> later_worth;

  bool operator==(const Terms&) const = default;
};

// From a gateway to a matcher, with empty terms, and from a matcher to a host.
struct Work {
  static constexpr Type kType = Type::kWork;

  Attempt attempt;
  Bid bid;
  Entry entry;
  Terms terms;
  // A serialized `wire::Work` with only the fields that have no place above, such as `study` and `resume`.
  std::string_view tail;
  Request request;

  bool operator==(const Work&) const = default;
};

// The attempt with this id and key needs no more replies.
struct Cancel {
  static constexpr Type kType = Type::kCancel;

  uint64_t id = 0;
  uint64_t key = 0;

  bool operator==(const Cancel&) const = default;
};

// What an answer, a refusal and an error all state. Each hop writes its own.
struct Reply {
  // The attempt's.
  uint64_t id = 0;
  // By the sender's clock.
  Time sent_at;
  // Of a first reply: how long it and the work lay unread, at the sender and below it.
  Duration queueing_delay{};
  // The part of that in which their readers were running or waiting for a core.
  Duration core_wait{};
  // Of a final reply, if the ranker ran: the lane time that the work took.
  std::optional<Duration> lane_time;
  // A final reply follows. With a refusal: try elsewhere too, though a host may yet answer.
  bool provisional = false;
  // A serialized `wire::Reply` with only the fields that have no place in the frame, such as `resume`.
  std::string_view tail;

  bool operator==(const Reply&) const = default;
};

// What the caller gets, as in `v1::Answer`. Routers copy its lists without reading them.
struct Ranking {
  Version version{};
  Price price;
  std::optional<float> quality;
  std::string_view depth;
  std::string_view host;
  Packed<uint64_t> items;
  Packed<float> scores;
  // A serialized `v1::Answer` with only the other fields. A router can add to it by appending another.
  std::string_view tail;
  std::string_view payload;

  bool operator==(const Ranking&) const = default;
};

struct Answer {
  static constexpr Type kType = Type::kAnswer;

  Reply reply;
  // In the work's layout.
  uint8_t depth = 0;
  // By scorer: what a warm item costs on the host, as a share of a cold one. Empty if none ran warm.
  Packed<float> warm_cost;
  Ranking ranking;

  bool operator==(const Answer&) const = default;
};

struct Refusal {
  static constexpr Type kType = Type::kRefusal;

  Reply reply;
  // A later release may send one that this one does not know.
  v1::Refusal::Reason reason = v1::Refusal::REASON_UNSPECIFIED;
  // How many hosts this copy may have crashed or hung so far.
  uint8_t casualties = 0;
  // From a matcher, as in `wire::Reply`.
  bool short_of_cores = false;
  bool under_limit = false;
  // From a gateway, as in `v1::Refusal`.
  bool gateway_cut_off = false;
  bool queues_full = false;
  std::string_view region;

  bool operator==(const Refusal&) const = default;
};

// The request is malformed.
struct Error {
  static constexpr Type kType = Type::kError;

  Reply reply;
  std::string_view cause;

  bool operator==(const Error&) const = default;
};

// Goes once with each write of replies. Alone, it is the keepalive of a node that owes an answer.
struct Ack {
  static constexpr Type kType = Type::kAck;

  // By the sender's clock.
  Time sent_at;
  // How many calls or works the sender has read from this link.
  uint64_t received = 0;

  bool operator==(const Ack&) const = default;
};

// Follows a host's `Ack`, once for each product that the write answers. It counts all the work that was
// acknowledged. `wire::HostLoad` describes the fields.
struct HostLoad {
  static constexpr Type kType = Type::kHostLoad;

  Compute backlog;
  Compute baseline_backlog;
  Price price;
  Price matcher_price;
  uint64_t spent_us = 0;
  float blocked_ms = 0;
  float tight_ms = 0;
  float overdrawn = 0;
  uint64_t layout = 0;
  uint64_t failing_depths = 0;
  Packed<float> pace;
  Packed<float> call_ms;
  // A serialized `wire::HostLoad` with only the other fields.
  std::string_view tail;

  bool operator==(const HostLoad&) const = default;
};

}  // namespace tariff::frame
