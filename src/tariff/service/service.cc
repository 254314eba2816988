#include "tariff/service/service.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "absl/strings/ascii.h"
#include "absl/strings/numbers.h"
#include "absl/strings/str_cat.h"
#include "absl/strings/str_split.h"
#include "absl/strings/strip.h"
#include "tariff/net/address.h"
#include "tariff/net/http_message.h"

namespace tariff::service {
namespace {

constexpr const char* kWordRule = " may hold only letters, digits, '-', '_' and '.'";

bool IsWord(const std::string& text) {
  return !text.empty() && std::ranges::all_of(text, [](char letter) {
    return absl::ascii_isalnum(letter) || letter == '-' || letter == '_' || letter == '.';
  });
}

absl::Status ReadUrl(const std::string& url, Service& service) {
  if (SocketPath(url)) {
    service.address = url;
    service.authority = "localhost";
    return absl::OkStatus();
  }
  absl::string_view rest = url;
  const bool http = absl::ConsumePrefix(&rest, "http://");
  absl::ConsumeSuffix(&rest, "/");
  service.address = service.authority = std::string(rest);
  if (rest.find(':') == rest.npos || service.address.ends_with(']')) service.address += ":80";
  const bool bare = std::ranges::all_of(rest, [](char letter) {
    return absl::ascii_isgraph(letter) && std::string_view("/?#@").find(letter) == std::string_view::npos;
  });
  if (http && bare && ParseAddress(service.address).ok()) return absl::OkStatus();
  return absl::InvalidArgumentError(
      "--service must be http://HOST:PORT or unix:PATH, with no path, since requests keep their own; not " +
      url);
}

absl::Status ReadPlace(const ServiceOptions& options, Service& service) {
  using enum Service::Place;
  for (const auto& [place, name] : {std::pair(kQuery, options.depth_query),
                                    {kHeader, options.depth_header},
                                    {kField, options.depth_field}}) {
    if (name.empty()) continue;
    if (!service.names.empty())
      return absl::InvalidArgumentError("give only one of --depth-query, --depth-header and --depth-field");
    service.place = place;
    service.names = {name};
    if (place == kField) service.names = absl::StrSplit(name, '.');
    if (!std::ranges::all_of(service.names, IsWord))
      return absl::InvalidArgumentError(absl::StrCat("the depth's name '", name, "'", kWordRule));
  }
  if (service.names.empty())
    return absl::InvalidArgumentError("--service needs --depth-query, --depth-header or --depth-field");
  if (service.place != kHeader) return absl::OkStatus();
  HttpReader reader(HttpReader::Kind::kRequests);
  if (reader.Unpack("GET / HTTP/1.1\r\n" + options.depth_header + ": 1\r\n\r\n").ok() &&
      !reader.head().fields.empty())
    return absl::OkStatus();
  return absl::InvalidArgumentError("--depth-header cannot be " + options.depth_header +
                                    ", which HTTP itself uses");
}

absl::Status ReadValues(const std::vector<std::string>& entries, Service& service) {
  for (const std::string& entry : entries) {
    const std::pair<std::string, std::string> sides = absl::StrSplit(entry, absl::MaxSplits('=', 1));
    int items = 0;
    if (!absl::SimpleAtoi(sides.first, &items) || items < 1 || !IsWord(sides.second)) {
      return absl::InvalidArgumentError(
          absl::StrCat("--depth-values takes ITEMS=VALUE, not '", entry, "'; a value", kWordRule));
    }
    const bool quoted = service.place == Service::Place::kField && !nlohmann::json::accept(sides.second);
    service.values[items] = quoted ? '"' + sides.second + '"' : sides.second;
  }
  return absl::OkStatus();
}

}  // namespace

absl::StatusOr<Service> Service::From(const ServiceOptions& options) {
  Service service;
  absl::Status read = ReadUrl(options.url, service);
  read.Update(ReadPlace(options, service));
  read.Update(ReadValues(options.depth_values, service));
  if (!read.ok()) return read;
  const std::string& path = service.health_path = options.health_path;
  if (!path.empty() && !(path.starts_with('/') && std::ranges::all_of(path, absl::ascii_isgraph)))
    return absl::InvalidArgumentError("--health-path must be a path, such as /health");
  return service;
}

std::optional<std::string> Service::ValueFor(int items) const {
  if (values.empty()) return absl::StrCat(items);
  const auto found = values.find(items);
  return found != values.end() ? std::optional(found->second) : std::nullopt;
}

}  // namespace tariff::service
