#include "tariff/gateway/admission.h"

#include <algorithm>

namespace tariff {
namespace {

// Waits, as shares of the deadline. See the header.
constexpr double kRankWait = 0.3;
constexpr double kKeptWait = 0.05;
// Shedding seldom cures a delay that is not for lack of processor time, so this much of that is no queue.
constexpr double kOtherDelay = 1. / 3;
// With more kept back, every window binds, since the callers would flood one that let go.
constexpr double kFewKept = 0.02;
// A window for less would leave busy processes too little to batch, so a shorter deadline does not hold the
// others to it.
constexpr Duration kLeastDeadline = FromMillis(50);

}  // namespace

void Admission::Follow(const RegionMoves& moves) { moves.Carry(regions_); }

Duration Admission::Queueing(const Delay& delay) const {
  return std::max(delay.core_wait, delay.whole - FromSeconds(kOtherDelay * Seconds(deadline())));
}

Duration Admission::Scaled(Duration waited, const Request& request) const {
  return FromSeconds(Seconds(deadline()) * std::min(Seconds(waited) / Seconds(request.deadline), 1.0));
}

void Admission::OnArrival(Time now, const Request& request) {
  const Duration own = std::max(request.deadline, kLeastDeadline);
  if (now >= second_ends_) {
    shortest_before_ = now < second_ends_ + kWindow ? shortest_ : own;
    shortest_ = own;
    second_ends_ = now + kWindow;
  }
  shortest_ = std::min(shortest_, own);
  if (!Binds(now)) {
    has_refused_ = false;
    kept_ = shed_ = offered_ = arrived_ = admitted_ = 0;
    counted_at_ = now;
  }
  input_.OnReply(now, Scaled(Queueing(request.waited), request), {}, deadline());
  all_bind_until_ = std::max(all_bind_until_, input_.binds_until());
}

void Admission::OnReply(Time now, int region, const Request* request, const Delay& delay) {
  Region& to = regions_.at(region);
  const Duration queued = request != nullptr ? Scaled(Queueing(request->waited), *request) : Duration{};
  to.window.OnReply(now, queued, std::min(Queueing(delay), deadline()), deadline());
  any_binds_until_ = std::max(any_binds_until_, to.window.binds_until());
  const Duration core_wait = request != nullptr ? Scaled(request->waited.core_wait, *request) : Duration{};
  to.pressure.Add(now, core_wait + delay.core_wait, deadline());
  if (to.pressure.Short(now) || Level(now, region) > 0) pressed_until_ = now + kWindow;
}

float Admission::Room(Time now, int region, const Request& request) {
  if (!Binds(now, region)) return 1;
  SendWindow& window = regions_.at(region).window;
  const double wait = Seconds(Queueing(request.waited)) / Seconds(request.timeout) +
                      Seconds(window.Wait()) / Seconds(deadline());
  const double least = window.limit() + kKeptWait * kept_;
  if (wait <= least + kRankWait * request.rank) return static_cast<float>(std::max(1 - wait / least, 0.0));
  window.OnRefusal();
  return -1;
}

void Admission::OnJudged(Time now, bool admitted, float sent) {
  has_refused_ = has_refused_ || !admitted;
  offered_ += 1 / sent;
  arrived_ += 1;
  admitted_ += admitted ? 1 : 0;
  if (now < counted_at_ + deadline()) return;
  counted_at_ = now;
  kept_ = 1 - arrived_ / offered_;
  shed_ = 1 - admitted_ / offered_;
  offered_ = arrived_ = admitted_ = 0;
  if (kept_ > kFewKept) all_bind_until_ = std::max(all_bind_until_, now + 2 * deadline());
}

float Admission::Shortage(Time now, int region) const {
  return Level(now, region) + static_cast<float>(Binds(now, region) ? shed_ : 0);
}

void Admission::Collect(MetricSink& sink, Time now, int region, std::string_view name) const {
  const Region& to = regions_.at(region);
  sink.Gauge(
      "tariff_gateway_pressure",
      "Up to 1, the share of requests without depth for lack of processor time. Beyond, the share shed.",
      Shortage(now, region), {{"to", name}});
  sink.Gauge("tariff_gateway_core_wait_seconds", "How long a request and its answer wait for processors.",
             Seconds(to.pressure.core_wait()), {{"to", name}});
  sink.Gauge("tariff_gateway_window_requests", "Requests that were sent there, and have no answer yet.",
             static_cast<double>(to.window.unanswered()), {{"to", name}});
  sink.Gauge("tariff_gateway_window_wait_seconds", "How long those imply that the next would queue.",
             Seconds(to.window.Wait()), {{"to", name}});
  sink.Gauge("tariff_gateway_window_limit_seconds", "The wait at which the least valuable are refused.",
             (to.window.limit() + kKeptWait * kept_) * Seconds(deadline()), {{"to", name}});
  sink.Gauge("tariff_gateway_window_binds", "1 while that wait decides which requests are sent there.",
             Binds(now, region) ? 1 : 0, {{"to", name}});
}

}  // namespace tariff
