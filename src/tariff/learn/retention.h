#pragma once

#include <optional>
#include <vector>

#include "tariff/wire/learning.pb.h"

namespace tariff {

// What a new fit keeps of the function in force. A restart empties the samples, and a pin or the price may
// leave a depth or a scorer out of them. So an output that has far fewer samples than it was learned from
// moves towards the fit only in proportion to them, and not at all without any.
class Retention {
 public:
  // `counts` are the samples by output, and `enough` of them always speak for themselves. `before` has the
  // same outputs, or no terms.
  Retention(const wire::Function& before, std::vector<double> counts, double enough);

  // From 0 to 1: how far the output follows the fit.
  double Share(int output) const { return shares_[output]; }
  bool keeps_any() const { return kept_.terms_size() > 0; }
  // The inputs and terms that the fit must start with, so that it can hold what is kept.
  const wire::Function& kept() const { return kept_; }
  // `origin` is the output that all others are measured from, if there is one. As far as it lacks samples,
  // the fit shows only how the others differ.
  void Blend(std::optional<int> origin, wire::Function& fit) const;

 private:
  void PickTerms(const wire::Function& before);

  std::vector<double> counts_;
  std::vector<double> known_;
  std::vector<double> shares_;
  wire::Function kept_;
};

// Whether some output of `fit` rests on far fewer samples than that of `before`.
bool KnowsLessOfSome(const wire::Function& fit, const wire::Function& before);

}  // namespace tariff
