#pragma once

#include <array>
#include <deque>
#include <memory>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "tariff/mesh/blame.h"
#include "tariff/mesh/link_map.h"
#include "tariff/mesh/request_table.h"
#include "tariff/mesh/retry_budget.h"
#include "tariff/mesh/upstream.h"
#include "tariff/policy/callers_deadline.h"

namespace tariff {

// Gets each request a first answer from one of several peers. The client library, the gateway and the
// matcher all fail over by these rules, and by no others:
//
// 1. Timeout. A peer that leaves a request unread, or goes quiet while it owes an answer, is ejected until it
//    has caught up. The timeout is a patience, or twice the usual delay where all peers are slow.
// 2. Probe. Its quiet neighbours are asked for a sign of life, and are doubtful until they give it.
// 3. Resend. A request without an answer goes to another peer when its own has timed out, or as a hedge when
//    it is later than usual and the last useful moment for another way has come. A host that was that late
//    is ejected, until a request finds the others crowded.
// 4. Budget. Those resends are paid from a RetryBudget, and those after a ranker's error from an ErrorBudget.
//    Those after a closed or lossy link are free. A host has only a few copies unread at a time, and the rest
//    wait here, where a cancel costs nothing.
// 5. Cancel. The first answer wins, and the other attempts are cancelled.
// 6. Busy. A refused request goes to another peer. With none left, the node's own sender is told.
// 7. Blame. A host that has a request, or crashed or hung with it, is its casualty, unless others fail too.
//    All hops share that count, and at three the request is sent to no more. So it is after three routers
//    have died with it. A host whose ranker fails is ejected only once another has served the same request.
//
// A request without an answer spends its grace when it is sent again, is sent with little time, or falls due.
//
// A request is short if its caller gave it clearly less than the policy's deadline, and these rules then go
// by its own time. Peers pulse by the policy's, so they are asked for the pulses in between.
class Dispatcher {
 public:
  enum class Failure { kOfRanker, kLate };

  // What differs from hop to hop. Only Finish may call back.
  class Hop {
   public:
    virtual ~Hop() = default;
    // Where the request should go now, among the peers that MayTry allows. May be null.
    virtual Upstream* Choose(Time now, OpenRequest& request) = 0;
    // Returns whether the peer may bounce it.
    virtual bool Send(Time now, OpenRequest& request, Upstream& to) = 0;
    virtual void Cancel(const OpenRequest& request, const Upstream& at) = 0;
    virtual void Probe(Time now, Upstream& peer) = 0;
    // The peer has been ejected, put in doubt, or restored.
    virtual void OnHealth(Time now, Upstream& peer) = 0;
    // The request has no good way left here, though an attempt may still answer. It comes again whenever the
    // request's own casualties change.
    virtual void Warn(Time now, OpenRequest& request) = 0;
    // A router has just been sent the request's last try, which the sender must not make too.
    virtual void OnLastTry(Time /*now*/, OpenRequest& /*request*/) {}
    // The request has been closed without a final answer.
    virtual void Finish(Time now, OpenRequest& request) = 0;
    // Keeps only requests like this one from the host, if others need it. False if it is to be ejected.
    virtual bool SetAsideFor(Time /*now*/, const OpenRequest& /*request*/, Upstream& /*host*/,
                             Failure /*failure*/) {
      return false;
    }
    // Whether all the peers that are in use have long queues.
    virtual bool crowded() const { return false; }
    virtual bool sends_to_matchers() const { return false; }
  };
  enum class Refused { kFinally, kBounced, kStillTrying };

  // Routers fail over by themselves and warn when they cannot, so one that speaks is waited for. Hosts do
  // not.
  enum class Peers { kRouters, kHosts };

  Dispatcher(Hop& hop, Peers kind) : hop_(hop), kind_(kind) {}

  void SetDeadline(Duration deadline);
  Duration deadline() const { return deadline_; }
  const Rhythm& rhythm() const { return rhythm_; }
  // The policy's, unless the request is short.
  Duration DeadlineOf(const OpenRequest& request) const {
    return IsShort(request) ? std::min(std::max(request.timeout, kShortestDeadline), deadline_) : deadline_;
  }
  Rhythm RhythmOf(const OpenRequest& request) const {
    return IsShort(request) ? Rhythm::For(DeadlineOf(request)) : full_rhythm_;
  }
  bool IsShort(const OpenRequest& request) const { return request.timeout < short_below_; }

  // The reference holds until Remove, which is for a link that has closed.
  void Add(Upstream& peer);
  void Remove(Time now, Upstream& peer);
  // Comes with every message, after the peer's clock has observed it. `read` counts the requests that it has
  // read, and `transit` is how long the message and its cause lay unread further down.
  void OnHeard(Time now, Upstream& peer, uint64_t read, Duration transit = {});
  // Asks those that have been quiet for a sign of life, at most once a `deadline`.
  void Probe(Time now, int zone, Duration deadline);
  // Until it answers a probe, and has read all that it was sent.
  void Eject(Time now, Upstream& peer) { Eject(now, peer, rhythm_); }
  // Ejects a host that has failed or been late with the request, as long as half remain.
  void OnFailure(Time now, const OpenRequest& request, Upstream& peer, Failure failure = Failure::kOfRanker);

  // Start, Finish or Close must follow.
  template <class Request>
  Request& Open(Time due) {
    return requests_.Open<Request>(due);
  }
  void Start(Time now, OpenRequest& request);
  // The request, if this answer is to be passed on: the first, or the winner's final one. The caller closes
  // it after a final answer. One that is no better than an earlier peer's has not `served` the request.
  OpenRequest* OnAnswer(Time now, Upstream& peer, uint64_t id, bool provisional, bool served = true);
  void OnRefusal(Time now, Upstream& peer, uint64_t id, v1::Refusal::Reason reason, Refused how,
                 uint32_t casualties = 0);
  // Sends a request that the host has just answered to another host instead, if there is one and the budget
  // for errors allows. Otherwise nothing changes. After the winner's baseline, only a final answer is passed
  // on.
  bool AskAnother(Time now, OpenRequest& request, Upstream& host, bool provisional);
  // The router states what its copy may have done, and is still waited for.
  void OnCasualties(const Upstream& router, uint64_t id, uint32_t casualties);
  // Counts a request that has its answer, and no open attempt, as sent to a peer that may better it. It is
  // never resent, so a refusal finishes it. The peer can time out on it, by rule 1.
  void Continue(Time now, OpenRequest& request, Upstream& peer);
  // Cancels the attempts that are open.
  std::unique_ptr<OpenRequest> Close(OpenRequest& request);
  void Finish(Time now, OpenRequest& request) { hop_.Finish(now, *Close(request)); }
  OpenRequests& requests() { return requests_; }
  const OpenRequests& requests() const { return requests_; }

  // Whether the peer is not ejected, and has neither got the request nor just refused it.
  bool MayTry(Time now, const OpenRequest& request, const Upstream& peer) const;
  // Whether a peer that is alive has it. A copy in another long queue would then only lengthen that.
  bool IsQueued(const OpenRequest& request) const;
  // Only a request's first few attempts may bounce.
  static bool MayBounce(const OpenRequest& request) { return request.attempts.size() + 1 < kMostAttempts; }
  // How long messages have lately lain unread on the way to a host and back.
  Duration lag() const { return lag_.get(); }
  // Until then, the peer that was last ejected has been silent for too long only for short requests.
  Time hasty_until() const { return hasty_until_; }
  uint64_t resends() const { return resends_; }

  // Finishes the requests that are due, and says whether there were any. It judges no peer.
  bool Expire(Time now);
  Time NextWake() const { return std::min({requests_.NextDue(), requests_.NextResend(), review_at_}); }
  // `late_by` is how long the node's timer was overdue.
  void OnWake(Time now, Duration late_by);

 private:
  // Bounces do not count, nor do links that closed before they timed out.
  static constexpr size_t kMostAttempts = 4;
  // No rhythm is faster than this deadline's.
  static constexpr Duration kShortestDeadline = FromMillis(60);

  // The moments of an attempt that gets no answer, if its peer says nothing more.
  struct Schedule {
    // The peer is asked for a pulse that it would not send by itself.
    Time ask;
    // It has missed a pulse.
    Time overdue;
    Time hedge;
    // The peer is ejected, and the request is sent again.
    Time timed_out;
    Time resend;

    Time first() const { return std::min(std::min(ask, hedge), resend); }
  };

  Upstream* Find(LinkId link) const;
  void Eject(Time now, Upstream& peer, const Rhythm& by);
  // Short requests have one for each doubling of their time, since they resend at stalls that others wait
  // out.
  RetryBudget& BudgetOf(const OpenRequest& request);
  // Returns whether it had any.
  bool SpendGrace(OpenRequest& request);
  void OnLost(Time now, OpenRequest& request, Attempt& attempt) const;
  void CountCasualties(OpenRequest& request) const;
  // Whether those counts allow another attempt.
  bool MayRisk(const OpenRequest& request) const;
  void Warn(Time now, OpenRequest& request);
  Duration Timeout(const Rhythm& rhythm) const;
  // A way is of use only if it leaves a baseline some time.
  Time LastUseful(const OpenRequest& request) const { return request.due - RhythmOf(request).pulse / 2; }
  // When the peer will have said nothing of the attempt for this long.
  Time QuietAt(const Attempt& attempt, const Upstream& peer, Duration length, Duration pulse) const;
  Schedule ScheduleOf(const OpenRequest& request, const Attempt& attempt, const Upstream& peer) const;
  Time AskAt(const Attempt& attempt, const Upstream& peer, Duration pulse) const;
  Time HedgeAt(const OpenRequest& request, const Attempt& attempt, const Upstream& peer, Time overdue,
               const Rhythm& rhythm) const;
  void Arm(OpenRequest& request, const Attempt& attempt, const Upstream& peer);
  // Whether lost packets delay its messages more than queues delay all peers'.
  bool IsLossy(const OpenRequest& request, const Upstream& peer) const {
    return DelayOfLoss(peer.loss) > RhythmOf(request).pulse + usual_silence_.get();
  }
  // Whether it may only be waiting for a lost packet, so that a copy feeds no overload.
  bool IsOnLossyLink(const OpenRequest& request) const;
  // Whether the host has as many copies unread as it may.
  bool HasCopiesToRead(const Upstream& peer) const;
  // If every host that could take this copy has, it is tried again shortly.
  bool HoldCopy(Time now, OpenRequest& request);
  // For a copy after a ranker's error that has found no host: the same, if one that it may try has.
  bool HoldAfterError(Time now, OpenRequest& request);
  // Whether the host only has much to read, in a cell that still answers.
  bool IsBehind(Time now, const Upstream& peer) const;
  void OnResendTimer(Time now, OpenRequest& request);
  // Whether the error that the request's next attempt would follow, if any, can be paid for.
  bool AffordsError(const OpenRequest& request) const;
  // The request was sent to this peer after another's error.
  void OnServedAfterError(Time now, const OpenRequest& request, const Upstream& peer);
  void SendTwice(Time now, OpenRequest& request, const Upstream& first);
  // Whether the request's history allows another attempt.
  bool MayGo(const OpenRequest& request) const;
  // False if there is no way.
  bool Send(Time now, OpenRequest& request);
  void SendTo(Time now, OpenRequest& request, Upstream& peer);
  // Charges a request's attempt that is not its first, or that follows a copy from above.
  void CountCopy(OpenRequest& request, const Upstream& peer);
  // For a request that has no way just now. An earlier attempt `may_answer`.
  void WaitOrFinish(Time now, OpenRequest& request, bool may_answer);
  // Cancels the attempts that have lost, and ejects the hosts that failed where this one has not.
  void EndOthers(Time now, OpenRequest& request, const Attempt& winner);
  // Sends a request that has just gone to one region to another too. False if there is no way.
  bool SendApart(Time now, OpenRequest& request);
  // As Send, but it may leave the region of a `troubled` router, which is quiet or has warned of silent
  // hosts.
  bool SendOn(Time now, OpenRequest& request, const Upstream* troubled);
  // Whether a hedge is the request's last good chance to leave the region of a router that is overdue.
  bool MustLeave(Time now, const OpenRequest& request, const Upstream& quiet) const;
  // For a request that has just been sent again.
  bool LeavesLittleTime(Time now, OpenRequest& request) const;
  // For a request that awaits no attempt.
  void MoveOn(Time now, OpenRequest& request, const Upstream* troubled = nullptr);
  void Review(Time now);
  // Ends the ejections of hosts that were only late.
  void Readmit(Time now);
  void Survey(Time now);

  Hop& hop_;
  Peers kind_;
  OpenRequests requests_;
  std::vector<Upstream*> peers_;
  LinkMap<Upstream*> by_link_;
  // When each peer was last asked for a pulse.
  absl::flat_hash_map<LinkId, Time> asked_at_;
  // The numbers of the last few copies that each host was sent.
  absl::flat_hash_map<LinkId, std::deque<uint64_t>> copies_;
  std::array<RetryBudget, 17> budgets_;
  ErrorBudget error_budget_{kind_ == Peers::kHosts ? ErrorBudget::kOfMatcher : ErrorBudget::kOfOthers};
  Blame blame_{kind_ == Peers::kHosts};
  Duration deadline_ = std::chrono::seconds(1);
  Rhythm rhythm_ = Rhythm::For({});
  // Of requests that are not short. It differs from `rhythm_` only until a deadline is set.
  Rhythm full_rhythm_ = Rhythm::For(deadline_);
  Duration short_below_ = ShortBelow(deadline_);
  // Beyond the round trip, the 95th percentiles of the time to a first answer, and to word of a request.
  Lateness usual_;
  Lateness usual_silence_;
  Lag lag_;
  Time trouble_at_ = kLongAgo;
  Time hasty_until_ = kLongAgo;
  // The end of this node's last stall.
  Time stalled_at_ = kLongAgo;
  // When a probe or an ejection may run out, or a peer be overdue.
  Time review_at_ = kNever;
  Time survey_at_ = kLongAgo;
  uint64_t resends_ = 0;
};

}  // namespace tariff
