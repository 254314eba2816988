// Says where worth was lost.
#include <numeric>

#include "absl/strings/str_format.h"
#include "lab/check/findings.h"

namespace tariff::lab::check {
namespace {

using absl::StrAppendFormat;

struct LossName {
  const char* column;
  const char* meaning;
};
constexpr std::array<LossName, kLossCount> kLossNames = {{
    {"unserved", "refused, late or lost"},
    {"shallow", "stopped short of the best depth for their host's class"},
    {"deep", "went past it, or paid for a depth that a cheaper one beats"},
    {"class", "would have gained on another class of their region, or by another handoff"},
    {"region", "would have gained more in another region"},
    {"wasted", "lane time that bought no stated depth: cut or repeated work, slow hosts, cold caches"},
    {"idle", "budget left unspent; negative where more was spent"},
}};

double Total(const auto& numbers) { return std::accumulate(numbers.begin(), numbers.end(), 0.0); }

class Report {
 public:
  Report(const Scenario& scenario, const Summary& summary, const Verdict& verdict)
      : fleet_(scenario), summary_(summary), seconds_(verdict.seconds) {
    for (int second = FirstScored(scenario); second < std::ssize(seconds_); ++second) {
      if (seconds_[second].best_lift > 0) scored_.push_back(second);
    }
  }

  std::string Write() && {
    WriteSeconds();
    if (scored_.empty()) return std::move(out_);
    WritePools();
    WriteDepths();
    WriteLosses();
    return std::move(out_);
  }

 private:
  template <class Figure>
  double Mean(const Figure& figure) const {
    double sum = 0;
    for (const int second : scored_) sum += figure(seconds_[second], summary_.seconds(second));
    return sum / static_cast<double>(scored_.size());
  }

  void WriteSeconds() {
    out_ +=
        "Each second: points lost, then each region's spend/the optimum's, in % of its lanes\nsecond  share";
    for (const LossName& loss : kLossNames) StrAppendFormat(&out_, " %8s", loss.column);
    for (const Region& region : fleet_.scenario().regions) StrAppendFormat(&out_, " %9.9s", region.name);
    for (int index = 0; index < std::ssize(seconds_); ++index) {
      const ScoredSecond& second = seconds_[index];
      StrAppendFormat(&out_, "\n%6d", index);
      if (second.overloaded)
        StrAppendFormat(&out_, " overloaded, goodput %.3f", second.on_time / second.baselines_that_fit);
      if (second.best_lift <= 0) continue;
      StrAppendFormat(&out_, " %6.3f", second.lift / second.best_lift);
      for (const double loss : second.losses) StrAppendFormat(&out_, " %8.2f", 100 * loss / second.best_lift);
      for (int region = 0; region < fleet_.regions(); ++region) WriteSpend(index, region);
    }
    out_ += '\n';
  }

  void WriteSpend(int second, int region) {
    double spent = 0;
    double best = 0;
    for (int hardware = 0; hardware < fleet_.scenario().class_count(); ++hardware) {
      const double weight = fleet_.scenario().Weight(hardware);
      spent += summary_.seconds(second).granted(fleet_.Pool(region, hardware)) * weight;
      best += seconds_[second].pools[fleet_.Pool(region, hardware)].best_spend * weight;
    }
    const double percent = std::max(1.0, fleet_.scenario().WeightedLanes(region)) * Micros(kSecond) / 100;
    StrAppendFormat(&out_, " %4.1f/%4.1f", spent / percent, best / percent);
  }

  void WritePools() {
    out_ += "\nAfter the warm-up, in shares of lane time; prices are the optimum's, in worth per lane-ms\n";
    StrAppendFormat(&out_, "%-20s %8s %8s %8s %8s\n", "hosts", "spent", "useful", "optimum", "price");
    for (int pool = 0; pool < fleet_.pools(); ++pool) {
      const int lanes = (fleet_.FirstHost(pool + 1) - fleet_.FirstHost(pool)) * fleet_.LanesOf(pool);
      if (lanes == 0) continue;
      const auto all = static_cast<double>(lanes * kSecond.count());
      StrAppendFormat(&out_, "%-20s %8.3f %8.3f %8.3f %8.5f\n", fleet_.PoolName(pool),
                      Mean([&](auto&, auto& second) { return second.granted(pool); }) / all,
                      Mean([&](auto&, auto& second) { return second.nominal_cost(pool); }) / all,
                      Mean([&](auto& score, auto&) { return score.pools[pool].best_spend; }) / all,
                      Mean([&](auto& score, auto&) { return score.pools[pool].price; }));
    }
    StrAppendFormat(&out_, "%-47s %8.5f\n", "of which for the fleet's budget",
                    Mean([](auto& score, auto&) { return score.fleet_price; }));
  }

  void WriteDepths() {
    StrAppendFormat(&out_, "\n%-20s %8s %8s\n", "depth, % of requests", "given", "optimum");
    const double percent = Mean([](auto& score, auto&) { return Total(score.best_depths); }) / 100;
    for (int depth = 0; depth < fennel::kDepthCount; ++depth) {
      const double given = Mean([&](auto& score, auto&) { return score.depths[depth]; }) / percent;
      const double best = Mean([&](auto& score, auto&) { return score.best_depths[depth]; }) / percent;
      if (given + best >= 0.05)
        StrAppendFormat(&out_, "%-20s %8.1f %8.1f\n", fennel::Depths()[depth].name, given, best);
    }
  }

  void WriteLosses() {
    out_ += "\nPoints of the optimum lost, at its prices\n";
    const double point = Mean([](auto& score, auto&) { return score.best_lift; }) / 100;
    for (int loss = 0; loss < kLossCount; ++loss) {
      StrAppendFormat(&out_, "%-9s %7.2f  %s\n", kLossNames[loss].column,
                      Mean([&](auto& score, auto&) { return score.losses[loss]; }) / point,
                      kLossNames[loss].meaning);
    }
    StrAppendFormat(&out_, "%-9s %7.2f\n", "all",
                    Mean([](auto& score, auto&) { return Total(score.losses); }) / point);
  }

  Fleet fleet_;
  const Summary& summary_;
  Scores seconds_;
  std::vector<int> scored_;
  std::string out_;
};

}  // namespace

std::string Explain(const Scenario& scenario, const Summary& summary, const Verdict& verdict) {
  return Report(scenario, summary, verdict).Write();
}

}  // namespace tariff::lab::check
