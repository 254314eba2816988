// Whatever a caller sends, a service gets exactly one whole request, for its own address and depth.

#include <algorithm>
#include <array>
#include <cstdlib>
#include <nlohmann/json.hpp>
#include <vector>

#include "absl/strings/str_replace.h"
#include "tariff/net/http_api.h"
#include "tariff/service/service_request.h"

namespace tariff {
namespace {

void Require(bool holds) {
  if (!holds) std::abort();
}

// The payload that a gateway would make of the bytes, if they came in pieces of this size.
std::optional<std::string> Packed(std::string_view input, size_t piece) {
  HttpReader reader(HttpReader::Kind::kRequests);
  std::string payload;
  for (; !input.empty(); input.remove_prefix(std::min(piece, input.size()))) {
    const std::vector<char> copy(input.begin(), input.begin() + std::min(piece, input.size()));
    std::string_view bytes(copy.data(), copy.size());
    if (payload.empty()) {
      const absl::StatusOr<bool> whole = reader.ReadHead(bytes);
      if (!whole.ok()) return std::nullopt;
      if (!*whole) continue;
      PackRequestHead(reader.head(), payload);
      v1::RankRequest request;
      ReadTariffHeaders(reader.head(), request).IgnoreError();
    }
    const absl::StatusOr<bool> whole = reader.ReadBody(bytes, payload, 1 << 20);
    if (!whole.ok()) return std::nullopt;
    if (*whole) return payload;
  }
  return std::nullopt;
}

// Finds the first number that is beyond a double.
struct OverflowFinder : nlohmann::detail::json_sax_acceptor<nlohmann::json> {
  bool parse_error(size_t position, const std::string& token, const nlohmann::json::exception& error) {
    constexpr int kNumberOverflow = 406;
    Require(error.id == kNumberOverflow);
    start = position - token.size();
    size = token.size();
    return false;
  }

  size_t start = 0;
  size_t size = 0;
};

// The parser takes no half of a surrogate pair, and no number beyond a double, though both are JSON and pass
// the host. Any other fault is a failure.
nlohmann::json ParseLeniently(std::string json) {
  absl::StrReplaceAll({{"\\ud", "\\ue"}, {"\\uD", "\\ue"}}, &json);
  for (OverflowFinder found; !nlohmann::json::sax_parse(json, &found);)
    json.replace(found.start, found.size, " 0 ");
  return nlohmann::json::parse(json);
}

void CheckSent(const service::Service& service, const std::string& payload) {
  v1::RankRequest request;
  request.set_payload(payload);
  const auto made = service::ServiceRequest::Make(service, request);
  if (!made.ok()) return;
  const std::string sent = made->Write("400", FromMillis(1));
  std::string_view bytes = sent;
  HttpReader reader(HttpReader::Kind::kRequests);
  const absl::StatusOr<bool> has_head = reader.ReadHead(bytes);
  // The host's own headers may take it over a limit.
  if (absl::IsOutOfRange(has_head.status())) return;
  std::string body;
  Require(has_head.value_or(false) && reader.ReadBody(bytes, body, SIZE_MAX).value_or(false) &&
          bytes.empty());
  Require(reader.head().target.starts_with('/') &&
          sent.find("\r\nHost: service.test\r\n") == sent.find('\r'));
  if (service.place == service::Service::Place::kQuery) Require(reader.head().target.ends_with("d=400"));
  if (service.place == service::Service::Place::kHeader) Require(reader.head().Find("d") == "400");
  if (service.place != service::Service::Place::kField) return;
  Require(ParseLeniently(body)["a"]["b"] == 400);
}

}  // namespace
}  // namespace tariff

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using tariff::service::Service;
  constexpr const char* kUrl = "http://service.test";
  static const std::array services = {*Service::From({.url = kUrl, .depth_query = "d"}),
                                      *Service::From({.url = kUrl, .depth_header = "D"}),
                                      *Service::From({.url = kUrl, .depth_field = "a.b"})};
  const std::string input(data, data + size);
  for (const std::string& message : {input, "POST / HTTP/1.1\r\n" + input, "POST / HTTP/1.1\r\n\r\n" + input,
                                     "POST / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n" + input}) {
    for (const Service& service : services) {
      tariff::CheckSent(service, message);
      if (const auto payload = tariff::Packed(message, 1 + size % 61)) tariff::CheckSent(service, *payload);
    }
  }
  return 0;
}
