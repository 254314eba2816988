#include "tariff/mesh/host_credential.h"

#include <algorithm>

#include "absl/strings/ascii.h"
#include "absl/strings/numbers.h"
#include "absl/strings/str_cat.h"
#include "absl/strings/str_split.h"
#include "tariff/policy/snapshot.h"
#include "tariff/policy/validate.h"

namespace tariff {
namespace {

constexpr const char* kAnyNumber = "any";
constexpr uint32_t kLongestRange = 100'000;

}  // namespace

absl::StatusOr<std::vector<std::string>> CredentialNames(const std::string& range) {
  const absl::Status malformed =
      absl::InvalidArgumentError(absl::StrCat("\"", range,
                                              "\": hosts are REGION/CLASS/ and then a NAME that starts with "
                                              "a letter, a NUMBER, `any`, or FIRST-LAST for up to ",
                                              kLongestRange));
  const std::vector<std::string> parts = absl::StrSplit(range, '/');
  if (parts.size() != 3 || !IsName(parts[0]) || !IsName(parts[1])) return malformed;
  if (IsName(parts[2]) && absl::ascii_isalpha(parts[2][0])) return std::vector{range};
  const std::vector<std::string> ends = absl::StrSplit(parts[2], absl::MaxSplits('-', 1));
  uint32_t first = 0;
  uint32_t last = 0;
  if (!absl::SimpleAtoi(ends.front(), &first) || !absl::SimpleAtoi(ends.back(), &last) || last < first ||
      last - first >= kLongestRange) {
    return malformed;
  }
  std::vector<std::string> names;
  for (uint64_t number = first; number <= last; ++number)
    names.push_back(HostName(parts[0], parts[1], number));
  return names;
}

bool IsShared(const Credential& host) { return std::ranges::count(host.name, '/') != 2; }

bool Covers(const Credential& host, const wire::Hello& hello) {
  if (IsShared(host)) return true;
  const std::string pool = hello.region() + "/" + hello.hardware() + "/";
  const bool whole_pool = host.name == pool + kAnyNumber;
  if (hello.unnumbered()) {
    // A number may belong to a drained cell, so its key may not pass it off as a name.
    return hello.name().starts_with(pool) &&
           (whole_pool || (host.name == hello.name() && absl::ascii_isalpha(host.name[pool.size()])));
  }
  return hello.name() == HostName(hello.region(), hello.hardware(), hello.number()) &&
         (whole_pool || host.name == hello.name());
}

}  // namespace tariff
