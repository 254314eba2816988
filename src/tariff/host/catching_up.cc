#include "tariff/host/catching_up.h"

#include <algorithm>
#include <set>
#include <utility>

#include "absl/strings/str_cat.h"
#include "tariff/budget/terms.h"
#include "tariff/mesh/read_proof.h"
#include "tariff/policy/lineage.h"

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

void CatchingUp::OnMessage(Time now, const Peer& matcher, const wire::Message& message) {
  if (message.has_beat()) OnBeat(now, message.beat());
  if (message.beat().has_vow()) vows_.OnTaken(matchers_[matcher.link], message.beat().vow().number());
  if (const wire::Beat& beat = message.beat(); beat.has_uncapped() && beat.has_echo_us())
    assurances_[matcher.hello.name()] = {budget::FromStamp(beat.echo_us()), beat.uncapped().hosts()};
  if (message.has_beat() && unproven_.erase(matcher.link) > 0 && reads_.empty()) AskForRead(matcher);
  if (message.has_read_reply()) OnRead(matcher, message.read_reply());
}

void CatchingUp::OnBeat(Time now, const wire::Beat& beat) {
  const Version as_of{beat.version()};
  if (as_of > claims_as_of_ && as_of <= host_.version()) {
    claims_as_of_ = as_of;
    last_claim_ = std::max(last_claim_, std::min(Version{beat.last_claim()}, as_of));
    standing_ = {Version{beat.own_claim()}, Version{beat.rival_claim()}};
  }
  if (first_version_ == Version{}) return;
  const bool has_name = standing_.Granted() || (HasClaim() && standing_.rival <= claim_);
  claim_ = has_name ? last_claim_ : Version{};
  // A version's last change and claim come after it, in a beat.
  if (host_.tip().version() > stored_.tip.version() || claim_ > stored_.claim) Remember(now);
}

void CatchingUp::OnRead(const Peer& matcher, const wire::ReadReply& reply) {
  if (!IsProven(notary_, nonce_, reply)) {
    unproven_.insert(matcher.link);
    return;
  }
  const Version found{std::max(reply.version(), reply.proof().version())};
  Version& lowest = reads_.try_emplace(reply.proof().fleet(), found).first->second;
  lowest = std::min(lowest, found);
}

void CatchingUp::FillBeat(Time now, const Peer& matcher, wire::Beat& beat) {
  const bool caught_up = first_version_ != Version{};
  const auto kept = matcher.beat.trusted() ? assurances_.end() : assurances_.find(matcher.hello.name());
  if (kept != assurances_.end()) {
    beat.mutable_uncapped()->set_hosts(kept->second.hosts);
    beat.mutable_uncapped()->set_age_us((now - kept->second.given_after).count());
  }
  if (!contacts_.empty()) *beat.mutable_vow() = vows_.Make(now, HasClaim() ? host_.version() : Version{});
  beat.set_wants_claim(caught_up && !HasClaim() && (!contacts_.empty() || last_claim_ != Version{}));
  // A matcher then answers whether its version has that change, and tells the coordinators if not.
  if (!caught_up && remembered_ && remembered_->tip.change() != 0) *beat.mutable_tip() = remembered_->tip;
  // If only plans were lost, the coordinators just pass this number.
  if (!caught_up && remembered_ && host_.version() < remembered_->version && HasRememberedChange())
    beat.mutable_tip()->set_version(Number(remembered_->version));
  // Files that nobody writes are cleared away, and no version comes while no coordinator runs.
  if (caught_up && now > remembered_at_ + budget::kFloorTerm / 2) Remember(now);
}

void CatchingUp::Remember(Time now) {
  remembered_at_ = now;
  stored_ = {host_.version(), host_.tip(), claim_};
  if (memory_ != nullptr) memory_->Store(host_.self().fleet(), stored_);
}

bool CatchingUp::HasRememberedChange() const {
  const wire::LineageTip& owed = remembered_->tip;
  const auto covers = [&](const Peer* peer) {
    return peer->beat.covered_change() == owed.change() && Version{peer->beat.version()} == host_.version();
  };
  return owed.change() == 0 || SameHistory(host_.tip(), owed) || std::ranges::any_of(host_.peers(), covers);
}

bool CatchingUp::CaughtUp(Time now) {
  vouched_at_ = kNever;
  if (!host_.snapshot()) return false;
  if (!remembered_) {
    remembered_ = memory_ != nullptr ? memory_->Load(host_.self().fleet()) : Remembered();
    for (Peer* peer : host_.peers()) {
      if (!HasRememberedChange() && !peer->IsControl()) host_.SendBeat(now, *peer, /*urgent=*/true);
    }
  }
  if (const Time current_at = CurrentAt(); now < current_at) {
    vouched_at_ = current_at;
    return false;
  }
  first_version_ = host_.version();
  if (InheritsClaim()) claim_ = last_claim_;
  return true;
}

Time CatchingUp::CurrentAt() const {
  if (host_.version() < remembered_->version || !HasRememberedChange()) return kNever;
  const auto read = reads_.find(host_.self().fleet());
  if (read == reads_.end()) return InheritsClaim() && AreVowsKept() ? awaited_until_ : kNever;
  if (claims_as_of_ < read->second) return kNever;
  // Without any claim in its region, no process can have made a vow that counts.
  if (last_claim_ == Version{} || InheritsClaim()) return kLongAgo;
  return started_ + budget::NoShorter(membership::kVowTerm);
}

std::string CatchingUp::Obstacle() const {
  if (remembered_ && (host_.version() < remembered_->version || !HasRememberedChange())) {
    return absl::StrCat("it has served version ", Number(remembered_->version),
                        " on this machine, and its matchers lack that");
  }
  if (vouched_at_ != kNever) return "it waits 5 s, in case it has just run on another machine";
  return "its matchers have not confirmed that its version is current";
}

bool CatchingUp::AreVowsKept() const {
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
  return unheard.empty() && vows_.Vouch(words, host_.version());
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
