// An order's second host. The matcher holds the first host's answer meanwhile, and the gateway has at least
// the baseline. So whatever becomes of the second host costs only depth, and its work is never resent.
#include <algorithm>

#include "tariff/economy/stable_hash.h"
#include "tariff/matcher/orders.h"
#include "tariff/mesh/warning.h"

namespace tariff {
namespace {

// Adds to the tail of the second host's answer what only the first knows.
void Join(const frame::Answer& held, const Splits::Head& head, v1::Answer& answer) {
  const v1::Answer& first = *held.tail;
  answer.set_first_host(std::string(held.host));
  answer.set_first_stages(head.stages.size());
  AddWarning(first.warning(), *answer.mutable_warning());
  if (first.has_measured()) {
    v1::Measured measured = first.measured();
    for (int scorer = 0;
         scorer < std::min(measured.item_cost_us_size(), answer.measured().item_cost_us_size()); ++scorer) {
      if (scorer >= kMaxScorers || Has(head.scorers, scorer)) continue;
      const auto take = [scorer](const auto& second, auto& joined) {
        if (scorer < std::min(second.size(), joined.size())) joined[scorer] = second[scorer];
      };
      take(answer.measured().item_cost_us(), *measured.mutable_item_cost_us());
      take(answer.measured().pace(), *measured.mutable_pace());
      take(answer.measured().call_us(), *measured.mutable_call_us());
    }
    *answer.mutable_measured() = std::move(measured);
  }
  if (!answer.has_explanation()) return;
  auto& steps = *answer.mutable_explanation()->mutable_steps();
  const int own = steps.size();
  for (const v1::Explanation::Step& step : first.explanation().steps()) {
    if (step.bought()) *steps.Add() = step;
  }
  std::rotate(steps.pointer_begin(), steps.pointer_begin() + own, steps.pointer_end());
}

}  // namespace

bool Orders::HandOff(Time now, Order& order, const Peer& first, frame::Reply& reply) {
  frame::Work& work = order.work;
  work.tail.Edit().set_allocated_resume(reply.tail.Edit().release_resume());
  const ProductView* product = ProductOf(order);
  const std::optional<Roster::Place> place = roster_.PlaceOf(first.link);
  if (product == nullptr || !product->hands_off || !place || reply.provisional || work.entry.baseline_only ||
      work.tail->resume().layout() != order.layout ||
      work.tail->resume().head() >= product->pipeline->splits().heads().size())
    return false;
  const std::optional<Match> match = trader_.ChooseSecond(
      now, roster_.ViewsFor(now, *product), *product, work, order.due - now - HopMargin(order.due - now),
      roster_.pools().PlaceOf(roster_.IdAt(*place)),
      static_cast<int>(std::min<uint32_t>(reply.depth, product->catalog().depth_count() - 1)),
      warm_.Recall(now, order, *product));
  if (!match) return false;
  Peer& second = roster_.pools().HostOf(*match);
  // A reply to an earlier attempt there may still come, and would pass for this one's.
  if (order.On(second.link) != nullptr) return false;

  // A gateway takes only its first provisional answer, and a warning is none.
  if (!order.replied || order.warned) {
    frame::Reply copy = reply;
    copy.provisional = true;
    books_.OnAnswer(now, order, copy);
    Forward(now, order, copy);
  }
  order.held = std::make_unique<frame::Kept<frame::Reply>>(std::move(reply));
  const std::optional<uint8_t> shadow_depth = order.match.shadow_depth;
  order.match = *match;
  order.match.shadow_depth = shadow_depth;
  warm_.OnMatch(now, order, *product);
  order.matched_at = now;
  // Copies of one request share a run only if they go on from the same work, since the answer names its host.
  uint64_t key = work.attempt.key + work.tail->resume().head();
  Absorb(key, first.hello.name());
  work.attempt.key = key;
  work.attempt.may_bounce = false;
  ++handoffs_;
  dispatcher_.Continue(now, order, second);
  roster_.Charge(now, *match, *product->pipeline, second.sent);
  Deliver(now, order, second);
  return true;
}

void Orders::OnSecondReply(Time now, Order& order, Peer& host, frame::Reply& reply) {
  if (dispatcher_.OnAnswer(now, host, reply.id, reply.provisional) == nullptr) return;
  const std::unique_ptr<OpenRequest> closed = dispatcher_.Close(order);
  if (reply.outcome.answer) host.CountAnswer(now);
  frame::Reply& held = *order.held;
  const wire::RankerFault fault = FaultOf(reply);
  // There is no time for a second opinion, so the first host's answer stands in for a suspect's empty list.
  const bool doubted = reply.outcome.answer && !held.empty &&
                       roster_.CountReply(now, order.product, host.link, fault) && fault == wire::EMPTY_LISTS;
  // Another host has served this request, so the fault is the ranker's. It would otherwise look idle.
  if (fault == wire::FAILURES || doubted) dispatcher_.OnFailure(now, order, host);
  held.lane_time = held.lane_time.value_or(Duration{}) + reply.lane_time.value_or(Duration{});
  if (const std::string& warning = reply.tail->warning(); !warning.empty())
    AddWarning(warning, *held.outcome.answer->tail.Edit().mutable_warning());
  const ProductView* product = ProductOf(order);
  if (!reply.outcome.answer || doubted || product == nullptr)
    return AnswerAsHeld(now, order, v1::Explanation::PLACEMENT);
  ++handoff_answers_;
  Join(*held.outcome.answer, product->pipeline->splits().heads()[order.work.tail->resume().head()],
       reply.outcome.answer->tail.Edit());
  warm_.OnAnswer(now, order, host.link, reply);
  reply.load.reset();
  reply.warm_cost.clear();
  reply.lane_time = held.lane_time;
  reply.queueing_delay = held.queueing_delay;
  reply.core_wait = held.core_wait;
  books_.OnAnswer(now, order, reply);
  Forward(now, order, reply);
}

void Orders::AnswerAsHeld(Time now, Order& order, v1::Explanation::Stop why) {
  const std::unique_ptr held = std::move(order.held);
  frame::Reply& reply = *held;
  if (Rare<v1::Answer>& tail = reply.outcome.answer->tail; tail->has_explanation())
    tail.Edit().mutable_explanation()->set_stop(why);
  books_.OnAnswer(now, order, reply);
  Forward(now, order, reply);
}

}  // namespace tariff
