#pragma once

#include "tariff/frame/extra_field.h"
#include "tariff/wire/learning.pb.h"

namespace tariff {

// Names what kept a sample's request from some depths, or 0 if nothing did. Such requests may differ from the
// others in their outcomes too, so depths are compared only within a stratum.
using Stratum = frame::ExtraField<wire::Sample, 1100>;

}  // namespace tariff
