#pragma once

#include <string>
#include <utility>

#include "absl/container/inlined_vector.h"
#include "tariff/host/ranker.h"
#include "tariff/service/service_request.h"

namespace tariff::service {

// One request to a service. A depth is one stage, and a call for the whole of it. Its answer is the service's
// response, packed in the payload.
class ServiceRanking final : public Ranking {
 public:
  ServiceRanking(ServiceRequest request, DepthSet excluded)
      : request_(std::move(request)), excluded_(excluded) {}

  void Open(const Depth& /*depth*/, int /*stage*/) override {}
  // Fails: ServiceLanes use `request` and Take instead.
  absl::Status Score(int stage, int begin, int end) override;
  Ranked Conclude(const Depth& depth) override;
  DepthSet Excluded() const noexcept override { return excluded_; }
  bool Listwise(int /*scorer*/) const noexcept override { return true; }

  const ServiceRequest& request() const { return request_; }
  // Takes the response to a call for so many items, and returns how many the service has ranked. An error is
  // as for Score.
  absl::StatusOr<int> Take(int items, int status, std::string packed);
  // The service has called the request bad, and that is its answer. A deeper call would be wasted.
  bool rejected() const { return rejected_; }

 private:
  const ServiceRequest request_;
  const DepthSet excluded_;
  // By items.
  absl::InlinedVector<std::pair<int, std::string>, 2> responses_;
  bool rejected_ = false;
  // The last response was no redirect and no error.
  bool served_ = false;
};

// Stands for an HTTP service, as every scorer of the host's product.
class ServiceRanker final : public Ranker {
 public:
  // `service` outlives the ranker and its rankings.
  explicit ServiceRanker(const Service& service) : service_(service) {}

  std::vector<std::string> Scorers() const override;
  absl::StatusOr<std::unique_ptr<Ranking>> Begin(const v1::RankRequest& request,
                                                 const Catalog& catalog) override;

 private:
  const Service& service_;
};

}  // namespace tariff::service
