#include "tariff/gateway/estimator.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <utility>

#include "absl/strings/escaping.h"
#include "absl/strings/str_cat.h"
#include "tariff/economy/estimate.h"
#include "tariff/economy/forced_depth.h"
#include "tariff/frame/public_api.h"
#include "tariff/gateway/request_check.h"
#include "tariff/learn/mean_gains.h"

namespace tariff {
namespace {

// A model whose cost is further than this from the policy's is talking nonsense.
constexpr float kCostTolerance = 1000;
// A baseline that is thought never to fit would be refused everywhere, but for probes.
// Hosts learn to multiply a cost that is far too low, and so would think the same once the model was mended.
constexpr float kBaselineCostTolerance = 8;
// A caller's costs are in its own unit. Within these, their ratios to the policy's fit a float.
constexpr float kLeastStatedCost = 1e-24F;
constexpr float kMostStatedCost = 1e24F;
constexpr float kValueMemory = 2000;
// The NaN that qualities arrive as. One that the model computes has other bits, and is counted as a fault.
constexpr uint32_t kUnwritten = 0x7fc07a21;

template <class... Parts>
absl::Status Malformed(const Parts&... parts) {
  return absl::InvalidArgumentError(absl::StrCat(parts...));
}

// The model is the user's code, and may throw anything.
template <class Call>
absl::Status Guarded(const Call& call) try {
  return call();
} catch (...) {
  return absl::InternalError("the value model threw");
}

std::string Quote(const std::string& name) {
  return absl::StrCat("'", absl::CEscape(name.substr(0, 64)), "'");
}

// The first by name, of those that no arm has. Empty if there is none.
std::string UnknownName(const Pipeline& pipeline, const v1::Estimate& estimate) {
  const Catalog& catalog = pipeline.catalog();
  const Catalog& candidate = pipeline.SeenBy(true);
  std::vector<std::string> names;
  for (const auto& [name, quality] : estimate.quality()) {
    if (!catalog.FindDepth(name) && !candidate.FindDepth(name)) names.push_back("the depth " + Quote(name));
  }
  for (const auto& [name, cost] : estimate.item_cost_us()) {
    if (!catalog.FindScorer(name)) names.push_back("the scorer " + Quote(name));
  }
  return names.empty() ? "" : std::ranges::min(names);
}

// A host knows only that a depth was forced or steered, and not why.
v1::Explanation::Stop StopOf(const Pipeline& pipeline, const frame::Work& work, const frame::Answer& answer) {
  const v1::Explanation::Stop stop = answer.tail->explanation().stop();
  const bool steered = stop == v1::Explanation::EXPLORED;
  const std::optional<int> assigned = AssignedDepth(pipeline, work.bid);
  const bool pinned = PinnedDepth(pipeline, work.bid).has_value();
  if (assigned && (steered || stop == v1::Explanation::PINNED) &&
      (!pinned || assigned == pipeline.SeenBy(work.bid.study->candidate()).FindDepth(answer.depth)))
    return work.bid.study->holdout() ? v1::Explanation::HOLDOUT : v1::Explanation::TRIAL;
  return steered && pinned ? v1::Explanation::PINNED : stop;
}

}  // namespace

void Estimator::Adopt(const SnapshotPtr& snapshot, std::string_view region) {
  snapshot_ = snapshot;
  weighs_surfaces_ = !snapshot->policy().surface_weights().empty();
  const PipelinePtr& pipeline = snapshot->pipelines().WithId(product_);
  const bool edited = std::exchange(pipeline_, pipeline) != pipeline;
  observer_.Adopt(snapshot, pipeline);
  experiments_.Adopt(*snapshot, pipeline);
  split_.Adopt(pipeline, region);
  if (model_ != nullptr && (edited || !model_ready_)) {
    model_ready_ = Guarded([&] {
                     model_->Adopt(catalog());
                     reads_payload_ = model_->ReadsPayload();
                     return absl::OkStatus();
                   }).ok();
  }
  if (!edited) return;
  guess_ = GuessGains(catalog());
  quality_.resize(catalog().depth_count());
  no_gains_.resize(catalog().depth_count());
  no_costs_.resize(catalog().scorer_count());
  std::ranges::transform(catalog().scorers(), stated_cost_us_.begin(), &Scorer::item_cost_us);
  LayOutModel();
}

// A name that the policy lacks draws only a warning, or else removing a depth would fail every such caller.
absl::Status Estimator::ReadCallers(const v1::Estimate& estimate, frame::Work& work) {
  const Catalog& catalog = pipeline_->SeenBy(work.bid.study->candidate());
  size_t known = 0;
  for (int depth = 0; depth < catalog.depth_count(); ++depth) {
    const auto found = estimate.quality().find(catalog.depths()[depth].name);
    if (found == estimate.quality().end()) {
      offered_ &= ~(DepthSet{1} << depth);
      continue;
    }
    if (!(std::abs(found->second) <= kMaxQuality)) {
      return Malformed("the estimate's quality of depth ", Quote(found->first),
                       " is out of range: ", found->second);
    }
    quality_[depth] = found->second;
    ++known;
  }
  if (std::isnan(quality_[kBaseline])) {
    return Malformed("the estimate lacks the quality of the baseline depth ",
                     Quote(catalog.depths()[kBaseline].name));
  }
  for (int scorer = 0; scorer < catalog.scorer_count(); ++scorer) {
    const auto found = estimate.item_cost_us().find(catalog.scorers()[scorer].name);
    if (found == estimate.item_cost_us().end()) continue;
    if (!(found->second >= 0 && std::isfinite(found->second))) {
      return Malformed("the estimate's item cost of scorer ", Quote(found->first),
                       " is out of range: ", found->second);
    }
    ++known;
    // It is in proportion to nothing.
    if (found->second == 0) continue;
    item_cost_us_[scorer] = std::clamp(found->second, kLeastStatedCost, kMostStatedCost);
    stated_.set(scorer);
  }
  if (known >= estimate.quality().size() + estimate.item_cost_us().size()) return absl::OkStatus();
  if (const std::string name = UnknownName(*pipeline_, estimate); !name.empty()) {
    ++unknown_names_;
    observer_.counts().set_unknown_name(name);
    work.bid.study.Edit().set_warning(absl::StrCat("the estimate names ", name, ", which the policy lacks"));
  }
  return absl::OkStatus();
}

[[gnu::noinline]] absl::Status Estimator::TakeCallers(std::string_view caller, frame::Work& work) {
  const std::string_view serialized = *std::exchange(work.request.estimate, std::nullopt);
  if (!estimate_.ParseFromArray(serialized.data(), static_cast<int>(serialized.size())))
    return Malformed("the estimate cannot be parsed");
  stated_.reset();
  absl::Status read = ReadCallers(estimate_, work);
  if (read.ok() && stated_.any())
    means_.Forecast(catalog(), {caller, work.request.surface}, stated_, item_costs(), work.bid.study.Edit());
  return read;
}

absl::Status Estimator::AskModel(frame::Request& request) {
  // One for all products, since it keeps the memory of its largest payload.
  thread_local v1::RankRequest asked;
  const std::string_view payload = request.payload;
  if (!reads_payload_) request.payload = {};
  frame::Refill(request, asked);
  request.payload = payload;
  return Guarded([&] { return model_->Estimate(asked, quality_, item_costs()); });
}

[[gnu::noinline]] bool Estimator::WriteGaps(bool from_caller, float* gain) const {
  const Catalog& catalog = pipeline_->catalog();
  bool sound = true;
  gain[kBaseline] = 0;
  for (const int index : std::span(catalog.parents_first()).subspan(1)) {
    if (std::isnan(gain[index])) {
      const Depth& depth = catalog.depths()[index];
      const float mean_step = depth.blind_gain - catalog.depths()[depth.parent].blind_gain;
      gain[index] = gain[depth.parent] + (from_caller ? 0 : mean_step);
    }
    sound &= std::abs(gain[index]) <= 2 * kMaxQuality;
  }
  return sound;
}

bool Estimator::Write(frame::Work& work, bool from_caller) {
  const Catalog& catalog = pipeline_->catalog();
  if (std::isnan(quality_[kBaseline]) && catalog.states_quality())
    quality_[kBaseline] = static_cast<float>(pipeline_->table().depths(kBaseline).quality());
  const float baseline = quality_[kBaseline];
  work.bid.layout = catalog.layout();
  work.bid.gain = ByDepthList(no_gains_);
  work.bid.item_cost_us = ByScorerList(no_costs_);
  float* __restrict const gain = work.bid.gain.data();
  // A count, so that the compiler takes several depths at once. No NaN passes the test.
  int odd = 0;
  for (size_t depth = 0; depth < quality_.size(); ++depth) {
    gain[depth] = quality_[depth] - baseline;
    odd += std::abs(gain[depth]) <= 2 * kMaxQuality ? 0 : 1;
  }
  bool sound = (odd == 0 || WriteGaps(from_caller, gain)) && !(std::abs(baseline) > kMaxQuality);
  if (from_caller) return sound;
  const float* const stated = stated_cost_us_.data();
  float* const cost = item_cost_us_.data();
  for (size_t scorer = 0; scorer < no_costs_.size(); ++scorer) {
    const float ratio = cost[scorer] / stated[scorer];
    if (!(ratio >= 1 / kCostTolerance && ratio <= kCostTolerance)) sound = false;
  }
  for (const auto [scorer, items] : catalog.depths()[kBaseline].stages) {
    cost[scorer] = std::clamp(cost[scorer], stated[scorer] / kBaselineCostTolerance,
                              stated[scorer] * kBaselineCostTolerance);
  }
  return sound;
}

absl::Status Estimator::Estimate(frame::Work& work, std::string_view caller) {
  frame::Request& request = work.request;
  if (absl::Status checked = CheckRequest(request); !checked.ok()) return checked;
  std::ranges::fill(quality_, std::bit_cast<float>(kUnwritten));
  item_cost_us_ = stated_cost_us_;
  offered_ = ~DepthSet{0};
  const bool from_caller = request.estimate.has_value();
  bool sound = from_caller || model_ready_;
  if (sound) {
    absl::Status estimated = from_caller ? TakeCallers(caller, work) : AskModel(request);
    sound = estimated.ok();
    if (!sound && absl::IsInvalidArgument(estimated)) return estimated;
  }

  const float own_value =
      weighs_surfaces_ ? OwnValue(*snapshot_, request) : static_cast<float>(request.value);
  const float value = WeightedValue(*pipeline_, own_value);
  valued_ = std::min(valued_ + 1, kValueMemory);
  mean_value_ += (value - mean_value_) / valued_;
  work.bid.value = value;
  const bool no_qualities = std::ranges::all_of(quality_, [](float quality) { return std::isnan(quality); });
  const bool unwritten = std::bit_cast<uint32_t>(quality_[kBaseline]) == kUnwritten;
  sound = sound && Write(work, from_caller);
  left_alone_ = sound && unwritten;
  if (!sound || no_qualities || std::isnan(quality_[kBaseline])) FillBlind(work);
  if (sound) std::copy_n(item_cost_us_.begin(), no_costs_.size(), work.bid.item_cost_us.begin());
  gain_repeats_.Add(work.bid.gain);
  cost_repeats_.Add(work.bid.item_cost_us);
  Refine(work, own_value, sound);
  return absl::OkStatus();
}

[[gnu::noinline]] void Estimator::FillBlind(frame::Work& work) const {
  MakeBlind(catalog(), work.bid);
  if (catalog().states_quality()) return;
  const auto& fleets = observer_.guidance()->mean_gain();
  if (!fleets.empty()) return work.bid.gain.assign(fleets.begin(), fleets.end());
  std::ranges::copy(guess_, work.bid.gain.begin());
}

void Estimator::Refine(frame::Work& work, float own_value, bool sound) {
  const bool supplied = !work.bid.blind;
  if (learned_.Changes(supplied))
    learned_.Apply(catalog(), work.request, own_value, supplied, work.bid.gain, work.bid.item_cost_us);
  if (~offered_ != 0) OfferOnly(catalog(), offered_, work.bid);
  observer_.Count(work, offered_);
  // With no model at all, the caller's value is the only guide there will be.
  if (model_ != nullptr && !sound) work.bid.value = mean_value_;

  pipeline_->staged() ? AssignInArm(work)
                      : experiments_.Assign(observer_.guidance(), offered_, mean_value_, work);
  const wire::Study& study = *work.bid.study;
  const bool measured = study.judge() || observer_.Draw(study.has_explored_depth() || study.holdout());
  if (measured) work.bid.study.Edit().set_measure(true);
  if (learned_.HasGains(supplied)) work.bid.model = observer_.model().origin();
  if (sound && (measured || work.request.receipt)) KeepSupplied(supplied, work.bid.study.Edit());
}

[[gnu::noinline]] void Estimator::KeepSupplied(bool supplied, wire::Study& study) {
  study.mutable_supplied_cost_us()->Add(item_costs().begin(), item_costs().end());
  if (!supplied) return;
  study.mutable_supplied_gain()->Add(gain_repeats_.last.begin(),
                                     gain_repeats_.last.begin() + gain_repeats_.size);
  study.set_supplied_baseline(quality_[kBaseline]);
}

[[gnu::noinline]] void Estimator::AssignInArm(frame::Work& work) {
  const Catalog& own = pipeline_->arm(work.bid.study->candidate()).catalog;
  // A candidate must not seem better for stating higher qualities, or for having less to miss.
  ByDepth common;
  std::ranges::copy(work.bid.gain, common.begin());
  const bool stated = work.bid.blind && own.states_quality() && !learned_.HasGains(false);
  if (stated) std::ranges::transform(own.depths(), work.bid.gain.begin(), &Depth::blind_gain);
  KeepToArm(*pipeline_, work.bid);
  experiments_.Assign(observer_.guidance(), offered_ & own.enabled(), mean_value_, work);
  wire::Study& study = work.bid.study.Edit();
  if (study.step() != 0 && !work.bid.blind) study.set_supplied_baseline(quality_[kBaseline]);
  if (study.step() != 0 || pipeline_->shadow())
    study.mutable_common_gain()->Add(common.begin(), common.begin() + std::ssize(work.bid.gain));
}

void Estimator::Study(const frame::Work& work, frame::Answer& answer) {
  if (answer.tail) means_.OnAnswer(catalog(), work.bid, answer.tail->measured());
  observer_.OnAnswer(work, answer);
  Complete(work, answer);
}

void Estimator::Complete(const frame::Work& work, frame::Answer& answer) {
  const wire::Study& study = *work.bid.study;
  if (!study.warning().empty()) {
    v1::Answer& tail = answer.tail.Edit();
    tail.set_warning(absl::StrCat(study.warning(), tail.warning().empty() ? "" : "; ", tail.warning()));
  }
  observer_.Complete(work, answer);
  if (answer.tail->has_explanation()) {
    v1::Explanation& explanation = *answer.tail.Edit().mutable_explanation();
    explanation.set_product(pipeline_->name());
    explanation.set_stop(StopOf(*pipeline_, work, answer));
  }
  if (answer.tail || study.candidate()) answer.tail.Edit().set_staged(study.candidate());
}

void Estimator::OnGuidance(Time now, wire::Guidance guidance) {
  if (observer_.OnGuidance(now, std::move(guidance))) LayOutModel();
}

void Estimator::LayOutModel() {
  learned_ = pipeline_->learning().off() ? LearnedModel() : LearnedModel(observer_.model(), catalog());
}

void Estimator::AddTo(Counts& counts) const {
  counts.unknown_names += unknown_names_;
  counts.unchanged_gains += gain_repeats_.count;
  counts.unchanged_costs += cost_repeats_.count;
  counts.explored += experiments_.explored();
  counts.dropped_samples += observer_.dropped();
}

}  // namespace tariff
