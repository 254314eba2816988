// An order's second opinion. A host that rejects far more requests than its peers, or has far more empty
// lists, is believed only if another host says the same.
#include "tariff/matcher/orders.h"

namespace tariff {

bool Orders::Doubts(Time now, Order& order, Peer& host, frame::Reply& reply) {
  const wire::RankerFault fault = FaultOf(reply);
  // Other refusals say nothing of the ranker.
  if (order.answered() || (reply.outcome.refusal && fault == wire::NO_FAULT)) return false;
  const bool suspect = roster_.OnFirstReply(now, host.link, fault);
  if (fault == wire::FAILURES) order.faults.emplace_back(host.link, fault);
  if (fault == wire::NO_FAULT || fault == wire::FAILURES || !suspect) return false;
  if (!dispatcher_.AskAnother(now, order, host, reply.provisional)) return false;
  books_.OnRankerFailure(order, reply);
  order.faults.emplace_back(host.link, fault);
  order.doubted = std::make_unique<frame::Kept<frame::Reply>>(std::move(reply));
  return true;
}

void Orders::JudgeFaults(Time now, Order& order, const Peer& host, const frame::Reply& reply) {
  // A later stage may yet leave the list empty here too.
  if (reply.provisional && order.doubted && order.doubted->empty) return;
  for (const auto& [link, fault] : std::exchange(order.faults, {})) {
    if (FaultOf(reply) == wire::NO_FAULT && link != host.link) roster_.OnServedElsewhere(now, link, fault);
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
