#include "tariff/mesh/dialer.h"

#include <algorithm>

namespace tariff {
namespace {

// A cut in the middle of a handshake leaves it to TCP, whose retries back off for far longer.
constexpr Duration kHandshakeTime = std::chrono::seconds(2);
// A link that the peer accepted lasts longer, even if it falls silent at once.
constexpr Duration kRefusalTime = std::chrono::seconds(1);
// The pause is this part of the time for which a peer has refused, so a short refusal ends promptly.
constexpr int kBackOffPart = 10;
constexpr Duration kLongestPause = std::chrono::seconds(5);

}  // namespace

Time Dialer::Target::DueAt() const {
  if (open) return kNever;
  return link ? dial_at + kHandshakeTime : dial_at;
}

std::vector<LinkId> Dialer::Want(Time now, const std::vector<std::string>& addresses) {
  std::vector<LinkId> unwanted;
  std::erase_if(targets_, [&](const Target& target) {
    if (std::ranges::count(addresses, target.address) > 0) return false;
    if (target.link) target.open ? unwanted.push_back(*target.link) : network_.Close(*target.link);
    return true;
  });
  for (const std::string& address : addresses) {
    if (std::ranges::count(targets_, address, &Target::address) > 0) continue;
    targets_.push_back({address, now});
    wake_at_ = now;
  }
  return unwanted;
}

std::optional<std::string> Dialer::OnOpen(LinkId link) {
  const auto target = std::ranges::find(targets_, link, &Target::link);
  if (target == targets_.end()) return std::nullopt;
  target->open = true;
  return target->address;
}

void Dialer::OnClose(Time now, LinkId link) {
  const auto target = std::ranges::find(targets_, link, &Target::link);
  if (target == targets_.end()) return;
  const bool refused = target->open && now - target->dialled_at < kRefusalTime;
  const Time since = refused ? std::min(target->refused_since, now) : kNever;
  Time dial_at = std::max(target->dial_at, now);
  if (const Duration pause = refused ? (now - since) / kBackOffPart : Duration{}; pause > kRedialPeriod)
    dial_at = now + Jittered(std::min(pause, kLongestPause));
  *target = {.address = target->address, .dial_at = dial_at, .refused_since = since};
  wake_at_ = std::min(wake_at_, target->dial_at);
}

void Dialer::Hasten(Time now) {
  for (Target& target : targets_) {
    if (target.link || target.refused_since != kNever) continue;
    target.dial_at =
        std::min(target.dial_at, std::max(now, target.dialled_at + kRedialPeriod / kBackOffPart));
    wake_at_ = std::min(wake_at_, target.dial_at);
  }
}

Duration Dialer::Jittered(Duration pause) {
  return FromSeconds(Seconds(pause) * (0.8 + 0.4 * random_.Uniform()));
}

void Dialer::OnWake(Time now) {
  if (now < wake_at_) return;
  wake_at_ = kNever;
  for (Target& target : targets_) {
    if (now >= target.DueAt()) {
      if (target.link) network_.Close(*target.link);
      target.link = network_.Dial(target.address);
      target.dialled_at = now;
      target.dial_at = now + Jittered(kRedialPeriod);
    }
    wake_at_ = std::min(wake_at_, target.DueAt());
  }
}

}  // namespace tariff
