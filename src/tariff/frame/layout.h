#pragma once

#include <concepts>
#include <type_traits>

#include "tariff/economy/catalog.h"
#include "tariff/economy/estimate.h"
#include "tariff/frame/types.h"

// Each frame's fields, in their order on the wire. The codec is derived from these lists, so a field is named
// once here. Any change to a list is a new protocol: a field that older nodes may ignore goes in a tail.
//
// `io` has Fixed(numbers...), and Text<most>, Bytes<most> and List<most>(name, view).
namespace tariff::frame {

inline constexpr size_t kMaxNameBytes = 4096;
// Of one section. A link limits the whole frame too.
inline constexpr size_t kMaxBytes = 16 << 20;
inline constexpr size_t kMaxItems = kMaxBytes / sizeof(uint64_t);

template <class T, class Part>
concept Is = std::same_as<std::remove_const_t<T>, Part>;

constexpr void Fields(Is<Request> auto& of, auto& io) {
  io.Fixed(of.request_id, of.user_id, of.affinity_key, of.value, of.answer_items, of.explain, of.receipt);
  io.template Text<kMaxNameBytes>("product", of.product);
  io.template Text<kMaxNameBytes>("surface", of.surface);
  io.template Text<kMaxNameBytes>("traceparent", of.traceparent);
  io.template List<kMaxFeatures>("list of features", of.features);
  io.template Bytes<kMaxBytes>("estimate", of.estimate);
  io.template Bytes<kMaxBytes>("list of candidates", of.candidates);
  io.template Bytes<kMaxBytes>("payload", of.payload);
}

constexpr void Fields(Is<Attempt> auto& of, auto& io) {
  io.Fixed(of.id, of.key, of.sent_at, of.time_left, of.margin, of.grace, of.casualties, of.retry,
           of.may_bounce);
}

constexpr void Fields(Is<Call> auto& of, auto& io) {
  Fields(of.attempt, io);
  io.Fixed(of.refused_before);
  Fields(of.request, io);
}

constexpr void Fields(Is<Bid> auto& of, auto& io) {
  io.Fixed(of.layout, of.value, of.blind);
  io.template List<kMaxDepths>("list of gains", of.gain);
  io.template List<kMaxScorers>("list of costs", of.item_cost_us);
}

constexpr void Fields(Is<Entry> auto& of, auto& io) {
  io.Fixed(of.region, of.segment, of.time_left, of.short_timeout, of.turnout, of.baseline_only, of.affinity);
  io.template Text<kMaxNameBytes>("tenant", of.tenant);
}

constexpr void Fields(Is<Terms> auto& of, auto& io) {
  io.Fixed(of.price, of.horizon, of.fixed_depth, of.hold_after, of.trial, of.handoff_time);
  io.template List<kMaxDepths>("list of heads", of.handoff_worth);
  io.template List<kMaxScorers>("list of warm chances", of.warm_chance);
  io.template List<kMaxDepths>("list of later worths", of.later_worth);
}

constexpr void Fields(Is<Work> auto& of, auto& io) {
  Fields(of.attempt, io);
  Fields(of.bid, io);
  Fields(of.entry, io);
  Fields(of.terms, io);
  io.template Bytes<kMaxBytes>("tail", of.tail);
  Fields(of.request, io);
}

constexpr void Fields(Is<Cancel> auto& of, auto& io) { io.Fixed(of.id, of.key); }

constexpr void Fields(Is<Reply> auto& of, auto& io) {
  io.Fixed(of.id, of.sent_at, of.queueing_delay, of.core_wait, of.lane_time, of.provisional);
  io.template Bytes<kMaxBytes>("tail", of.tail);
}

constexpr void Fields(Is<Ranking> auto& of, auto& io) {
  io.Fixed(of.version, of.price, of.quality);
  io.template Text<kMaxNameBytes>("depth", of.depth);
  io.template Text<kMaxNameBytes>("host", of.host);
  io.template List<kMaxItems>("list of items", of.items);
  io.template List<kMaxItems>("list of scores", of.scores);
  io.template Bytes<kMaxBytes>("answer's tail", of.tail);
  io.template Bytes<kMaxBytes>("payload", of.payload);
}

constexpr void Fields(Is<Answer> auto& of, auto& io) {
  Fields(of.reply, io);
  io.Fixed(of.depth);
  io.template List<kMaxScorers>("list of warm costs", of.warm_cost);
  Fields(of.ranking, io);
}

constexpr void Fields(Is<Refusal> auto& of, auto& io) {
  Fields(of.reply, io);
  io.Fixed(of.reason, of.casualties, of.short_of_cores, of.under_limit, of.gateway_cut_off, of.queues_full);
  io.template Text<kMaxNameBytes>("region", of.region);
}

constexpr void Fields(Is<Error> auto& of, auto& io) {
  Fields(of.reply, io);
  io.template Text<kMaxBytes>("cause", of.cause);
}

constexpr void Fields(Is<Ack> auto& of, auto& io) { io.Fixed(of.sent_at, of.received); }

constexpr void Fields(Is<HostLoad> auto& of, auto& io) {
  io.Fixed(of.backlog, of.baseline_backlog, of.price, of.matcher_price, of.spent_us, of.blocked_ms,
           of.tight_ms, of.overdrawn, of.layout, of.failing_depths);
  io.template List<kMaxScorers>("list of paces", of.pace);
  io.template List<kMaxScorers>("list of call costs", of.call_ms);
  io.template Bytes<kMaxBytes>("tail", of.tail);
}

}  // namespace tariff::frame
