#pragma once

#include <Eigen/Core>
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
  // What the model in force predicts.
  Eigen::VectorXf incumbent;

  // Groups of patterns that any term may follow, and patterns that only the constant may. How far a term
  // follows each group is learned.
  std::vector<Eigen::MatrixXd> shared;
  Eigen::MatrixXd own;
  // Further columns over the rows, and the prior deviation of each one's coefficient.
  Eigen::MatrixXf extras;
  Eigen::VectorXd extra_deviations;

  // These explain the targets, but decide nothing. The incumbent gets a fit of them too, so that the test is
  // only of the rest. They are patterns that any term may follow, and columns over the rows.
  Eigen::MatrixXd level;
  Eigen::MatrixXf nuisance;
};

struct Fitted {
  // With the test's figures, and no weights.
  wire::Function function;
  Eigen::MatrixXd weights;  // by term and cell
  Eigen::VectorXd term_means;
  Eigen::VectorXd extras;
  Eigen::VectorXf residuals;
};

// Bayesian ridge regression. It picks its terms forwards, and each term's prior variance by the evidence.
Fitted Fit(const Regression& problem);

// For each of these covariances among cells, its patterns that are among the leading ones of all.
std::vector<Eigen::MatrixXd> Patterns(const std::vector<Eigen::MatrixXd>& covariances);

}  // namespace tariff
