// An order's second opinion. A host that rejects far more requests than its peers, or has far more empty
// lists, is believed only if another host says the same.
#include "tariff/matcher/orders.h"

namespace tariff {
namespace {

bool RanScorersOf(const Catalog& catalog, uint32_t ran, uint32_t other) {
  if (std::cmp_greater_equal(std::max(ran, other), catalog.depth_count())) return false;
  return std::ranges::all_of(catalog.depths()[other].stages, [&](const Stage& stage) {
    return Has(catalog.Using(stage.scorer), static_cast<int>(ran));
  });
}

}  // namespace

bool Orders::Doubts(Time now, Order& order, Peer& host, frame::Reply& reply) {
  const wire::RankerFault fault = FaultOf(reply);
  if (order.answered()) {
    if (fault != wire::EMPTY_LISTS || reply.provisional || !order.had_items) return false;
  } else if (reply.outcome.refusal && fault == wire::NO_FAULT) {
    // Other refusals say nothing of the ranker.
    return false;
  }
  const bool suspect = roster_.CountReply(now, order.product, host.link, fault);
  if (fault == wire::FAILURES) order.faults.push_back({host.link, fault});
  if (fault == wire::NO_FAULT || fault == wire::FAILURES || !suspect) return false;
  const bool sick = roster_.IsSick(now, order.product, host.link);
  if (!dispatcher_.AskAnother(now, order, host, reply.provisional)) {
    if (const Attempt* attempt = order.On(host.link); sick && attempt != nullptr && attempt->open())
      Disbelieve(order, host, reply);
    return false;
  }
  books_.OnRankerFailure(order, reply);
  order.faults.push_back({host.link, fault, reply.depth});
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
  if (reply.provisional && order.faults.back().kind == wire::EMPTY_LISTS) return;
  const ProductView* product = ProductOf(order);
  for (const Order::Fault& fault : std::exchange(order.faults, {})) {
    if (FaultOf(reply) != wire::NO_FAULT || fault.host == host.link || product == nullptr) continue;
    // A scorer that has not run here may rightly have dropped every item.
    if (fault.kind == wire::EMPTY_LISTS && !RanScorersOf(product->catalog(), reply.depth, fault.depth))
      continue;
    roster_.OnServedElsewhere(now, order.product, fault.host, fault.kind);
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
