#include "tariff/gateway/calls.h"

namespace tariff {

void Calls::SetDeadline(Duration deadline) {
  deadline_ = deadline;
  rhythm_ = Rhythm::For(deadline);
}

Call& Calls::Open(Time now, Time due, const Addressee& caller) {
  Call& call = open_.Open(due);
  call.arrived = now;
  call.caller = caller;
  call.refusal.set_reason(v1::Refusal::NO_TIME);
  return call;
}

void Calls::Route(Time now, Call& call) {
  const Duration time_left = call.due - now;
  // Go only so far that, if that region is silent, there is still time for a baseline nearer home.
  // If cells have been crowded of late, there may be no room for that baseline anyway.
  const Duration reserve = cells(now).Strained(now) ? rhythm_.patience * 3 / 4 : rhythm_.patience * 9 / 5;
  RegionSet usable = cells(now).Within(time_left - call.margin - reserve);
  if (usable == 0) {
    const CellMap::Target nearest = cells(now).Alternative(call.attempts, time_left);
    if (!call.self_reliant && cells(now).JustLostAll(now)) return stranded_.push_back(call.id);
    if (nearest.matcher == nullptr) return Conclude(now, call);
    usable = cells(now).Within(nearest.matcher->round_trip());
  }
  const auto regions = static_cast<RegionSet>((uint64_t{1} << mesh_.snapshot()->policy().regions_size()) - 1);
  router_.Observe(now, cells(now).turnouts());
  const int region =
      router_.Route(now, *call.message.mutable_work(), usable, regions & ~cells(now).serving());
  tally_.OnRouted(region);
  hedges_.OnRequest();
  CellMap::Target target = cells(now).Pick(region, time_left);
  // A bounce from afar puts most other room out of reach, and with no time for a bounce, all of it.
  if (!target.roomy && (target.matcher->round_trip() >= rhythm_.pulse ||
                        !cells(now).RoomAfter(*target.matcher, call.attempts, time_left))) {
    const CellMap::Target other = cells(now).Alternative(call.attempts, time_left);
    if (other.roomy) target = other;
  }
  Attempt(now, call, target);
}

void Calls::Resume(Time now) {
  if (stranded_.empty() || cells(now).serving() == 0) return;
  for (const uint64_t id : std::exchange(stranded_, {})) {
    Call* call = open_.Find(id);
    if (call != nullptr && call->attempts.AllEnded()) Route(now, *call);
  }
}

void Calls::Retry(Time now, Call& call) {
  const CellMap::Target other =
      call.attempts.spent() ? CellMap::Target{} : cells(now).Alternative(call.attempts, call.due - now);
  const bool bounce = !other.roomy && call.attempts.latest().bounced && MayBounceToCaller(now, call);
  if (bounce) return Conclude(now, call);
  if (other.matcher == nullptr) {
    return call.attempts.AllEnded() ? OnLastRefusal(now, call) : streams_.Warn(now, call.caller, true);
  }
  tally_.OnRetry();
  Attempt(now, call, other);
  // If this gateway's own links are at fault, it will find out too late. Overload is no such case.
  const Duration afterwards = call.due - now - other.matcher->round_trip() - 2 * rhythm_.patience;
  if (call.refusal.reason() == v1::Refusal::NO_TIME && cells(now).Within(afterwards) == 0) {
    streams_.Warn(now, call.caller, false);
  }
}

bool Calls::MayBounceToCaller(Time now, const Call& call) {
  return call.may_bounce && call.due - now > deadline_ * 2 / 3 && cells(now).CutOff();
}

void Calls::Attempt(Time now, Call& call, const CellMap::Target& target) {
  SendTo(now, call, target);
  const Peer& matcher = *target.matcher;
  const Hedges::Ways ways{.trip = matcher.round_trip(),
                          .elsewhere = cells(now).RoomBesides(target.region),
                          .usual = usual_.get(),
                          .least = quickest_.get() * 5 / 4,
                          .heard_at = matcher.heard_at};
  call.hedge_at = hedges_.Plan(now, call.id, call.due, ways, rhythm_);
  call.twice = call.hedge_at == now;
}

void Calls::Hedge(Time now) {
  while (Call* call = hedges_.TakeDue(now, [this](uint64_t id) { return FindBare(id); })) {
    if (now < call->hedge_at || !hedges_.affordable() || call->attempts.spent()) continue;
    // A cell that answers others is alive, and has until the last call next door to mend its hosts' silence.
    const Peer* first = mesh_.FindPeer(call->attempts.latest().link);
    const bool alive = first != nullptr && !call->twice && now < first->answered_at + usual_.get();
    if (alive) {
      const Time last_call = call->due - first->round_trip() - 2 * rhythm_.patience;
      call->hedge_at = std::min(first->answered_at + usual_.get(), last_call);
    }
    if (now < call->hedge_at) {
      hedges_.PlanAt(call->hedge_at, call->id);
      continue;
    }
    const CellMap::Target spare = cells(now).Spare(call->attempts, call->due - now - quickest_.get(),
                                                   alive ? std::nullopt : std::optional(call->region));
    if (spare.matcher == nullptr) continue;
    call->hedge_at = kNever;
    hedges_.OnCopy();
    tally_.OnRetry();
    SendTo(now, *call, spare);
    call->attempts.MarkAsCopy();
  }
}

void Calls::SendTo(Time now, Call& call, const CellMap::Target& target) {
  Peer& matcher = *target.matcher;
  const Duration time_left = call.due - now - matcher.round_trip();
  const bool may_bounce = call.attempts.next_may_bounce() && call.attempts.On(matcher.link) == nullptr &&
                          (cells(now).RoomAfter(matcher, call.attempts, call.due - now) ||
                           (matcher.round_trip() < rhythm_.pulse && MayBounceToCaller(now, call)));
  wire::Work& work = *call.message.mutable_work();
  work.set_retry(call.attempts.size() > 0);
  call.attempts.Add(matcher.link, matcher.watchdog.Sent(now, call.id), may_bounce);
  call.region = target.region;
  call.hedge_at = kNever;
  Watch(now, matcher);
  work.set_time_left_us((time_left - HopMargin(time_left)).count());
  work.set_sent_us(Stamp(now));
  work.set_margin_us((call.margin + matcher.lateness.get()).count());
  work.set_may_bounce(may_bounce);
  work.set_sluggish(matcher.sluggish);
  mesh_.SendCopy(matcher, call.message);
}

void Calls::OnReply(Time now, Peer& matcher, wire::Reply& reply) {
  Call* call = open_.Find(reply.id());
  Attempts::Attempt* attempt = call != nullptr ? call->attempts.On(matcher.link) : nullptr;
  if (attempt == nullptr) return;
  matcher.watchdog.Settle(attempt->ticket);
  attempt->ended = !reply.provisional();
  if (reply.has_error()) return Reject(now, *call, reply.error());
  if (!reply.has_answer()) return OnRefusal(now, *call, *attempt, reply.refusal());
  matcher.answered_at = now;
  if (!call->baseline && attempt == &*call->attempts.begin() && !attempt->given_up) {
    const Duration took = now - call->arrived - matcher.round_trip();
    usual_.Add(took);
    quickest_.Add(took);
  }
  wire::Message message;
  if (!reply.provisional()) {
    message.mutable_response()->set_allocated_answer(reply.release_answer());
    return Respond(now, *call, std::move(message));
  }
  if (call->baseline) return;
  if (call->caller.provisional) {
    *message.mutable_response()->mutable_answer() = reply.answer();
    message.mutable_response()->set_provisional(true);
    Respond(now, *call, std::move(message));
  }
  call->baseline.reset(reply.release_answer());
}

void Calls::OnRefusal(Time now, Call& call, Attempts::Attempt& attempt, const v1::Refusal& refusal) {
  const bool news = !std::exchange(attempt.given_up, true);
  if (refusal.reason() != v1::Refusal::REASON_UNSPECIFIED) call.refusal = refusal;
  attempt.bounced = attempt.may_bounce && attempt.ended && refusal.reason() == v1::Refusal::OVER_HARD_LIMIT;
  if (news && !call.baseline && !call.attempts.AnyHopeful()) return Retry(now, call);
  if (call.attempts.AllEnded()) OnLastRefusal(now, call);
}

// A plain caller does not ask again, so its call waits for news from a cell.
void Calls::OnLastRefusal(Time now, Call& call) {
  const bool waits = !call.self_reliant && !call.baseline && MayPass(call.refusal.reason()) &&
                     !call.attempts.spent() && call.due - now > rhythm_.patience;
  waits ? stranded_.push_back(call.id) : Conclude(now, call);
}

void Calls::Conclude(Time now, Call& call) {
  wire::Message message;
  if (call.baseline) {
    v1::Answer& answer = *message.mutable_response()->mutable_answer() = *call.baseline;
    if (answer.has_explanation()) answer.mutable_explanation()->set_stop(v1::Explanation::FAILURE);
  } else {
    if (call.refusal.reason() == v1::Refusal::NO_TIME && cells(now).serving() == 0)
      call.refusal.set_reason(v1::Refusal::NO_HOST);
    if (call.refusal.region().empty()) call.refusal.set_region(region_);
    call.refusal.set_gateway_cut_off(cells(now).CutOff());
    *message.mutable_response()->mutable_refusal() = call.refusal;
  }
  Respond(now, call, std::move(message));
}

void Calls::Reject(Time now, Call& call, std::string error) {
  wire::Message message;
  message.mutable_response()->set_error(std::move(error));
  Respond(now, call, std::move(message));
}

void Calls::Confirm(Time now, Call& call, v1::Reported reported) {
  wire::Message message;
  *message.mutable_response()->mutable_reported() = std::move(reported);
  Respond(now, call, std::move(message));
}

void Calls::Respond(Time now, Call& call, wire::Message&& message) {
  v1::RankResponse& response = *message.mutable_response();
  const bool last = !response.provisional();
  if (last && response.has_answer()) estimator_.OnAnswer(call.message.work(), *response.mutable_answer());
  if (last && !response.has_reported()) tally_.OnResponse(response, now - call.arrived, deadline_);
  streams_.Respond(now, call.caller, !call.baseline, std::move(message));
  if (!last) return;
  for (const Attempts::Attempt& attempt : call.attempts) {
    if (Peer* matcher = mesh_.FindPeer(attempt.link)) matcher->watchdog.Settle(attempt.ticket);
  }
  open_.Close(call.id);
}

void Calls::FailOver(Time now, Peer& matcher, bool closed) {
  if (!matcher.watchdog.suspect()) hedges_.OnTrouble(now);
  const std::vector<uint64_t> ids = matcher.watchdog.GiveUp(now);
  cells_.Invalidate();
  // Silence is often a whole region's. Asking the rest now saves finding out one patience at a time.
  for (Peer* neighbour : ids.empty() ? std::vector<Peer*>{} : cells(now).Neighbours(matcher)) {
    if (mesh_.Challenge(now, *neighbour)) Watch(now, *neighbour);
  }
  cells_.Invalidate();
  for (const uint64_t id : ids) {
    Call* call = FindBare(id);
    if (call != nullptr && call->attempts.GiveUp(matcher.link, closed)) Retry(now, *call);
  }
}

bool Calls::Expire(Time now) {
  const bool any = open_.NextDue() <= now;
  while (Call* call = open_.FirstDue(now)) Conclude(now, *call);
  return any;
}

void Calls::OnTimer(Time now, Duration late_by) {
  // A node that is always late must still judge.
  if (late_by > rhythm_.patience / 2 && now > woke_at_ + deadline_ / 2) woke_at_ = now;
}

bool Calls::Check(Time now) {
  vigil_.BeginCheck(now, rhythm_);
  bool any = false;
  for (Peer* peer : mesh_.peers()) {
    if (vigil_.IsSilent(now, SilentAt(*peer))) {
      FailOver(now, *peer, false);
      any = true;
    }
    Watch(now, *peer);
  }
  return any;
}

}  // namespace tariff
