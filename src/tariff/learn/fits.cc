#include "tariff/learn/fits.h"

#include <cmath>
#include <map>

#include "tariff/economy/estimate.h"
#include "tariff/learn/exploration.h"
#include "tariff/learn/mean_gains.h"
#include "tariff/learn/regression.h"
#include "tariff/learn/retention.h"
#include "tariff/learn/spans.h"

namespace tariff {
namespace {

using Eigen::MatrixXd;
using Eigen::MatrixXf;
using Eigen::VectorXf;
using Use = Regression::Use;

constexpr size_t kLeastRows = 100;
// Outcomes that are nearly all alike may be rare events, whose rate and noise they do not show yet. So a fit
// waits for this many events, or this many outcomes.
constexpr double kLeastEvents = 10;
constexpr size_t kRowsWithoutEvents = 10'000;
// Two depths whose items of one scorer differ by e to this power are about half alike.
constexpr double kItemsScale = 1.5;
constexpr double kMostOverOutcomes = 4;
// Standard errors by which the latest samples must differ from those before, to count as a change.
constexpr double kChange = 5;
constexpr int kLeastAfterChange = 30;
// Rows that have less of the variance of a scorer's steps do not vary in them.
constexpr double kRounding = 1e-7;
// Of its usual freedom, what a ratio has when a depth that it applies to has no samples.
constexpr double kLeastFreedom = 0.02;
// Each takes a column of the regression.
constexpr size_t kMostStrata = 16;

// How alike two depths' gains are expected to be: by an effect of each scorer, smooth in its number of items,
// and by their interaction. Rows of the result are gains over the baseline.
std::vector<MatrixXd> DepthPatterns(const Catalog& catalog) {
  const int count = catalog.depth_count();
  MatrixXd items = MatrixXd::Zero(count, catalog.scorer_count());
  for (int depth = 0; depth < count; ++depth) {
    for (const Stage& stage : catalog.depths()[depth].stages) items(depth, stage.scorer) += stage.items;
  }
  const auto alike = [](double a, double b) {
    if (a == 0 || b == 0) return a == b ? 1 : 0.5;
    return 0.5 + 0.5 * std::exp(-std::pow(std::log(a / b) / kItemsScale, 2) / 2);
  };
  std::vector<MatrixXd> covariances;
  MatrixXd interaction = MatrixXd::Ones(count, count);
  for (const auto& column : items.colwise()) {
    covariances.emplace_back(
        column.replicate(1, count).binaryExpr(column.transpose().replicate(count, 1), alike));
    interaction.array() *= covariances.back().array();
  }
  covariances.push_back(interaction);
  MatrixXd over_baseline = MatrixXd::Identity(count, count);
  over_baseline.col(kBaseline).array() -= 1;
  for (MatrixXd& covariance : covariances)
    covariance = over_baseline * covariance * over_baseline.transpose();
  return Patterns(covariances);
}

// About how many of the outcomes make up their variance: a third under normal noise, and else the clicks.
double Events(const VectorXf& outcomes) {
  const Eigen::ArrayXd squares = (outcomes.cast<double>().array() - outcomes.cast<double>().mean()).square();
  return outcomes.minCoeff() < outcomes.maxCoeff() ? squares.sum() * squares.sum() / squares.square().sum()
                                                   : 0;
}

// Numbers the samples' strata from 0, commonest first. The rarest of very many share the last number.
std::vector<int> NumberStrata(const std::vector<const wire::Sample*>& samples) {
  std::map<uint64_t, int> counts;
  for (const wire::Sample* sample : samples) ++counts[sample->stratum()];
  std::vector<std::pair<uint64_t, int>> commonest(counts.begin(), counts.end());
  std::ranges::stable_sort(commonest, std::greater(), &std::pair<uint64_t, int>::second);
  commonest.resize(std::min(commonest.size(), kMostStrata - 1));
  std::vector<int> numbers;
  numbers.reserve(samples.size());
  for (const wire::Sample* sample : samples) {
    const auto found = std::ranges::find(commonest, sample->stratum(), &std::pair<uint64_t, int>::first);
    numbers.push_back(static_cast<int>(found - commonest.begin()));
  }
  return numbers;
}

// Sums for the slope of errors against a scorer's steps.
struct Slope {
  double xx = 0;
  double xy = 0;
};

// The samples as rows. Where the baseline's quality is known too, the target is the difference and needs no
// level.
class GainRows {
 public:
  GainRows(const Catalog& catalog, const wire::Model& incumbent, float usual_gain, Samples samples,
           bool awaits_events);

  size_t size() const { return places_.size(); }
  bool enough() const { return enough_; }
  Fitted FitWith(const std::vector<size_t>& changes);
  // The place of the likeliest change after the last one, if it is beyond chance.
  std::optional<size_t> FindChange(const std::vector<size_t>& changes, const VectorXf& residuals) const;
  std::vector<const wire::Sample*> Telling() const;
  // Nothing if the rows cannot tell a gain from the level, or it is out of bounds.
  std::optional<wire::Function> Finish(const Fitted& fitted) const;

 private:
  void SetRetention(float usual_gain);
  void SetPrior();
  void SetPatterns();
  void SetNuisance();
  // Over the first 0, 1, 2... of the rows from `from` towards `to`, each span's less their means.
  std::vector<Slope> Slopes(int scorer, const VectorXf& errors, int from, int to) const;
  wire::Function Describe(const Fitted& fitted) const;
  // In the terms of the targets. Before the last change no model applies, so those rows have the fit's.
  VectorXf Predict(const wire::Model& model, const Fitted& fitted) const;
  int RowAt(size_t place) const {
    return static_cast<int>(std::ranges::lower_bound(places_, place) - places_.begin());
  }
  bool Paired(int row) const { return problem_.cells[row] >= catalog_.depth_count(); }

  const Catalog& catalog_;
  const wire::Model& incumbent_;
  bool supplied_;
  // Whether the steps are in the outcomes' unit, as a guess is not.
  bool trusted_;
  std::vector<float> blind_gains_;
  std::vector<size_t> places_;
  bool enough_ = false;
  std::vector<int> strata_;  // by row
  // The rows whose span has another depth in their stratum, or that are paired.
  std::vector<int> comparing_;
  int first_at_level_ = 0;
  MatrixXf steps_;  // by row and scorer
  std::vector<int> span_ends_;
  std::optional<Retention> retention_;
  // By scorer.
  VectorXf prior_ratios_;
  Eigen::VectorXd ratio_deviations_;
  int first_since_change_ = 0;
  Regression problem_;
};

float Outcome(const wire::Sample& sample) { return sample.quality() - sample.baseline_quality(); }

GainRows::GainRows(const Catalog& catalog, const wire::Model& incumbent, float usual_gain, Samples samples,
                   bool awaits_events)
    : catalog_(catalog),
      incumbent_(incumbent),
      supplied_(!samples.front()->supplied_steps().empty()),
      trusted_(supplied_ || catalog.states_quality()),
      blind_gains_(GuessGains(catalog)) {
  if (trusted_) std::ranges::transform(catalog.depths(), blind_gains_.begin(), &Depth::blind_gain);
  std::array<std::vector<float>, 2> outcomes;
  for (const SamplePtr& sample : samples)
    outcomes[sample->has_baseline_quality()].push_back(Outcome(*sample));
  const float usual = LargestStatedGain(catalog);
  const std::array fences{Fence(std::move(outcomes[0]), usual), Fence(std::move(outcomes[1]), usual)};
  const EstimateFence estimates(samples, std::max(fences[0].Reach(), fences[1].Reach()));
  std::vector<float> targets;
  for (size_t place = 0; place < samples.size(); ++place) {
    const wire::Sample& sample = *samples[place];
    const bool paired = sample.has_baseline_quality();
    const std::optional<float> outcome = fences[paired].Admit(Outcome(sample));
    if (!outcome || !estimates.Admits(sample) || (paired && sample.depth() == kBaseline)) continue;
    places_.push_back(place);
    targets.push_back(*outcome);
    problem_.rows.push_back(&sample);
    problem_.cells.push_back(static_cast<int>(sample.depth()) + (paired ? catalog.depth_count() : 0));
  }
  problem_.targets = VectorXf::Map(targets.data(), std::ssize(targets));
  const bool waited = size() >= kRowsWithoutEvents && !awaits_events;
  enough_ = size() >= kLeastRows && (waited || Events(problem_.targets) >= kLeastEvents);
  if (!enough_) return;

  steps_.resize(std::ssize(targets), catalog.scorer_count());
  for (int row = 0; row < steps_.rows(); ++row) {
    const wire::Sample& sample = *problem_.rows[row];
    ByScorer steps{};
    if (!supplied_) steps = StepsTo(catalog, blind_gains_, static_cast<int>(sample.depth()));
    std::ranges::copy(sample.supplied_steps(), steps.begin());
    steps_.row(row) = VectorXf::Map(steps.data(), steps_.cols());
  }
  strata_ = NumberStrata(problem_.rows);
  span_ends_ = CutSpans(problem_.cells, 2 * catalog.depth_count(), targets);
  first_at_level_ = LastTurnOfLevel(problem_.cells, 2 * catalog.depth_count(), targets);
  SetRetention(usual_gain);
  SetPrior();
  SetPatterns();
}

// A stratum with one depth in a span shows its level, and no gain.
void GainRows::SetRetention(float usual_gain) {
  std::vector<double> counts(catalog_.depth_count());
  for (int first = 0; const int end : span_ends_) {
    std::array<std::optional<int>, kMostStrata> first_cells;
    std::array<bool, kMostStrata> compares{};
    for (int row = first; row < end; ++row) {
      std::optional<int>& cell = first_cells[strata_[row]];
      if (!cell) cell = problem_.cells[row];
      compares[strata_[row]] |= cell != problem_.cells[row];
    }
    for (; first < end; ++first) {
      if (!compares[strata_[first]] && !Paired(first)) continue;
      comparing_.push_back(first);
      ++counts[problem_.rows[first]->depth()];
      if (Paired(first)) ++counts[kBaseline];
    }
  }
  const wire::Function& before = HeadOf(incumbent_, supplied_).gain();
  retention_.emplace(before, std::move(counts),
                     EnoughOutcomes(std::sqrt(std::max(0.F, before.error())), usual_gain));
  problem_.start = retention_->kept();
}

// The ratios start at 1, unless the steps are a guess, or vary too much more than the outcomes to be in their
// unit.
void GainRows::SetPrior() {
  const VectorXf steps = steps_.rowwise().sum();
  const auto spread = [](const VectorXf& column) {
    return (column.array() - column.mean()).matrix().stableNorm() + 1e-30;
  };
  const double ratio =
      trusted_ ? std::min(1.0, kMostOverOutcomes * spread(problem_.targets) / spread(steps)) : 0;
  prior_ratios_.setConstant(steps_.cols(), static_cast<float>(ratio));
  ratio_deviations_.setConstant(
      steps_.cols(), std::max(ratio, steps.isZero(0) ? 0 : spread(problem_.targets) / steps.stableNorm()));
  // A depth's kept terms add to its estimate times the old ratios, so those move only if the rows insist.
  const auto& before = HeadOf(incumbent_, supplied_).gain().ratios();
  for (int scorer = 0; scorer < before.size(); ++scorer) {
    double share = retention_->Share(kBaseline);
    for (int depth = 0; depth < catalog_.depth_count(); ++depth) {
      if (Has(catalog_.Using(scorer), depth)) share = std::min(share, retention_->Share(depth));
    }
    prior_ratios_[scorer] = static_cast<float>(std::lerp(before[scorer], ratio, share));
    ratio_deviations_[scorer] *= std::max(share, kLeastFreedom);
  }
  problem_.targets -= steps_ * prior_ratios_;
}

void GainRows::SetPatterns() {
  const int depths = catalog_.depth_count();
  for (const MatrixXd& group : DepthPatterns(catalog_)) problem_.shared.emplace_back(group.replicate(2, 1));
  problem_.own = MatrixXd::Identity(depths, depths).rightCols(depths - 1).replicate(2, 1);
  problem_.level = MatrixXd::Zero(2 * depths, 1);
  problem_.level.topRows(depths).setOnes();
}

void GainRows::SetNuisance() {
  const auto rows = static_cast<int>(size());
  MatrixXf& nuisance = problem_.nuisance;
  const auto spans = std::ssize(span_ends_);
  // The spans' levels, the supplied baseline, and how far each other stratum's level is from the first's.
  nuisance.setZero(rows, spans + 1 + std::ranges::max(strata_));
  VectorXf unpaired(rows);
  std::vector<float> baselines(rows);
  std::ranges::transform(problem_.rows, baselines.begin(), &wire::Sample::supplied_baseline);
  const Fence fence(baselines);
  for (int row = 0; row < rows; ++row) {
    unpaired[row] = Paired(row) ? 0 : 1;
    nuisance(row, std::ranges::upper_bound(span_ends_, row) - span_ends_.begin()) = unpaired[row];
    nuisance(row, spans) = fence.DrawIn(baselines[row]);
    if (strata_[row] > 0) nuisance(row, spans + strata_[row]) = unpaired[row];
  }
  if (unpaired.sum() == 0) {
    nuisance.resize(rows, 0);
    problem_.level.resize(Eigen::NoChange, 0);
    return;
  }
  const auto centre = [&](auto&& column) { column -= unpaired * (column.dot(unpaired) / unpaired.sum()); };
  centre(problem_.targets);
  auto baseline = nuisance.col(spans);
  baseline.array() *= unpaired.array();
  centre(baseline);
  baseline /= std::max(baseline.cwiseAbs().maxCoeff(), 1e-30F);
}

// Each period has a ratio for each scorer, and all share one scale. It has levels of its own too, or one
// depth's outcomes on both sides of a change would be compared, and a step in the level would be a gain.
Fitted GainRows::FitWith(const std::vector<size_t>& changes) {
  for (const size_t change : changes) {
    const auto end = std::ranges::lower_bound(span_ends_, RowAt(change));
    if (*end != RowAt(change)) span_ends_.insert(end, RowAt(change));
  }
  SetNuisance();
  const auto rows = steps_.rows();
  const auto scorers = steps_.cols();
  problem_.extras.setZero(rows, 1 + scorers * (std::ssize(changes) + 1));
  problem_.extras.col(0) = steps_.rowwise().sum();
  int first = 0;
  for (int period = 0; period <= std::ssize(changes); ++period) {
    const int end = period < std::ssize(changes) ? RowAt(changes[period]) : static_cast<int>(rows);
    problem_.extras.block(first, 1 + period * scorers, end - first, scorers) =
        steps_.middleRows(first, end - first);
    if (period < std::ssize(changes)) first = end;
  }
  first_since_change_ = first;
  problem_.extra_deviations.resize(problem_.extras.cols());
  problem_.extra_deviations << ratio_deviations_.minCoeff(),
      ratio_deviations_.replicate(std::ssize(changes) + 1, 1);
  problem_.uses.clear();
  for (int row = 0; row < rows; ++row) {
    const Use held_out = row >= first ? Use::kTest : Use::kNeither;
    problem_.uses.push_back(IsHeldOut(*problem_.rows[row]) ? held_out : Use::kFit);
  }
  return Fit(problem_);
}

std::vector<const wire::Sample*> GainRows::Telling() const {
  std::vector<const wire::Sample*> samples;
  for (const int row : comparing_) {
    if (row >= first_at_level_) samples.push_back(problem_.rows[row]);
  }
  return samples;
}

std::vector<Slope> GainRows::Slopes(int scorer, const VectorXf& errors, int from, int to) const {
  std::vector<Slope> slopes(1);
  double count = 0;
  double mean_x = 0;
  double mean_y = 0;
  for (int edge = from; edge != to; edge += from < to ? 1 : -1) {
    if (std::ranges::binary_search(span_ends_, edge)) count = mean_x = mean_y = 0;
    const int row = from < to ? edge : edge - 1;
    double x = steps_(row, scorer);
    double y = errors[row];
    double weight = 1;
    if (!Paired(row)) {
      x -= mean_x;
      y -= mean_y;
      weight = count / (count + 1);
      mean_x += x / ++count;
      mean_y += y / count;
    }
    slopes.push_back({slopes.back().xx + weight * x * x, slopes.back().xy + weight * x * y});
  }
  return slopes;
}

// Each side of a change must show its slope by its own rows, or a change of the level would pass for one.
std::optional<size_t> GainRows::FindChange(const std::vector<size_t>& changes,
                                           const VectorXf& residuals) const {
  const int first = changes.empty() ? 0 : RowAt(changes.back());
  const int rows = static_cast<int>(size()) - first;
  if (rows <= 2 * kLeastAfterChange) return std::nullopt;
  const double noise = residuals.tail(rows).cast<double>().squaredNorm() / rows;
  const auto most = static_cast<float>(4 * std::sqrt(noise));
  const VectorXf errors = residuals.cwiseMax(-most).cwiseMin(most);
  double best = kChange * kChange;
  std::optional<size_t> change;
  for (int scorer = 0; scorer < steps_.cols(); ++scorer) {
    const std::vector<Slope> heads = Slopes(scorer, errors, first, first + rows);
    const std::vector<Slope> tails = Slopes(scorer, errors, first + rows, first);
    for (int row = rows - kLeastAfterChange; row >= kLeastAfterChange; --row) {
      const Slope& before = heads[row];
      const Slope& after = tails[rows - row];
      const double share = after.xx / heads.back().xx;
      if (!(share >= kRounding) || before.xx < 0.001 * heads.back().xx) continue;
      const double score =
          std::pow(after.xy / after.xx - before.xy / before.xx, 2) / (noise * (1 / after.xx + 1 / before.xx));
      if (score > best) std::tie(best, change) = std::pair(score, places_[first + row]);
    }
  }
  return change;
}

wire::Function GainRows::Describe(const Fitted& fitted) const {
  wire::Function function = fitted.function;
  MatrixXd weights = fitted.weights;
  const Eigen::VectorXd ratios =
      (fitted.extras.tail(steps_.cols()) + prior_ratios_.cast<double>()).array() + fitted.extras[0];
  if (supplied_) function.mutable_ratios()->Add(ratios.begin(), ratios.end());
  for (int depth = 0; depth < catalog_.depth_count(); ++depth) {
    const ByScorer steps = StepsTo(catalog_, blind_gains_, depth);
    if (!supplied_)
      weights(0, depth) += ratios.dot(VectorXf::Map(steps.data(), ratios.size()).cast<double>());
    for (int term = 0; term < weights.rows(); ++term)
      function.mutable_terms(term)->add_weights(
          depth == kBaseline ? 0 : static_cast<float>(weights(term, depth)));
  }
  retention_->Blend(kBaseline, function);
  return function;
}

VectorXf GainRows::Predict(const wire::Model& model, const Fitted& fitted) const {
  const LearnedModel learned(model, catalog_);
  VectorXf predicted = fitted.predicted;
  for (int row = first_since_change_; row < predicted.size(); ++row)
    predicted[row] = learned.Gain(catalog_, *problem_.rows[row]) - steps_.row(row).dot(prior_ratios_);
  return predicted;
}

std::optional<wire::Function> GainRows::Finish(const Fitted& fitted) const {
  if (!supplied_ && comparing_.empty()) return std::nullopt;
  wire::Model next = incumbent_;
  wire::Function& function = *MutableHeadOf(next, supplied_).mutable_gain() = Describe(fitted);
  if (!CheckModel(next).ok()) return std::nullopt;
  Test(problem_, fitted, Predict(next, fitted), Predict(incumbent_, fitted), function);
  return std::move(function);
}

}  // namespace

GainFit FitGains(const Catalog& catalog, const wire::Model& incumbent, float usual_gain, Samples samples,
                 std::vector<size_t> changes, bool awaits_events) {
  GainFit fit{.changes = std::move(changes)};
  for (const SamplePtr& sample : samples) fit.telling.push_back(sample.get());
  if (samples.size() < kLeastRows || catalog.depth_count() == 1) return fit;
  GainRows rows(catalog, incumbent, usual_gain, samples, awaits_events);
  fit.lacks_events = !rows.enough() && rows.size() >= kLeastRows;
  if (!rows.enough()) return fit;
  Fitted fitted = rows.FitWith(fit.changes);
  if (const std::optional<size_t> change = rows.FindChange(fit.changes, fitted.residuals)) {
    fit.changes.push_back(*change);
    fitted = {};
    fitted = rows.FitWith(fit.changes);
  }
  const double noise = std::sqrt(fitted.residuals.cast<double>().array().square().mean());
  if (!(noise <= 10 * kMaxQuality)) return fit;
  fit.function = rows.Finish(fitted);
  fit.telling = rows.Telling();
  fit.noise = static_cast<float>(noise);
  return fit;
}

std::optional<wire::Function> FitCosts(const Catalog& catalog, const wire::Model& incumbent,
                                       Samples samples) {
  const int scorers = catalog.scorer_count();
  Regression problem;
  std::vector<float> targets;
  std::vector<double> counts(scorers);
  for (const SamplePtr& sample : samples) {
    for (int scorer = 0; scorer < sample->cost_ratios_size(); ++scorer) {
      if (sample->cost_ratios(scorer) == 0) continue;
      problem.rows.push_back(sample.get());
      problem.cells.push_back(scorer);
      problem.uses.push_back(IsHeldOut(*sample) ? Use::kTest : Use::kFit);
      targets.push_back(std::clamp(std::log(sample->cost_ratios(scorer)), -3.F, 3.F));
      ++counts[scorer];
    }
  }
  if (targets.size() < kLeastRows) return std::nullopt;
  problem.targets = VectorXf::Map(targets.data(), std::ssize(targets));
  const bool supplied = !samples.front()->supplied_steps().empty();
  const Retention retention(HeadOf(incumbent, supplied).cost(), std::move(counts), kLeastRows);
  problem.start = retention.kept();
  problem.shared = {MatrixXd::Identity(scorers, scorers)};
  problem.own = problem.level = MatrixXd(scorers, 0);
  problem.extras.resize(std::ssize(targets), 0);
  problem.nuisance = MatrixXf(MatrixXf::Identity(scorers, scorers))(problem.cells, Eigen::all);
  const VectorXf rows = problem.nuisance.colwise().sum().cwiseMax(1);
  const auto centred = [&](const VectorXf& column) -> VectorXf {
    return column - problem.nuisance * (problem.nuisance.transpose() * column).cwiseQuotient(rows);
  };
  problem.targets = centred(problem.targets);

  Fitted fitted = Fit(problem);
  fitted.weights.row(0) -= (fitted.term_means.transpose() * fitted.weights).eval();
  for (int term = 0; term < fitted.weights.rows(); ++term) {
    const Eigen::VectorXf weights = fitted.weights.row(term).cast<float>();
    fitted.function.mutable_terms(term)->mutable_weights()->Add(weights.begin(), weights.end());
  }
  retention.Blend(std::nullopt, fitted.function);
  wire::Model next = incumbent;
  wire::Function& function = *MutableHeadOf(next, supplied).mutable_cost() = fitted.function;
  if (!CheckModel(next).ok()) return std::nullopt;
  const auto predict = [&](const wire::Model& model) {
    const LearnedModel learned(model, catalog);
    VectorXf logs(problem.targets.size());
    for (int row = 0; row < logs.size(); ++row)
      logs[row] = learned.LogCostRatios(*problem.rows[row])[problem.cells[row]];
    return centred(logs);
  };
  Test(problem, fitted, predict(next), predict(incumbent), function);
  return std::move(function);
}

}  // namespace tariff
