#pragma once

#include <string>

#include "tariff/economy/random.h"
#include "tariff/wire/policy.pb.h"

namespace tariff::lab {

// Makes one of the edits that operators make, wise or not, and says which. It never lifts the fleet's budget
// above that of `first`. The result may be invalid.
std::string EditAnything(Random& random, const wire::Policy& first, wire::Policy& policy);

}  // namespace tariff::lab
