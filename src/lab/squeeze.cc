#include "lab/squeeze.h"

#include <algorithm>

#include "fmt/format.h"

namespace tariff::lab {
namespace {

constexpr Duration kGrace = std::chrono::seconds(1);

std::string Served(const Series::Point& sum) {
  if (sum.offered == 0) return "no requests";
  const auto served = static_cast<double>(sum.offered - sum.refused - sum.late);
  return fmt::format("{:.2f}%", 100 * served / static_cast<double>(sum.offered));
}

}  // namespace

const Event* FirstSqueeze(const Scenario& scenario) {
  const Event* first = nullptr;
  for (const Event& event : scenario.events) {
    if (event.kind == Event::Kind::kSqueeze && (first == nullptr || event.at < first->at)) first = &event;
  }
  return first;
}

void SqueezeReport::Sample(Duration at, Duration used) {
  if (squeeze_ == nullptr || at > squeeze_->at) return;
  last_ = {at, used};
  if (at <= squeeze_->at / 2) first_ = last_;
}

std::optional<std::string> SqueezeReport::Describe(const Series& series) const {
  if (squeeze_ == nullptr) return std::nullopt;
  const Duration end = std::min(squeeze_->end, scenario_.duration);
  const double used = Seconds(last_.used - first_.used) / std::max(Seconds(last_.at - first_.at), 1e-6);
  // What was sent in the last moments is served after the end.
  return fmt::format("the fleet used {:.2f} cores; with {} a machine it served {}, then {}; {} late", used,
                     squeeze_->cores, Served(series.Sum(squeeze_->at + kGrace, end - kGrace / 2)),
                     Served(series.Sum(end + kGrace, scenario_.duration)),
                     series.Sum({}, scenario_.duration).late);
}

}  // namespace tariff::lab
