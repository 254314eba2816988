#pragma once

#include <Eigen/Core>
#include <functional>
#include <vector>

#include "tariff/wire/learning.pb.h"

namespace tariff {

// Rows that each fall in one cell, such as a depth, whose target is a function of the row's sample. Cells
// share strength: each term's effect on them is a mix of a few patterns, which are columns over the cells.
struct Regression {
  enum class Use : uint8_t { kFit, kTest, kNeither };

  std::vector<const wire::Sample*> rows;
  std::vector<int> cells;
  std::vector<Use> uses;
  Eigen::VectorXf targets;
  // Terms that it has whatever the rows show.
  wire::Function start;

  // Groups of patterns that any term may follow, and patterns that only the constant may. How far a term
  // follows each group is learned.
  std::vector<Eigen::MatrixXd> shared;
  Eigen::MatrixXd own;
  // Further columns over the rows, and the prior deviation of each one's coefficient.
  Eigen::MatrixXf extras;
  Eigen::VectorXd extra_deviations;

  // These explain the targets, but decide nothing. They are patterns that any term may follow, and columns
  // over the rows.
  Eigen::MatrixXd level;
  Eigen::MatrixXf nuisance;
};

struct Fitted {
  // Without weights.
  wire::Function function;
  Eigen::MatrixXd weights;  // by term and cell
  Eigen::VectorXd term_means;
  Eigen::VectorXd extras;
  Eigen::VectorXf residuals;
  // What it predicts, without the level and the nuisance.
  Eigen::VectorXf predicted;
  // What is left of the targets after a prediction, and after a fit of the level and the nuisance to the
  // rest. It refers to the problem.
  std::function<Eigen::VectorXf(const Eigen::VectorXf& predicted)> errors;
};

// Bayesian ridge regression. It picks its terms forwards, and each term's prior variance by the evidence.
Fitted Fit(const Regression& problem);

// Notes in `function` how its predictions did on the tested rows against those `before`. Both get their level
// and nuisance in the same way, so that equal predictions tie.
void Test(const Regression& problem, const Fitted& fitted, const Eigen::VectorXf& predicted,
          const Eigen::VectorXf& before, wire::Function& function);

// For each of these covariances among cells, its patterns that are among the leading ones of all.
std::vector<Eigen::MatrixXd> Patterns(const std::vector<Eigen::MatrixXd>& covariances);

}  // namespace tariff
