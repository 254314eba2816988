#include "tariff/learn/window.h"

#include <algorithm>
#include <cmath>

#include "tariff/economy/random.h"
#include "tariff/learn/spans.h"

namespace tariff {
namespace {

constexpr size_t kMostBytes = 128 << 20;
constexpr size_t kMostChanges = 2;
constexpr double kLeastNew = 20;
constexpr double kScatterMillis = 600'000;
constexpr Duration kLookAgain = std::chrono::seconds(1);
constexpr size_t kBlock = 2000;
// Standard errors. A false alarm only keeps one round from the latest answers.
constexpr double kSuspect = 2.5;
// In longest delays: when an answer is complete whatever has come, and how far back the window then reaches.
constexpr int kWait = 2;
constexpr int kReach = 3;
// Of the window's size: the room that it has with the answers that wait.
constexpr size_t kRoom = 2;
constexpr double kKeptByThinning = 0.8;
// Samples whose weights differ by less had the same chance.
constexpr float kSameChance = 0.9F;

// Each use has draws of its own.
enum class For : uint8_t { kPlace = 1, kThinning, kEvening };
double Draw(For use, uint64_t id) { return Random::ToUnit(Random::Mix(~id + static_cast<uint64_t>(use))); }

// Gateways keep less of a burst of reports, as of an hour's zeros, than of a trickle. This gives neighbouring
// answers the least chance that any of them had, and nulls those that lose.
void Even(std::span<SamplePtr> samples) {
  std::array<float, 2> heaviest{};
  for (const SamplePtr& sample : samples)
    heaviest[sample->explored()] = std::max(heaviest[sample->explored()], sample->weight());
  for (SamplePtr& sample : samples) {
    const float weight = heaviest[sample->explored()];
    if (sample->weight() >= kSameChance * weight) continue;
    const bool wins = Draw(For::kEvening, sample->id()) < sample->weight() / weight;
    const auto copy = wins ? std::make_shared<wire::Sample>(*sample) : nullptr;
    if (wins) copy->set_weight(weight);
    sample = copy;
  }
}

}  // namespace

void Window::Add(Time now, std::optional<Time> answered_at, const SamplePtr& sample) {
  if (ids_.contains(sample->id())) return;
  // What a host has measured is never late.
  if (sample->cost_ratios().empty()) {
    if (sample->quality() != run_.outcome) run_ = {.outcome = sample->quality(), .since = now};
    ++run_.length;
  }
  Entry entry{.sample = sample};
  if (answered_at)
    Watch(entry.report.emplace(Delays::Report{*answered_at, now, ++turns_, sample->quality()}));
  const Time by_chance =
      (answered_at ? since_ : now) - FromMillis(kScatterMillis * Draw(For::kPlace, sample->id()));
  const Key key{Placed(entry) ? entry.report->answered_at : by_chance, sample->id()};
  if (Placed(entry) && !Wants(key)) return;
  ids_.insert(sample->id());
  entries_[key] = std::move(entry);
  ++added_;
  bytes_ += Footprint(*sample);
  MakeRoom(now, kMostBytes);
}

void Window::Watch(const Delays::Report& report) {
  block_.push_back(report);
  if (block_.size() < kBlock) return;
  const Delays delays(std::exchange(block_, {}));
  if (!delays.FollowOutcomes()) return;
  const Duration longest = delays.Longest();
  if (longest < KnownDelay(report.arrived_at)) return;
  delay_ = longest;
  delay_seen_at_ = report.arrived_at;
}

Duration Window::KnownDelay(Time now) const {
  return now < delay_seen_at_ + kReach * delay_ ? delay_ : Duration::zero();
}

bool Window::Wants(const Key& key) const {
  const auto share = std::ranges::lower_bound(shares_, key.first, {}, &std::pair<Time, double>::first);
  return key > dropped_ && (share == shares_.end() || Draw(For::kThinning, key.second) < share->second);
}

void Window::MakeRoom(Time now, size_t most_bytes) {
  while (size() > most_ || bytes_ > most_bytes) {
    if (entries_.begin()->first.first <= now - kReach * KnownDelay(now)) {
      DropOldest();
    } else if (size() > kRoom * most_ || bytes_ > most_bytes) {
      Thin(now);
    } else {
      return;
    }
  }
}

void Window::Thin(Time now) {
  std::vector<double> draws;
  draws.reserve(size());
  for (const auto& [key, entry] : entries_) draws.push_back(Draw(For::kThinning, key.second));
  const auto cut = draws.begin() + static_cast<ptrdiff_t>(kKeptByThinning * static_cast<double>(size()));
  std::ranges::nth_element(draws, cut);
  for (auto entry = entries_.begin(); entry != entries_.end();)
    entry = Draw(For::kThinning, entry->first.second) < *cut ? std::next(entry) : Drop(entry);
  std::erase_if(shares_,
                [&](const auto& share) { return share.first < dropped_.first || share.second >= *cut; });
  shares_.emplace_back(now, *cut);
}

Window::Entries::iterator Window::Drop(Entries::iterator entry) {
  bytes_ -= Footprint(*entry->second.sample);
  ids_.erase(entry->first.second);
  return entries_.erase(entry);
}

void Window::DropOldest() {
  if (Placed(entries_.begin()->second)) dropped_ = entries_.begin()->first;
  Drop(entries_.begin());
}

bool Window::Due(Time now, double share) const {
  return now >= released_at_ ||
         static_cast<double>(added_) >= std::max(kLeastNew, share * static_cast<double>(size()));
}

std::optional<Time> Window::CompleteUntil(Time now) {
  released_at_ = kNever;
  std::vector<Delays::Report> reports;
  for (const auto& [key, entry] : entries_) {
    if (entry.report) reports.push_back(*entry.report);
  }
  std::ranges::stable_partition(reports, [&](const auto& report) { return report.answered_at < since_; });
  if (reports.empty()) return std::nullopt;
  const Time latest = reports.back().answered_at;
  const Time earliest = reports.front().answered_at;
  const Delays delays(std::move(reports));
  const bool run = delays.EndInARun();
  // Until some are of its own time, the reports are those of a stretch of arrivals, which is as good.
  if (latest < since_) return run ? std::optional(since_) : std::nullopt;
  // Reports from before its time, or so many that it has dropped some, show the long delays as well.
  const bool has_first = earliest >= since_ && dropped_.first == kLongAgo && now < earliest + kLongestDelay;
  if (has_first && delays.FirstAnswersOpen(now)) {
    released_at_ = now + kLookAgain;
    return since_;
  }
  if (!run && KnownDelay(now) == Duration::zero() && !delays.FollowOutcomes(kSuspect)) return std::nullopt;
  // No delay so far says how long a stall will last.
  if (run && delays.EndWithoutTheOthers()) return delays.Watermark();
  const Duration wait = kWait * std::max(delays.Longest(), KnownDelay(now));
  if (latest + wait > now) released_at_ = latest + wait;
  return std::max(delays.Watermark(), now - wait + Duration(1));
}

// Those answers are scattered, since they may lack their earliest reports. Whole, they are a stretch of
// arrivals, which is fair. If their mix of depths turns, a drift would pass for a gain, so only the stretch
// that compares most counts. But where delays follow outcomes, to pick answers by their time is to pick
// outcomes. So none counts if the outcomes that compare anything depend on their time.
std::pair<uint64_t, uint64_t> Window::SteadyStretch() const {
  std::vector<const wire::Sample*> earlier;
  for (const auto& [key, entry] : entries_) {
    if (entry.report && !Placed(entry)) earlier.push_back(entry.sample.get());
  }
  constexpr std::pair<uint64_t, uint64_t> kNone{1, 0};
  if (earlier.empty()) return kNone;
  // Ids break ties without regard to depth.
  std::ranges::sort(
      earlier, {}, [](const wire::Sample* sample) { return std::pair(sample->answered_at(), sample->id()); });
  std::vector<int> depths(earlier.size());
  std::ranges::transform(earlier, depths.begin(), &wire::Sample::depth);
  const std::vector<int> ends = CutWhereTheMixTurns(depths, kMaxDepths);
  if (ends.size() == 1) return {0, UINT64_MAX};
  std::pair<uint64_t, uint64_t> stamps = kNone;
  std::vector<int> compared_depths;
  std::vector<float> outcomes;
  int most = 0;
  for (int first = 0; const int end : ends) {
    std::array<int, kMaxDepths> counts{};
    for (int row = first; row < end; ++row) ++counts[depths[row]];
    const int compared = end - first - std::ranges::max(counts);
    if (compared > most) {
      most = compared;
      stamps = {earlier[first]->answered_at(), earlier[end - 1]->answered_at()};
    }
    for (int row = first; compared > 0 && row < end; ++row) {
      compared_depths.push_back(depths[row]);
      outcomes.push_back(earlier[row]->quality());
    }
    first = end;
  }
  return LastTurnOfLevel(compared_depths, kMaxDepths, outcomes) == 0 ? stamps : kNone;
}

std::vector<SamplePtr> Window::Take(Time now) {
  const std::optional<Time> until = CompleteUntil(now);
  const auto [from, to] = SteadyStretch();
  added_ = 0;
  std::vector<Key> keys;
  std::vector<SamplePtr> samples;
  for (const auto& [key, entry] : entries_) {
    if (until && (key.first >= *until || !Placed(entry))) continue;
    const uint64_t stamp = entry.sample->answered_at();
    if (entry.report && !Placed(entry) && (stamp < from || stamp > to)) continue;
    keys.push_back(key);
    samples.push_back(entry.sample);
  }
  for (size_t first = 0; until && first < samples.size(); first += kBlock)
    Even(std::span(samples).subspan(first, std::min(kBlock, samples.size() - first)));
  taken_.clear();
  for (size_t at = 0; at < samples.size(); ++at) {
    if (samples.size() - at > most_) samples[at] = nullptr;
    if (samples[at]) taken_.push_back(keys[at]);
  }
  std::erase(samples, nullptr);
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
