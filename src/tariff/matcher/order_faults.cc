// An order's second opinion. A host that rejects far more requests than its peers, or has far more empty
// lists, is believed only if another host says the same.
#include "tariff/matcher/orders.h"

namespace tariff {

bool Orders::Doubts(Time now, Order& order, Peer& host, frame::Reply& reply) {
  const wire::RankerFault fault = FaultOf(reply);
  if (order.answered()) {
    if (fault != wire::EMPTY_LISTS || reply.provisional || !order.had_items) return false;
  } else if (reply.outcome.refusal && fault == wire::NO_FAULT) {
    // Other refusals say nothing of the ranker.
    return false;
  }
  const bool suspect = roster_.CountReply(now, order.product, host.link, fault);
  if (fault == wire::FAILURES) order.faults.emplace_back(host.link, fault);
  if (fault == wire::NO_FAULT || fault == wire::FAILURES || !suspect) return false;
  const bool sick = roster_.IsSick(now, order.product, host.link);
  if (!dispatcher_.AskAnother(now, order, host, reply.provisional)) {
    if (const Attempt* attempt = order.On(host.link); sick && attempt != nullptr && attempt->open())
      Disbelieve(order, host, reply);
    return false;
  }
  books_.OnRankerFailure(order, reply);
  order.faults.emplace_back(host.link, fault);
  if (sick) {
    order.reason = v1::Refusal::RANKER_FAILED;
  } else {
    order.doubted = std::make_unique<frame::Kept<frame::Reply>>(std::move(reply));
  }
  return true;
}

void Orders::Disbelieve(const Order& order, const Peer& host, frame::Reply& reply) {
  if (std::exchange(reply.provisional, false)) Cancel(order, host);
  reply.outcome = {.refusal = frame::Refusal{.reason = v1::Refusal::RANKER_FAILED}};
}

bool Orders::SetAsideFor(Time now, const OpenRequest& request, Upstream& host, Dispatcher::Failure failure) {
  const ProductView* product = ProductOf(static_cast<const Order&>(request));
  return product != nullptr && roster_.SetAsideFor(now, *product, host.link,
                                                   failure == Dispatcher::Failure::kLate, rhythm().patience);
}

void Orders::JudgeFaults(Time now, Order& order, const Peer& host, const frame::Reply& reply) {
  // A later stage may yet leave the list empty here too.
  if (reply.provisional && order.faults.back().second == wire::EMPTY_LISTS) return;
  for (const auto& [link, fault] : std::exchange(order.faults, {})) {
    if (FaultOf(reply) == wire::NO_FAULT && link != host.link)
      roster_.OnServedElsewhere(now, order.product, link, fault);
  }
}

void Orders::AnswerAsDoubted(Time now, Order& order) {
  const std::unique_ptr doubted = std::move(order.doubted);
  frame::Reply& reply = *doubted;
  reply.provisional = false;
  reply.load.reset();
  reply.warm_cost.clear();
  if (reply.tail) reply.tail.Edit().clear_resume();
  if (reply.outcome.answer) books_.OnAnswer(now, order, reply);
  Forward(now, order, reply);
}

}  // namespace tariff
