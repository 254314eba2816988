#pragma once

#include <ctime>
#include <optional>
#include <string>
#include <string_view>

#include "absl/container/flat_hash_map.h"
#include "absl/status/statusor.h"
#include "tariff/net/http_message.h"
#include "tariff/v1/ranking.pb.h"

// What HTTP requests mean to a gateway, and how its responses read in HTTP: docs/http-service.md.
namespace tariff {

inline constexpr size_t kMaxJsonBytes = 1 << 20;

enum class HttpRoute {
  // A RankRequest in JSON.
  kRank,
  kHealth,
  // A service's own request, which goes to a host packed in the payload.
  kService,
};

// A gateway or host is no forward proxy, so the target must be a path.
absl::Status CheckTarget(std::string_view method, std::string_view target);
// NotFound for an unknown path or method under /tariff/.
absl::StatusOr<HttpRoute> RouteOf(const HttpHead& head);

// Appends the head of a service's request to a payload, without Tariff's own headers.
void PackRequestHead(const HttpHead& head, std::string& payload);

// Both add to `request`, and say whether they stated its value.
absl::StatusOr<bool> ReadTariffHeaders(const HttpHead& head, v1::RankRequest& request);
absl::StatusOr<bool> ReadJsonRequest(std::string_view json, v1::RankRequest& request);
// Sets the product and the time left, as a quick search of the text suggests them.
void SkimJsonRequest(std::string_view json, v1::RankRequest& request);

std::string JsonOf(const v1::RankResponse& response);
// The headers that tell of an answer or a refusal.
void AppendTariffHeaders(const v1::RankResponse& response, std::string& out);
bool IsTariffHeader(std::string_view name);

// The Date header, which is written anew only once a second.
class DateField {
 public:
  void Append(std::string& out);

 private:
  time_t second_ = 0;
  std::string field_;
};

// What a request that states no value counts as: the mean of those that were lately stated for its product,
// or 1 while there are none.
class MeanValues {
 public:
  // Only for requests that the gateway has accepted, so that callers cannot make up products.
  void Add(const std::string& product, double value);
  double Of(const std::string& product) const;

 private:
  struct Mean {
    double value = 0;
    double count = 0;
  };

  absl::flat_hash_map<std::string, Mean> means_;
};

}  // namespace tariff
