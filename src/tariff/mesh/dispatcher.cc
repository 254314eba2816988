#include "tariff/mesh/dispatcher.h"

#include <algorithm>
#include <bit>

#include "tariff/mesh/one_call.h"

namespace tariff {
namespace {

using State = Attempt::State;
using Need = RetryBudget::Need;

// About a millisecond of a host's own thread. Lanes do not show that cost, and a fast host has little to
// spare.
constexpr size_t kFewUnread = 32;
// A copy that is held looks again this often, which is about once a turn.
constexpr int kLooksAPulse = 8;

Attempt* Awaited(OpenRequest& request) {
  const auto found = std::ranges::find(request.attempts, State::kAwaited, &Attempt::state);
  return found == request.attempts.end() ? nullptr : &*found;
}

// It has not said a word for two timeouts, or says that it takes no work.
bool IsDown(Time now, const Upstream& peer, const Rhythm& rhythm) {
  return !peer.serving ||
         (peer.silent() &&
          now > std::max(peer.silent_since, peer.heard_at + rhythm.patience) + rhythm.patience);
}

bool IsCopy(const OpenRequest& request) { return !request.attempts.empty() || request.retry; }

}  // namespace

void Dispatcher::SetDeadline(Duration deadline) {
  deadline_ = deadline;
  rhythm_ = full_rhythm_ = Rhythm::For(deadline);
  short_below_ = ShortBelow(deadline);
  blame_.SetDeadline(deadline);
}

RetryBudget& Dispatcher::BudgetOf(const OpenRequest& request) {
  if (!IsShort(request)) return budgets_[0];
  const size_t doublings = std::bit_width(static_cast<uint64_t>(Millis(DeadlineOf(request))));
  return budgets_[std::clamp<size_t>(doublings, 1, budgets_.size() - 1)];
}

bool Dispatcher::SpendGrace(OpenRequest& request) {
  if (request.grace == Duration::zero()) return false;
  requests_.SetDue(request, request.due + std::exchange(request.grace, {}));
  return true;
}

void Dispatcher::OnLost(Time now, OpenRequest& request, Attempt& attempt) const {
  attempt.lost = true;
  CountCasualties(request);
  // A rack's nodes die moments apart, so the last try waits to see whether they go on dying without it.
  if ((kind_ == Peers::kHosts ? request.casualties() : request.deaths) == kMostCasualties - 1)
    request.held_until = now + std::min(RhythmOf(request).patience, (request.due - now) / 5);
}

void Dispatcher::CountCasualties(OpenRequest& request) const {
  if (request.attempts.empty()) return;
  request.own_casualties = 0;
  if (kind_ == Peers::kRouters) {
    for (const Attempt& attempt : request.attempts) request.own_casualties += attempt.casualties;
    request.deaths = blame_.Unexcused(request, peers_, 0, kNever);
    return;
  }
  // One that speaks and does not answer may hang, or be about to crash.
  for (const Attempt& attempt : request.attempts) {
    const Upstream* host = attempt.open() && !attempt.lost ? Find(attempt.link) : nullptr;
    request.own_casualties += host != nullptr && !host->silent() ? 1 : 0;
  }
  // The cell's other matcher may have had it, or have it now.
  const Time shared_since = request.warned ? request.warned_at : kNever;
  request.own_casualties += blame_.Unexcused(request, peers_, request.earlier_casualties, shared_since);
}

bool Dispatcher::MayRisk(const OpenRequest& request) const {
  // Only one node may make the last try. A matcher leaves it to the gateway if that may be making it already,
  // or if two hosts stall, since their whole cell may.
  const bool stall = request.own_casualties > 1 && std::ranges::any_of(request.attempts, &Attempt::open);
  const bool yields = kind_ == Peers::kHosts && request.own_casualties > 0 && (request.warned || stall);
  return std::max(request.casualties() + (yields ? 1 : 0), request.deaths) < kMostCasualties;
}

void Dispatcher::Warn(Time now, OpenRequest& request) {
  if (!request.warned) request.warned_at = now;
  const bool news = std::exchange(request.told_casualties, request.own_casualties) != request.own_casualties;
  if (!std::exchange(request.warned, true) || news) hop_.Warn(now, request);
}

Duration Dispatcher::Timeout(const Rhythm& rhythm) const {
  return std::clamp(usual_silence_.get() + 2 * rhythm.pulse, rhythm.patience,
                    std::max(rhythm_.patience, deadline_ / 2));
}

Time Dispatcher::QuietAt(const Attempt& attempt, const Upstream& peer, Duration length,
                         Duration pulse) const {
  const Time since = peer.read >= attempt.number ? peer.heard_at : attempt.at + peer.round_trip();
  // A peer that stood still with this node speaks now, and is heard after the way here.
  return std::max(since + length, stalled_at_ + peer.round_trip() / 2 + pulse);
}

[[gnu::noinline]] Time Dispatcher::AskAt(const Attempt& attempt, const Upstream& peer, Duration pulse) const {
  const auto asked = asked_at_.find(peer.link);
  return std::max({attempt.at, peer.heard_at - peer.round_trip(),
                   asked != asked_at_.end() ? asked->second : kLongAgo}) +
         pulse;
}

[[gnu::always_inline]] inline Dispatcher::Schedule Dispatcher::ScheduleOf(const OpenRequest& request,
                                                                          const Attempt& attempt,
                                                                          const Upstream& peer) const {
  const Rhythm rhythm = RhythmOf(request);
  const Duration timeout = Timeout(rhythm);
  const auto quiet_at = [&](Duration length) {
    // A pulse that was asked for late comes as late.
    return std::max(QuietAt(attempt, peer, length, rhythm.pulse),
                    request.stalled_at + peer.round_trip() + rhythm.pulse);
  };
  const Time overdue =
      peer.silent() ? attempt.at : quiet_at(timeout - rhythm.patience + rhythm.pulse * 4 / 3);
  const Time timed_out = quiet_at(timeout);
  return {.ask = rhythm.pulse == rhythm_.pulse || peer.silent() ? kNever : AskAt(attempt, peer, rhythm.pulse),
          .overdue = overdue,
          .hedge = HedgeAt(request, attempt, peer, overdue, rhythm),
          .timed_out = timed_out,
          // What has waited less than the others may yet be spared its resend, if the peer has only stalled.
          .resend = peer.silent() ? attempt.at + timeout : timed_out};
}

[[gnu::always_inline]] inline Time Dispatcher::HedgeAt(const OpenRequest& request, const Attempt& attempt,
                                                       const Upstream& peer, Time overdue,
                                                       const Rhythm& rhythm) const {
  const Time last = LastUseful(request);
  // The router above needs time for another way too.
  if (kind_ == Peers::kHosts) {
    const Duration time = std::max(last - attempt.at, Duration::zero());
    if (request.one_call) return request.second_calls ? attempt.at + FallbackAfter(time) : kNever;
    return attempt.at + std::clamp(std::min(overdue - attempt.at, 2 * usual_.get()), time / 3,
                                   std::max(time / 2, rhythm.patience));
  }
  // Another region is the better way, since this one may be down.
  const Duration way = peer.elsewhere <= last - overdue ? peer.elsewhere : peer.way();
  return way <= last - overdue ? std::max(overdue, last - way - rhythm.patience * 3 / 2) : kNever;
}

[[gnu::flatten]] void Dispatcher::Arm(OpenRequest& request, const Attempt& attempt, const Upstream& peer) {
  requests_.SetResend(request, ScheduleOf(request, attempt, peer).first());
}

bool Dispatcher::MayTry(Time now, const OpenRequest& request, const Upstream& peer) const {
  const Attempt* earlier = request.On(peer.link);
  // A matcher knows what the baseline takes on each host, and judges by that.
  const Time last = kind_ == Peers::kHosts ? request.due : LastUseful(request);
  const bool in_time = request.attempts.empty() || peer.way() < last - now;
  return in_time && !HasCopiesToRead(peer) && !peer.Ejected(now) && peer.region != request.avoids &&
         (earlier == nullptr || earlier->state == State::kBounced ||
          (earlier->state == State::kEnded && now >= earlier->at + RhythmOf(request).patience));
}

bool Dispatcher::IsQueued(const OpenRequest& request) const {
  return std::ranges::any_of(request.attempts, [&](const Attempt& attempt) {
    const Upstream* peer = attempt.open() ? Find(attempt.link) : nullptr;
    return peer != nullptr && !peer->silent();
  });
}

bool Dispatcher::IsOnLossyLink(const OpenRequest& request) const {
  return std::ranges::any_of(request.attempts, [&](const Attempt& attempt) {
    const Upstream* peer = attempt.open() ? Find(attempt.link) : nullptr;
    return peer != nullptr && IsLossy(request, *peer);
  });
}

bool Dispatcher::HasCopiesToRead(const Upstream& peer) const {
  if (peer.sent < peer.read + kFewUnread) return false;
  const auto copies = copies_.find(peer.link);
  return copies != copies_.end() && copies->second.size() == kFewUnread && copies->second.front() > peer.read;
}

bool Dispatcher::HoldCopy(Time now, OpenRequest& request) {
  if (kind_ != Peers::kHosts || !IsCopy(request)) return false;
  bool held = false;
  for (const Upstream* host : peers_) {
    const Attempt* earlier = request.On(host->link);
    if (!host->serving || (earlier != nullptr && earlier->open())) continue;
    if (!HasCopiesToRead(*host) && !host->Ejected(now)) return false;
    const bool alive = !host->silent() || now < host->heard_at + rhythm_.patience;
    held = held || (alive && HasCopiesToRead(*host));
  }
  if (held) requests_.SetResend(request, now + rhythm_.pulse / kLooksAPulse);
  return held;
}

bool Dispatcher::HoldAfterError(Time now, OpenRequest& request) {
  if (kind_ != Peers::kHosts || request.erred == LinkId{} || request.answered() || !MayGo(request))
    return false;
  const bool held = std::ranges::any_of(peers_, [&](const Upstream* host) {
    return host->serving && !host->Ejected(now) && request.On(host->link) == nullptr &&
           HasCopiesToRead(*host);
  });
  if (held) requests_.SetResend(request, now + rhythm_.pulse / kLooksAPulse);
  return held;
}

bool Dispatcher::IsBehind(Time now, const Upstream& peer) const {
  return kind_ == Peers::kHosts && peer.sent > peer.read + kFewUnread &&
         std::ranges::any_of(peers_, [&](const Upstream* host) {
           return host->serving && host->KeepsAnswering(now - rhythm_.patience);
         });
}

void Dispatcher::Start(Time now, OpenRequest& request) {
  BudgetOf(request).OnRequest(now, DeadlineOf(request), /*calm=*/lag() < rhythm_.pulse);
  error_budget_.OnRequest(now, deadline_);
  request.started = now;
  // Otherwise the others' queues would make them late in turn.
  if (review_at_ != kNever && hop_.crowded()) Readmit(now);
  if (IsCopy(request) || request.casualties() > 0) return MoveOn(now, request);
  // Nearly every request has no history, so none of the rules for another attempt can hold it back.
  if (request.due - now < rhythm_.patience) SpendGrace(request);
  Upstream* peer = hop_.Choose(now, request);
  if (peer == nullptr) return WaitOrFinish(now, request, /*may_answer=*/false);
  SendTo(now, request, *peer);
  if (request.warned) Warn(now, request);
}

bool Dispatcher::AffordsError(const OpenRequest& request) const {
  const Upstream* erred = request.erred != LinkId{} ? Find(request.erred) : nullptr;
  return erred == nullptr || error_budget_.Affords(erred->account);
}

bool Dispatcher::MayGo(const OpenRequest& request) const {
  const auto spent = std::ranges::count_if(request.attempts, [&](const Attempt& attempt) {
    return attempt.state != State::kBounced && (attempt.timed_out || Find(attempt.link) != nullptr);
  });
  return std::cmp_less(spent, kMostAttempts) && request.MayBeSent() && MayRisk(request) &&
         AffordsError(request);
}

bool Dispatcher::Send(Time now, OpenRequest& request) {
  if (!request.attempts.empty() || request.due - now < rhythm_.patience) SpendGrace(request);
  Upstream* peer = MayGo(request) ? hop_.Choose(now, request) : nullptr;
  if (peer == nullptr) return false;
  CountCopy(request, *peer);
  SendTo(now, request, *peer);
  return true;
}

void Dispatcher::CountCopy(OpenRequest& request, const Upstream& peer) {
  if (Attempt* awaited = Awaited(request)) awaited->state = State::kReplaced;
  if (request.erred != LinkId{}) {
    request.resent_from = std::exchange(request.erred, {});
    if (Upstream* erred = Find(request.resent_from)) error_budget_.Spend(erred->account);
  }
  resends_ += request.attempts.empty() ? 0 : 1;
  if (kind_ != Peers::kHosts || !IsCopy(request)) return;
  std::deque<uint64_t>& copies = copies_[peer.link];
  copies.push_back(peer.sent + 1);
  if (copies.size() > kFewUnread) copies.pop_front();
}

void Dispatcher::SendTo(Time now, OpenRequest& request, Upstream& peer) {
  if (now >= survey_at_) Survey(now);
  ++peer.sent;
  if (peer.timed == 0) std::tie(peer.timed, peer.timed_at) = std::pair(peer.sent, now);
  const bool may_bounce = hop_.Send(now, request, peer);
  // In place, since copying what was just written would wait for every store that has missed the cache.
  Attempt& attempt = request.attempts.emplace_back();
  std::tie(attempt.link, attempt.number, attempt.at, attempt.may_bounce) =
      std::tie(peer.link, peer.sent, now, may_bounce);
  Arm(request, attempt, peer);
  if (kind_ == Peers::kHosts) ++request.own_casualties;
  if (kind_ == Peers::kRouters && request.own_casualties + 1 == kMostCasualties) hop_.OnLastTry(now, request);
  if (now < trouble_at_ + DeadlineOf(request) && !request.avoids) SendTwice(now, request, peer);
}

// Faults come in heaps. A request that has no time to find out whether its peer was spared the last one also
// goes to another region.
void Dispatcher::SendTwice(Time now, OpenRequest& request, const Upstream& first) {
  const Duration afterwards =
      LastUseful(request) - ScheduleOf(request, request.attempts.back(), first).overdue;
  const bool spared = first.heard_at >= trouble_at_ + first.round_trip();
  if (spared || first.elsewhere <= afterwards || first.elsewhere == Duration::max() ||
      !BudgetOf(request).Affords(Need::kGuess))
    return;
  if (SendApart(now, request)) BudgetOf(request).Spend();
}

bool Dispatcher::SendApart(Time now, OpenRequest& request) {
  Upstream& first = *Find(request.attempts.back().link);
  const Time overdue = ScheduleOf(request, request.attempts.back(), first).overdue;
  request.avoids = first.region;
  const bool sent = Send(now, request);
  request.avoids.reset();
  if (!sent) return false;
  first.overdue_at = std::min(first.overdue_at, overdue);
  review_at_ = std::min(review_at_, first.overdue_at);
  return true;
}

// A region's hosts may all have stopped while its matchers speak. So a request leaves it if it would have no
// time to after trying another cell there, or has used up a try. It does both if it has the tries, or if the
// trip may take too long.
bool Dispatcher::SendOn(Time now, OpenRequest& request, const Upstream* troubled) {
  if (troubled == nullptr || troubled->elsewhere == Duration::max()) return Send(now, request);
  const Duration spare = LastUseful(request) - now - troubled->elsewhere;
  const Rhythm rhythm = RhythmOf(request);
  const bool last_try = request.casualties() + 1 >= kMostCasualties;
  if (request.casualties() == 0 && spare >= troubled->way() + Timeout(rhythm) + rhythm.patience)
    return Send(now, request);
  request.avoids = troubled->region;
  const bool left = Send(now, request);
  request.avoids.reset();
  if (!left) return Send(now, request);
  const bool both = !last_try || spare < rhythm.patience / 2;
  if (both && BudgetOf(request).Affords(Need::kGuess) && (SendApart(now, request) || Send(now, request)))
    BudgetOf(request).Spend();
  // This gateway may be cut off from the other regions, and would find that out too late.
  if (request.casualties() == 0 && !troubled->serving) Warn(now, request);
  return true;
}

// A region's routers may all have stopped, and each that is tried takes an attempt and over a pulse to tell.
bool Dispatcher::MustLeave(Time now, const OpenRequest& request, const Upstream& quiet) const {
  if (kind_ != Peers::kRouters || quiet.elsewhere == Duration::max()) return false;
  const bool second = std::ranges::any_of(request.attempts, [&](const Attempt& attempt) {
    const Upstream* earlier = attempt.state == State::kReplaced ? Find(attempt.link) : nullptr;
    return earlier != nullptr && earlier->region == quiet.region &&
           earlier->heard_at < request.attempts.back().at;
  });
  return second || LastUseful(request) - now - quiet.elsewhere < RhythmOf(request).patience;
}

// Peers fail together. If the next has too, the sender will by then be short of time for another way.
bool Dispatcher::LeavesLittleTime(Time now, OpenRequest& request) const {
  const Upstream& next = *Find(Awaited(request)->link);
  // A matcher takes a host that is in doubt only if none has spoken. A probe needs a round trip to tell.
  if (kind_ == Peers::kHosts && next.probed_at < now - next.round_trip() && next.read + 1 < next.sent)
    return true;
  return request.due - now - next.way() - Timeout(RhythmOf(request)) < DeadlineOf(request) / 2;
}

void Dispatcher::MoveOn(Time now, OpenRequest& request, const Upstream* troubled) {
  const bool may_answer = request.Has(State::kReplaced);
  CountCasualties(request);
  if (!may_answer && std::max(request.casualties(), request.deaths) >= kMostCasualties) {
    // Near its deadline, its hosts may only have been slow. Stalls can end the next hop's time well before.
    const Duration near = std::max(RhythmOf(request).pulse, (request.due - request.started) / 3);
    // A router's count takes in hosts that were still at work, and one that is gone cannot say how they
    // fared.
    const bool unconfirmed = request.deaths < kMostCasualties &&
                             std::ranges::any_of(request.attempts, [&](const Attempt& attempt) {
                               return attempt.casualties > 0 && Find(attempt.link) == nullptr;
                             });
    if (now + near < request.due && !unconfirmed) request.reason = v1::Refusal::RANKER_FAILED;
    return Finish(now, request);
  }
  if (now < request.held_until) return requests_.SetResend(request, request.held_until);
  if (HoldCopy(now, request)) return;
  // With another attempt still open, the work may run twice.
  const bool paid = may_answer && !IsOnLossyLink(request);
  const bool down = paid && std::ranges::all_of(request.attempts, [&](const Attempt& attempt) {
                      const Upstream* peer = attempt.open() ? Find(attempt.link) : nullptr;
                      return peer == nullptr || IsDown(now, *peer, rhythm_);
                    });
  const auto affords = [&] {
    // A machine that keeps stalling uses up the rest of a gateway's budget. Where cells have room, a copy
    // feeds no queue, and may be a last chance as a hedge is.
    if (hop_.sends_to_matchers() && !down &&
        now >= LastUseful(request) - RhythmOf(request).patience * 3 / 2 && !hop_.crowded())
      return BudgetOf(request).Affords(Need::kLastChance);
    // So may a copy whose cell's hosts have stopped, unless messages wait. One gateway may be carrying a
    // whole region's requests, since callers are slow to return to one that has lagged.
    if (kind_ == Peers::kRouters && troubled != nullptr && !down && lag() < rhythm_.pulse)
      return BudgetOf(request).Affords(Need::kLastChance);
    if (!down && troubled == nullptr && IsQueued(request)) return BudgetOf(request).AffordsForQueue();
    return BudgetOf(request).Affords(down ? Need::kPeerIsDown : Need::kPeerIsSilent);
  };
  if ((!paid || affords()) && SendOn(now, request, troubled)) {
    if (paid) BudgetOf(request).Spend();
    const bool pressed = troubled != nullptr && request.casualties() == 0 && LeavesLittleTime(now, request);
    if (request.warned || pressed) Warn(now, request);
    return;
  }
  if (may_answer || !HoldAfterError(now, request)) WaitOrFinish(now, request, may_answer);
}

void Dispatcher::WaitOrFinish(Time now, OpenRequest& request, bool may_answer) {
  if (!may_answer && !(request.waits && MayPass(request.reason) && request.MayBeSent()))
    return Finish(now, request);
  requests_.SetResend(request, now + RhythmOf(request).pulse);
  Warn(now, request);
}

void Dispatcher::OnResendTimer(Time now, OpenRequest& request) {
  const Attempt* attempt = Awaited(request);
  if (attempt == nullptr) return MoveOn(now, request);
  Upstream& peer = *Find(attempt->link);
  if (request.answered()) {
    const Time timeout = QuietAt(*attempt, peer, Timeout(rhythm_), rhythm_.pulse);
    requests_.SetResend(request, now < timeout ? timeout : kNever);
    if (now >= timeout) Eject(now, peer);
    return;
  }
  const Time sent_at = attempt->at;
  const Rhythm rhythm = RhythmOf(request);
  const Duration deadline = DeadlineOf(request);
  if (IsShort(request) && now > request.resend_at + rhythm.pulse / 2 &&
      now > request.stalled_at + deadline / 2)
    request.stalled_at = now;
  Schedule schedule = ScheduleOf(request, *attempt, peer);
  if (now >= schedule.ask) {
    asked_at_[peer.link] = now;
    hop_.Probe(now, peer);
  }
  if (now >= schedule.timed_out) Eject(now, peer, rhythm);
  if (now >= std::min(schedule.ask, schedule.timed_out)) schedule = ScheduleOf(request, *attempt, peer);
  const bool urgent = now >= schedule.hedge;
  if (!urgent && !(peer.silent() && now >= schedule.resend))
    return requests_.SetResend(request, schedule.first());

  const bool quiet = now >= schedule.overdue;
  if (quiet) Probe(now, peer.zone, deadline);
  // The hedge takes over the request's timer. But a request that is unread has probed a far peer since it was
  // sent.
  if (quiet && peer.round_trip() > rhythm.patience && peer.probed_at != kNever &&
      peer.read < attempt->number) {
    peer.probed_at = std::min(peer.probed_at, sent_at);
    review_at_ = std::min(review_at_, schedule.timed_out);
  }
  const bool held = HoldCopy(now, request);
  const bool affords =
      IsLossy(request, peer) ||
      (IsDown(now, peer, rhythm_) && BudgetOf(request).Affords(Need::kPeerIsDown)) ||
      BudgetOf(request).Affords(!quiet ? Need::kGuess : (urgent ? Need::kLastChance : Need::kPeerIsSilent));
  CountCasualties(request);
  const bool sent =
      affords && !held && SendOn(now, request, quiet && MustLeave(now, request, peer) ? &peer : nullptr);
  if (sent && !IsLossy(request, peer)) BudgetOf(request).Spend();
  const bool has_way = sent || held;
  if (!has_way) requests_.SetResend(request, now + rhythm.pulse);
  if (sent && !quiet && kind_ == Peers::kHosts && !peer.KeepsAnswering(sent_at))
    OnFailure(now, request, peer, Failure::kLate);
  // The sender's copy would only add to what the hosts have to read.
  if (!request.warned && (has_way || now < peer.heard_at + rhythm.patience) && IsBehind(now, peer)) return;
  if (!has_way || LeavesLittleTime(now, request) || request.warned) Warn(now, request);
}

[[gnu::noinline]] void Dispatcher::OnServedAfterError(Time now, const OpenRequest& request,
                                                      const Upstream& peer) {
  Upstream* erred = Find(request.resent_from);
  // Where all are busy, a resend that is served only takes another request's place.
  if (erred == nullptr || now < peer.busy_at + kWindow) return;
  error_budget_.OnServed(erred->account);
  // A busy ranker is done at once, so its host would draw what the others have no room for just now.
  if (kind_ == Peers::kHosts && erred->busy_at >= request.started) OnFailure(now, request, *erred);
}

OpenRequest* Dispatcher::OnAnswer(Time now, Upstream& peer, uint64_t id, bool provisional, bool served) {
  OpenRequest* request = requests_.Find(id);
  Attempt* attempt = request != nullptr ? request->On(peer.link) : nullptr;
  if (attempt == nullptr || !attempt->open()) return nullptr;
  if (!provisional) attempt->state = State::kEnded;
  if (request->answered()) {
    if (provisional) return nullptr;
    if (served && request->resent_from != LinkId{} && peer.link != request->winner)
      OnServedAfterError(now, *request, peer);
    return request;
  }

  request->winner = peer.link;
  requests_.SetResend(*request, kNever);
  if (!peer.silent()) usual_.Add(now - attempt->at - peer.way());
  peer.suspect_until = kLongAgo;
  peer.CountAnswer(now);
  if (served) peer.account.errors = 0;
  if (served && request->resent_from != LinkId{}) OnServedAfterError(now, *request, peer);
  if (request->attempts.size() > 1) EndOthers(now, *request, *attempt);
  return request;
}

[[gnu::noinline]] void Dispatcher::EndOthers(Time now, OpenRequest& request, const Attempt& winner) {
  for (Attempt& other : request.attempts) {
    Upstream* failed = other.failed && other.link != winner.link ? Find(other.link) : nullptr;
    if (failed != nullptr) {
      failed->suspect_until = kNever;
      OnFailure(now, request, *failed);
    }
    if (&other == &winner || !other.open()) continue;
    other.state = State::kEnded;
    hop_.Cancel(request, *Find(other.link));
  }
}

void Dispatcher::OnRefusal(Time now, Upstream& peer, uint64_t id, v1::Refusal::Reason reason, Refused how,
                           uint32_t casualties) {
  // A ranker's first error since it last answered may be the request's doing, and may last.
  const bool first_error = reason == v1::Refusal::RANKER_FAILED && peer.suspect_until == kLongAgo;
  const bool lost = kind_ == Peers::kHosts && (casualties > 0 || first_error);
  if (reason == v1::Refusal::RANKER_BUSY) peer.busy_at = now;
  if (IsRankers(reason) && how != Refused::kStillTrying) ++peer.account.errors;
  if (lost) blame_.OnLoss(now, peer, /*only_erred=*/casualties == 0);
  OpenRequest* request = requests_.Find(id);
  Attempt* attempt = request != nullptr ? request->On(peer.link) : nullptr;
  if (attempt == nullptr || !attempt->open()) return;
  if (how == Refused::kStillTrying) {
    if (request->answered()) return;
    attempt->state = State::kReplaced;
  } else {
    attempt->state = how == Refused::kBounced && attempt->may_bounce ? State::kBounced : State::kEnded;
    attempt->at = now;
  }
  if (kind_ == Peers::kRouters) attempt->casualties = StatedCasualties(casualties);
  attempt->only_erred = lost && casualties == 0;
  if (lost) OnLost(now, *request, *attempt);
  attempt->failed = kind_ == Peers::kHosts && reason == v1::Refusal::RANKER_FAILED;
  if (attempt->failed && peer.suspect_until == kNever) OnFailure(now, *request, peer);
  if (attempt->failed) peer.suspect_until = std::max(peer.suspect_until, now + kWindow);
  if (request->answered()) return Finish(now, *request);
  // A bounce says only that there may be a better way.
  if (attempt->state == State::kEnded && reason != v1::Refusal::REASON_UNSPECIFIED) request->reason = reason;
  if (Awaited(*request) != nullptr) return;
  if (IsRankers(reason)) request->erred = peer.link;
  // With nowhere else to go, the last tries are spread over the time that is left, in case hosts return.
  if (request->waits && MayPass(reason) && peer.elsewhere >= request->due - now &&
      request->attempts.size() >= kMostAttempts / 2 &&
      std::ranges::none_of(request->attempts, &Attempt::open))
    request->held_until = now + (request->due - now) * std::min<int>(std::ssize(request->attempts), 3) / 5;
  // Hosts whose rankers stall go on speaking, so only the count tells of them.
  const bool from_cell = how == Refused::kStillTrying && hop_.sends_to_matchers();
  if (from_cell) CountCasualties(*request);
  // Where messages wait, cells are slow to call a host silent. A second cell would take as long as the first
  // has, and may leave no time for another region.
  const bool last_chance = from_cell && request->casualties() > 0 && lag() > rhythm_.pulse &&
                           peer.elsewhere >= LastUseful(*request) - now - (now - attempt->at);
  const bool stall =
      reason == v1::Refusal::NO_HOST || request->casualties() + 1 >= kMostCasualties || last_chance;
  MoveOn(now, *request, from_cell && stall ? &peer : nullptr);
}

bool Dispatcher::AskAnother(Time now, OpenRequest& request, Upstream& host, bool provisional) {
  Attempt* attempt = request.On(host.link);
  if (attempt == nullptr || !attempt->open()) return false;
  const Attempt before = *attempt;
  attempt->state = State::kEnded;
  attempt->at = now;
  request.erred = host.link;
  ++host.account.errors;
  CountCasualties(request);
  if (Awaited(request) != nullptr) {
    // Its hedge is the second opinion.
    request.erred = {};
  } else if (!Send(now, request) && !HoldAfterError(now, request)) {
    request.erred = {};
    *attempt = before;
    return false;
  }
  if (provisional) hop_.Cancel(request, host);
  return true;
}

void Dispatcher::OnCasualties(const Upstream& router, uint64_t id, uint32_t casualties) {
  OpenRequest* request = requests_.Find(id);
  Attempt* attempt = request != nullptr ? request->On(router.link) : nullptr;
  if (attempt != nullptr && attempt->open()) attempt->casualties = StatedCasualties(casualties);
}

void Dispatcher::Continue(Time now, OpenRequest& request, Upstream& peer) {
  request.attempts.push_back({peer.link, ++peer.sent, now});
  requests_.SetResend(request, QuietAt(request.attempts.back(), peer, Timeout(rhythm_), rhythm_.pulse));
}

std::unique_ptr<OpenRequest> Dispatcher::Close(OpenRequest& request) {
  for (const Attempt& attempt : request.attempts) {
    const Upstream* peer = attempt.open() ? Find(attempt.link) : nullptr;
    if (peer != nullptr) hop_.Cancel(request, *peer);
  }
  return requests_.Close(request.id);
}

bool Dispatcher::Expire(Time now) {
  bool any = false;
  // The peers know the deadline, and need no cancel.
  while (OpenRequest* request = requests_.FirstDue(now)) {
    if (!request->answered() && SpendGrace(*request)) continue;
    any = true;
    if (!request->answered()) CountCasualties(*request);
    // One peer was full, but the one that then took it was not.
    if (request->reason == v1::Refusal::OVER_HARD_LIMIT &&
        std::ranges::any_of(request->attempts, &Attempt::open))
      request->reason = v1::Refusal::NO_TIME;
    hop_.Finish(now, *requests_.Close(request->id));
  }
  return any;
}

void Dispatcher::OnWake(Time now, Duration late_by) {
  // A node that is always late must still judge.
  if (late_by > rhythm_.pulse / 2 && now > stalled_at_ + deadline_ / 2) stalled_at_ = now;
  Expire(now);
  if (now >= review_at_) Review(now);
  while (OpenRequest* request = requests_.FirstResend(now)) OnResendTimer(now, *request);
}

}  // namespace tariff
