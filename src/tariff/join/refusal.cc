#include "tariff/join/refusal.h"

#include "absl/strings/cord.h"
#include "absl/strings/match.h"

namespace tariff::join {
namespace {

constexpr const char* kRefusalPayload = "tariff/refusal";
constexpr const char* kRevokedWords = " has been revoked or replaced; to join again, give it an empty folder";

}  // namespace

absl::Status Refusal(absl::string_view why) {
  absl::Status refusal = absl::PermissionDeniedError(why);
  refusal.SetPayload(kRefusalPayload, absl::Cord());
  return refusal;
}

absl::Status Revoked(const Machine& machine) { return Refusal(Describe(machine) + kRevokedWords); }

bool IsRevocation(const absl::Status& answer) {
  return absl::IsPermissionDenied(answer) && absl::EndsWith(answer.message(), kRevokedWords);
}

absl::Status DeniedOnlyIfRefused(const absl::Status& status) {
  if (!absl::IsPermissionDenied(status) || status.GetPayload(kRefusalPayload)) return status;
  return absl::InternalError(status.message());
}

}  // namespace tariff::join
