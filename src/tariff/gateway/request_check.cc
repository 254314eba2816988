#include "tariff/gateway/request_check.h"

#include <cmath>

#include "absl/strings/str_cat.h"
#include "tariff/economy/estimate.h"
#include "tariff/economy/utf8.h"
#include "tariff/frame/layout.h"
#include "tariff/gateway/gateway.h"

namespace tariff {
namespace {

template <class... Parts>
[[gnu::cold, gnu::noinline]] absl::Status Malformed(Parts... parts) {
  return absl::InvalidArgumentError(absl::StrCat(parts...));
}

}  // namespace

absl::Status CheckRequest(const frame::Request& request) {
  if (!(request.value >= 0 && request.value <= kMaxValue))
    return Malformed("value must be a number from 0 to ", kMaxValue, ", not ", request.value);
  if (request.surface.size() > kMaxSurfaceBytes)
    return Malformed("surface is longer than ", kMaxSurfaceBytes, " bytes");
  if (request.payload.size() > kMaxPayloadBytes)
    return Malformed("payload is ", request.payload.size(), " bytes, and the limit is ", kMaxPayloadBytes);
  if (request.features.size() > kMaxFeatures)
    return Malformed("there are ", request.features.size(), " features, and the limit is ", kMaxFeatures);
  for (size_t index = 0; index < request.features.size(); ++index) {
    if (!std::isfinite(request.features[index]))
      return Malformed("feature ", index, " is not a finite number");
  }
  if (request.candidates && request.candidates->size() > frame::kMaxBytes)
    return Malformed("the candidates are ", request.candidates->size(), " bytes, and the limit is ",
                     frame::kMaxBytes);
  if (!IsUtf8(request.surface)) return Malformed("surface is not UTF-8");
  if (request.traceparent.empty()) return absl::OkStatus();
  if (request.traceparent.size() > frame::kMaxNameBytes)
    return Malformed("traceparent is longer than ", frame::kMaxNameBytes, " bytes");
  return IsUtf8(request.traceparent) ? absl::OkStatus() : Malformed("traceparent is not UTF-8");
}

}  // namespace tariff
