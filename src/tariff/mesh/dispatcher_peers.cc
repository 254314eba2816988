// The Dispatcher's record of its peers: which are live, in doubt or ejected.
#include <algorithm>
#include <tuple>
#include <utility>

#include "tariff/mesh/dispatcher.h"

namespace tariff {
namespace {

using State = Attempt::State;

}  // namespace

void Dispatcher::Add(Upstream& peer) {
  peers_.push_back(&peer);
  by_link_[peer.link] = &peer;
}

Upstream* Dispatcher::Find(LinkId link) const {
  const auto found = by_link_.find(link);
  return found == by_link_.end() ? nullptr : found->second;
}

void Dispatcher::Remove(Time now, Upstream& peer) {
  if (by_link_.erase(peer.link) == 0) return;
  std::erase(peers_, &peer);
  asked_at_.erase(peer.link);
  copies_.erase(peer.link);
  survey_at_ = now;
  blame_.OnLoss(now, peer);
  const std::vector<uint64_t> ids = requests_.On(peer.link);
  if (!ids.empty()) {
    trouble_at_ = now;
    Probe(now, peer.zone, deadline_);
  }
  for (const uint64_t id : ids) {
    OpenRequest* request = requests_.Find(id);
    if (request == nullptr) continue;
    Attempt& attempt = *request->On(peer.link);
    attempt.timed_out = peer.silent();
    if (blame_.MayHaveFelled(now, attempt, peer)) OnLost(now, *request, attempt);
    OnRefusal(now, peer, id, v1::Refusal::REASON_UNSPECIFIED, Refused::kFinally, attempt.casualties);
  }
  blame_.OnGone(peer.link);
}

void Dispatcher::OnHeard(Time now, Upstream& peer, uint64_t read, Duration transit) {
  peer.heard_at = now;
  peer.read = read;
  peer.overdue_at = kNever;
  if (!peer.clock.backlog()) {
    peer.link_lag.Add(now, peer.clock.waited());
    peer.lateness.Add(peer.clock.waited());
    lag_.Add(now, std::min(peer.clock.waited() + transit, deadline_));
  }
  if (peer.timed != 0 && read >= peer.timed) {
    usual_silence_.Add(now - peer.timed_at - peer.round_trip() -
                       Upstream::kWorstOverMean * DelayOfLoss(peer.loss));
    peer.timed = 0;
  }

  const bool doubted = std::exchange(peer.probed_at, kNever) != kNever;
  const bool back = peer.silent() && read >= peer.sent;
  if (back) std::tie(peer.silent_since, survey_at_) = std::pair(kNever, now);
  if (back || doubted) hop_.OnHealth(now, peer);
}

void Dispatcher::OnFailure(Time now, const OpenRequest& request, Upstream& peer, Failure failure) {
  if (peer.Ejected(now) || hop_.SetAsideFor(now, request, peer, failure)) return;
  const auto healthy = std::ranges::count_if(peers_, [&](const Upstream* one) { return !one->Ejected(now); });
  if (!Ejection::LeavesHalf(healthy, std::ssize(peers_))) return;
  peer.ejection.Begin(now, peer.answers, rhythm_.patience);
  review_at_ = std::min(review_at_, peer.ejection.until);
  hop_.OnHealth(now, peer);
}

void Dispatcher::Readmit(Time now) {
  for (Upstream* peer : peers_) {
    if (now >= peer->ejection.until || now < peer->suspect_until) continue;
    peer->ejection.until = now;
    hop_.OnHealth(now, *peer);
  }
}

void Dispatcher::Probe(Time now, int zone, Duration deadline) {
  const Time quiet_since = now - 2 * Rhythm::For(deadline).pulse;
  // Each is spared for the policy's deadline, of which a short request respects only its own part.
  const Time respected_until = now + (deadline_ - deadline);
  for (Upstream* peer : peers_) {
    if (peer->zone != zone || peer->silent() || peer->probed_at != kNever || peer->heard_at >= quiet_since ||
        respected_until < peer->spared_until)
      continue;
    peer->spared_until = now + deadline_;
    peer->probed_at = survey_at_ = now;
    review_at_ = std::min(review_at_, now + peer->round_trip() + Timeout(rhythm_));
    hop_.Probe(now, *peer);
    hop_.OnHealth(now, *peer);
  }
}

void Dispatcher::Eject(Time now, Upstream& peer, const Rhythm& by) {
  if (peer.silent()) return;
  blame_.OnSilence(peer, by);
  hasty_until_ = now + rhythm_.patience - by.patience;
  peer.silent_since = peer.timed_out_at = survey_at_ = trouble_at_ = now;
  // Its answer shows at once that it is back.
  if (peer.probed_at == kNever) hop_.Probe(now, peer);
  hop_.OnHealth(now, peer);
  for (const uint64_t id : requests_.On(peer.link)) {
    OpenRequest& request = *requests_.Find(id);
    const Attempt& attempt = *request.On(peer.link);
    if (!request.answered() && attempt.state == State::kAwaited) Arm(request, attempt, peer);
  }
}

void Dispatcher::Review(Time now) {
  const Time due = std::exchange(review_at_, kNever);
  for (Upstream* peer : peers_) {
    if (peer->ejection.until > now) review_at_ = std::min(review_at_, peer->ejection.until);
    if (peer->ejection.until >= due && peer->ejection.until <= now) hop_.OnHealth(now, *peer);
    if (now >= peer->overdue_at) {
      peer->overdue_at = kNever;
      Probe(now, peer->zone, deadline_);
    }
    review_at_ = std::min(review_at_, peer->overdue_at);
    if (peer->probed_at == kNever || peer->silent()) continue;
    const Time at =
        QuietAt({.number = UINT64_MAX, .at = peer->probed_at}, *peer, Timeout(rhythm_), rhythm_.pulse);
    if (now >= at) Eject(now, *peer);
    if (now < at) review_at_ = std::min(review_at_, at);
  }
}

void Dispatcher::Survey(Time now) {
  survey_at_ = now + rhythm_.patience;
  // The nearest peer, and the nearest outside its region. Those that serve come first.
  const auto nearest = [&](const Upstream* besides) {
    const Upstream* best = nullptr;
    for (const Upstream* peer : peers_) {
      const bool live = (peer->serving || peer->gathering) && !peer->Ejected(now) &&
                        peer->probed_at == kNever && peer->clock.round_trip().known();
      if (live && (besides == nullptr || peer->region != besides->region) &&
          (best == nullptr ||
           std::pair(!peer->serving, peer->way()) < std::pair(!best->serving, best->way())))
        best = peer;
    }
    return best;
  };
  const Upstream* first = nearest(nullptr);
  const Upstream* second = nearest(first);
  for (Upstream* peer : peers_) {
    const Upstream* other = first != nullptr && peer->region == first->region ? second : first;
    peer->elsewhere = other != nullptr ? other->way() : Duration::max();
  }
}

}  // namespace tariff
