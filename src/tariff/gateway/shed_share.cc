#include "tariff/gateway/shed_share.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "tariff/economy/estimate.h"

namespace tariff {
namespace {

// Callers send this many for each that is admitted, so that the gateway has a choice, and notices room.
constexpr double kSurplus = 1.05;
constexpr double kRankWeight = 0.4;
// A change takes some of a deadline to show, so only this much of the error is corrected in each, and in any
// one review.
constexpr double kGain = 0.5;
// A review takes a quarter of a deadline, or of a second if it has fewer requests than this.
constexpr int kFewRequests = 16;
// Some always come, to show where the caller stands.
constexpr float kLeastSent = 0.02F;
constexpr float kLeastShare = 1e-6F;
constexpr size_t kMostKinds = 32;

}  // namespace

bool ShedShare::Throttle::Add(Time now, const Verdict& verdict) {
  if (now - added_at_ >= kWindow) (*this = {}).reviewed_at_ = now;
  added_at_ = now;
  ++requests_;
  ranks_ += verdict.rank;
  if (verdict.room < 0) {
    refused_at_ = now;
  } else {
    ++admitted_;
    room_ += verdict.room;
  }
  const Duration elapsed = now - reviewed_at_;
  const Duration deadline = std::min(verdict.deadline, kWindow);
  if (elapsed < (requests_ < kFewRequests ? kWindow : deadline) / 4) return false;
  const double requests = requests_;
  // Busy processes empty their queues in turn, so one short wait means nothing. But a whole deadline would
  // outlast the calm between two swings of capacity, and the share would sink with each.
  const double room = admitted_ == requests_ && now > refused_at_ + deadline / 2 ? room_ / requests : 0;
  const double error =
      kSurplus * admitted_ / requests - 1 + 2 * std::pow(room, 3) + kRankWeight * (ranks_ / requests - 0.5);
  const double gain = kGain * std::min(Seconds(elapsed) / Seconds(deadline), 1.0);
  const auto sent = static_cast<float>(sent_ * std::exp(gain * error));
  reviewed_at_ = now;
  requests_ = admitted_ = 0;
  room_ = ranks_ = 0;
  const float before = std::exchange(sent_, std::clamp(sent, kLeastSent, 1.F));
  return sent_ != before;
}

ShedShare::Outcome ShedShare::Add(Time now, const frame::Request& request, const Verdict& verdict,
                                  bool by_kind) {
  Throttle* throttle = &all_;
  by_kind_ = by_kind;
  if (by_kind) {
    auto kind = std::ranges::find_if(kinds_, [&](const Kind& one) {
      return one.product == request.product && one.surface == request.surface;
    });
    if (kind == kinds_.end() && verdict.room < 0 && request.surface.size() <= kMaxSurfaceBytes) {
      std::erase_if(kinds_, [&](const Kind& one) { return one.throttle.Idle(now); });
      kind =
          kinds_.size() < kMostKinds
              ? kinds_.insert(kinds_.end(), {std::string(request.product), std::string(request.surface), {}})
              : kinds_.end();
    }
    if (kind == kinds_.end()) {
      other_at_ = now;
      return {};
    }
    throttle = &kind->throttle;
  }
  return {.sent = throttle->Sent(now), .moved = throttle->Add(now, verdict)};
}

float ShedShare::Of(Time now) const {
  float sent = all_.Sent(now);
  if (by_kind_) {
    sent = kinds_.empty() || now - other_at_ < kWindow ? 1 : 0;
    for (const Kind& kind : kinds_) sent = std::max(sent, kind.throttle.Sent(now));
  }
  return std::max(1 - sent, kLeastShare);
}

std::optional<v1::ShedShares> ShedShare::ByKind(Time now) const {
  if (!by_kind_) return std::nullopt;
  v1::ShedShares shares;
  for (const Kind& kind : kinds_) {
    if (kind.throttle.Sent(now) == 1) continue;
    v1::ShedShares::Kind& told = *shares.add_kinds();
    told.set_product(kind.product);
    told.set_surface(kind.surface);
    told.set_share(1 - kind.throttle.Sent(now));
  }
  return shares;
}

}  // namespace tariff
