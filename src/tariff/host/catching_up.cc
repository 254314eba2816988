#include "tariff/host/catching_up.h"

#include <algorithm>
#include <set>
#include <utility>

#include "tariff/budget/terms.h"
#include "tariff/mesh/read_proof.h"

namespace tariff {

// That is time for a second attempt.
void CatchingUp::AwaitCoordinators(Time now) { awaited_until_ = now + 2 * kRedialPeriod; }

void CatchingUp::AskForRead(const Peer& matcher) {
  wire::Message message;
  message.mutable_read_request()->set_nonce(nonce_);
  host_.Send(matcher, std::move(message));
}

void CatchingUp::Rename() {
  if (contacts_.empty()) return;
  std::set<uint64_t> keys;
  for (const auto& [link, matcher] : matchers_) {
    if (!matcher.contact) keys.insert(matcher.key);
  }
  vows_.Name(std::move(keys));
}

void CatchingUp::OnMatcherUp(Time now, const Peer& matcher) {
  std::erase_if(assurances_,
                [&](const auto& kept) { return now > kept.second.given_after + budget::kFloorTerm; });
  const bool contact = std::ranges::count(contacts_, matcher.address) > 0;
  // Such an address may lead a successor to another matcher, so no successor goes by vows.
  if (contact && matcher.address != matcher.hello.address()) contacts_.clear();
  matchers_[matcher.link] = {membership::VowKey(matcher.hello.name()), contact};
  for (auto& [link, linked] : matchers_) linked.contact |= contacts_.empty();
  Rename();
  if (Bound(now)) host_.SendBeats(now);
}

void CatchingUp::OnMatcherDown(const Peer& matcher) {
  matchers_.erase(matcher.link);
  unproven_.erase(matcher.link);
  Rename();
  std::erase_if(held_, [&](const auto& held) { return FreeAt(held.first) == kNever; });
}

void CatchingUp::OnMessage(const Peer& matcher, const wire::Message& message) {
  if (message.beat().has_vow()) vows_.OnTaken(matchers_[matcher.link], message.beat().vow().number());
  if (const wire::Beat& beat = message.beat(); beat.has_uncapped() && beat.has_echo_us())
    assurances_[matcher.hello.name()] = {budget::FromStamp(beat.echo_us()), beat.uncapped().hosts()};
  if (message.has_beat() && unproven_.erase(matcher.link) > 0 && reads_.empty()) AskForRead(matcher);
  if (message.has_read_reply()) OnRead(matcher, message.read_reply());
}

void CatchingUp::OnRead(const Peer& matcher, const wire::ReadReply& reply) {
  if (reply.partial() || !IsProven(notary_, nonce_, reply)) {
    unproven_.insert(matcher.link);
    return;
  }
  const Version found{std::max(reply.version(), reply.proof().version())};
  Version& lowest = reads_.try_emplace(reply.proof().fleet(), found).first->second;
  lowest = std::min(lowest, found);
}

void CatchingUp::FillBeat(Time now, const Peer& matcher, bool caught_up, wire::Beat& beat) {
  const auto kept = matcher.beat.trusted() ? assurances_.end() : assurances_.find(matcher.hello.name());
  if (kept != assurances_.end()) {
    beat.mutable_uncapped()->set_hosts(kept->second.hosts);
    beat.mutable_uncapped()->set_age_us((now - kept->second.given_after).count());
  }
  if (!contacts_.empty()) *beat.mutable_vow() = vows_.Make(now, caught_up ? host_.version() : Version{});
  // Files that nobody writes are cleared away, and no version comes while no coordinator runs.
  if (caught_up && now > remembered_at_ + budget::kFloorTerm / 2) Remember(now);
}

void CatchingUp::Remember(Time now) {
  remembered_at_ = now;
  if (memory_ != nullptr) memory_->Store(host_.self().fleet(), host_.version());
}

bool CatchingUp::HasRememberedVersion() const {
  const std::optional<Version> last = memory_ != nullptr ? memory_->Load(host_.self().fleet()) : std::nullopt;
  return last && *last <= host_.version();
}

bool CatchingUp::CaughtUp(Time now) {
  const auto read = reads_.find(host_.self().fleet());
  vouched_at_ = kNever;
  if (!host_.snapshot()) return false;
  if (read != reads_.end()) return read->second <= host_.version();
  const auto can_read = [](const Peer* peer) { return peer->beat.reaches_control(); };
  if (std::ranges::any_of(host_.coordinators(), can_read)) return false;
  std::vector<membership::Vows::Word> words;
  std::set<std::string> unheard(contacts_.begin(), contacts_.end());
  for (const Peer* peer : host_.peers()) {
    const auto matcher = matchers_.find(peer->link);
    if (matcher == matchers_.end() || peer->beat.up_us() <= 0) continue;
    words.push_back({matcher->second, &peer->beat, peer->heard_at});
    unheard.erase(peer->address);
  }
  if (!unheard.empty() || !vows_.Vouch(words, host_.version()) || !HasRememberedVersion()) return false;
  if (now < awaited_until_) vouched_at_ = awaited_until_;
  return now >= awaited_until_;
}

bool CatchingUp::Bound(Time now) const {
  return std::ranges::any_of(matchers_,
                             [&](const auto& linked) { return now < vows_.FreeAt(linked.second); });
}

Time CatchingUp::FreeAt(Version version) const {
  Time free_at = kNever;
  for (const Peer* peer : host_.peers()) {
    const auto matcher = matchers_.find(peer->link);
    if (matcher != matchers_.end() && peer->offered >= version)
      free_at = std::min(free_at, vows_.FreeAt(matcher->second));
  }
  return free_at;
}

void CatchingUp::Hold(SnapshotPtr offered) {
  const Version version = offered->version();
  if (version > host_.version()) held_[version] = std::move(offered);
}

SnapshotPtr CatchingUp::Release(Time now) {
  SnapshotPtr newest;
  while (now >= NextRelease()) newest = std::move(held_.extract(held_.begin()).mapped());
  return newest;
}

Time CatchingUp::NextRelease() const { return held_.empty() ? kNever : FreeAt(held_.begin()->first); }

bool CatchingUp::HoldsAChange() const {
  return !held_.empty() && std::ranges::any_of(host_.peers(), [&](const Peer* peer) {
    return peer->beat.tip().change() > host_.tip().change();
  });
}

}  // namespace tariff
