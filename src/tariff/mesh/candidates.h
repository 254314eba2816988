// A request's candidates on their way to a host. No node before the host parses them: they stay bytes.
#pragma once

#include <span>
#include <string_view>

#include "absl/status/status.h"
#include "tariff/wire/link.pb.h"

namespace tariff {

// A host checks this many in about a millisecond.
inline constexpr int kMaxCandidates = 50'000;

// Parses a caller's request, but for its candidates. Those become its only unknown fields, so that it can be
// serialized with them, or viewed as a frame. Other unknown fields are dropped, since they can nest too deep
// for the next hop, which gets the request inside another message.
bool ParseAroundCandidates(std::string_view bytes, v1::RankRequest& request);

// At the host: parses them, and leaves them sound. Ids are then unique, each `Values` has one list, and each
// feature has the same number of values for every id. An error is the caller's.
absl::Status ParseCandidates(std::string_view bytes, v1::Candidates& candidates);

// How many values there are, in whichever list.
int CountOf(const v1::Values& values);

// The sound candidates at these positions, with all the context.
v1::Candidates Select(const v1::Candidates& candidates, std::span<const int> positions);

}  // namespace tariff
