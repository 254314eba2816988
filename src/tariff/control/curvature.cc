#include "tariff/control/curvature.h"

#include <Eigen/Cholesky>
#include <Eigen/SparseCholesky>

namespace tariff {

Eigen::VectorXd Curvature::Step(const Eigen::VectorXd& gradient, const Eigen::VectorXd& free,
                                const Eigen::VectorXd& damping) const {
  Eigen::SparseMatrix<double> damped = free.asDiagonal() * sparse * free.asDiagonal();
  damped += damping.asDiagonal();
  const Eigen::SimplicialLDLT<Eigen::SparseMatrix<double>> factors(damped);
  Eigen::VectorXd step = factors.solve(gradient.cwiseProduct(free));
  if (shared.cols() == 0) return step;
  // Woodbury's identity.
  const Eigen::MatrixXd pulls = free.asDiagonal() * shared;
  const Eigen::MatrixXd moved = factors.solve(pulls);
  const Eigen::MatrixXd core =
      Eigen::MatrixXd::Identity(pulls.cols(), pulls.cols()) - pulls.transpose() * moved;
  return step + moved * core.ldlt().solve(pulls.transpose() * step);
}

}  // namespace tariff
