#include "tariff/models/rival_layout.h"

#include <algorithm>
#include <cmath>
#include <limits>

namespace tariff::models {
namespace {

// Ratios of the two layouts' distances from an item's score alone.
constexpr Exact kNearer = 0.1;
constexpr Exact kSame = 1e-3;
// A length that has no factor in common with a shorter one.
constexpr size_t kPrimeItems = 7;
// More than the two classes that could pass for a list's scores.
constexpr size_t kShortItems = 3;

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
  return kScoreNoise * largest;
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

// Whether `feed` gives each item a copy of something that `other` gives once.
bool RepeatsMore(const Feed& feed, const Feed& other) {
  for (size_t index = 0; index < feed.inputs.size(); ++index) {
    if (feed.inputs[index]->per_item && !other.inputs[index]->per_item) return true;
  }
  return false;
}

// How far the other items have moved this one's score. A repeated context can move it too, so the item then
// runs among copies of itself, and otherwise alone.
absl::StatusOr<Exact> EffectOfOthers(const Mapping& mapping, const Rows& scored, const Feed& other,
                                     size_t item, Time due) {
  const bool repeats = RepeatsMore(*scored.feed, other);
  const std::vector<int> copies(repeats ? scored.positions.size() : 1, scored.positions[item]);
  std::vector<Exact> scores(copies.size());
  if (absl::Status ran = ScoreList(mapping, {scored.feed, copies, scores.data()}, due); !ran.ok()) return ran;
  return Distance(scored.scores[item], scores[repeats ? item : 0]);
}

}  // namespace

absl::Status RivalLayout::AddFeed(const v1::RankRequest& request, v1::Candidates& candidates,
                                  Feed& feed) const {
  if (verdict_ == Verdict::kWrong) return absl::OkStatus();
  absl::StatusOr<Feed> own = mapping_.FindFeed(request, candidates);
  if (!own.ok()) return verdict_ == Verdict::kRight ? own.status() : absl::OkStatus();
  feed.rival = std::make_shared<const Feed>(*std::move(own));
  return absl::OkStatus();
}

// With the list's items, in turn.
absl::Status RivalLayout::TryLength(const Rows& list, size_t items, Time due) const {
  std::vector<int> positions(items);
  for (size_t item = 0; item < items; ++item) positions[item] = list.positions[item % list.positions.size()];
  std::vector<Exact> scores(items);
  return ScoreList(mapping_, {list.feed->rival.get(), positions, scores.data()}, due);
}

// The list's length may be what fails, or its values, so copies of one item are tried too.
absl::Status RivalLayout::TryAShortList(const Rows& list, Time due) {
  absl::Status ran = TryLength(list, kShortItems, due);
  if (!ran.ok() && !absl::IsUnavailable(ran))
    ran = TryLength({list.feed, list.positions.last(1)}, kShortItems, due);
  if (ran.ok()) longest_ = kShortItems;
  return ran;
}

// The likelier layout's scores stand only if they show an effect of the list, or this layout takes no list.
// NOLINTNEXTLINE(misc-no-recursion): a list within `longest_` goes no deeper.
absl::Status RivalLayout::JudgeFailure(const Mapping& likelier, const Rows& list, const absl::Status& failure,
                                       Time due) {
  if (absl::IsUnavailable(failure)) return failure;
  if (absl::IsFailedPrecondition(failure) && longest_ == 0) return absl::OkStatus();
  const auto unless_unavailable = [](const absl::Status& status) {
    return absl::IsUnavailable(status) ? status : absl::OkStatus();
  };
  const std::span<const Exact> theirs(list.scores, list.positions.size());
  const Exact noise = NoiseOf(theirs);
  const absl::StatusOr<Exact> effect =
      EffectOfOthers(likelier, list, *list.feed->rival, theirs.size() - 1, due);
  if (!effect.ok()) return unless_unavailable(effect.status());
  if (*effect > noise) verdict_ = Verdict::kWrong;
  if (*effect > kSame * noise) return absl::OkStatus();
  if (longest_ == 0) {
    if (const absl::Status ran = TryAShortList(list, due); !ran.ok()) return unless_unavailable(ran);
  }
  const size_t longest = longest_;
  if (mapping_.spec().server.empty() || mapping_.axis() == 1 || theirs.size() <= longest) return failure;
  // A server may limit the first dimension, so the list's head has to show which layout is right.
  std::vector<Exact> head(longest);
  const absl::StatusOr<bool> won =
      ScoreBothWays(likelier, {list.feed, list.positions.first(longest), head.data()}, due);
  if (!won.ok()) return won.status();
  const size_t item = MostDisputed(head, theirs);
  return *won && Distance(head[item], theirs[item]) > noise ? failure : absl::OkStatus();
}

absl::Status RivalLayout::Score(const Mapping& likelier, const Rows& list, Time due) {
  const Verdict verdict = verdict_;
  if (verdict == Verdict::kRight)
    return ScoreList(mapping_, {list.feed->rival.get(), list.positions, list.scores}, due);
  if (verdict == Verdict::kWrong || list.positions.size() == 1) return ScoreList(likelier, list, due);
  return ScoreBothWays(likelier, list, due).status();
}

// Whether the scores that it leaves are this layout's.
// NOLINTNEXTLINE(misc-no-recursion): as above.
absl::StatusOr<bool> RivalLayout::ScoreBothWays(const Mapping& likelier, const Rows& list, Time due) {
  if (absl::Status scored = ScoreList(likelier, list, due); !scored.ok()) return scored;
  const Feed* feed = list.feed->rival.get();
  const Feed their_feed = likelier.AsScored(*list.feed);
  if (RepeatsAList(*feed, their_feed) && !mapping_.InDoubt(*feed)) return false;

  const std::span<Exact> theirs(list.scores, list.positions.size());
  std::vector<Exact> ours(theirs.size());
  const Rows their_list{&their_feed, list.positions, list.scores};
  absl::Status ran = ScoreList(mapping_, {feed, list.positions, ours.data()}, due);
  if (!ran.ok()) {
    if (absl::Status judged = JudgeFailure(likelier, their_list, ran, due); !judged.ok()) return judged;
    return false;
  }
  const size_t item = MostDisputed(ours, theirs);
  if (ours.size() > std::max(longest_.load(), kShortItems)) longest_ = ours.size();
  if (Distance(ours[item], theirs[item]) == 0) return false;

  // In the wrong layout, the other items do not affect it.
  const Feed our_feed = mapping_.AsScored(*feed);
  const absl::StatusOr<Exact> their_effect = EffectOfOthers(likelier, their_list, our_feed, item, due);
  if (!their_effect.ok()) return their_effect.status();
  const absl::StatusOr<Exact> our_effect =
      EffectOfOthers(mapping_, {&our_feed, list.positions, ours.data()}, their_feed, item, due);
  if (!our_effect.ok()) return our_effect.status();
  const Exact noise = NoiseOf(theirs);
  const bool only_repeats = RepeatsMore(their_feed, our_feed) && *their_effect <= kSame * noise;
  if (*their_effect < kNearer * *our_effect || only_repeats) {
    // One row's columns can pass for the scores of a list, but hardly for those of two lengths.
    ran = TryLength(list, ours.size() < kPrimeItems ? kPrimeItems : ours.size() - 1, due);
    if (absl::IsFailedPrecondition(ran)) return false;
    if (!ran.ok()) return ran;
    if (*our_effect > noise && *their_effect < kSame * *our_effect) verdict_ = Verdict::kRight;
    std::ranges::copy(ours, theirs.begin());
    return true;
  }
  if (*their_effect > noise && *our_effect < kNearer * *their_effect) {
    verdict_ = Verdict::kWrong;
  } else if (Distance(ours[item], theirs[item]) > noise && *their_effect <= kSame * noise &&
             !RepeatsMore(our_feed, their_feed)) {
    return absl::InvalidArgumentError(
        "the model's scores depend on which of two dimensions is its batch, and no run shows that. Export it "
        "with the batch fixed at 1");
  }
  return false;
}

}  // namespace tariff::models
