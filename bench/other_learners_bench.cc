// Two other learners, against Tariff's, in the same loop on a paper market. journal/learning.md has the
// figures.
#include <benchmark/benchmark.h>

#include <Eigen/Cholesky>
#include <Eigen/Core>

#include "learn/paper_loop.h"

namespace tariff {
namespace {

using Eigen::MatrixXf;
using Eigen::VectorXf;

constexpr int kSteps = 12;
constexpr int kOutcomesAStep = 5000;
constexpr double kNoise = 1.12;
constexpr double kExploreShare = 0.02;

// Both are given standardised features, and learn each depth's quality less the policy's mean.
struct Data {
  MatrixXf x;  // by feature and row
  std::vector<int> depths;
  VectorXf y;
};
using Predictor = std::function<VectorXf(const VectorXf& x)>;
using OtherLearner = Predictor (*)(const Data& data, int depths, Random& random);

// A ridge regression for each depth by itself, on the features and their squares. The penalty is the one that
// does best on a held-out quarter.
Predictor FitEachDepth(const Data& data, int depths, Random& /*random*/) {
  const auto expand = [](const MatrixXf& x) {
    MatrixXf terms(2 * x.rows() + 1, x.cols());
    terms << x, x.array().square() - 1, MatrixXf::Ones(1, x.cols());
    return terms;
  };
  MatrixXf weights = MatrixXf::Zero(depths, 2 * data.x.rows() + 1);
  for (int depth = 0; depth < depths; ++depth) {
    std::array<std::vector<int>, 2> rows;
    for (int row = 0; row < data.y.size(); ++row) {
      if (data.depths[row] == depth) rows[row % 4 == 0].push_back(row);
    }
    if (rows[0].empty() || rows[1].empty()) continue;
    const MatrixXf fit = expand(data.x(Eigen::all, rows[0]));
    const MatrixXf test = expand(data.x(Eigen::all, rows[1]));
    const bool wide = fit.rows() > fit.cols();
    const MatrixXf gram = wide ? MatrixXf(fit.transpose() * fit) : MatrixXf(fit * fit.transpose());
    float least = INFINITY;
    for (const float penalty : {3.F, 100.F, 3000.F}) {
      const auto solver = (gram + penalty * MatrixXf::Identity(gram.rows(), gram.rows())).llt();
      const VectorXf y = data.y(rows[0]);
      const VectorXf w = wide ? VectorXf(fit * solver.solve(y)) : VectorXf(solver.solve(fit * y));
      const float error = (test.transpose() * w - data.y(rows[1])).squaredNorm();
      if (error < least) weights.row(depth) = w;
      least = std::min(least, error);
    }
  }
  return [=](const VectorXf& x) -> VectorXf { return weights * expand(x); };
}

// A network with one hidden layer and an output for each depth, plus one that all share. Adam, and the epoch
// that does best on a held-out quarter.
Predictor FitNetwork(const Data& data, int depths, Random& random) {
  constexpr int kHidden = 16;
  constexpr int kBatch = 64;
  using Layers = std::array<MatrixXf, 2>;
  const auto with_one = [](const VectorXf& x) { return (VectorXf(x.size() + 1) << x, 1).finished(); };
  const auto hidden = [=](const Layers& net, const VectorXf& x) {
    return with_one((net[0] * with_one(x)).array().tanh());
  };
  const auto draw = [&] {
    return static_cast<float>(0.7 * fennel::Normal(random) / std::sqrt(data.x.rows()));
  };
  Layers net{MatrixXf::NullaryExpr(kHidden, data.x.rows() + 1, draw),
             MatrixXf::Zero(depths + 1, kHidden + 1)};
  const Layers zero{0 * net[0], 0 * net[1]};
  Layers best = net, gradient = zero, mean = zero, square = zero;
  double least = INFINITY;
  for (int epoch = 1; epoch <= 20; ++epoch) {
    double error = 0;
    for (int count = 1; count <= data.y.size(); ++count) {
      const auto row = static_cast<int>(random.Next() % (data.y.size() / 4) * 4 + 1 + random.Next() % 3);
      const VectorXf h = hidden(net, data.x.col(row));
      const VectorXf out = net[1].row(data.depths[row]) + net[1].row(depths);
      const float miss = out.dot(h) - data.y[row];
      for (const int output : {data.depths[row], depths}) gradient[1].row(output) += miss * h;
      const VectorXf back = (miss * out.array() * (1 - h.array().square())).head(kHidden);
      gradient[0].noalias() += back * with_one(data.x.col(row)).transpose();
      for (int layer = 0; count % kBatch == 0 && layer < 2; ++layer) {
        gradient[layer] += 0.02F * net[layer];
        mean[layer] = 0.9F * mean[layer] + 0.1F * gradient[layer];
        square[layer] = 0.99F * square[layer] + 0.01F * gradient[layer].cwiseAbs2();
        net[layer].array() -= 0.005F / epoch * mean[layer].array() / (square[layer].array().sqrt() + 0.3F);
        gradient[layer].setZero();
      }
    }
    for (int row = 0; row < data.y.size(); row += 4) {
      const VectorXf out = net[1].row(data.depths[row]) + net[1].row(depths);
      error += std::pow(out.dot(hidden(net, data.x.col(row))) - data.y[row], 2);
    }
    if (error < least) std::tie(least, best) = std::pair(error, net);
  }
  return [=](const VectorXf& x) -> VectorXf { return best[1].topRows(depths) * hidden(best, x); };
}

// The arguments are the features, the depths and the seed. The time is the last fit's.
void Other(benchmark::State& state, OtherLearner learner) {
  const auto depths = static_cast<int>(state.range(1));
  PaperMarket market(state.range(2), static_cast<int>(state.range(0)), depths);
  const auto raw = [](const PaperMarket::Request& request) -> VectorXf {
    return Eigen::VectorXd::Map(request.fields.features().data(), request.fields.features_size())
        .cast<float>();
  };
  MatrixXf first(state.range(0), 1000);
  for (int row = 0; row < first.cols(); ++row) first.col(row) = raw(market.Draw(1).front());
  const VectorXf mean = first.rowwise().mean();
  const VectorXf deviation = (first.colwise() - mean).rowwise().norm() / std::sqrt(first.cols());
  const auto scaled = [&](const auto& request) -> VectorXf {
    return (raw(request) - mean).cwiseQuotient(deviation);
  };
  Predictor predict = [&](const VectorXf&) -> VectorXf { return VectorXf::Zero(depths); };
  const PaperMarket::Gains gains = [&](const PaperMarket::Request& request) {
    const VectorXf errors = predict(scaled(request));
    std::vector<float> sums(depths);
    for (int depth = 0; depth < depths; ++depth)
      sums[depth] = market.catalog().depths()[depth].blind_gain + errors[depth];
    return sums;
  };
  Data data;
  for (int step = 1; step <= kSteps; ++step) {
    const std::vector<PaperMarket::Request> requests = market.Draw(kOutcomesAStep);
    const std::vector<int> bought = PaperMarket::Allocate(requests, gains);
    data.x.conservativeResize(state.range(0), step * kOutcomesAStep);
    data.y.conservativeResize(step * kOutcomesAStep);
    for (int at = 0; at < kOutcomesAStep; ++at) {
      const bool explores = market.random().Uniform() < kExploreShare;
      const int depth = explores ? static_cast<int>(market.random().Next() % depths) : bought[at];
      data.x.col(std::ssize(data.depths)) = scaled(requests[at]);
      data.y[std::ssize(data.depths)] =
          market.Observe(requests[at], depth, kNoise).quality() -
          static_cast<float>(market.snapshot()->policy().depths(depth).quality());
      data.depths.push_back(depth);
    }
    if (step < kSteps) predict = learner(data, depths, market.random());
  }
  while (state.KeepRunning()) predict = learner(data, depths, market.random());
  state.counters["share"] = market.ShareOfOptimum(gains, 10'000);
}

void Own(benchmark::State& state) {
  PaperMarket market(state.range(2), static_cast<int>(state.range(0)), static_cast<int>(state.range(1)));
  PaperLoop loop(market);
  for (int step = 1; step < kSteps; ++step) loop.Step(kOutcomesAStep, kNoise);
  loop.Observe(kOutcomesAStep, kNoise);
  while (state.KeepRunning()) loop.Learn();
  state.counters["share"] = market.ShareOfOptimum(loop.gains(), 10'000);
}

void Cases(benchmark::internal::Benchmark* cases) {
  cases->ArgsProduct({{3}, {25}, {1, 2, 3}})->Args({32, 64, 1})->Args({1024, 64, 1});
  cases->Iterations(1)->Unit(benchmark::kMillisecond);
}
BENCHMARK(Own)->Name("Learners/Own")->Apply(Cases);
BENCHMARK_CAPTURE(Other, , FitEachDepth)->Name("Learners/EachDepth")->Apply(Cases);
BENCHMARK_CAPTURE(Other, , FitNetwork)->Name("Learners/Network")->Apply(Cases);

}  // namespace
}  // namespace tariff
