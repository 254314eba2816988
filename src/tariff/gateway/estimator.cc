#include "tariff/gateway/estimator.h"

#include <algorithm>
#include <bit>
#include <cmath>

#include "absl/strings/escaping.h"
#include "absl/strings/str_cat.h"
#include "tariff/economy/estimate.h"
#include "tariff/economy/forced_depth.h"
#include "tariff/gateway/gateway.h"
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

absl::Status Check(const v1::RankRequest& request) {
  if (!(request.value() >= 0 && request.value() <= kMaxValue)) {
    return Malformed("value must be a number from 0 to ", kMaxValue, ", not ", request.value());
  }
  if (request.surface().size() > kMaxSurfaceBytes) {
    return Malformed("surface is longer than ", kMaxSurfaceBytes, " bytes");
  }
  if (request.payload().size() > kMaxPayloadBytes) {
    return Malformed("payload is ", request.payload().size(), " bytes, and the limit is ", kMaxPayloadBytes);
  }
  if (request.features_size() > kMaxFeatures) {
    return Malformed("there are ", request.features_size(), " features, and the limit is ", kMaxFeatures);
  }
  for (int index = 0; index < request.features_size(); ++index) {
    if (!std::isfinite(request.features(index)))
      return Malformed("feature ", index, " is not a finite number");
  }
  return absl::OkStatus();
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
v1::Explanation::Stop StopOf(const Pipeline& pipeline, const wire::Work& work, const v1::Answer& answer) {
  const v1::Explanation::Stop stop = answer.explanation().stop();
  const bool steered = stop == v1::Explanation::EXPLORED;
  const std::optional<int> assigned = AssignedDepth(pipeline, work);
  const bool pinned = PinnedDepth(pipeline, work).has_value();
  if (assigned && (steered || stop == v1::Explanation::PINNED) &&
      (!pinned || assigned == pipeline.SeenBy(work.study().candidate()).FindDepth(answer.depth())))
    return work.study().holdout() ? v1::Explanation::HOLDOUT : v1::Explanation::TRIAL;
  return steered && pinned ? v1::Explanation::PINNED : stop;
}

}  // namespace

void Estimator::Adopt(const SnapshotPtr& snapshot, std::string_view region) {
  snapshot_ = snapshot;
  const PipelinePtr& pipeline = snapshot->pipelines().WithId(product_);
  const bool edited = std::exchange(pipeline_, pipeline) != pipeline;
  observer_.Adopt(snapshot, pipeline);
  experiments_.Adopt(*snapshot, pipeline);
  split_.Adopt(pipeline, region);
  if (model_ != nullptr && (edited || !model_ready_)) {
    model_ready_ = Guarded([&] {
                     model_->Adopt(catalog());
                     return absl::OkStatus();
                   }).ok();
  }
  if (!edited) return;
  guess_ = GuessGains(catalog());
  quality_.resize(catalog().depth_count());
  item_cost_us_.resize(catalog().scorer_count());
  LayOutModel();
}

// A name that the policy lacks draws only a warning, or else removing a depth would fail every such caller.
absl::Status Estimator::ReadCallers(const v1::Estimate& estimate, wire::Work& work) {
  const Catalog& catalog = pipeline_->SeenBy(work.study().candidate());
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
    work.mutable_study()->set_warning(absl::StrCat("the estimate names ", name, ", which the policy lacks"));
  }
  return absl::OkStatus();
}

bool Estimator::Write(wire::Work& work, bool from_caller) {
  const Catalog& catalog = pipeline_->catalog();
  if (std::isnan(quality_[kBaseline]) && catalog.states_quality())
    quality_[kBaseline] = static_cast<float>(pipeline_->table().depths(kBaseline).quality());
  bool sound = !(std::abs(quality_[kBaseline]) > kMaxQuality);
  work.mutable_gain()->Resize(catalog.depth_count(), 0);
  float* const gain = work.mutable_gain()->mutable_data();
  gain[kBaseline] = 0;
  for (const int index : std::span(catalog.parents_first()).subspan(1)) {
    gain[index] = quality_[index] - quality_[kBaseline];
    if (std::isnan(gain[index])) {
      const Depth& depth = catalog.depths()[index];
      const float mean_step = depth.blind_gain - catalog.depths()[depth.parent].blind_gain;
      gain[index] = gain[depth.parent] + (from_caller ? 0 : mean_step);
    }
    sound &= std::abs(gain[index]) <= 2 * kMaxQuality;
  }
  for (int scorer = 0; scorer < catalog.scorer_count() && !from_caller; ++scorer) {
    const float ratio = item_cost_us_[scorer] / catalog.scorers()[scorer].item_cost_us;
    sound &= ratio >= 1 / kCostTolerance && ratio <= kCostTolerance;
  }
  for (const Stage& stage : catalog.depths()[kBaseline].stages) {
    const float stated = catalog.scorers()[stage.scorer].item_cost_us;
    float& cost = item_cost_us_[stage.scorer];
    if (!from_caller)
      cost = std::clamp(cost, stated / kBaselineCostTolerance, stated * kBaselineCostTolerance);
  }
  work.mutable_item_cost_us()->Add(item_cost_us_.begin(), item_cost_us_.end());
  work.set_layout(catalog.layout());
  return sound;
}

absl::Status Estimator::Estimate(wire::Work& work, std::string_view caller) {
  const v1::RankRequest& request = work.request();
  if (absl::Status checked = Check(request); !checked.ok()) return checked;
  std::ranges::fill(quality_, std::bit_cast<float>(kUnwritten));
  std::ranges::transform(catalog().scorers(), item_cost_us_.begin(), &Scorer::item_cost_us);
  offered_ = ~DepthSet{0};
  stated_.reset();
  absl::Status estimated;
  if (request.has_estimate()) {
    estimated = ReadCallers(request.estimate(), work);
  } else if (model_ready_) {
    estimated = Guarded([&] { return model_->Estimate(request, quality_, item_cost_us_); });
  }
  if (absl::IsInvalidArgument(estimated)) return estimated;
  if (stated_.any())
    means_.Forecast(catalog(), {caller, request.surface()}, stated_, item_cost_us_, *work.mutable_study());

  const float own_value = OwnValue(*snapshot_, request);
  const float value = WeightedValue(*pipeline_, own_value);
  valued_ = std::min(valued_ + 1, kValueMemory);
  mean_value_ += (value - mean_value_) / valued_;
  work.set_value(value);
  const bool no_qualities = std::ranges::all_of(quality_, [](float quality) { return std::isnan(quality); });
  const bool unwritten = std::bit_cast<uint32_t>(quality_[kBaseline]) == kUnwritten;
  const bool sound =
      estimated.ok() && (request.has_estimate() || model_ready_) && Write(work, request.has_estimate());
  left_alone_ = sound && unwritten;
  if (!sound || no_qualities || std::isnan(quality_[kBaseline])) FillBlind(work);
  if (sound) std::ranges::copy(item_cost_us_, work.mutable_item_cost_us()->begin());
  gain_repeats_.Add(work.gain());
  cost_repeats_.Add(work.item_cost_us());
  Refine(work, own_value, sound);
  work.mutable_request()->clear_estimate();
  return absl::OkStatus();
}

void Estimator::FillBlind(wire::Work& work) const {
  MakeBlind(catalog(), work);
  if (catalog().states_quality()) return;
  const auto& fleets = observer_.guidance().mean_gain();
  if (!fleets.empty()) return work.mutable_gain()->CopyFrom(fleets);
  std::ranges::copy(guess_, work.mutable_gain()->begin());
}

void Estimator::Refine(wire::Work& work, float own_value, bool sound) {
  const bool supplied = !work.blind();
  const std::span gains(work.mutable_gain()->mutable_data(), work.gain_size());
  ByDepth before;
  std::ranges::copy(gains, before.begin());
  learned_.Apply(catalog(), work.request(), own_value, supplied, gains,
                 std::span(work.mutable_item_cost_us()->mutable_data(), work.item_cost_us_size()));
  OfferOnly(catalog(), offered_, work);
  observer_.Count(work, offered_);
  // With no model at all, the caller's value is the only guide there will be.
  if (model_ != nullptr && !sound) work.set_value(mean_value_);

  pipeline_->staged() ? AssignInArm(work)
                      : experiments_.Assign(observer_.guidance(), offered_, mean_value_, work);
  if (work.study().judge() || observer_.Draw(work.study().has_explored_depth() || work.study().holdout())) {
    work.mutable_study()->set_measure(true);
  }
  if (learned_.HasGains(supplied)) work.mutable_study()->set_model(observer_.model().origin());
  if (!sound || !(work.study().measure() || work.request().receipt())) return;
  wire::Study& study = *work.mutable_study();
  study.mutable_supplied_cost_us()->Add(item_cost_us_.begin(), item_cost_us_.end());
  if (!supplied) return;
  study.mutable_supplied_gain()->Add(before.begin(), before.begin() + std::ssize(gains));
  study.set_supplied_baseline(quality_[kBaseline]);
}

void Estimator::AssignInArm(wire::Work& work) {
  const Catalog& own = pipeline_->arm(work.study().candidate()).catalog;
  // A candidate must not seem better for stating higher qualities, or for having less to miss.
  ByDepth common;
  std::ranges::copy(work.gain(), common.begin());
  const bool stated = work.blind() && own.states_quality() && !learned_.HasGains(false);
  if (stated) std::ranges::transform(own.depths(), work.mutable_gain()->begin(), &Depth::blind_gain);
  KeepToArm(*pipeline_, work);
  experiments_.Assign(observer_.guidance(), offered_ & own.enabled(), mean_value_, work);
  wire::Study& study = *work.mutable_study();
  if (study.step() != 0 && !work.blind()) study.set_supplied_baseline(quality_[kBaseline]);
  if (study.step() != 0 || pipeline_->shadow())
    study.mutable_common_gain()->Add(common.begin(), common.begin() + work.gain_size());
}

void Estimator::Repeats::Add(const google::protobuf::RepeatedField<float>& estimate) {
  count += std::ranges::equal(estimate, last) ? 1 : 0;
  last.assign(estimate.begin(), estimate.end());
}

void Estimator::OnAnswer(const wire::Work& work, v1::Answer& answer) {
  means_.OnAnswer(catalog(), work, answer.measured());
  experiments_.OnAnswer(work, answer);
  observer_.OnAnswer(work, answer);
  Complete(work, answer);
}

void Estimator::Complete(const wire::Work& work, v1::Answer& answer) {
  if (!work.study().warning().empty())
    answer.set_warning(
        absl::StrCat(work.study().warning(), answer.warning().empty() ? "" : "; ", answer.warning()));
  if (answer.has_explanation()) answer.mutable_explanation()->set_product(pipeline_->name());
  observer_.Complete(work, answer);
  if (answer.has_explanation()) answer.mutable_explanation()->set_stop(StopOf(*pipeline_, work, answer));
  answer.set_staged(work.study().candidate());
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
