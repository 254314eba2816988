#pragma once

#include <array>

#include "tariff/gateway/pressure.h"
#include "tariff/gateway/region_moves.h"
#include "tariff/gateway/send_window.h"
#include "tariff/mesh/role.h"
#include "tariff/policy/routing.h"

namespace tariff {

// Which requests a gateway takes, and which of them get depth, while Tariff's own processes are short of
// processor time. Its work for a request does not depend on the load, and it allocates nothing.
//
// Depth goes first, by each region's Pressure. If a queue still stands, that region's SendWindow binds. A
// request then goes there only if
//
//   own wait / own timeout + window's wait / deadline  <=  limit + kRankWait * rank + kKeptWait * kept
//
// So one goes in as another comes out, the most valuable first, and all that go in have time to be served.
// `rank` is that of its value among those that arrive. `kept` is the share that callers keep back: of two
// gateways that feed one queue, the one that sheds more thus gets more of it. `deadline` is the shortest of
// the recent requests', since patient work must not build a queue that urgent work cannot pass.
class Admission {
 public:
  // How long a message lay unread, and the part of that which was for lack of processor time.
  struct Delay {
    Duration whole{};
    Duration core_wait{};
  };
  struct Request {
    // In the gateway's own socket.
    Delay waited;
    // Its product's deadline, and the time that its caller gave it.
    Duration deadline{};
    Duration timeout{};
    float rank = 1;
  };

  void Follow(const RegionMoves& moves);

  // For each request, before anything else is asked about it.
  void OnArrival(Time now, const Request& request);
  void OnSend(Time now, int region) { regions_.at(region).window.OnSend(now); }
  void OnEnd(Time now, int region, bool missed) { regions_.at(region).window.OnEnd(now, missed); }
  // For each first reply, with its delay since the request was sent. `request` is null if that has ended.
  void OnReply(Time now, int region, const Request* request, const Delay& delay);

  // Whether a request's rank may matter.
  bool Pressed(Time now) const { return now < pressed_until_ || Binds(now); }
  // Whether a request may be refused on its way to some region, and to that one.
  bool Binds(Time now) const { return now < std::max(any_binds_until_, all_bind_until_); }
  bool Binds(Time now, int region) const {
    return now < std::max(regions_.at(region).window.binds_until(), all_bind_until_);
  }
  // Negative if the request would wait too long on its way there. Otherwise from 0 to 1: how far the wait is
  // below what the least valuable may have.
  float Room(Time now, int region, const Request& request);
  // For each request while it binds. `sent` is the share of such requests that its caller is asked to send.
  void OnJudged(Time now, bool admitted, float sent);

  // The share of requests that get no depth there.
  float Level(Time now, int region) const {
    if (Binds(now, region)) return 1;
    const Region& to = regions_[region];
    return to.pressure.Calm() ? 0 : to.pressure.Level(now, to.window.Wait());
  }
  // Whether it has refused a request since it began to bind.
  bool Sheds(Time now) const { return has_refused_ && Binds(now); }
  // The level, plus the share of all requests that are refused or kept back if its window binds.
  float Shortage(Time now, int region) const;
  Duration deadline() const { return std::min(shortest_, shortest_before_); }

  void Collect(MetricSink& sink, Time now, int region, std::string_view name) const;

 private:
  struct Region {
    SendWindow window;
    Pressure pressure;
  };

  Duration Queueing(const Delay& delay) const;
  // Scales the request's own wait from its deadline to the shortest.
  Duration Scaled(Duration waited, const Request& request) const;

  std::array<Region, kMaxRegions> regions_;
  // It has no requests, and binds if the gateway's own sockets hold a standing queue.
  SendWindow input_;
  // The shortest deadline of this second, and of the one before.
  Duration shortest_ = kWindow;
  Duration shortest_before_ = kWindow;
  Time second_ends_ = kLongAgo;
  Time pressed_until_ = kLongAgo;
  Time any_binds_until_ = kLongAgo;
  // All do while `input_` does, or callers keep requests back.
  Time all_bind_until_ = kLongAgo;
  bool has_refused_ = false;

  // Of what callers have to send: the shares that they keep back, and that are not admitted in all.
  double kept_ = 0;
  double shed_ = 0;
  // Since those were last worked out.
  Time counted_at_ = kLongAgo;
  double offered_ = 0;
  double arrived_ = 0;
  double admitted_ = 0;
};

}  // namespace tariff
