#pragma once

#include <string>

#include "tariff/v1/ranking.pb.h"

namespace tariff {

// What a gateway takes from a plain caller.
inline constexpr size_t kMaxRequestBytes = 1 << 20;
// The most that the library's own fields add to a request, as a protocol buffer.
inline constexpr size_t kEnvelopeBytes = 64;

// What counts against kMaxRequestBytes. The time left does not, since the library states its own.
size_t RequestBytes(const v1::RankRequest& request);

// Replaces the outcomes of a report by their serialized form, among the unknown fields. Thousands of outcomes
// take milliseconds to size, copy or free, and one string takes microseconds. `has_report` stays true.
void SerializeReport(v1::RankRequest& request);
// Gives `message` the report, in whichever form it has.
void CopyReport(const v1::RankRequest& request, v1::RankRequest& message);

}  // namespace tariff
