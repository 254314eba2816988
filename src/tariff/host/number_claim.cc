#include "tariff/host/number_claim.h"

#include <algorithm>

namespace tariff {
namespace {

constexpr Duration kAskAgain = FromMillis(400);

}  // namespace

void NumberClaim::Ask(Step step, std::optional<uint32_t> number) {
  step_ = step;
  wire::Message message;
  message.mutable_claim()->set_asked_us(Stamp(asked_at_));
  if (number) message.mutable_claim()->set_number(*number);
  for (const Peer* matcher : mesh_.peers()) {
    if ((matcher->hello.seat() != 0) == (step == Step::kStandby)) mesh_.SendCopy(*matcher, message);
  }
}

std::optional<uint32_t> NumberClaim::OnMessage(Time now, const Peer& matcher, const wire::Message& message) {
  if (message.has_beat() && mesh_.peers().size() == 2 && now >= asked_at_ + kAskAgain) {
    asked_at_ = now;
    Ask(Step::kSuggestion, std::nullopt);
  }
  const wire::Claim& claim = message.claim();
  if (!claim.has_number() || claim.asked_us() != Stamp(asked_at_) || step_ == Step::kNone ||
      (matcher.hello.seat() != 0) != (step_ == Step::kStandby)) {
    return std::nullopt;
  }
  if (step_ != Step::kOwner) {
    Ask(step_ == Step::kSuggestion ? Step::kStandby : Step::kOwner, claim.number());
    return std::nullopt;
  }
  step_ = Step::kNone;
  expires_at_ = asked_at_ + kNumberKept;
  return claim.number();
}

// An echo is never later than its beat's sending.
void NumberClaim::OnBeat(Time now, const wire::Beat& beat) {
  if (expires_at_ == kNever || !beat.has_echo_us()) return;
  const Time sent_at(Duration(std::clamp(beat.echo_us(), Stamp(now - kNumberKept), Stamp(now))));
  expires_at_ = std::max(expires_at_, sent_at + kNumberKept);
}

}  // namespace tariff
