#include "tariff/learn/delays.h"

#include <algorithm>
#include <cmath>
#include <span>

#include "tariff/learn/sample.h"

namespace tariff {
namespace {

// A run of equal outcomes is no chance if it is less likely than this.
constexpr double kUnlikely = 1e-6;
// Nothing waits for this share of a kind, or for this many reports.
constexpr double kTail = 0.01;
constexpr int kStragglers = 3;
// No report can be later than the first answer is old. With this margin, no answer counts as complete while
// even the first ones' reports still come.
constexpr double kMargin = 1.2;

// The earliest answers are this share of all, or enough of them to show `kThinner`.
constexpr double kEarliest = 0.1;
// Standard errors by which fewer reports must have come in the second half of their time than in the first.
constexpr double kThinner = 3;
// With this many of a kind, a batch that lacks its later ones shows that: their mean delay is then off by a
// sixth of its span, which is sqrt(kTelling / 3) standard errors.
constexpr size_t kTelling = 3 * Delays::kSure * Delays::kSure;

// `arrivals` are in the order of their answers.
bool StillCome(Time now, std::span<const Time> arrivals) {
  if (arrivals.empty()) return false;
  const double wanted = std::max(kEarliest * static_cast<double>(arrivals.size()), 2 * kThinner * kThinner);
  arrivals = arrivals.first(std::min(arrivals.size(), static_cast<size_t>(wanted)));
  const Time first = std::ranges::min(arrivals);
  const Time half = first + (now - first) / 2;
  const auto all = static_cast<double>(arrivals.size());
  const auto later = static_cast<double>(std::ranges::count_if(arrivals, [&](Time at) { return at > half; }));
  return all - 2 * later < kThinner * std::sqrt(all);
}

// The longest but for the tail.
Duration NearlyAll(std::vector<std::pair<Duration, double>>& spans) {
  std::ranges::sort(spans, std::greater());
  double tail = 0;
  for (const auto& [span, weight] : spans) tail += kTail * weight;
  for (int at = 0; at < std::ssize(spans); ++at) {
    tail -= spans[at].second;
    if (tail <= 0 && at >= kStragglers) return spans[at].first;
  }
  return {};
}

}  // namespace

Delays::Delays(std::vector<Report> reports) : reports_(std::move(reports)) {
  std::vector<float> outcomes(reports_.size());
  std::ranges::transform(reports_, outcomes.begin(), &Report::outcome);
  const Fence fence(std::move(outcomes));
  for (Report& report : reports_) mean_ += report.outcome = fence.DrawIn(report.outcome);
  mean_ /= std::max<double>(1, static_cast<double>(reports_.size()));
}

// By the correlation of kind and delay.
bool Delays::FollowOutcomes(double errors) const {
  std::array<double, 2> counts{};
  std::array<double, 2> means{};
  double within = 0;
  for (auto report = reports_.rbegin(); report != reports_.rend(); ++report) {
    const bool kind = KindOf(*report);
    const double delay = Seconds(report->arrived_at - report->answered_at);
    const double off = delay - means[kind];
    means[kind] += off / ++counts[kind];
    within += off * (delay - means[kind]);
    const double all = counts[0] + counts[1];
    const double between = std::pow(means[1] - means[0], 2) * counts[0] * counts[1] / all;
    const double least = report + 1 == reports_.rend() ? errors : kSure;
    if (all * between > least * least * (between + within)) return true;
  }
  return false;
}

bool Delays::EndInARun() const {
  const auto alike = [&](const Report& report) { return report.outcome == reports_.back().outcome; };
  const auto run = std::find_if_not(reports_.rbegin(), reports_.rend(), alike).base();
  const double share = static_cast<double>(std::count_if(reports_.begin(), run, alike) + 1) /
                       static_cast<double>(run - reports_.begin() + 2);
  return std::pow(share, reports_.end() - run) <= kUnlikely;
}

bool Delays::EndWithoutTheOthers() const {
  const auto alike = [&](const Report& report) { return report.outcome == reports_.back().outcome; };
  return std::any_of(std::find_if_not(reports_.rbegin(), reports_.rend(), alike), reports_.rend(), alike);
}

bool Delays::FirstAnswersOpen(Time now) const {
  std::array<std::vector<Time>, 2> arrivals;
  for (const Report& report : reports_) arrivals[KindOf(report)].push_back(report.arrived_at);
  if (StillCome(now, arrivals[0]) || StillCome(now, arrivals[1])) return true;
  // One batch looks finished until the next comes, and the reporter's period is within its delays.
  return std::min(arrivals[0].size(), arrivals[1].size()) < kTelling &&
         now <= std::ranges::min(reports_, {}, &Report::arrived_at).arrived_at + 2 * Longest();
}

void Delays::Note(const Report& report, Duration span, Spans& spans) const {
  spans[KindOf(report)].emplace_back(span, std::abs(report.outcome - mean_));
}

Duration Delays::Longest() const {
  Spans delays;
  for (const Report& report : reports_) Note(report, report.arrived_at - report.answered_at, delays);
  return std::max(NearlyAll(delays[0]), NearlyAll(delays[1]));
}

Time Delays::Watermark() const {
  std::vector<Report> by_arrival = reports_;
  std::ranges::sort(by_arrival, {}, &Report::turn);
  std::array reached{kLongAgo, kLongAgo};
  Spans behind;
  for (const Report& report : by_arrival) {
    Time& latest = reached[KindOf(report)];
    latest = std::max(latest, report.answered_at);
    Note(report, latest - report.answered_at, behind);
  }
  for (const bool kind : {false, true})
    reached[kind] -= FromSeconds(kMargin * Seconds(NearlyAll(behind[kind])));
  return std::ranges::min(reached);
}

}  // namespace tariff
