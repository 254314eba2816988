#pragma once

#include <concepts>
#include <type_traits>

#include "tariff/economy/catalog.h"
#include "tariff/economy/estimate.h"
#include "tariff/frame/types.h"

// Each frame's fields, in their order on the wire. The codec is derived from these lists, so a field is named
// once here. Any change to a list raises kLayout: a field that older nodes may ignore goes in a tail.
//
// `io` has Fixed(numbers...); Text<most>, Bytes<most> and List<most>(name, field); Tail(name, rare message);
// Part(optional struct); and Owner(bulk), ahead of the views that it may hold.
namespace tariff::frame {

inline constexpr size_t kMaxNameBytes = 4096;
// Of one section. A link limits the whole frame too.
inline constexpr size_t kMaxBytes = 16 << 20;
inline constexpr size_t kMaxItems = kMaxBytes / sizeof(uint64_t);
inline constexpr size_t kMaxHeadWorths = 4096;
inline constexpr size_t kMaxKeyBytes = 64;

template <class T, class Part>
concept Is = std::same_as<std::remove_const_t<T>, Part>;

void Fields(Is<Request> auto& of, auto& io) {
  io.Fixed(of.request_id, of.user_id, of.affinity_key, of.value, of.answer_items, of.explain, of.receipt);
  io.Owner(of.bulk);
  io.template Text<kMaxNameBytes>("product", of.product);
  io.template Text<kMaxNameBytes>("surface", of.surface);
  io.template Text<kMaxNameBytes>("traceparent", of.traceparent);
  io.template List<kMaxFeatures>("list of features", of.features);
  io.template Bytes<kMaxBytes>("estimate", of.estimate);
  io.template Bytes<kMaxBytes>("list of candidates", of.candidates);
  io.template Bytes<kMaxBytes>("payload", of.payload);
}

void Fields(Is<Attempt> auto& of, auto& io) {
  io.Fixed(of.id, of.key, of.sent_at, of.time_left, of.margin, of.grace, of.casualties, of.retry,
           of.may_bounce);
}

void Fields(Is<Call> auto& of, auto& io) {
  Fields(of.attempt, io);
  io.Fixed(of.refused_before, of.provisional, of.stamped, of.timed, of.waited, of.unread);
  Fields(of.request, io);
}

void Fields(Is<Bid> auto& of, auto& io) {
  io.Fixed(of.layout, of.value, of.blind, of.model, of.propensity);
  io.Tail("study", of.study);
  io.template List<kMaxDepths>("list of gains", of.gain);
  io.template List<kMaxScorers>("list of costs", of.item_cost_us);
}

void Fields(Is<Entry> auto& of, auto& io) {
  io.Fixed(of.region, of.segment, of.time_left, of.short_timeout, of.turnout, of.baseline_only, of.affinity);
  io.template Text<kMaxNameBytes>("tenant", of.tenant);
}

void Fields(Is<Handoff> auto& of, auto& io) {
  io.Fixed(of.reserved);
  io.template List<kMaxHeadWorths>("list of heads", of.worth);
}

void Fields(Is<Terms> auto& of, auto& io) {
  io.Fixed(of.price, of.horizon, of.fixed_depth, of.hold_after, of.trial);
  io.Part(of.handoff);
  io.template List<kMaxScorers>("list of warm chances", of.warm_chance);
  io.template List<kMaxDepths>("list of later worths", of.later_worth);
}

void Fields(Is<Work> auto& of, auto& io) {
  Fields(of.attempt, io);
  Fields(of.bid, io);
  Fields(of.entry, io);
  Fields(of.terms, io);
  io.Tail("tail", of.tail);
  io.template Bytes<kMaxKeyBytes>("payload's key", of.payload_key);
  Fields(of.request, io);
}

void Fields(Is<Cancel> auto& of, auto& io) { io.Fixed(of.id, of.key); }

void Fields(Is<Answer> auto& of, auto& io) {
  io.Fixed(of.version, of.price, of.quality);
  io.Owner(of.bulk);
  io.template Text<kMaxNameBytes>("depth", of.depth);
  io.template Text<kMaxNameBytes>("host", of.host);
  io.template List<kMaxItems>("list of items", of.items);
  io.template List<kMaxItems>("list of scores", of.scores);
  io.Tail("answer's tail", of.tail);
  io.template Bytes<kMaxBytes>("payload", of.payload);
}

void Fields(Is<Refusal> auto& of, auto& io) {
  io.Fixed(of.reason, of.casualties, of.short_of_cores, of.under_limit, of.gateway_cut_off, of.queues_full);
  io.template Text<kMaxNameBytes>("region", of.region);
}

void Fields(Is<Outcome> auto& of, auto& io) {
  io.Part(of.answer);
  io.Part(of.refusal);
  io.template Text<kMaxBytes>("cause", of.error);
}

void Fields(Is<HostLoad> auto& of, auto& io) {
  io.Fixed(of.backlog, of.baseline_backlog, of.price, of.matcher_price, of.spent_us, of.baseline_call_ms,
           of.blocked_ms, of.tight_ms, of.overdrawn, of.short_of_cores, of.layout, of.failing_depths);
  io.template List<kMaxScorers>("list of paces", of.pace);
  io.template List<kMaxScorers>("list of call costs", of.call_ms);
}

// A reply and a response begin with the number of what they answer, so that it can be read ahead.
void Fields(Is<Reply> auto& of, auto& io) {
  io.Fixed(of.id, of.sent_at, of.received, of.queueing_delay, of.core_wait, of.lane_time, of.provisional,
           of.empty, of.depth);
  io.template List<kMaxScorers>("list of warm costs", of.warm_cost);
  io.Tail("tail", of.tail);
  io.Part(of.load);
  Fields(of.outcome, io);
}

void Fields(Is<Response> auto& of, auto& io) {
  io.Fixed(of.tag, of.request_id, of.sent_at, of.received, of.product_deadline, of.provisional);
  Fields(of.outcome, io);
}

}  // namespace tariff::frame
