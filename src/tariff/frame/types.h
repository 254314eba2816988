#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <variant>
#include <vector>

#include "tariff/economy/bid.h"
#include "tariff/economy/units.h"
#include "tariff/frame/packed.h"
#include "tariff/v1/ranking.pb.h"

// The messages that each request causes, as plain structs. Their texts and `Packed` lists are views, so
// one that was received is valid only during the call that delivers it. kept.h keeps one for longer.
namespace tariff::frame {

// The first byte of a frame on a link.
enum class Type : uint8_t { kCall = 0x20, kResponse, kWork, kReply, kCancel };

// The owner of a large payload's bytes, if they have one. Keeping the frame then shares them, and copies
// nothing. It does not travel.
struct Bulk : std::shared_ptr<const std::string> {
  bool operator==(const Bulk& /*other*/) const { return true; }
  bool Holds(std::string_view view) const {
    return get() != nullptr && std::less_equal()(get()->data(), view.data()) &&
           std::less_equal()(view.data() + view.size(), get()->data() + get()->size());
  }
};

inline Bulk MakeBulk(std::string&& bytes) { return {std::make_shared<const std::string>(std::move(bytes))}; }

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
  Bulk bulk;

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
  uint32_t casualties = 0;
  // An earlier attempt has been counted as demand.
  bool retry = false;
  // The sender knows of room elsewhere, so a full receiver should refuse rather than queue.
  bool may_bounce = false;

  bool operator==(const Attempt&) const = default;
};

// From a caller to a gateway. The attempt's id is the caller's tag, and its key is 0 if the caller has none.
struct Call {
  static constexpr Type kType = Type::kCall;

  Attempt attempt;
  // A gateway has already refused the request, so another refusal is not counted.
  bool refused_before = false;
  // The caller wants the baseline as soon as it exists, and keepalives until then.
  bool provisional = false;
  // Whether the attempt's `sent_at` and `time_left` are stated. A plain caller may leave out either.
  bool stamped = false;
  bool timed = false;
  // Set by the gateway's transport: the longest that the call can have waited to be read, and how much of its
  // way it can have spent in the gateway's own socket. Without the second, all counts.
  Duration waited{};
  std::optional<Duration> unread;
  Request request;

  bool operator==(const Call&) const = default;
};

// How a request entered the fleet, as its gateway tells the matcher.
struct Entry {
  uint32_t region = 0;
  uint32_t segment = 0;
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
  // The key in the policy's `shares` that the request counts against, if any. Where there are shares, a
  // matcher gives other work "-".
  std::string_view tenant;

  bool operator==(const Entry&) const = default;
};

// The terms on which a request's first host may leave its later stages to another.
struct Handoff {
  // The part of the time left that is the second host's.
  Duration reserved{};
  // By head, as economy/splits.h numbers them: the best depth's worth less the second host's charge. 0 where
  // no second host would go on.
  std::vector<float> worth;

  bool operator==(const Handoff&) const = default;
};

// What a matcher has decided for one host.
struct Terms {
  // Of this host's lane time.
  Price price;
  // The time, as a multiple of the deadline, against which backlogs are measured.
  float horizon = 0;
  // The host is to serve this depth whatever the price.
  std::optional<uint32_t> fixed_depth;
  // A final answer that took the host this long may wait for the host's next write.
  std::optional<Duration> hold_after;
  // The baseline is forecast to take too long. The host is to begin it anyway, and judge by its first items.
  bool trial = false;
  std::optional<Handoff> handoff;
  // By scorer: the chance that the request's key is warm on this host. Empty if there is none.
  std::vector<float> warm_chance;
  // By depth: what the key's later requests gain by the scorers that this one leaves warm. It may be empty.
  std::vector<float> later_worth;

  bool operator==(const Terms&) const = default;
};

// From a gateway to a matcher, with empty terms, and from a matcher to a host.
struct Work {
  static constexpr Type kType = Type::kWork;

  Attempt attempt;
  Bid bid;
  Entry entry;
  Terms terms;
  Rare<wire::WorkTail> tail;
  // Links set this while the payload and candidates are encrypted, which a matcher's may be.
  std::string_view payload_key;
  Request request;

  bool operator==(const Work&) const = default;
};

// The work with this id and key needs no more replies.
struct Cancel {
  static constexpr Type kType = Type::kCancel;

  uint64_t id = 0;
  uint64_t key = 0;

  bool operator==(const Cancel&) const = default;
};

// What the caller gets, as in `v1::Answer`. Routers copy its lists without reading them.
struct Answer {
  Version version{};
  Price price;
  std::optional<float> quality;
  std::string_view depth;
  std::string_view host;
  Packed<uint64_t> items;
  Packed<float> scores;
  // Only the fields that have no place here, such as the explanation.
  Rare<v1::Answer> tail;
  std::string_view payload;
  Bulk bulk;

  bool operator==(const Answer&) const = default;
};

struct Refusal {
  // A later release may send one that this one does not know.
  v1::Refusal::Reason reason = v1::Refusal::REASON_UNSPECIFIED;
  // How many hosts this copy may have crashed or hung so far. From a host, that is 1 or 0.
  uint32_t casualties = 0;
  // From a matcher: most of its hosts say so in their load.
  bool short_of_cores = false;
  // With a matcher's OVER_HARD_LIMIT: baselines take well below its hosts' allowances.
  bool under_limit = false;
  // From a gateway, as in `v1::Refusal`.
  bool gateway_cut_off = false;
  bool queues_full = false;
  std::string_view region;

  bool operator==(const Refusal&) const = default;
};

// A reply or a response has at most one of these.
struct Outcome {
  std::optional<Answer> answer;
  std::optional<Refusal> refusal;
  // Why the request is malformed.
  std::optional<std::string_view> error;

  bool operator==(const Outcome&) const = default;
};

// Counts all the work that its reply has `received`. `wire::HostLoad`, which heartbeats carry, describes the
// fields.
struct HostLoad {
  Compute backlog;
  Compute baseline_backlog;
  Price price;
  Price matcher_price;
  uint64_t spent_us = 0;
  float baseline_call_ms = 0;
  float blocked_ms = 0;
  float tight_ms = 0;
  float overdrawn = 0;
  bool short_of_cores = false;
  uint64_t layout = 0;
  uint64_t failing_depths = 0;
  ByScorerList pace;
  ByScorerList call_ms;

  bool operator==(const HostLoad&) const = default;
};

// From a host to a matcher, and from a matcher to a gateway. One with id 0 answers no work, and only carries
// its other fields.
struct Reply {
  static constexpr Type kType = Type::kReply;

  // The attempt's.
  uint64_t id = 0;
  // By the sender's clock.
  Time sent_at;
  // How many works the sender has read from this link.
  uint64_t received = 0;
  // Of a first reply: how long it and the work lay unread, at the sender and below it.
  Duration queueing_delay{};
  // The part of that in which their readers were running or waiting for a core.
  Duration core_wait{};
  // Of a final reply, if the ranker ran: the lane time that the work took.
  std::optional<Duration> lane_time;
  // A final reply follows. With a refusal: try elsewhere too, though a host may yet answer.
  bool provisional = false;
  // From a host: the answer has no items, payload or quality.
  bool empty = false;
  // The answer's, in the work's layout.
  uint32_t depth = 0;
  // Of a host's final answer, by scorer: what a warm item costs there, as a share of a cold one. It is 0 for
  // a scorer that did not run warm, and the list is empty if none did.
  std::vector<float> warm_cost;
  Rare<wire::ReplyTail> tail;
  // From a host. Without it, the last one stands.
  std::optional<HostLoad> load;
  Outcome outcome;

  bool operator==(const Reply&) const = default;
};

// From a gateway to a caller, as in `v1::RankResponse`.
struct Response {
  static constexpr Type kType = Type::kResponse;

  uint64_t tag = 0;
  uint64_t request_id = 0;
  // By the gateway's clock, for a call that was `provisional`.
  std::optional<Time> sent_at;
  // How many calls the gateway has read from this link.
  uint64_t received = 0;
  Duration product_deadline{};
  // A final response follows.
  bool provisional = false;
  Outcome outcome;

  bool operator==(const Response&) const = default;
};

// A frame of any type, which is never null. Whoever is given the first kind may change it, or move from it.
using Any = std::variant<Call*, Response*, Work*, Reply*, Cancel*>;
using AnyConst = std::variant<const Call*, const Response*, const Work*, const Reply*, const Cancel*>;

inline AnyConst AsConst(Any frame) {
  return std::visit([](const auto* one) { return AnyConst(one); }, frame);
}

}  // namespace tariff::frame
