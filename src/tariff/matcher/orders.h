#pragma once

#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "absl/container/flat_hash_set.h"
#include "tariff/cost/probes.h"
#include "tariff/matcher/answer_holding.h"
#include "tariff/matcher/books.h"
#include "tariff/matcher/hosts_budget.h"
#include "tariff/matcher/laggards.h"
#include "tariff/matcher/order.h"
#include "tariff/matcher/queues.h"
#include "tariff/matcher/roster.h"
#include "tariff/matcher/soonest.h"
#include "tariff/matcher/tenant_shares.h"
#include "tariff/matcher/trader.h"
#include "tariff/matcher/warm_hosts.h"
#include "tariff/mesh/dispatcher.h"
#include "tariff/mesh/tagged_calls.h"

namespace tariff {

// A matcher's requests in flight. It picks each one's host, and passes the replies up.
class Orders final : private Dispatcher::Hop {
 public:
  // The references outlive it.
  Orders(MeshRole& mesh, Roster& roster, Trader& trader, Books& books, uint64_t seed)
      : mesh_(mesh),
        roster_(roster),
        trader_(trader),
        books_(books),
        queues_(roster.pools(), seed),
        laggards_(seed) {
    roster.pools().OnChange([this](Time now) { OnPoolsChanged(now); });
  }

  // It adds its terms to all work, and must be set before any.
  void SetBudget(HostsBudget& budget) { budget_ = &budget; }
  // `region` is empty if it has left the policy.
  void Adopt(const Snapshot& snapshot, std::optional<int> region);
  // A few times a second.
  void Survey(Time now);
  // For the cell's other matcher.
  const wire::TenantLoad& tenant_load() const { return shares_.load(); }
  // For the host's other matchers.
  void StateTenants(const Peer& host, wire::Beat& beat) const;
  Dispatcher& dispatcher() { return dispatcher_; }
  const Dispatcher& dispatcher() const { return dispatcher_; }
  // Of any version so far.
  Duration longest_deadline() const { return longest_deadline_; }
  const Rhythm& rhythm() const { return dispatcher_.rhythm(); }
  // Crowded pools hand work straight back if the gateway knows of room elsewhere.
  Queues& queues() { return queues_; }
  const WarmHosts& warm_hosts() const { return warm_; }
  void OnWarmKeys(Time now, const Peer& host, wire::WarmKeys keys);
  void Collect(MetricSink& sink) const;
  bool crowded() const override { return queues_.crowded(); }
  // How long messages lie unread, here and on the way to a host and back.
  Duration lag() const { return input_lag_.get() + dispatcher_.lag(); }
  size_t size() const { return dispatcher_.requests().size(); }

  // Null if the work was handed straight back, as by a matcher that is not yet `trusted` to feed hosts.
  // Otherwise Start must follow.
  Order* Open(Time now, Peer& gateway, frame::Work&& work, bool trusted);
  void Start(Time now, Order& order);
  void OnCancel(Time now, Peer& gateway, uint64_t id);
  void OnGatewayGone(Time now, Peer& gateway);
  void OnReply(Time now, Peer& host, frame::Reply& reply);
  // A host's or a gateway's.
  void OnBeat(Time now, Peer& peer);

  Time NextWake() const { return std::min(dispatcher_.NextWake(), pulse_at_); }
  void OnWake(Time now, Duration late_by);

 private:
  Upstream* Choose(Time now, OpenRequest& request) override;
  bool Send(Time now, OpenRequest& request, Upstream& to) override;
  void Cancel(const OpenRequest& request, const Upstream& at) override {
    mesh_.SendCancel(at.link, static_cast<const Order&>(request).work);
  }
  void Probe(Time now, Upstream& peer) override { mesh_.SendBeat(now, static_cast<Peer&>(peer), true); }
  void OnHealth(Time now, Upstream& peer) override {
    laggards_.Observe(now, static_cast<Peer&>(peer));
    roster_.Refresh(now, static_cast<Peer&>(peer));
  }
  void Warn(Time now, OpenRequest& request) override { Refuse(now, static_cast<Order&>(request), true); }
  void Finish(Time now, OpenRequest& request) override;
  bool SetAsideFor(Time now, const OpenRequest& request, Upstream& host,
                   Dispatcher::Failure failure) override;

  void OnPoolsChanged(Time now);
  Sender& SenderOf(Peer& gateway);

  // order_matching.cc, with Choose and Send. `time_left` is what a host would have.
  std::optional<Match> MatchFirst(Time now, Order& order, const ProductView& product, Affinity* affinity);
  std::optional<Match> MatchAgain(Time now, const Order& order, const ProductView& product,
                                  Affinity* affinity);
  std::optional<Match> MatchIn(Time now, const Order& order, std::span<const PoolView> pools,
                               const ProductView& product, Duration time_left, Affinity* affinity);
  std::optional<Match> MatchBaseline(Time now, const Order& order, std::span<const PoolView> pools,
                                     const ProductView& product, Duration time_left);
  // For a first attempt that has no `match`, or a tight one.
  void MayProbe(Time now, Order& order, const ProductView& product, Duration time_left,
                std::optional<Match>& match);
  // Charges the order's tenant for its match, and sends the work.
  void Deliver(Time now, Order& order, Peer& host);
  // Whether the host that it was last sent to has stopped serving, as one does whose ranker seems to hang.
  bool Stranded(const Order& order) const;

  static Probes::Figure BaselineOf(const Order& order) {
    return {Probes::SourceOf(order.work.bid, order.work.request.surface), Probes::kWholeBaseline};
  }
  // Null once an edit has changed the product's layout. Its gateway then carries it over.
  const ProductView* ProductOf(const Order& order) const { return roster_.pools().WithLayout(order.layout); }
  // The policy's deadline, unless the order is short.
  Duration TimeoutOf(const Order& order) const {
    return dispatcher_.IsShort(order) ? order.timeout : dispatcher_.deadline();
  }
  // Passes a reply on, or tries its order elsewhere.
  void Follow(Time now, Peer& host, frame::Reply& reply);
  // `order` is null if it has ended.
  void OnRefusal(Time now, Order* order, Peer& host, const frame::Reply& reply);
  void Withdraw(Time now, uint64_t id);
  // A caller's copy through another gateway does not know of them.
  uint32_t CasualtiesOfTwin(uint64_t key) const;
  void ReturnDeposit(Order& order) {
    if (const std::optional<Order::Deposit> deposit = std::exchange(order.deposit, std::nullopt))
      shares_.Settle(order.work.entry.tenant, deposit->cost * -1, deposit->baseline * -1);
  }
  void Refuse(Time now, Order& order, bool still_trying);
  void Forward(Time now, Order& order, frame::Reply& reply);

  // order_faults.cc
  static wire::RankerFault FaultOf(const frame::Reply& reply) {
    if (reply.outcome.answer) return reply.empty ? wire::EMPTY_LISTS : wire::NO_FAULT;
    if (reply.outcome.error) return wire::REJECTIONS;
    const std::optional<frame::Refusal>& refusal = reply.outcome.refusal;
    return refusal && refusal->reason == v1::Refusal::RANKER_FAILED ? wire::FAILURES : wire::NO_FAULT;
  }
  // Counts a reply for or against its host. Returns whether it has set it aside, and asked another host. A
  // sick host's rejection or empty list that nobody can check becomes a refusal.
  bool Doubts(Time now, Order& order, Peer& host, frame::Reply& reply);
  void Disbelieve(const Order& order, const Peer& host, frame::Reply& reply);
  // For the reply that is passed on. It tells against the hosts that had a fault, unless it has one too.
  void JudgeFaults(Time now, Order& order, const Peer& host, const frame::Reply& reply);
  // The order has been closed.
  void AnswerAsDoubted(Time now, Order& order);

  // order_handoff.cc
  // For a final answer that has a `resume`. False if no second host is worth it, and the answer is to go up.
  bool HandOff(Time now, Order& order, const Peer& first, frame::Reply& reply);
  void OnSecondReply(Time now, Order& order, Peer& host, frame::Reply& reply);
  // The order has been closed.
  void AnswerAsHeld(Time now, Order& order, v1::Explanation::Stop why);

  MeshRole& mesh_;
  Roster& roster_;
  Trader& trader_;
  Books& books_;
  HostsBudget* budget_ = nullptr;
  // It outlives the orders.
  Queues queues_;
  Dispatcher dispatcher_{*this, Dispatcher::Peers::kHosts};
  LinkMap<std::unique_ptr<Sender>> senders_;
  LastFound<LinkId, Sender> last_sender_;
  // By key, the orders that two hosts have left unanswered.
  absl::flat_hash_map<uint64_t, uint64_t> suspects_;
  Laggards laggards_;
  Packer packer_;
  WarmHosts warm_{roster_.pools()};
  // Tails that were sent, and those that bettered the first host's answer.
  uint64_t handoffs_ = 0;
  uint64_t handoff_answers_ = 0;
  Probes probes_;
  Time probe_answered_at_ = kLongAgo;
  // The usable hosts' allowance, at the last survey.
  float lanes_ = 0;
  TenantShares shares_;
  bool in_policy_ = false;
  Duration longest_deadline_{};
  // The share of recent replies in which a host said so.
  float short_of_cores_ = 0;
  // On the way to a host and back, of the latest reply.
  Duration core_wait_{};
  Time answered_at_ = kLongAgo;
  Lag input_lag_;
  AnswerHolding holding_;
  Time pulse_at_ = kNever;
  // Under a cap every work has a tail for its sublease, and under handoffs many have terms. Each is lent its
  // memory while it is sent.
  Rare<wire::WorkTail> spare_tail_;
  std::vector<float> spare_worths_;
};

}  // namespace tariff
