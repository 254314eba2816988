#pragma once

#include <string_view>

namespace tariff {

// Whether a RankRequest's bytes hold so many tiny parts that parsing them would make other requests late. No
// report of real receipts does, and no estimate of a policy's names. It gives up early, and builds nothing.
bool HasTooManyParts(std::string_view request);

// Whether these first bytes of a RankRequest reach a payload or candidates, which no report has.
bool ReachesPayload(std::string_view beginning);

}  // namespace tariff
