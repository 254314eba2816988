// An order's second host. The matcher holds the first host's answer meanwhile, and the gateway has at least
// the baseline. So whatever becomes of the second host costs only depth, and its work is never resent.
#include <algorithm>

#include "tariff/economy/stable_hash.h"
#include "tariff/matcher/orders.h"
#include "tariff/mesh/warning.h"

namespace tariff {
namespace {

// Adds to the second host's answer what only the first knows.
void Join(const v1::Answer& first, const Splits::Head& head, v1::Answer& answer) {
  answer.set_first_host(first.host());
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

bool Orders::HandOff(Time now, Order& order, const Peer& first, wire::Message& message) {
  wire::Reply& reply = *message.mutable_reply();
  wire::Work& work = *order.message.mutable_work();
  work.set_allocated_resume(reply.release_resume());
  const ProductView* product = ProductOf(order);
  const std::optional<Roster::Place> place = roster_.PlaceOf(first.link);
  if (product == nullptr || !product->hands_off || !place || reply.provisional() || work.baseline_only() ||
      work.resume().layout() != order.layout ||
      work.resume().head() >= product->pipeline->splits().heads().size())
    return false;
  const std::optional<Match> match = trader_.ChooseSecond(
      now, roster_.views(), *product, work, order.due - now - HopMargin(order.due - now),
      roster_.pools().PlaceOf(roster_.IdAt(*place)),
      static_cast<int>(std::min<uint32_t>(reply.depth(), product->catalog().depth_count() - 1)),
      warm_.Recall(now, order, *product));
  if (!match) return false;
  Peer& second = roster_.pools().HostOf(*match);
  // A reply to an earlier attempt there may still come, and would pass for this one's.
  if (order.On(second.link) != nullptr) return false;

  // A gateway takes only its first provisional answer, and a warning is none.
  if (!order.replied || order.warned) {
    wire::Message copy = message;
    copy.mutable_reply()->set_provisional(true);
    books_.OnAnswer(now, order, *copy.mutable_reply());
    Forward(now, order, std::move(copy));
  }
  order.held.reset(message.release_reply());
  order.trade.match = *match;
  warm_.OnMatch(now, order, *product);
  order.matched_at = now;
  // Copies of one request share a run only if they go on from the same work, since the answer names its host.
  uint64_t key = work.key() + work.resume().head();
  Absorb(key, first.hello.name());
  work.set_key(key);
  work.set_may_bounce(false);
  ++handoffs_;
  dispatcher_.Continue(now, order, second);
  roster_.Charge(now, *match, *product->pipeline, second.sent);
  Deliver(now, order, second);
  return true;
}

void Orders::OnSecondReply(Time now, Order& order, Peer& host, wire::Message&& message) {
  wire::Reply& reply = *message.mutable_reply();
  if (dispatcher_.OnAnswer(now, host, reply.id(), reply.provisional()) == nullptr) return;
  const std::unique_ptr<OpenRequest> closed = dispatcher_.Close(order);
  if (reply.has_answer()) host.CountAnswer(now);
  // Another host has served this request, so the fault is the ranker's. It would otherwise look idle.
  if (reply.refusal().reason() == v1::Refusal::RANKER_FAILED) dispatcher_.OnFailure(now, host);
  wire::Reply& held = *order.held;
  held.set_lane_us(held.lane_us() + reply.lane_us());
  AddWarning(reply.warning(), *held.mutable_answer()->mutable_warning());
  const ProductView* product = ProductOf(order);
  if (!reply.has_answer() || product == nullptr) return AnswerAsHeld(now, order, v1::Explanation::PLACEMENT);
  ++handoff_answers_;
  Join(held.answer(), product->pipeline->splits().heads()[order.message.work().resume().head()],
       *reply.mutable_answer());
  warm_.OnAnswer(now, order, host.link, reply);
  reply.clear_load();
  reply.clear_warm_cost();
  reply.set_lane_us(held.lane_us());
  reply.set_transit_us(held.transit_us());
  reply.set_core_wait_us(held.core_wait_us());
  books_.OnAnswer(now, order, reply);
  Forward(now, order, std::move(message));
}

void Orders::AnswerAsHeld(Time now, Order& order, v1::Explanation::Stop why) {
  wire::Message message;
  message.set_allocated_reply(order.held.release());
  wire::Reply& reply = *message.mutable_reply();
  if (reply.answer().has_explanation()) reply.mutable_answer()->mutable_explanation()->set_stop(why);
  books_.OnAnswer(now, order, reply);
  Forward(now, order, std::move(message));
}

}  // namespace tariff
