#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "absl/status/statusor.h"
#include "tariff/economy/units.h"
#include "tariff/service/service.h"
#include "tariff/v1/ranking.pb.h"

namespace tariff::service {

// A caller's request, ready to be sent to the service at any depth. Whatever the caller put in the depth's
// place is taken out.
class ServiceRequest {
 public:
  // The payload is a packed HTTP request, from anyone. An error is the caller's. `service` outlives the
  // result.
  static absl::StatusOr<ServiceRequest> Make(const Service& service, const v1::RankRequest& request);

  // The bytes to send. `value` is from Service::ValueFor.
  std::string Write(std::string_view value, Duration time_left) const;
  bool is_head() const { return start_.starts_with("HEAD "); }

 private:
  explicit ServiceRequest(const Service& service) : service_(&service) {}

  const Service* service_;
  // The method and the target, up to any value.
  std::string start_;
  std::string fields_;
  // The value goes between each two.
  std::vector<std::string> body_;
};

}  // namespace tariff::service
