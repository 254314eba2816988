#pragma once

#include <Eigen/Core>
#include <Eigen/SparseCore>

namespace tariff {

// The Hessian of the solver's dual: `sparse`, less `shared` times its transpose. Two sellers meet in the
// first only if they compete for a bid. The second has a column for each binding budget, which ties all that
// share it.
struct Curvature {
  // Only the lower triangle.
  Eigen::SparseMatrix<double> sparse;
  Eigen::MatrixXd shared;

  // Newton's step, to be subtracted. `free` is 1 for the prices that may move, and else 0. `damping` is
  // positive, and is added to the diagonal.
  Eigen::VectorXd Step(const Eigen::VectorXd& gradient, const Eigen::VectorXd& free,
                       const Eigen::VectorXd& damping) const;
};

}  // namespace tariff
