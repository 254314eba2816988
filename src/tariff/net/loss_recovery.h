#pragma once

#include <cstdint>
#include <functional>
#include <optional>

#include "tariff/net/connector.h"
#include "tariff/net/loop.h"
#include "tariff/net/tcp_report.h"

namespace tariff {

// Keeps one TCP connection from waiting out timeouts that are longer than a request lasts.
//
// 1. While a short link loses packets, it sends them again as soon as the kernel can. That costs packets on a
//    sound link, so it ends with the losses. It needs Linux 6.15.
// 2. During a cut TCP backs off, and cannot be told that the cut has healed. So the end that dialled
//    knocks at the other's port, and gives the connection up once that answers. So does either end that hears
//    from the other. A peer that is only paused or busy still acknowledges, and keeps its connection.
class LossRecovery {
 public:
  struct Options {
    // How to knock, for the end that dialled.
    std::optional<Connector::Options> knock{};
    // Called when a new connection would be sooner. It may drop this object. Null if none would be made.
    std::function<void()> give_up{};
  };

  // The simulator follows these too. A timeout is noticed within a round.
  static constexpr Duration kRound = FromMillis(100);
  // On a longer link, the round trip is most of a timeout.
  static constexpr Duration kShortTrip = FromMillis(10);
  static constexpr Duration KnockPeriod(Duration round_trip) { return kLookPeriod + round_trip; }
  // Its last try has had time to be answered, and the next is further off than a new link, which takes four
  // round trips and a handshake.
  static constexpr bool IsStuck(const TcpReport& tcp) {
    return tcp.timed_out && tcp.since_sent > 2 * tcp.least_round_trip + kShortTrip &&
           tcp.timeout - tcp.since_sent > 4 * tcp.least_round_trip + 2 * kLookPeriod;
  }

  // `socket` is connected, and outlives this.
  LossRecovery(Loop& loop, int socket, Options options);

  // Never calls back.
  void OnSent();
  // The share of the latest packets that were lost. It is 0 on a long link, and once the losses have ended.
  float loss() const { return loss_; }

 private:
  static constexpr Duration kLookPeriod = FromMillis(50);

  std::optional<TcpReport> Look(Time now);
  // Runs only while something may be unacknowledged.
  void Tend(Time now);
  void Knock();
  void GiveUp();

  Loop& loop_;
  const int socket_;
  const Options options_;
  Time look_at_ = kLongAgo;
  int64_t lost_ = 0;
  int64_t gaps_ = 0;
  int64_t packets_ = 0;
  float loss_ = 0;
  Time lossy_until_ = kNever;
  std::optional<Connector> knock_;
  bool tending_ = false;
  Timer timer_{loop_, [this](Time now) { Tend(now); }};
};

}  // namespace tariff
