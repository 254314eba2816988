#include "tariff/service/service_lanes.h"

#include <functional>

#include "absl/strings/str_cat.h"
#include "tariff/net/log.h"
#include "tariff/service/service_ranker.h"

namespace tariff::service {
namespace {

constexpr Duration kProbePeriod = FromMillis(100);
constexpr Duration kLongestProbe = std::chrono::seconds(2);

}  // namespace

class ServiceLanes::Lane {
 public:
  Lane(ServiceLanes& owner, Loop& loop, int number)
      : owner_(owner),
        number_(number),
        connection_(loop, owner.service_.address, std::bind_front(&Lane::End, this)),
        skip_(loop,
              [this](Time now) { End(now, absl::InvalidArgumentError("the service has rejected it")); }) {}

  void Run(Time now, Call call) {
    call_ = std::move(call);
    started_ = now;
    if (ranking().rejected()) return skip_.Set(now);
    const Batch& batch = call_.batches.front();
    const ServiceRequest& request = ranking().request();
    connection_.Call(
        {.bytes = request.Write(owner_.service_.ValueFor(batch.end).value_or(""), batch.due - now),
         .is_head = request.is_head(),
         .until = now + call_.limit + owner_.longest_call_});
  }

 private:
  ServiceRanking& ranking() const { return static_cast<ServiceRanking&>(*call_.batches.front().ranking); }

  void End(Time now, absl::StatusOr<ServiceConnection::Response> response) {
    CallOutcome outcome(call_);
    outcome.started = started_;
    outcome.ended = now;
    outcome.took = now - started_;
    // Its time would make the host think that no call can ever fit.
    if (outcome.took > call_.limit + owner_.patience_ && now > call_.batches.front().due && response.ok())
      response = absl::DeadlineExceededError("the service stalled");
    const absl::StatusOr<int> ranked =
        response.ok()
            ? ranking().Take(call_.batches.front().end, response->status, std::move(response->packed))
            : response.status();
    ranked.ok() ? outcome.returned.push_back(*ranked) : outcome.Fail(ranked.status());
    outcome.lost = absl::IsAborted(ranked.status()) || absl::IsDeadlineExceeded(ranked.status());
    if (absl::IsUnavailable(ranked.status()) && std::exchange(owner_.connected_, false)) owner_.Probe(now);
    const Call ended = std::exchange(call_, {});
    owner_.Finished(number_, outcome);
  }

  ServiceLanes& owner_;
  const int number_;
  ServiceConnection connection_;
  Timer skip_;
  Call call_;
  Time started_;
};

ServiceLanes::ServiceLanes(Loop& loop, int count, const Service& service, Duration patience,
                           Duration longest_call)
    : RealLanes(count),
      service_(service),
      patience_(patience),
      longest_call_(longest_call),
      probes_(loop, service.address, std::bind_front(&ServiceLanes::OnProbed, this)),
      next_probe_(loop, [this](Time now) { Probe(now); }) {
  for (int lane = 0; lane < count; ++lane) lanes_.push_back(std::make_unique<Lane>(*this, loop, lane));
  next_probe_.Set(Now());
}

ServiceLanes::~ServiceLanes() = default;

void ServiceLanes::Run(Time now, int lane, Call call) { lanes_[lane]->Run(now, std::move(call)); }

void ServiceLanes::Probe(Time now) {
  const std::string& path = service_.health_path;
  const std::string get =
      absl::StrCat("GET ", path, " HTTP/1.1\r\nHost: ", service_.authority, "\r\nConnection: close\r\n\r\n");
  probes_.Call({.bytes = path.empty() ? "" : get, .until = now + kLongestProbe});
}

void ServiceLanes::OnProbed(Time now, const absl::StatusOr<ServiceConnection::Response>& response) {
  connected_ = response.ok() && response->status / 100 == 2;
  if (connected_) return;
  const std::string why = response.ok() ? absl::StrCat(service_.health_path, " answered ", response->status)
                                        : std::string(response.status().message());
  WarnRarely(absl::StrCat("waiting for the service at ", service_.address, ": ", why));
  next_probe_.Set(now + kProbePeriod);
}

}  // namespace tariff::service
