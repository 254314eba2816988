#pragma once

#include "tariff/policy/file/policy_file.h"
#include "tariff/policy/snapshot.h"
#include "tariff/policy/succession.h"

namespace tariff {

// Tests name its lines by number.
inline constexpr const char* kSamplePolicy = R"(format = 1
deadline_ms = 120
[scorers]
small = { item_cost_us = 10 }
big = { item_cost_us = 200 }
[depths]
base = { stages = [{ small = 100 }] }
wide = { stages = [{ small = 400 }] }
deep = { stages = [{ small = 400 }, { big = 50 }] }
[classes.old]
[classes.new]
lanes = 2
speed = { big = 3 }
[regions.west]
rtt_ms = { east = 60 }
[regions.east]
budget = 0.5
[cells.west-0]
region = "west"
matchers = ["a:1", "a:2"]
hosts = { old = 4, new = 2 }
[cells.west-1]
region = "west"
matchers = ["b:1", "b:2"]
hosts = { old = { first = 4, count = 2 } }
[cells.east-0]
region = "east"
matchers = ["c:1", "c:2"]
hosts = { old = 10 }
)";

inline constexpr const char* kSampleProduct = R"(format = 1
product = "ads"
deadline_ms = 40
[scorers]
tiny = { item_cost_us = 5 }
big = { item_cost_us = 90, speed = { new = 7 } }
[depths]
quick = { stages = [{ tiny = 50 }] }
full = { stages = [{ tiny = 50 }, { big = 20 }] }
)";

inline wire::Policy::Product SampleProduct() {
  return std::get<wire::Policy::Product>(ParsePolicyPart(kSampleProduct, "sample").value());
}
inline wire::Policy SamplePolicy() { return ParsePolicy(kSamplePolicy, "sample").value(); }
inline SnapshotPtr SampleSnapshot() { return Snapshot::Make(FirstState(SamplePolicy())).value(); }

}  // namespace tariff
