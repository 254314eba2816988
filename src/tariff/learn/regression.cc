#include "tariff/learn/regression.h"

#include <Eigen/Cholesky>
#include <Eigen/Eigenvalues>
#include <cmath>
#include <memory>

#include "tariff/learn/basis.h"

namespace tariff {
namespace {

using Eigen::MatrixXd;
using Eigen::VectorXd;
using Eigen::VectorXf;
using Use = Regression::Use;

constexpr int kMaxPatterns = 14;
constexpr int kScreenedPatterns = 3;
constexpr int kPasses = 4;
constexpr int kNeighbours = 64;
constexpr int kEvidenceSteps = 4;
// Variances, as shares of the target's.
constexpr double kFirstVariance = 0.05;
constexpr double kLeastVariance = 1e-6;
constexpr double kNuisanceVariance = 100;

// A coefficient on a column over the rows times a pattern over the cells.
struct Parameter {
  int column = 0;
  int pattern = 0;
  // Those of a group share a variance, which is learned. Without one it is fixed.
  int group = -1;
  double variance = 0;
  bool nuisance = false;
};

MatrixXd Joined(const std::vector<MatrixXd>& groups) {
  MatrixXd all(groups.front().rows(), 0);
  for (const MatrixXd& group : groups) {
    all.conservativeResize(Eigen::NoChange, all.cols() + group.cols());
    all.rightCols(group.cols()) = group;
  }
  return all;
}

// The normal equations, for one basis.
class Equations {
 public:
  Equations(const Regression& problem, const Basis& basis, double variance);

  // Gives each neighbourhood of the rows with a level one of its own. The market picks depths by the
  // features, so whatever of the level the terms miss would pass for a gain. After this, only rows that are
  // alike are compared.
  void AddLocalLevels(const Basis& basis);
  // The posterior mean, after this many updates of the variances.
  VectorXd Solve(const VectorXf& targets, int steps, bool only_nuisance) const;
  // By column and cell.
  MatrixXd Weights(const VectorXd& solution, bool with_nuisance) const;
  // Without the local levels.
  VectorXf Predict(const VectorXd& solution, bool with_nuisance) const;
  VectorXf Residuals(const VectorXf& targets, const VectorXd& solution) const;

 private:
  void ListParameters(int terms);
  // By neighbourhood.
  VectorXd LocalMeans(const VectorXf& values) const;
  MatrixXd Rows(size_t cell) const { return columns_(fit_rows_[cell], Eigen::all).cast<double>(); }

  const Regression& problem_;
  double variance_;
  Eigen::Matrix<float, Eigen::Dynamic, Eigen::Dynamic, Eigen::RowMajor> columns_;  // terms, extras, nuisance
  MatrixXd patterns_;                                                              // ones, level, shared, own
  std::vector<std::vector<int>> fit_rows_;                                         // by cell
  std::vector<Parameter> parameters_;
  int groups_ = 0;
  MatrixXd gram_;
  // Local levels are solved for and taken out of the equations. The sums are of each neighbourhood's fitted
  // rows.
  std::vector<std::vector<int>> neighbourhoods_;
  MatrixXd local_sums_;  // by parameter and neighbourhood
  VectorXd local_counts_;
};

Equations::Equations(const Regression& problem, const Basis& basis, double variance)
    : problem_(problem), variance_(variance), fit_rows_(problem.own.rows()) {
  columns_.resize(problem.targets.size(), basis.size() + problem.extras.cols() + problem.nuisance.cols());
  for (int term = 0; term < basis.size(); ++term) columns_.col(term) = basis.column(term);
  columns_.middleCols(basis.size(), problem.extras.cols()) = problem.extras;
  columns_.rightCols(problem.nuisance.cols()) = problem.nuisance;
  const MatrixXd shared = Joined(problem.shared);
  patterns_.resize(shared.rows(), 1 + problem.level.cols() + shared.cols() + problem.own.cols());
  patterns_ << VectorXd::Ones(patterns_.rows()), problem.level, shared, problem.own;
  for (int row = 0; row < columns_.rows(); ++row) {
    if (problem.uses[row] == Use::kFit) fit_rows_[problem.cells[row]].push_back(row);
  }
  ListParameters(basis.size());

  const auto count = std::ssize(parameters_);
  gram_.setZero(count, count);
  for (int cell = 0; cell < patterns_.rows(); ++cell) {
    if (fit_rows_[cell].empty()) continue;
    const MatrixXd rows = Rows(cell);
    const MatrixXd products = rows.transpose() * rows;
    for (int j = 0; j < count; ++j) {
      const double outer = patterns_(cell, parameters_[j].pattern);
      for (int i = 0; outer != 0 && i < count; ++i) {
        gram_(i, j) += outer * patterns_(cell, parameters_[i].pattern) *
                       products(parameters_[i].column, parameters_[j].column);
      }
    }
  }
}

void Equations::ListParameters(int terms) {
  const auto add_group = [&](int column, int& pattern, Eigen::Index size, bool nuisance) {
    for (int k = 0; k < size; ++k) {
      parameters_.push_back({column, pattern++, groups_, kFirstVariance * variance_, nuisance});
    }
    ++groups_;
  };
  int column = 0;
  for (; column < terms; ++column) {
    int pattern = 1;
    add_group(column, pattern, problem_.level.cols(), true);
    for (const MatrixXd& group : problem_.shared) add_group(column, pattern, group.cols(), false);
    if (column == 0) add_group(column, pattern, problem_.own.cols(), false);
  }
  for (const double deviation : problem_.extra_deviations) {
    parameters_.push_back({.column = column++, .variance = deviation * deviation});
  }
  for (; column < columns_.cols(); ++column) {
    parameters_.push_back({.column = column, .variance = kNuisanceVariance * variance_, .nuisance = true});
  }
}

void Equations::AddLocalLevels(const Basis& basis) {
  if (problem_.level.size() == 0) return;
  std::vector<int> rows;
  for (int row = 0; row < columns_.rows(); ++row) {
    if (!problem_.level.row(problem_.cells[row]).isZero()) rows.push_back(row);
  }
  if (rows.empty()) return;
  neighbourhoods_ = basis.Neighbourhoods(std::move(rows), kNeighbours);
  local_sums_.setZero(std::ssize(parameters_), std::ssize(neighbourhoods_));
  local_counts_.setConstant(local_sums_.cols(), 1 / kNuisanceVariance);
  for (int place = 0; place < local_sums_.cols(); ++place) {
    for (const int row : neighbourhoods_[place]) {
      if (problem_.uses[row] != Use::kFit) continue;
      ++local_counts_[place];
      for (int i = 0; i < local_sums_.rows(); ++i) {
        local_sums_(i, place) +=
            patterns_(problem_.cells[row], parameters_[i].pattern) * columns_(row, parameters_[i].column);
      }
    }
  }
  gram_ -= local_sums_ * local_counts_.cwiseInverse().asDiagonal() * local_sums_.transpose();
}

VectorXd Equations::LocalMeans(const VectorXf& values) const {
  VectorXd sums = VectorXd::Zero(local_counts_.size());
  for (int place = 0; place < sums.size(); ++place) {
    for (const int row : neighbourhoods_[place])
      sums[place] += problem_.uses[row] == Use::kFit ? values[row] : 0;
  }
  return sums.cwiseQuotient(local_counts_);
}

VectorXd Equations::Solve(const VectorXf& targets, int steps, bool only_nuisance) const {
  const auto count = std::ssize(parameters_);
  VectorXd moments = VectorXd::Zero(count);
  double squares = 0;
  double rows = 0;
  for (int cell = 0; cell < patterns_.rows(); ++cell) {
    VectorXd sums = VectorXd::Zero(columns_.cols());
    for (const int row : fit_rows_[cell]) {
      sums += columns_.row(row).transpose().cast<double>() * targets[row];
      squares += static_cast<double>(targets[row]) * targets[row];
      ++rows;
    }
    for (int i = 0; i < count; ++i) {
      moments[i] += patterns_(cell, parameters_[i].pattern) * sums[parameters_[i].column];
    }
  }
  if (!neighbourhoods_.empty()) {
    const VectorXd means = LocalMeans(targets);
    moments -= local_sums_ * means;
    squares -= means.cwiseAbs2().dot(local_counts_);
    rows -= static_cast<double>(means.size());
  }
  VectorXd variances(count);
  for (int i = 0; i < count; ++i) {
    variances[i] = only_nuisance && !parameters_[i].nuisance ? 0 : parameters_[i].variance;
  }
  // In units of the prior's deviations, so that the matrix is well conditioned whatever the columns' scales.
  for (double noise = variance_;; --steps) {
    const VectorXd deviations = variances.cwiseSqrt();
    MatrixXd precision = deviations.asDiagonal() * gram_ * deviations.asDiagonal() / noise;
    precision.diagonal().array() += 1;
    const Eigen::LLT<MatrixXd> cholesky(precision);
    VectorXd solution = deviations.cwiseProduct(cholesky.solve(deviations.cwiseProduct(moments) / noise));
    if (steps == 0) return solution;

    // MacKay's update: a group's variance is its squares over the number of its parameters that the data fix.
    const MatrixXd inverse = cholesky.matrixL().solve(MatrixXd::Identity(count, count));
    const VectorXd fixed = 1 - inverse.colwise().squaredNorm().array();
    VectorXd group_squares = VectorXd::Zero(groups_);
    VectorXd group_fixed = VectorXd::Zero(groups_);
    for (int i = 0; i < count && parameters_[i].group >= 0; ++i) {
      group_squares[parameters_[i].group] += solution[i] * solution[i];
      group_fixed[parameters_[i].group] += fixed[i];
    }
    for (int i = 0; i < count && parameters_[i].group >= 0; ++i) {
      const int group = parameters_[i].group;
      if (variances[i] == 0) continue;
      variances[i] = std::max(group_squares[group] / (group_fixed[group] + 1e-3), kLeastVariance * variance_);
    }
    const double left = squares - 2 * solution.dot(moments) + solution.dot(gram_ * solution);
    noise = std::max(left / std::max(rows - fixed.sum(), 1.0), 1e-3 * variance_);
  }
}

MatrixXd Equations::Weights(const VectorXd& solution, bool with_nuisance) const {
  MatrixXd weights = MatrixXd::Zero(columns_.cols(), patterns_.rows());
  for (int i = 0; i < solution.size(); ++i) {
    if (parameters_[i].nuisance && !with_nuisance) continue;
    weights.row(parameters_[i].column) += solution[i] * patterns_.col(parameters_[i].pattern).transpose();
  }
  return weights;
}

VectorXf Equations::Predict(const VectorXd& solution, bool with_nuisance) const {
  const Eigen::MatrixXf weights = Weights(solution, with_nuisance).cast<float>();
  VectorXf predicted(columns_.rows());
  for (int row = 0; row < predicted.size(); ++row)
    predicted[row] = columns_.row(row).dot(weights.col(problem_.cells[row]));
  return predicted;
}

VectorXf Equations::Residuals(const VectorXf& targets, const VectorXd& solution) const {
  VectorXf residuals = targets - Predict(solution, true);
  const VectorXd means = LocalMeans(residuals);
  for (int place = 0; place < means.size(); ++place) {
    residuals(neighbourhoods_[place]).array() -= static_cast<float>(means[place]);
  }
  return residuals;
}

// The fitted rows' residuals times each leading pattern, after making those patterns uncorrelated over the
// rows.
Eigen::MatrixXf Screened(const Regression& problem, const VectorXf& residuals) {
  const MatrixXd shared = Joined(problem.shared);
  const MatrixXd all = Patterns({shared * shared.transpose()}).front();
  const auto leading = all.rightCols(std::min<int>(kScreenedPatterns, all.cols()));
  MatrixXd patterns(leading.rows(), problem.level.cols() + leading.cols());
  patterns << problem.level, leading;
  VectorXd shares = VectorXd::Zero(patterns.rows());
  for (const int cell : problem.cells) shares[cell] += 1.0 / static_cast<double>(residuals.size());
  MatrixXd covariance = patterns.transpose() * shares.asDiagonal() * patterns;
  covariance.diagonal().array() += 1e-6;
  const Eigen::MatrixXf white =
      covariance.llt().matrixL().solve(patterns.transpose()).transpose().cast<float>();
  Eigen::MatrixXf screened = white(problem.cells, Eigen::all);
  const float scale = 1 / std::max(residuals.cwiseAbs().maxCoeff(), 1e-30F);
  for (int row = 0; row < screened.rows(); ++row) {
    screened.row(row) *= problem.uses[row] == Use::kFit ? residuals[row] * scale : 0;
  }
  return screened;
}

}  // namespace

Fitted Fit(const Regression& problem) {
  const double variance = std::max(problem.targets.cast<double>().array().square().mean(), 1e-24);
  Basis basis(problem.rows, problem.start);
  auto equations = std::make_shared<Equations>(problem, basis, variance);
  for (int pass = 1; pass <= kPasses; ++pass) {
    const VectorXf residuals =
        equations->Residuals(problem.targets, equations->Solve(problem.targets, 0, false));
    const Eigen::MatrixXf screened = Screened(problem, residuals);
    // Value decides the depth, so until the features are in it would seem to explain what they do.
    if (!basis.Grow(screened, pass == kPasses) && (pass == kPasses || !basis.Grow(screened, true))) break;
    equations.reset();
    equations = std::make_shared<Equations>(problem, basis, variance);
  }
  equations->AddLocalLevels(basis);
  const VectorXd solution = equations->Solve(problem.targets, kEvidenceSteps, false);
  const MatrixXd weights = equations->Weights(solution, false);
  Fitted fitted{.function = basis.Describe(),
                .weights = weights.topRows(basis.size()),
                .term_means = VectorXd(basis.size()),
                .extras = weights.col(0).segment(basis.size(), problem.extras.cols()),
                .residuals = equations->Residuals(problem.targets, solution),
                .predicted = equations->Predict(solution, false)};
  for (int term = 0; term < basis.size(); ++term) fitted.term_means[term] = basis.column(term).mean();
  fitted.errors = [&problem, equations](const VectorXf& predicted) {
    const VectorXf left = problem.targets - predicted;
    return equations->Residuals(left, equations->Solve(left, kEvidenceSteps, true));
  };
  return fitted;
}

void Test(const Regression& problem, const Fitted& fitted, const VectorXf& predicted, const VectorXf& before,
          wire::Function& function) {
  std::vector<int> tested;
  for (int row = 0; row < predicted.size(); ++row) {
    if (problem.uses[row] == Use::kTest) tested.push_back(row);
  }
  function.set_fitted_on(std::ranges::count(problem.uses, Use::kFit));
  function.set_tested_on(tested.size());
  if (tested.empty()) return;
  const VectorXf own = fitted.errors(predicted);
  const VectorXf old = fitted.errors(before);
  const Eigen::ArrayXd errors = own(tested).cast<double>().array().square();
  const Eigen::ArrayXd saved = old(tested).cast<double>().array().square() - errors;
  function.set_error(static_cast<float>(errors.mean()));
  function.set_error_before(static_cast<float>(errors.mean() + saved.mean()));
  // The tested rows may happen to lack the rare outcomes that are most of the noise.
  const double noise = own.cast<double>().array().square().mean();
  const double expected = 4 * noise * (old(tested) - own(tested)).cast<double>().squaredNorm();
  function.set_z(
      static_cast<float>(saved.sum() / std::sqrt(std::max(saved.square().sum(), expected) + 1e-300)));
}

std::vector<MatrixXd> Patterns(const std::vector<MatrixXd>& covariances) {
  std::vector<MatrixXd> groups;
  std::vector<double> sizes;
  for (const MatrixXd& covariance : covariances) {
    const Eigen::SelfAdjointEigenSolver<MatrixXd> eigen(covariance);
    groups.emplace_back(eigen.eigenvectors() * eigen.eigenvalues().cwiseMax(0).cwiseSqrt().asDiagonal());
    for (const auto& pattern : groups.back().colwise()) sizes.push_back(pattern.norm());
  }
  std::ranges::sort(sizes, std::greater());
  const double least = std::max(1e-3 * sizes.front(), sizes.size() > kMaxPatterns ? sizes[kMaxPatterns] : 0);
  // Eigenvalues come in rising order.
  for (MatrixXd& group : groups)
    group = group.rightCols((group.colwise().norm().array() > least).count()).eval();
  return groups;
}

}  // namespace tariff
