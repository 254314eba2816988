#include "tariff/learn/window.h"

#include <algorithm>
#include <cmath>

#include "tariff/economy/random.h"

namespace tariff {
namespace {

constexpr size_t kMostBytes = 128 << 20;
constexpr size_t kMostChanges = 2;
constexpr double kLeastNew = 20;
constexpr double kScatterMillis = 600'000;
constexpr double kErrors = 5;
// A report is late if it follows its neighbour's by this share of the usual wait.
constexpr int kLateDivisor = 4;
// A run of equal outcomes is no chance if it is less likely than this.
constexpr double kUnlikely = 1e-6;
constexpr int kBlock = 4000;
constexpr int kLeastBlocks = 3;

}  // namespace

void Window::Association::Add(float higher_by, Duration later_by) {
  if (higher_by == 0 || later_by == Duration::zero()) return;
  sum += (higher_by > 0) == (later_by > Duration::zero()) ? 1 : -1;
  ++pairs;
}

bool Window::Association::BeyondChance() const { return sum * sum > kErrors * kErrors * pairs; }

void Window::Add(Time now, std::optional<Time> answered_at, const SamplePtr& sample) {
  if (!ids_.insert(sample->id()).second) return;
  if (answered_at) WatchOverlap({*answered_at, now, sample->quality()});
  if (blocks_apart_ >= kLeastBlocks) answered_at = now;
  const Time place =
      answered_at.value_or(now - FromMillis(kScatterMillis * Random::ToUnit(Random::Mix(~sample->id()))));
  entries_[{place, sample->id()}] = {sample, sample->quality(),
                                     answered_at ? std::optional(now - place) : std::nullopt};
  ++added_;
  bytes_ += Footprint(*sample);
  for (; size() > most_ || bytes_ > kMostBytes; overflowed_ = true) DropOldest();
}

void Window::WatchOverlap(const Report& report) {
  block_.by_answer.Add(report.outcome - last_.outcome, report.answered_at - last_.answered_at);
  block_.too_old |= overflowed_ && size() > 0 && report.answered_at < entries_.begin()->first.first;
  last_ = report;
  if (++block_.reports < kBlock) return;
  blocks_apart_ = block_.too_old && block_.by_answer.BeyondChance() ? blocks_apart_ + 1 : 0;
  block_ = {};
}

void Window::DropOldest() {
  const wire::Sample& oldest = *entries_.begin()->second.sample;
  bytes_ -= Footprint(oldest);
  ids_.erase(oldest.id());
  entries_.erase(entries_.begin());
}

bool Window::Due(Time now, double share) const {
  return now >= released_at_ ||
         static_cast<double>(added_) >= std::max(kLeastNew, share * static_cast<double>(size()));
}

// If, of neighbouring answers, one kind of outcome comes later, the answers are complete only as far as the
// late reports have got.
Window::Hold Window::AfterLateReports(const std::vector<Report>& reports) {
  Association by_arrival;
  std::vector<Duration> waits;
  for (size_t at = 1; at < reports.size(); ++at) {
    const Duration later_by = reports[at].arrived_at - reports[at - 1].arrived_at;
    by_arrival.Add(reports[at].outcome - reports[at - 1].outcome, later_by);
    if (reports[at].outcome != reports[at - 1].outcome) waits.push_back(abs(later_by));
  }
  if (!by_arrival.BeyondChance()) return {};
  // Reports of one kind come together, so the wait that counts is the one that most of the waiting is in.
  std::ranges::sort(waits, std::greater());
  double left = 0;
  for (const Duration wait : waits) left += Seconds(wait) / 2;
  const Duration usual =
      *std::ranges::find_if(waits, [&](Duration wait) { return (left -= Seconds(wait)) <= 0; });
  Hold hold;
  for (size_t at = 1; at < reports.size(); ++at) {
    const auto [early, late] = std::minmax(reports[at - 1].arrived_at, reports[at].arrived_at);
    if (late - early < usual / kLateDivisor) continue;
    hold = {reports[at].answered_at, std::max(hold.lag, late - reports[at].answered_at)};
  }
  return hold;
}

// Before any late report has come, the only sign is that the latest outcomes are all the same.
Window::Hold Window::AfterLastEvent(const std::vector<Report>& reports) {
  if (reports.empty()) return {};
  const auto alike = [&](const Report& report) { return report.outcome == reports.back().outcome; };
  const auto run = std::find_if_not(reports.rbegin(), reports.rend(), alike).base();
  const double share = static_cast<double>(std::count_if(reports.begin(), run, alike) + 1) /
                       static_cast<double>(run - reports.begin() + 2);
  if (std::pow(share, reports.end() - run) > kUnlikely) return {};
  Duration longest{};
  for (const Report& report : std::span(run, reports.end()))
    longest = std::max(longest, report.arrived_at - report.answered_at);
  return {run->answered_at - Duration(1), 2 * longest};
}

std::vector<SamplePtr> Window::Take(Time now) {
  std::vector<Report> reports;
  for (const auto& [key, entry] : entries_) {
    if (entry.lag) reports.push_back({key.first, key.first + *entry.lag, entry.outcome});
  }
  Time until = kNever;
  released_at_ = kNever;
  for (const Hold& hold : {AfterLateReports(reports), AfterLastEvent(reports)}) {
    const Time complete = std::max(hold.from, now - hold.lag);
    if (complete >= until || reports.back().answered_at <= complete) continue;
    until = complete;
    released_at_ = reports.back().answered_at + hold.lag;
  }
  added_ = 0;
  taken_.clear();
  std::vector<SamplePtr> samples;
  for (const auto& [key, entry] : entries_) {
    if (key.first > until) break;
    taken_.push_back(key);
    samples.push_back(entry.sample);
  }
  return samples;
}

std::vector<size_t> Window::changes() const {
  std::vector<size_t> places;
  for (const Key& change : changes_) {
    const size_t place = std::ranges::lower_bound(taken_, change) - taken_.begin();
    if (place > 0 && place < taken_.size()) places.push_back(place);
  }
  return places;
}

void Window::SetChanges(const std::vector<size_t>& changes) {
  changes_.clear();
  for (const size_t place : changes) changes_.push_back(taken_[place]);
  if (changes_.size() <= kMostChanges) return;
  while (size() > 0 && entries_.begin()->first < changes_.front()) DropOldest();
  changes_.erase(changes_.begin());
}

}  // namespace tariff
