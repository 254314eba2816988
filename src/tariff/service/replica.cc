#include "tariff/service/replica.h"

#include <algorithm>
#include <utility>

#include "absl/strings/str_cat.h"
#include "tariff/net/log.h"
#include "tariff/net/names.h"

namespace tariff::service {
namespace {

constexpr Duration kProbePeriod = FromMillis(100);
constexpr Duration kLongestProbe = std::chrono::seconds(2);
// A success lasts this many times as long as the quickest probe took, which bounds what probes cost.
constexpr int kProbesOfTrust = 10;
constexpr Duration kLeastTrust = FromMillis(5);
// One that lasts this long took long, so it is renewed before any call has to wait for that.
constexpr Duration kRenewedTrust = FromMillis(200);
constexpr Duration kListenerLasts = FromMillis(1);
constexpr Duration kNameLasts = FromMillis(100);
constexpr Duration kLongestWaitForName = FromMillis(20);

}  // namespace

Replica::Replica(Loop& loop, const Service& service, LocalUsers trusted)
    : loop_(loop),
      service_(service),
      trusted_(std::move(trusted)),
      probes_(loop, service.address, std::bind_front(&Replica::OnProbed, this)),
      follower_(loop, service.address, std::bind_front(&Replica::OnFollowed, this)) {
  next_probe_.Set(Now());
}

void Replica::Confirm(Time now, Confirmed confirmed) {
  waiting_.push_back(std::move(confirmed));
  if (ready_ && named_ && now >= found_until_) LookUp(now);
  Advance(now);
}

void Replica::Advance(Time now) {
  if (waiting_.empty()) return;
  if (!ready_) return refusal_.Set(now);
  if (awaits_name_) return;
  CheckListener(now).ok() && now < ready_until_ ? Tell(now, absl::OkStatus()) : Probe(now);
}

void Replica::Tell(Time now, const absl::Status& ready) {
  for (const Confirmed& confirmed : std::exchange(waiting_, {})) confirmed(now, ready);
}

void Replica::OnFailedCall(Time now, const absl::Status& error) {
  if (absl::IsInvalidArgument(error)) return;
  ready_until_ = kLongAgo;
  // Another of the name's addresses may do better.
  if (absl::IsUnavailable(error) || absl::IsDeadlineExceeded(error)) endpoint_.reset();
  if (absl::IsUnavailable(error) && std::exchange(ready_, false)) Probe(now);
}

void Replica::LookUp(Time now) {
  found_until_ = kNever;
  awaits_name_ = !std::exchange(names_are_slow_, false);
  slow_name_.Set(now + kLongestWaitForName);
  ResolveLater(loop_, service_.address, alive_, std::bind_front(&Replica::OnFound, this));
}

void Replica::OnFound(const Endpoints& found) {
  const Time now = loop_.Tick();
  slow_name_.Cancel();
  awaits_name_ = false;
  found_until_ = now + kNameLasts;
  if (endpoint_ && HasMoved(found, *endpoint_)) {
    endpoint_.reset();
    ready_until_ = kLongAgo;
    // It is of the former address.
    probes_.Cancel();
    if (std::exchange(probed_at_, std::nullopt)) Probe(now);
  }
  Advance(now);
}

const absl::Status& Replica::CheckListener(Time now) {
  if (!local_ || now < listener_until_) return listener_.trusted;
  listener_until_ = now + kListenerLasts;
  // The user database may be slow, so it is asked only about a listener that is not yet trusted.
  if (!listener_.trusted.ok() || WhoListens(service_.address, {}).key != listener_.key) {
    listener_ = WhoListens(service_.address, trusted_);
    ready_until_ = kLongAgo;
  }
  return listener_.trusted;
}

void Replica::Probe(Time now) {
  if (probed_at_) return;
  probed_at_ = now;
  next_probe_.Cancel();
  probes_.Call(ProbeRequest(now + kLongestProbe));
}

ServiceConnection::Request Replica::ProbeRequest(Time until) const {
  const std::string& path = service_.health_path;
  const std::string get = absl::StrCat("GET ", path, " HTTP/1.1\r\nHost: ", service_.authority, "\r\n\r\n");
  return {.to = endpoint_, .bytes = path.empty() ? "" : get, .is_probe = true, .until = until};
}

void Replica::Follow(Time now, Time sent, Time until) {
  if (followed_at_ || HasTakenUp(sent) || probed_at_.value_or(kLongAgo) > sent) return;
  followed_at_ = now;
  follower_.Call(ProbeRequest(until));
}

void Replica::OnFollowed(Time /*now*/, const absl::StatusOr<ServiceConnection::Response>& response) {
  const Time sent = std::exchange(followed_at_, std::nullopt).value_or(kLongAgo);
  if (response.ok()) taken_up_before_ = std::max(taken_up_before_, sent);
}

void Replica::OnProbed(Time now, const absl::StatusOr<ServiceConnection::Response>& response) {
  const Duration took = now - std::exchange(probed_at_, std::nullopt).value_or(now);
  if (response.ok()) taken_up_before_ = std::max(taken_up_before_, now - took);
  listener_until_ = kLongAgo;
  absl::Status fit = response.ok() ? CheckListener(now) : response.status();
  denies_ = response.ok() && response->status / 100 != 2;
  if (fit.ok() && denies_)
    fit = absl::UnavailableError(absl::StrCat(service_.health_path, " answered ", response->status));
  if (fit.ok()) {
    ready_ = true;
    endpoint_ = response->from;
    quickest_probe_ = std::min(quickest_probe_, took);
    trust_ = std::max(kProbesOfTrust * quickest_probe_, kLeastTrust);
    ready_until_ = service_.health_path.empty() ? kNever : now + trust_;
    if (ready_until_ != kNever && trust_ >= kRenewedTrust)
      next_probe_.Set(ready_until_ - 2 * quickest_probe_);
    return Advance(now);
  }
  ready_until_ = kLongAgo;
  if (std::exchange(endpoint_, std::nullopt) && absl::IsUnavailable(response.status())) return Probe(now);
  ready_ = false;
  WarnRarely(absl::StrCat("waiting for the service at ", service_.address, ": ", fit.message()));
  next_probe_.Set(now + kProbePeriod);
  Advance(now);
}

}  // namespace tariff::service
