#pragma once

#include <Eigen/Core>
#include <vector>

#include "tariff/learn/terms.h"

namespace tariff {

// The terms of a function that is being fitted, and their values on the rows. It starts with the constant
// and the terms of `start`, whose inputs keep their places, and grows by the terms that explain what is left
// over.
class Basis {
 public:
  Basis(const std::vector<const wire::Sample*>& rows, const wire::Function& start);

  // Adds the terms that correlate, beyond chance, with some of the columns of `residuals`. Those columns are
  // uncorrelated. A term is a new input, or an old term times an input in use. Returns whether there were
  // any.
  bool Grow(const Eigen::MatrixXf& residuals, bool with_value);

  int size() const { return static_cast<int>(terms_.size()); }
  const Eigen::VectorXf& column(int term) const { return columns_[term]; }
  // Divides these rows into groups of about `size` that lie close together in the inputs in use.
  std::vector<std::vector<int>> Neighbourhoods(std::vector<int> rows, int size) const;
  // Without weights.
  wire::Function Describe() const;

 private:
  // Places in `inputs_`, in order.
  using Term = std::vector<int>;

  void AddInput(wire::Function::Input input, const std::vector<const wire::Sample*>& rows);
  std::vector<Term> Candidates(bool with_value) const;
  Eigen::VectorXf Evaluate(const Term& term) const;

  std::vector<wire::Function::Input> inputs_;
  // A byte is fine enough, and a thousand features may be waiting their turn.
  Eigen::Matrix<int8_t, Eigen::Dynamic, Eigen::Dynamic> scaled_;  // by row and input
  std::vector<int> used_;
  std::vector<Term> terms_;
  std::vector<Eigen::VectorXf> columns_;
};

}  // namespace tariff
