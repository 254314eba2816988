#include "tariff/gateway/calls.h"

namespace tariff {
namespace {

// Kept back from a matcher's time, for this hop.
constexpr Duration kHop = FromMillis(0.4);

}  // namespace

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
  RegionSet usable = cells(now).Within(time_left - rhythm_.patience * 9 / 5);
  if (usable == 0) {
    Peer* nearest = time_left > kHop ? cells(now).Alternative(call.attempts, time_left - kHop) : nullptr;
    if (nearest == nullptr) return Conclude(now, call);
    usable = cells(now).Within(nearest->round_trip());
  }
  const auto regions = static_cast<RegionSet>((uint64_t{1} << mesh_.snapshot()->policy().regions_size()) - 1);
  const int region =
      router_.Route(now, *call.message.mutable_work(), usable, regions & ~cells(now).serving());
  tally_.OnRouted(region);
  Attempt(now, call, cells(now).Pick(region));
}

void Calls::Retry(Time now, Call& call) {
  Peer* other = call.attempts.spent()
                    ? nullptr
                    : cells(now).Alternative(call.attempts, call.due - now - rhythm_.pulse / 2);
  if (other != nullptr) {
    tally_.OnRetry();
    const bool last = Attempt(now, call, *other);
    // If this gateway's own links are at fault, it will find out too late. Overload is no such case.
    if (last && call.refusal.reason() == v1::Refusal::NO_TIME) streams_.Warn(now, call.caller);
  } else if (call.attempts.AllEnded()) {
    Conclude(now, call);
  }
}

bool Calls::Attempt(Time now, Call& call, Peer& matcher) {
  const Duration afterwards = call.due - now - matcher.round_trip() - rhythm_.patience;
  const bool last = cells(now).Within(afterwards - rhythm_.patience) == 0;
  // An idle link may have been cut for as long as beats are apart, which is too much to stake it on.
  if (last && now - matcher.heard_at > 2 * rhythm_.patience && call.attempts.size() + 2 <= Attempts::kMost) {
    if (Peer* partner = cells(now).Partner(matcher)) SendTo(now, call, *partner);
  }
  SendTo(now, call, matcher);
  return last;
}

void Calls::SendTo(Time now, Call& call, Peer& matcher) {
  const Duration time_left = call.due - now - matcher.round_trip() - kHop;
  wire::Work& work = *call.message.mutable_work();
  work.set_retry(call.attempts.size() > 0);
  call.attempts.Add(matcher.link, matcher.watchdog.Sent(now, call.id));
  Watch(matcher);
  work.set_time_left_us(time_left.count());
  work.set_sent_us(Stamp(now));
  work.set_margin_us((call.margin + matcher.lateness.get()).count());
  work.set_may_bounce(!call.attempts.spent() &&
                      cells(now).HasRoom(matcher, time_left - 2 * rhythm_.patience));
  mesh_.SendCopy(matcher, call.message);
}

void Calls::OnReply(Time now, Peer& matcher, wire::Reply& reply) {
  Call* call = open_.Find(reply.id());
  Attempts::Attempt* attempt = call != nullptr ? call->attempts.On(matcher.link) : nullptr;
  if (attempt == nullptr) return;
  matcher.watchdog.Settle(attempt->ticket);
  attempt->ended = !reply.provisional();
  if (reply.has_error()) return Reject(now, *call, reply.error());
  if (!reply.has_answer()) {
    if (reply.has_refusal()) call->refusal = reply.refusal();
    if (!call->baseline && call->attempts.IsLatest(matcher.link)) return Retry(now, *call);
    if (call->attempts.AllEnded()) Conclude(now, *call);
    return;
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

void Calls::Conclude(Time now, Call& call) {
  wire::Message message;
  if (call.baseline) {
    v1::Answer& answer = *message.mutable_response()->mutable_answer() = *call.baseline;
    if (answer.has_explanation()) answer.mutable_explanation()->set_stop(v1::Explanation::FAILURE);
  } else {
    if (call.refusal.region().empty()) call.refusal.set_region(region_);
    call.refusal.set_gateway_cut_off(cells(now).MissesPlannedRegion());
    *message.mutable_response()->mutable_refusal() = call.refusal;
  }
  Respond(now, call, std::move(message));
}

void Calls::Reject(Time now, Call& call, std::string error) {
  wire::Message message;
  message.mutable_response()->set_error(std::move(error));
  Respond(now, call, std::move(message));
}

void Calls::Respond(Time now, Call& call, wire::Message&& message) {
  v1::RankResponse& response = *message.mutable_response();
  const bool last = !response.provisional();
  if (last) tally_.OnResponse(response, now - call.arrived, deadline_);
  streams_.Respond(now, call.caller, !call.baseline, std::move(message));
  if (!last) return;
  for (const Attempts::Attempt& attempt : call.attempts) {
    if (Peer* matcher = mesh_.FindPeer(attempt.link)) matcher->watchdog.Settle(attempt.ticket);
  }
  open_.Close(call.id);
}

void Calls::FailOver(Time now, Peer& matcher) {
  const std::vector<uint64_t> ids = matcher.watchdog.GiveUp(now);
  cells_.Invalidate();
  // Silence is often a whole region's. Asking the rest now saves finding out one patience at a time.
  for (Peer* neighbour : ids.empty() ? std::vector<Peer*>{} : cells(now).Neighbours(matcher)) {
    if (mesh_.Challenge(now, *neighbour)) Watch(*neighbour);
  }
  for (const uint64_t id : ids) {
    Call* call = open_.Find(id);
    if (call != nullptr && !call->baseline && call->attempts.IsLatest(matcher.link)) Retry(now, *call);
  }
}

bool Calls::Expire(Time now) {
  const bool any = open_.NextDue() <= now;
  while (Call* call = open_.FirstDue(now)) Conclude(now, *call);
  return any;
}

bool Calls::Check(Time now) {
  check_at_ = kNever;
  bool any = false;
  for (Peer* peer : mesh_.peers()) {
    if (now >= peer->watchdog.SilentAt(peer->round_trip(), rhythm_)) {
      FailOver(now, *peer);
      any = true;
    }
    Watch(*peer);
  }
  return any;
}

}  // namespace tariff
