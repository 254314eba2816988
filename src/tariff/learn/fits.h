#pragma once

#include <optional>
#include <vector>

#include "tariff/learn/model.h"
#include "tariff/learn/sample.h"

namespace tariff {

// In both fits the samples all have a supplied estimate, or all have none. The result says how it did against
// `incumbent`, which follows the catalog, on the held-out ones, and is absent if there are too few. It keeps
// what `incumbent` knows of any depth or scorer that the samples lack. Both may take a second.

struct GainFit {
  std::optional<wire::Function> function;
  // The places in the samples at which what some scorer adds changed abruptly. Only the samples since the
  // last say what it adds now, but all show how gains vary with the features.
  std::vector<size_t> changes;
  // The samples that say what depths gain now: beside another depth, and since the level last turned, since
  // that may be a change of the gain of the depth that most requests get. All of them before there is a fit.
  std::vector<const wire::Sample*> telling;
  // The deviation of the outcomes from the function. It is finite.
  float noise = 0;
  // There is no function, though there are outcomes enough, since nearly all are alike.
  bool lacks_events = false;
};

// Fits what each depth gains. `changes` are those found before, and at most one more is found. `usual_gain`
// is the size of the gains that matter. With `awaits_events`, no number of equal outcomes is enough.
GainFit FitGains(const Catalog& catalog, const wire::Model& incumbent, float usual_gain, Samples samples,
                 std::vector<size_t> changes, bool awaits_events);

// Fits how each scorer's cost varies from request to request. Its mean is for each host to measure.
std::optional<wire::Function> FitCosts(const Catalog& catalog, const wire::Model& incumbent, Samples samples);

}  // namespace tariff
