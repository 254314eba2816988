#include "tariff/mesh/dialer.h"

#include <algorithm>
#include <string_view>

#include "absl/container/flat_hash_set.h"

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

void Dialer::Index(size_t place) {
  const Target& target = targets_[place];
  if (target.link) by_link_[*target.link] = place;
  if (!target.open) due_.emplace(target.DueAt(), place);
}

void Dialer::Unindex(size_t place) {
  const Target& target = targets_[place];
  if (target.link) by_link_.erase(*target.link);
  due_.erase({target.DueAt(), place});
}

std::vector<LinkId> Dialer::Want(Time now, const std::vector<std::string>& addresses) {
  absl::flat_hash_set<std::string_view> lacking(addresses.begin(), addresses.end());
  std::vector<LinkId> unwanted;
  const size_t dropped = std::erase_if(targets_, [&](const Target& target) {
    if (lacking.erase(target.address) > 0) return false;
    if (target.link) target.open ? unwanted.push_back(*target.link) : network_.Close(*target.link);
    return true;
  });
  if (dropped > 0) {
    by_link_.clear();
    due_.clear();
    for (size_t place = 0; place < targets_.size(); ++place) Index(place);
  }
  for (const std::string& address : addresses) {
    if (lacking.erase(address) == 0) continue;
    targets_.push_back({address, now});
    Index(targets_.size() - 1);
    wake_at_ = now;
  }
  return unwanted;
}

std::optional<std::string> Dialer::OnOpen(LinkId link) {
  const auto known = by_link_.find(link);
  if (known == by_link_.end()) return std::nullopt;
  Target& target = targets_[known->second];
  due_.erase({target.DueAt(), known->second});
  target.open = true;
  return target.address;
}

void Dialer::OnClose(Time now, LinkId link) {
  const auto known = by_link_.find(link);
  if (known == by_link_.end()) return;
  const size_t place = known->second;
  Unindex(place);
  Target* target = &targets_[place];
  const bool refused = target->open && now - target->dialled_at < kRefusalTime;
  const Time since = refused ? std::min(target->refused_since, now) : kNever;
  Time dial_at = std::max(target->dial_at, now);
  if (const Duration pause = refused ? (now - since) / kBackOffPart : Duration{}; pause > kRedialPeriod)
    dial_at = now + Jittered(std::min(pause, kLongestPause));
  *target = {.address = target->address, .dial_at = dial_at, .refused_since = since};
  Index(place);
  wake_at_ = std::min(wake_at_, target->dial_at);
}

void Dialer::Hasten(Time now) {
  for (size_t place = 0; place < targets_.size(); ++place) {
    Target& target = targets_[place];
    if (target.link || target.refused_since != kNever) continue;
    Unindex(place);
    target.dial_at =
        std::min(target.dial_at, std::max(now, target.dialled_at + kRedialPeriod / kBackOffPart));
    Index(place);
    wake_at_ = std::min(wake_at_, target.dial_at);
  }
}

Duration Dialer::Jittered(Duration pause) {
  return FromSeconds(Seconds(pause) * (0.8 + 0.4 * random_.Uniform()));
}

void Dialer::OnWake(Time now) {
  if (now < wake_at_) return;
  std::vector<size_t> places;
  for (auto due = due_.begin(); due != due_.end() && due->first <= now; ++due) places.push_back(due->second);
  // In the order in which they were first wanted.
  std::ranges::sort(places);
  for (const size_t place : places) {
    Unindex(place);
    Target& target = targets_[place];
    if (target.link) network_.Close(*target.link);
    target.link = network_.Dial(target.address);
    target.dialled_at = now;
    target.dial_at = now + Jittered(kRedialPeriod);
    Index(place);
  }
  wake_at_ = due_.empty() ? kNever : due_.begin()->first;
}

}  // namespace tariff
