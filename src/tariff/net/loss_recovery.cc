#include "tariff/net/loss_recovery.h"

#include <netinet/tcp.h>

#include <algorithm>
#include <array>
#include <tuple>

namespace tariff {
namespace {

// TCP_RTO_MIN_US of Linux 6.15, which Debian's headers lack.
constexpr int kTcpRtoMinUs = 45;
// Just above a delayed acknowledgement. Less costs packets: see journal/packet-loss.md.
constexpr Duration kUsualTimeout = FromMillis(44);
// The kernel refuses one of less than two ticks, so there is one for each usual tick rate.
constexpr std::array kLossyTimeouts = {FromMillis(20), FromMillis(8), FromMillis(4)};
constexpr Duration kLossyFor = std::chrono::seconds(2);
// In packets.
constexpr float kLossMemory = 150;

void SetLeastTimeout(int socket, Duration timeout) {
  SetSocketOption(socket, IPPROTO_TCP, kTcpRtoMinUs, static_cast<int>(timeout.count()));
}

// The same for all links, so that they share a wake-up.
Time NextRound(Time now) {
  return now + LossRecovery::kRound - now.time_since_epoch() % LossRecovery::kRound;
}

}  // namespace

LossRecovery::LossRecovery(Loop& loop, int socket, Options options)
    : loop_(loop), socket_(socket), options_(std::move(options)) {
  // A packet that is lost twice otherwise holds up its link for 200 ms, which is more than a request has.
  SetLeastTimeout(socket_, kUsualTimeout);
  SetSocketOption(socket_, IPPROTO_TCP, TCP_THIN_LINEAR_TIMEOUTS, 1);
}

void LossRecovery::OnSent() {
  const Time now = Now();
  const std::optional<TcpReport> tcp = now >= look_at_ ? Look(now) : std::nullopt;
  if (tending_ || !options_.give_up) return;
  // This may be the last that is sent for a while. The other end has many links, and waits for a sign.
  tending_ = options_.knock || (tcp && tcp->timed_out);
  if (tending_) timer_.Set(NextRound(now));
}

std::optional<TcpReport> LossRecovery::Look(Time now) {
  const std::optional<TcpReport> tcp = TcpReport::Of(socket_);
  look_at_ = tcp ? now + kLookPeriod : kNever;
  if (!tcp) return tcp;
  const auto losses = static_cast<float>(std::max(tcp->lost - lost_, int64_t{0}) + tcp->gaps - gaps_);
  const auto packets = static_cast<float>(static_cast<uint32_t>(tcp->packets - packets_));
  std::tie(lost_, gaps_, packets_) = std::tuple(std::max(lost_, tcp->lost), tcp->gaps, tcp->packets);
  loss_ *= kLossMemory / (kLossMemory + packets);
  if (losses > 0 && tcp->least_round_trip < kShortTrip) {
    loss_ = std::min(loss_ + losses / (kLossMemory + packets), 1.F);
    lossy_until_ = now + kLossyFor;
    for (const Duration timeout : kLossyTimeouts) SetLeastTimeout(socket_, timeout);
  } else if (now >= lossy_until_) {
    lossy_until_ = kNever;
    loss_ = 0;
    SetLeastTimeout(socket_, kUsualTimeout);
  }
  return tcp;
}

void LossRecovery::Tend(Time now) {
  knock_.reset();
  const std::optional<TcpReport> tcp = Look(now);
  tending_ = tcp && tcp->unacknowledged;
  if (!tending_) return;
  timer_.Set(tcp->timed_out ? now + KnockPeriod(tcp->least_round_trip) : NextRound(now));
  if (!IsStuck(*tcp)) return;
  tcp->since_heard < tcp->since_sent ? GiveUp() : Knock();
}

void LossRecovery::Knock() {
  Endpoint peer;
  auto size = static_cast<socklen_t>(peer.capacity());
  if (!options_.knock || getpeername(socket_, peer.data(), &size) != 0) return;
  knock_.emplace(loop_, std::vector{peer}, *options_.knock, [this](const absl::StatusOr<Descriptor>& answer) {
    const std::optional<TcpReport> tcp = TcpReport::Of(socket_);
    if (answer.ok() && tcp && IsStuck(*tcp)) GiveUp();
  });
}

void LossRecovery::GiveUp() {
  // A reset goes at once. A goodbye would wait behind what is stuck, and the peer would keep its end.
  const linger reset{.l_onoff = 1, .l_linger = 0};
  setsockopt(socket_, SOL_SOCKET, SO_LINGER, &reset, sizeof reset);
  const auto give_up = options_.give_up;
  give_up();
}

}  // namespace tariff
