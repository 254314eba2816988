#include "tariff/learn/retention.h"

#include <cmath>
#include <map>
#include <set>

#include "tariff/learn/terms.h"

namespace tariff {
namespace {

constexpr double kFarFewer = 0.5;
// The rest is room for what the samples newly show.
constexpr size_t kMostKeptTerms = kMaxTerms * 3 / 4;
constexpr size_t kMostKeptInputs = kMaxInputs * 3 / 4;

// A function that does not say has its samples counted evenly.
double Known(const wire::Function& function, int output) {
  if (function.terms().empty()) return 0;
  return function.samples().empty()
             ? static_cast<double>(function.fitted_on()) / function.terms(0).weights_size()
             : function.samples(output);
}

}  // namespace

Retention::Retention(const wire::Function& before, std::vector<double> counts, double enough)
    : counts_(std::move(counts)) {
  for (int output = 0; output < std::ssize(counts_); ++output) {
    const double needed = std::min(enough, kFarFewer * known_.emplace_back(Known(before, output)));
    shares_.push_back(counts_[output] < needed ? counts_[output] / needed : 1);
  }
  if (std::ranges::min(shares_) == 1) return;
  // What never had samples was inferred from the others, which have lost theirs.
  for (size_t output = 0; output < counts_.size(); ++output) {
    if (counts_[output] == 0) shares_[output] = 0;
  }
  PickTerms(before);
}

// The terms are nearly uncorrelated and of one size, so those with the least weights matter least.
void Retention::PickTerms(const wire::Function& before) {
  std::multimap<double, const wire::Function::Term*, std::greater<>> by_size;
  for (const wire::Function::Term& term : before.terms()) {
    double size = term.inputs().empty() ? INFINITY : 0;
    for (int output = 0; output < term.weights_size(); ++output)
      size += std::pow((1 - shares_[output]) * term.weights(output), 2) +
              1e-6 * std::pow(term.weights(output), 2);
    if (size > 0) by_size.emplace(size, &term);
  }
  std::set<uint32_t> inputs;
  for (const auto& [size, term] : by_size) {
    std::set<uint32_t> with = inputs;
    with.insert(term->inputs().begin(), term->inputs().end());
    if (kept_.terms_size() == kMostKeptTerms || with.size() > kMostKeptInputs) continue;
    inputs = std::move(with);
    *kept_.add_terms() = *term;
  }
  for (const uint32_t input : inputs) *kept_.add_inputs() = before.inputs(static_cast<int>(input));
  for (wire::Function::Term& term : *kept_.mutable_terms()) {
    for (uint32_t& input : *term.mutable_inputs()) input = std::distance(inputs.begin(), inputs.find(input));
  }
}

void Retention::Blend(std::optional<int> origin, wire::Function& fit) const {
  for (size_t output = 0; output < counts_.size(); ++output)
    fit.add_samples(static_cast<float>(std::lerp(known_[output], counts_[output], shares_[output])));
  if (!keeps_any()) return;
  const auto commonest = static_cast<int>(std::ranges::max_element(counts_) - counts_.begin());
  for (wire::Function::Term& term : *fit.mutable_terms()) {
    const auto old = std::ranges::find_if(kept_.terms(), [&](const wire::Function::Term& kept) {
      return std::ranges::equal(kept.inputs(), term.inputs());
    });
    const auto was = [&](int output) { return old == kept_.terms().end() ? 0.0 : old->weights(output); };
    const double unfounded = origin ? (1 - shares_[*origin]) * (term.weights(commonest) - was(commonest)) : 0;
    for (int output = 0; output < term.weights_size(); ++output) {
      if (output == origin) continue;
      term.set_weights(output, static_cast<float>(std::lerp(was(output), term.weights(output) - unfounded,
                                                            shares_[output])));
    }
  }
}

bool KnowsLessOfSome(const wire::Function& fit, const wire::Function& before) {
  for (int output = 0; output < fit.samples_size(); ++output) {
    if (fit.samples(output) < kFarFewer * Known(before, output)) return true;
  }
  return false;
}

}  // namespace tariff
