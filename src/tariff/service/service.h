#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "absl/status/statusor.h"

namespace tariff::service {

// An HTTP service, as the operator gives it.
struct ServiceOptions {
  // http://HOST:PORT or unix:PATH.
  std::string url;
  // Just one of these names where the depth goes. A field's parents come before it, with dots between.
  std::string depth_query{};
  std::string depth_header{};
  std::string depth_field{};
  // Each is ITEMS=VALUE. Without any, the service is sent the number of items.
  std::vector<std::string> depth_values{};
  // The path of a GET that succeeds once the service is ready. Without it, to take a connection will do.
  std::string health_path{};
};

// The same, checked. None of its texts needs an escape where it is used.
struct Service {
  enum class Place { kQuery, kHeader, kField };

  static absl::StatusOr<Service> From(const ServiceOptions& options);

  // What stands in a request for a stage of so many items. Nothing if the operator's list lacks it.
  std::optional<std::string> ValueFor(int items) const;

  // For a Connector, and for the Host header.
  std::string address;
  std::string authority;
  Place place = Place::kQuery;
  // One name, unless it is a field inside others.
  std::vector<std::string> names;
  std::map<int, std::string> values;
  std::string health_path;
};

}  // namespace tariff::service
