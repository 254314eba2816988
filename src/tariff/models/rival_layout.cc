#include "tariff/models/rival_layout.h"

#include <algorithm>
#include <cmath>
#include <limits>

namespace tariff::models {
namespace {

// Of the largest score: how far half precision or dynamic quantization can move one.
constexpr Exact kNoise = 0.01;
// Ratios of the two layouts' distances from an item's score alone.
constexpr Exact kNearer = 0.1;
constexpr Exact kSame = 1e-3;
// A length that has no factor in common with a shorter one.
constexpr size_t kPrimeItems = 7;

absl::Status ScoreList(const Mapping& mapping, const Rows& list, Time due) {
  return mapping.ScoreInOwnLayout({&list, 1}, due);
}

Exact Distance(Exact a, Exact b) {
  if (a == b || (std::isnan(a) && std::isnan(b))) return 0;
  return std::isnan(a - b) ? std::numeric_limits<Exact>::infinity() : std::abs(a - b);
}

Exact NoiseOf(std::span<const Exact> scores) {
  Exact largest = 0;
  for (const Exact score : scores) largest = std::max(largest, std::isfinite(score) ? std::abs(score) : 0);
  return kNoise * largest;
}

// The last of equals, since some models compare an item only with those before it.
size_t MostDisputed(std::span<const Exact> ours, std::span<const Exact> theirs) {
  size_t most = 0;
  for (size_t item = 0; item < ours.size(); ++item) {
    if (Distance(ours[item], theirs[item]) >= Distance(ours[most], theirs[most])) most = item;
  }
  return most;
}

// A list of its own length, such as a history, is no feature of each item.
bool RepeatsAList(const Feed& rival, const Feed& likelier) {
  for (size_t index = 0; index < likelier.inputs.size(); ++index) {
    const Input& once = *likelier.inputs[index];
    if (!once.per_item && once.any_width && rival.inputs[index]->per_item) return true;
  }
  return false;
}

}  // namespace

absl::Status RivalLayout::AddFeed(const v1::RankRequest& request, v1::Candidates& candidates,
                                  Feed& feed) const {
  if (verdict_ == Verdict::kWrong) return absl::OkStatus();
  absl::StatusOr<Feed> own = mapping_.FindFeed(request, candidates);
  if (!own.ok()) return verdict_ == Verdict::kRight ? own.status() : absl::OkStatus();
  feed.unrivalled = RepeatsAList(*own, feed);
  feed.rival = std::make_shared<const Feed>(*std::move(own));
  return absl::OkStatus();
}

// One row's columns can pass for the scores of a list, but hardly for those of two lengths.
absl::Status RivalLayout::TryAnotherLength(const Rows& list, Time due) const {
  const size_t items = list.positions.size() < kPrimeItems ? kPrimeItems : list.positions.size() - 1;
  std::vector<int> positions(items);
  for (size_t item = 0; item < items; ++item) positions[item] = list.positions[item % list.positions.size()];
  std::vector<Exact> scores(items);
  return ScoreList(mapping_, {list.feed->rival.get(), positions, scores.data()}, due);
}

absl::Status RivalLayout::Score(const Mapping& likelier, const Rows& list, Time due) {
  const Feed* feed = list.feed->rival.get();
  if (verdict_ == Verdict::kRight) return ScoreList(mapping_, {feed, list.positions, list.scores}, due);
  absl::Status scored = ScoreList(likelier, list, due);
  if (!scored.ok() || verdict_ == Verdict::kWrong || list.feed->unrivalled || list.positions.size() == 1)
    return scored;

  const std::span<Exact> theirs(list.scores, list.positions.size());
  std::vector<Exact> ours(theirs.begin(), theirs.end());
  absl::Status ran = ScoreList(mapping_, {feed, list.positions, ours.data()}, due);
  if (absl::IsUnavailable(ran)) return ran;
  const size_t item = MostDisputed(ours, theirs);
  if (ran.ok() && Distance(ours[item], theirs[item]) == 0) return ran;

  // The wrong layout gives the item the score that it has alone.
  Exact alone = 0;
  scored = ScoreList(likelier, {list.feed, list.positions.subspan(item, 1), &alone}, due);
  if (!scored.ok()) return ran.ok() ? scored : absl::OkStatus();
  const Exact their_effect = Distance(theirs[item], alone);
  const Exact our_effect = ran.ok() ? Distance(ours[item], alone) : 0;
  const Exact noise = NoiseOf(theirs);
  if (!ran.ok() && must_run_ && their_effect <= kSame * noise) return ran;
  if (their_effect < kNearer * our_effect) {
    ran = TryAnotherLength(list, due);
    if (!ran.ok()) return absl::IsFailedPrecondition(ran) ? absl::OkStatus() : ran;
    if (our_effect > noise && their_effect < kSame * our_effect) verdict_ = Verdict::kRight;
    std::ranges::copy(ours, theirs.begin());
  } else if (their_effect > noise && our_effect < kNearer * their_effect) {
    verdict_ = Verdict::kWrong;
  }
  return absl::OkStatus();
}

}  // namespace tariff::models
