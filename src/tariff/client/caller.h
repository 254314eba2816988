#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "tariff/mesh/role.h"

namespace tariff {

struct CallerConfig {
  // HOST:PORT of gateways, a list for each region. The nearest region that answers gets the requests.
  std::vector<std::vector<std::string>> gateways;
  uint64_t seed = 0;
  // Whether it asks those gateways for others of their regions.
  bool discover = true;
};

// The client library's decisions. Each link is one RankStream call. It holds each baseline as a fallback,
// and moves requests that have none to another gateway when theirs goes silent.
class Caller : public Role {
 public:
  using Done = std::function<void(Time now, v1::RankResponse&& response)>;

  // Calls `done` once, with an answer, refusal or error, perhaps from inside this call. That is before
  // `deadline`, and within the request's `time_left_us` and LongestWait(). Returns a name for Cancel.
  virtual uint64_t Rank(Time now, const v1::RankRequest& request, Time deadline, Done done) = 0;
  // The same, but a large payload is taken, and not copied.
  virtual uint64_t Rank(Time now, v1::RankRequest&& request, Time deadline, Done done) = 0;
  // Stops a request that is still open, whose `done` is then dropped.
  virtual void Cancel(uint64_t request) = 0;
  // Has the baseline of an open request charged while it is held. If that gives nothing, it is the answer.
  using Charger = std::function<std::optional<Charge>(const frame::Answer&)>;
  virtual void ChargeWith(uint64_t request, Charger charger) = 0;
  // These two are for the request that is to be ranked next. Its deadline runs at the gateway, so a distant
  // caller has its round trip there as well.
  virtual Duration LongestWait(const v1::RankRequest& request) const = 0;
  // That of its product, on its side of any staged change.
  virtual std::optional<Duration> DeadlineOf(const v1::RankRequest& request) const = 0;
  // Once a gateway has stated it.
  virtual std::optional<Duration> PolicyDeadline() const = 0;
};

std::unique_ptr<Caller> MakeCaller(CallerConfig config, Network& network);

}  // namespace tariff
