#include "tariff/service/service_lanes.h"

#include <algorithm>
#include <functional>

#include "tariff/service/service_ranker.h"

namespace tariff::service {
namespace {

// Some services close at once and work on. So one that is only slow is given this long after the deadline.
constexpr Duration kCancelAfter = std::chrono::seconds(2);
constexpr Duration kQuickestRestart = FromMillis(5);
// A probe that follows a call may take this much longer than the quickest did.
constexpr Duration kFollowerSlack = FromMillis(10);

}  // namespace

class ServiceLanes::Lane {
 public:
  Lane(ServiceLanes& owner, Loop& loop, int number)
      : owner_(owner),
        number_(number),
        connection_(loop, owner.service_.address, std::bind_front(&Lane::OnResponse, this)),
        skip_(loop,
              [this](Time now) { End(now, absl::InvalidArgumentError("the service has rejected it")); }),
        follow_(loop, [this](Time now) { Follow(now); }),
        judge_(loop, [this](Time /*now*/) { taken_up_at_once_ = owner_.replica_.HasTakenUp(sent_at_); }) {}

  void Run(Time now, Call call) {
    call_ = std::move(call);
    started_ = now;
    took_ = {};
    taken_up_at_once_ = false;
    if (ranking().rejected()) return skip_.Set(now);
    owner_.replica_.Confirm(now, std::bind_front(&Lane::Send, this));
  }

 private:
  ServiceRanking& ranking() const { return static_cast<ServiceRanking&>(*call_.batches.front().ranking); }

  void Send(Time now, const absl::Status& ready) {
    sent_at_ = now;
    if (!ready.ok()) return End(now, ready);
    const Batch& batch = call_.batches.front();
    const ServiceRequest& request = ranking().request();
    if (!owner_.service_.health_path.empty()) follow_.Set(now + owner_.replica_.trust());
    connection_.Call(
        {.to = owner_.replica_.endpoint(),
         .bytes = request.Write(owner_.service_.ValueFor(batch.end).value_or(""), batch.due - now),
         .is_head = request.is_head(),
         .cancel_at = std::max(batch.due, now + call_.limit) + kCancelAfter,
         .until = now + call_.limit + owner_.longest_call_});
  }

  // A service that drains fails its health path as one that loads does, but it took the call up at once.
  void Follow(Time now) {
    owner_.replica_.Follow(now, sent_at_, now + call_.limit + owner_.longest_call_);
    judge_.Set(now + owner_.replica_.trust() / 5 + kFollowerSlack);
  }

  void OnResponse(Time now, absl::StatusOr<ServiceConnection::Response> response) {
    follow_.Cancel();
    judge_.Cancel();
    if (!response.ok()) owner_.replica_.OnFailedCall(now, response.status());
    took_ = now - sent_at_;
    // It may have waited in a master's backlog for a new worker, which answers while it loads.
    const bool delayed = !taken_up_at_once_ && took_ > call_.limit * 2 / 3 + kQuickestRestart;
    if (!response.ok() || !delayed || owner_.service_.health_path.empty())
      return End(now, std::move(response));
    held_ = *std::move(response);
    owner_.replica_.Confirm(now, [this](Time at, const absl::Status& ready) {
      ServiceConnection::Response held = std::exchange(held_, {});
      if (ready.ok() || !owner_.replica_.denies()) return End(at, std::move(held));
      End(at, absl::AbortedError("the service may have restarted under the call, and is not ready"));
    });
  }

  void End(Time now, absl::StatusOr<ServiceConnection::Response> response) {
    CallOutcome outcome(call_);
    outcome.started = started_;
    outcome.ended = now;
    outcome.took = took_;
    // Its time would make the host think that no call can ever fit.
    if (outcome.took > call_.limit + owner_.patience_ && now > call_.batches.front().due && response.ok())
      response = absl::DeadlineExceededError("the service stalled");
    const absl::StatusOr<int> ranked =
        response.ok()
            ? ranking().Take(call_.batches.front().end, response->status, std::move(response->packed))
            : response.status();
    ranked.ok() ? outcome.returned.push_back(*ranked) : outcome.Fail(ranked.status());
    outcome.lost = absl::IsAborted(ranked.status()) || absl::IsDeadlineExceeded(ranked.status());
    outcome.unsent = absl::IsUnavailable(ranked.status());
    const Call ended = std::exchange(call_, {});
    owner_.Finished(number_, outcome);
  }

  ServiceLanes& owner_;
  const int number_;
  ServiceConnection connection_;
  Timer skip_;
  Timer follow_;
  Timer judge_;
  Call call_;
  Time started_;
  // These leave out any wait for the replica's checks, which take no allowance.
  Time sent_at_;
  Duration took_{};
  bool taken_up_at_once_ = false;
  ServiceConnection::Response held_;
};

ServiceLanes::ServiceLanes(Loop& loop, int count, const Service& service, const LocalUsers& trusted,
                           Duration patience, Duration longest_call)
    : RealLanes(count),
      service_(service),
      patience_(patience),
      longest_call_(longest_call),
      replica_(loop, service, trusted) {
  for (int lane = 0; lane < count; ++lane) lanes_.push_back(std::make_unique<Lane>(*this, loop, lane));
}

ServiceLanes::~ServiceLanes() = default;

void ServiceLanes::Run(Time now, int lane, Call call) { lanes_[lane]->Run(now, std::move(call)); }

}  // namespace tariff::service
