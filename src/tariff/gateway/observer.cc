#include "tariff/gateway/observer.h"

#include <bit>
#include <cmath>

#include "tariff/learn/fair_level.h"
#include "tariff/learn/model.h"

namespace tariff {
namespace {

constexpr Duration kLongestTick = std::chrono::seconds(5);
// A second. The learner asks the whole fleet for half as many, but learns of a surge only seconds later.
constexpr double kMostSamples = 4000;
// Times that. Less may be a burst, and can wait for the next tick.
constexpr double kSurge = 3;
// Requests that were read together may have come over so long.
constexpr Duration kLongestTurn = FromMillis(2);
constexpr Duration kFresh = FromMillis(600);

bool Sound(const wire::Guidance& guidance, const Catalog& catalog) {
  const auto by_depth = [&](const auto& list, float least, float most) {
    return (list.empty() || list.size() == catalog.depth_count()) &&
           std::ranges::all_of(list, [&](float number) { return number >= least && number <= most; });
  };
  return guidance.layout() == catalog.layout() && by_depth(guidance.explore(), 0, 1) &&
         by_depth(guidance.mean_gain(), -2 * kMaxQuality, 2 * kMaxQuality) &&
         guidance.least_gain() <= kMaxQuality;
}

// By what may have kept the request from a depth: its ranker, its caller's estimate, or a short timeout, of
// which those within a factor of two are alike.
uint32_t StratumOf(const frame::Work& work, const frame::Answer& answer) {
  const DepthSet excluded = answer.tail->measured().excluded_depths();
  const std::optional<Duration>& timeout = work.entry.short_timeout;
  const uint64_t haste = timeout ? std::bit_width(static_cast<uint64_t>(timeout->count())) : 0;
  const uint64_t limits = 2 * haste + (work.bid.study->partial() ? 1 : 0);
  if (excluded == 0 && limits == 0) return 0;
  return static_cast<uint32_t>(Random::Mix(Random::Mix(excluded) + limits)) | 1;
}

}  // namespace

float OwnValue(const Snapshot& snapshot, const frame::Request& request) {
  const bool weighted = !snapshot.policy().surface_weights().empty();
  const float weight = weighted ? snapshot.SurfaceWeight(std::string(request.surface)) : 1;
  return static_cast<float>(std::min(kMaxValue, request.value * weight));
}

void Observer::Adopt(const SnapshotPtr& snapshot, const PipelinePtr& pipeline) {
  snapshot_ = snapshot;
  if (pipeline != pipeline_) receipt_layout_ = ReceiptLayout(pipeline->catalog());
  pipeline_ = pipeline;
  holdout_key_ = pipeline->pinned_depth() ? 0 : HoldoutKey(pipeline->learning());
  if (counts().layout() != catalog().layout()) supplied_ = {};
  outbox_.Follow(pipeline);
  if (guidance_->layout() != catalog().layout()) guidance_ = {};
}

void Observer::AddMeanGains(Time now) {
  supplied_.Update(now, catalog());
  counts().set_gain_count(supplied_.Mean().empty() ? 0 : counts().requests() - counts().blind());
  counts().clear_gain_sums();
  for (const float gain : supplied_.Mean())
    counts().add_gain_sums(gain * static_cast<float>(counts().gain_count()));
}

wire::Sample Observer::Describe(const frame::Work& work, int depth) {
  const frame::Request& request = work.request;
  const wire::Study& study = *work.bid.study;
  wire::Sample sample;
  // The key keeps ids apart where gateways, or runs of one, have the same seed.
  sample.set_id(random_.Next() ^ Random::Mix(work.attempt.key));
  sample.set_layout(work.bid.layout);
  sample.set_depth(depth);
  sample.mutable_features()->Reserve(static_cast<int>(request.features.size()));
  for (size_t index = 0; index < request.features.size(); ++index)
    sample.add_features(Narrow(request.features[index]));
  sample.set_value(OwnValue(*snapshot_, request));
  sample.set_surface(std::string(request.surface));
  if (!study.supplied_gain().empty()) {
    const ByScorer steps = StepsTo(catalog(), study.supplied_gain(), depth);
    sample.mutable_supplied_steps()->Add(steps.begin(), steps.begin() + catalog().scorer_count());
    sample.set_supplied_baseline(study.supplied_baseline());
  }
  sample.set_explored(study.has_explored_depth() || study.holdout());
  if (holdout_key_ != 0 && !study.outside_holdout()) {
    sample.set_holdout_key(holdout_key_);
    sample.set_holdout(study.holdout());
  }
  sample.set_step(study.step());
  sample.set_candidate(study.candidate());
  if (sample.holdout_key() != 0 || sample.step() != 0)
    sample.set_user_bucket(BucketOfUser(request.user_id, random_));
  return sample;
}

std::optional<int> Observer::DepthOf(const frame::Work& work, const frame::Answer& answer) const {
  return work.bid.layout == catalog().layout()
             ? pipeline_->SeenBy(work.bid.study->candidate()).FindDepth(answer.depth)
             : std::nullopt;
}

void Observer::OnAnswer(const frame::Work& work, const frame::Answer& answer) {
  if (!work.bid.study->measure()) return;
  if (const std::optional<int> depth = DepthOf(work, answer)) AddMeasured(work, *depth, answer);
}

void Observer::Complete(const frame::Work& work, frame::Answer& answer) {
  const uint32_t stratum = work.request.receipt ? StratumOf(work, answer) : 0;
  if (answer.tail) answer.tail.Edit().clear_measured();
  if (!work.request.receipt) return;
  const std::optional<int> depth = DepthOf(work, answer);
  // If the depths have changed under it, it gets one of no layout, which a report will find outdated.
  wire::Sample sample = depth ? Describe(work, *depth) : wire::Sample();
  if (!depth) sample.set_id(random_.Next());
  sample.set_answered_at(clock_);
  sample.set_stratum(stratum);
  receipt_layout_.FromCatalog(sample);
  answer.tail.Edit().set_receipt(MakeReceipt(sample));
}

void Observer::AddMeasured(const frame::Work& work, int depth, const frame::Answer& answer) {
  const v1::Measured& measured = answer.tail->measured();
  const wire::Study& study = *work.bid.study;
  if (measured.item_cost_us_size() != catalog().scorer_count() || !(guidance_->answer_share() > 0)) return;
  wire::Sample sample = Describe(work, depth);
  sample.set_stratum(StratumOf(work, answer));
  sample.set_weight(1 / KeptShare(AnswerShare(), sample.explored()));
  for (int scorer = 0; scorer < catalog().scorer_count(); ++scorer) {
    const float supplied = study.supplied_cost_us().empty() ? catalog().scorers()[scorer].item_cost_us
                                                            : study.supplied_cost_us(scorer);
    sample.add_cost_ratios(measured.item_cost_us(scorer) / supplied);
  }
  // Outcomes of two kinds would be in two units, so only the likeliest to be true counts.
  if (!pipeline_->learning().judge().empty()) {
    if (measured.has_verdict()) sample.set_quality(measured.verdict());
    sample.set_judge_key(JudgeKey(pipeline_->learning()));
  } else if (answer.quality && !work.request.receipt) {
    sample.set_quality(*answer.quality);
    if (measured.has_baseline_quality()) sample.set_baseline_quality(measured.baseline_quality());
  }
  outbox_.Add(sample);
}

absl::Status Observer::Report(wire::Sample& sample) {
  if (!pipeline_->learning().judge().empty())
    return absl::FailedPreconditionError("the policy names a judge");
  if (absl::Status sound = CheckSample(catalog(), sample); !sound.ok()) return sound;
  counts().set_reported(counts().reported() + 1);
  // The learner may be only a moment away, and an outcome does not come again.
  const float keep = KeptShare(guidance_->layout() == 0 ? 1 : guidance_->outcome_share(), sample.explored());
  // By its id, so that repeating a report does not improve its chance.
  if (Random::ToUnit(sample.id()) < keep) {
    sample.set_weight(1 / keep);
    outbox_.Add(sample);
  }
  return absl::OkStatus();
}

bool Observer::OnGuidance(Time now, wire::Guidance&& guidance) {
  // One that was being stored as the freeze came must not replace a model that has been reported in force.
  const wire::Policy::Learning& settings = pipeline_->learning();
  const bool frozen = settings.has_frozen_model() && settings.frozen_model() == model_.origin() &&
                      guidance.model().origin() != model_.origin();
  const bool newer =
      !frozen && guidance.model().number() > model_.number() && CheckModel(guidance.model()).ok();
  if (newer) model_.Swap(guidance.mutable_model());
  guidance.clear_model();
  if (guidance.clock() != 0) {
    clock_ = heard_clock_ = guidance.clock();
    clock_heard_at_ = now;
  }
  if (Sound(guidance, catalog())) {
    guidance_ = Guide(std::move(guidance));
    guided_at_ = now;
  }
  return newer;
}

void Observer::NoticeSurge(Time now) {
  const Duration elapsed = std::clamp(now - std::exchange(counted_at_, now), kLongestTurn, kLongestTick);
  const double rate = kSurgeRequests / Seconds(elapsed);
  if (rate * AnswerShare() > kSurge * kMostSamples) affordable_ = static_cast<float>(kMostSamples / rate);
}

double Observer::TakeRate(Time now) {
  const Duration elapsed = std::clamp(now - std::exchange(ticked_at_, now), FromMillis(1), kLongestTick);
  return static_cast<double>(std::exchange(drawn_, 0)) / Seconds(elapsed);
}

void Observer::Send(Time now, MeshRole& mesh, std::span<const Peer* const> coordinators) {
  if (now >= guided_at_ + GuidanceLapse(snapshot_->pipelines().all().size())) guidance_ = {};
  clock_ = ClockAfter(heard_clock_, now - clock_heard_at_);
  AddMeanGains(now);
  if (coordinators.empty()) return;
  outbox_.Send(now, mesh, *coordinators[random_.Next() % coordinators.size()], model_);
}

void Observer::Tick(Time now, MeshRole& mesh, std::span<Observer* const> observers) {
  std::vector<const Peer*> coordinators;
  for (const Peer* peer : mesh.coordinators()) {
    if (now - peer->heard_at < kFresh) coordinators.push_back(peer);
  }
  std::vector<double> rates;
  std::vector<Outbox*> outboxes;
  for (Observer* observer : observers) {
    rates.push_back(observer->TakeRate(now));
    outboxes.push_back(&observer->outbox_);
    observer->Send(now, mesh, coordinators);
  }
  Outbox::ShareMemory(outboxes);
  const double allowed = FairLevel(kMostSamples, rates);
  for (size_t index = 0; index < observers.size(); ++index)
    observers[index]->affordable_ = static_cast<float>(allowed / std::max(allowed, rates[index]));
}

}  // namespace tariff
