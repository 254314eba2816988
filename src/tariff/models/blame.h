#pragma once

#include "tariff/host/ranker.h"
#include "tariff/models/turns.h"
#include "tariff/models/warm_up.h"

namespace tariff::models {

// Finds out whose fault it is that the slice's `rows` have failed in a run of their own. Unless they
// DidNotRun, no status code says that: runtimes and servers give the same one for a bad value, for a model
// that is loading, and for another caller's value in their batch.
//
// Returns OK if the rows have now been scored. Returns InvalidArgument, with a text for their caller, if they
// go on failing while made-up items pass, and the server has not failed at random of late. Any other error is
// the model's. The failed run `took` so long, and its turn has ended.
absl::Status RetryOrBlame(const Checked& model, const Rows& rows, const absl::Status& failure, Duration took,
                          ServerTurns& turns, Slice& slice);

}  // namespace tariff::models
