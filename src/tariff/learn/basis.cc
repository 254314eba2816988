#include "tariff/learn/basis.h"

#include <cmath>
#include <map>
#include <numeric>
#include <set>

namespace tariff {
namespace {

constexpr size_t kRowsForKnots = 1000;
constexpr double kTail = 0.005;
constexpr size_t kMaxSurfaces = 16;
constexpr int kTermsAtOnce = 8;
constexpr float kByte = 127;

size_t Stride(size_t rows) { return std::max<size_t>(1, rows / kRowsForKnots); }

}  // namespace

Basis::Basis(const std::vector<const wire::Sample*>& rows, const wire::Function& start)
    : inputs_(start.inputs().begin(), start.inputs().end()), used_(inputs_.size()) {
  std::iota(used_.begin(), used_.end(), 0);
  int features = 0;
  std::set<std::string> surfaces;
  for (size_t row = 0; row < rows.size(); row += Stride(rows.size())) {
    features = std::max(features, rows[row]->features_size());
    if (surfaces.size() < kMaxSurfaces) surfaces.insert(rows[row]->surface());
  }
  wire::Function::Input input;
  for (int feature = 0; feature < features; ++feature) {
    input.set_feature(feature);
    AddInput(input, rows);
  }
  if (surfaces.size() == 2) surfaces.erase(surfaces.begin());
  for (const std::string& surface : surfaces) {
    input.set_surface(surface);
    AddInput(input, rows);
  }
  input.set_value(true);
  AddInput(input, rows);

  scaled_.resize(std::ssize(rows), std::ssize(inputs_));
  // In blocks, so that both the samples and the columns stay in the cache.
  constexpr int kBlock = 64;
  for (int first = 0; first < scaled_.rows(); first += kBlock) {
    for (int index = 0; index < scaled_.cols(); ++index) {
      for (int row = first; row < std::min<int>(first + kBlock, scaled_.rows()); ++row) {
        const float raw = RawInput(inputs_[index], *rows[row], rows[row]->value());
        scaled_(row, index) = static_cast<int8_t>(std::lrint(kByte * Scale(inputs_[index].knots(), raw)));
      }
    }
  }
  terms_.emplace_back();
  for (const wire::Function::Term& term : start.terms()) {
    if (!term.inputs().empty()) terms_.emplace_back(term.inputs().begin(), term.inputs().end());
  }
  for (const Term& term : terms_) columns_.push_back(Evaluate(term));
}

void Basis::AddInput(wire::Function::Input input, const std::vector<const wire::Sample*>& rows) {
  std::vector<float> raw;
  for (size_t row = 0; row < rows.size(); row += Stride(rows.size())) {
    raw.push_back(RawInput(input, *rows[row], rows[row]->value()));
  }
  std::ranges::sort(raw);
  for (int knot = 0; knot < kMaxKnots; ++knot) {
    const double share = std::clamp(knot / (kMaxKnots - 1.0), kTail, 1 - kTail);
    const float at = raw[static_cast<size_t>(share * static_cast<double>(raw.size()))];
    if (input.knots().empty() || at > *input.knots().rbegin()) input.add_knots(at);
  }
  if (input.knots_size() >= 2) inputs_.push_back(std::move(input));
}

Eigen::VectorXf Basis::Evaluate(const Term& term) const {
  Eigen::VectorXf column = Eigen::VectorXf::Ones(scaled_.rows());
  ForEachFactor(term, [&](int input, int degree) {
    column.array() *=
        scaled_.col(input).array().unaryExpr([degree](int8_t x) { return Legendre(degree, x / kByte); });
  });
  return column;
}

std::vector<Basis::Term> Basis::Candidates(bool with_value) const {
  std::set<Term> found;
  for (int input = 0; input < std::ssize(inputs_); ++input) {
    const bool room = used_.size() < kMaxInputs || std::ranges::count(used_, input) > 0;
    if (room && (with_value || !inputs_[input].has_value())) found.insert({{input}, {input, input}});
  }
  for (const Term& term : terms_) {
    if (term.size() == kMaxDegree) continue;
    for (const int input : used_) {
      Term raised = term;
      raised.insert(std::ranges::upper_bound(raised, input), input);
      found.insert(std::move(raised));
    }
  }
  for (const Term& term : terms_) found.erase(term);
  return {found.begin(), found.end()};
}

bool Basis::Grow(const Eigen::MatrixXf& residuals, bool with_value) {
  if (size() == kMaxTerms) return false;
  const std::vector<Term> candidates = Candidates(with_value);
  const Eigen::MatrixXf squares = residuals.array().square();
  // The best of so many chi-squared scores seldom gets this far by chance.
  const double chance =
      2 * (std::log(1.0 + std::ssize(candidates)) + static_cast<double>(residuals.cols()) + 1);
  std::multimap<double, const Term*, std::greater<>> scores;
  for (const Term& term : candidates) {
    Eigen::VectorXf column = Evaluate(term);
    column.array() -= column.mean();
    if (column.squaredNorm() < 1e-4F * static_cast<float>(column.size())) continue;
    const Eigen::VectorXf sums = residuals.transpose() * column;
    const Eigen::VectorXf variances = squares.transpose() * column.cwiseAbs2();
    const double score = (sums.array().square() / (variances.array() + 1e-30F)).sum();
    if (score > chance) scores.emplace(score, &term);
  }
  const int before = size();
  for (const auto& [score, term] : scores) {
    if (size() == std::min(kMaxTerms, before + kTermsAtOnce)) break;
    if (std::ranges::count(used_, term->front()) == 0) {
      if (used_.size() == kMaxInputs) continue;
      used_.push_back(term->front());
    }
    terms_.push_back(*term);
    columns_.push_back(Evaluate(*term));
  }
  return size() > before;
}

std::vector<std::vector<int>> Basis::Neighbourhoods(std::vector<int> rows, int size) const {
  std::vector<std::vector<int>> groups = {std::move(rows)};
  for (size_t next = 0; next < groups.size();) {
    std::vector<int>& group = groups[next];
    int widest = 0;
    double most = 0;
    double middle = 0;
    for (const int input : used_) {
      const Eigen::ArrayXd x = scaled_.col(input)(group).cast<double>();
      if (const double spread = (x - x.mean()).square().sum(); spread > most) {
        std::tie(widest, most, middle) = std::tuple(input, spread, x.mean());
      }
    }
    if (most == 0 || std::ssize(group) < size * 3 / 2) {
      ++next;
      continue;
    }
    const auto above =
        std::ranges::stable_partition(group, [&](int row) { return scaled_(row, widest) <= middle; });
    std::vector<int> split(above.begin(), above.end());
    group.resize(group.size() - split.size());
    groups.push_back(std::move(split));
  }
  return groups;
}

wire::Function Basis::Describe() const {
  wire::Function function;
  std::vector<int> order = used_;
  std::ranges::sort(order);
  for (const int input : order) *function.add_inputs() = inputs_[input];
  for (const Term& term : terms_) {
    wire::Function::Term& described = *function.add_terms();
    for (const int input : term) described.add_inputs(std::ranges::find(order, input) - order.begin());
  }
  return function;
}

}  // namespace tariff
