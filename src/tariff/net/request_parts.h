#pragma once

#include <string_view>

#include "tariff/frame/types.h"
#include "tariff/v1/ranking.pb.h"

namespace tariff {

// Whether a RankRequest's bytes hold so many tiny parts that parsing them would make other requests late. No
// report of real receipts does, and no estimate of a policy's names. It gives up early, and builds nothing.
bool HasTooManyParts(std::string_view request);
bool HasTooManyParts(const frame::Request& request);

// The memory to charge for a request that was parsed from `bytes`. Small parts take many times their size.
size_t Footprint(std::string_view bytes, const v1::RankRequest& request);

// Whether these first bytes of a RankRequest reach a payload or candidates, which no report has.
bool ReachesPayload(std::string_view beginning);

}  // namespace tariff
