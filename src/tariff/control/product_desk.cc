#include "tariff/control/product_desk.h"

#include <cstring>
#include <utility>

#include "tariff/control/store_link.h"
#include "tariff/learn/model.h"
#include "tariff/learn/sample.h"
#include "tariff/policy/digest.h"

namespace tariff {
namespace {

constexpr Duration kStoreRetry = std::chrono::seconds(1);
// A router's word must not use up the numbers.
constexpr uint64_t kMostNumber = uint64_t{1} << 31;

// After a restore two models can have one number, so each is marked by what it says.
void Mark(wire::Model& model) {
  wire::Model contents = model;
  contents.clear_number();
  contents.clear_origin();
  contents.clear_mark();
  uint64_t mark = 0;
  std::memcpy(&mark, Digest({contents.SerializeAsString()}).data(), sizeof mark);
  model.set_mark(mark);
}

}  // namespace

void ProductDesk::Adopt(const PipelinePtr& pipeline) {
  pipeline_ = pipeline;
  outbox_.Follow(pipeline);
}

bool ProductDesk::Guided(Time now) const {
  return now < guided_at_ + GuidanceLapse(mesh_.snapshot()->pipelines().all().size());
}

void ProductDesk::OnMessage(Time now, const Peer& from, wire::Learning&& learning) {
  if (learning.has_guidance()) {
    TakeUp(learning.guidance().model());
    if (learner_) return;
    guidance_ = std::move(*learning.mutable_guidance());
    guidance_.clear_model();
    guided_at_ = now;
    return;
  }
  wire::Observations& observations = *learning.mutable_observations();
  const uint64_t theirs = observations.model();
  // A node that has another model of this number takes only a higher one.
  const bool twin = theirs == model_.number() && observations.model_mark() != 0 && model_.mark() != 0 &&
                    observations.model_mark() != model_.mark();
  const uint64_t heard = std::max(theirs + (twin ? 1 : 0), observations.highest_model());
  if (heard < kMostNumber) highest_ = std::max(highest_, heard);
  learner_ ? learner_->Add(now, std::move(observations)) : outbox_.Add(observations);

  wire::Guidance& guidance = *learning.mutable_guidance();
  if (Guided(now)) guidance = guidance_;
  if (guidance.clock() != 0) guidance.set_clock(ClockAfter(guidance.clock(), now - guided_at_));
  if (!from.Is(wire::Hello::COORDINATOR)) guidance.clear_status();
  if (theirs < model_.number()) *guidance.mutable_model() = model_;
  SendLearning(mesh_, from, *pipeline_, std::move(learning));
}

void ProductDesk::TakeUp(const wire::Model& model) {
  if (model.number() <= model_.number() || !CheckModel(model).ok()) return;
  model_ = model;
  if (model_.mark() == 0) Mark(model_);
  highest_ = std::max(highest_, model.number());
}

void ProductDesk::PassUp(Time now, const Peer* to) {
  // Dropping it during a round would mean waiting for that.
  if (!Fitting()) learner_.reset();
  stored_.reset();
  outbox_.pending().set_highest_model(highest_);
  if (to != nullptr) outbox_.Send(now, mesh_, *to, model_);
}

void ProductDesk::Lead(Time now, Turn& turn) {
  if (!learner_) learner_.emplace(launch_, now);
  learner_->Adopt(pipeline_);
  std::optional<wire::Model> better = learner_->Tick(now, model_, turn.may_start_round);
  if (learner_->round_at() == now) turn.may_start_round = false;
  guidance_ = learner_->Guide(now);
  guided_at_ = now;
  if (now < store_free_at_) return;
  const bool past_break =
      Number(mesh_.version()) >= Number(std::exchange(last_version_, mesh_.version())) + kLostVersions;
  if (std::exchange(stale_, false) || !turn.reaches_store || past_break) stored_.reset();
  if (!turn.reaches_store) return;
  if (!stored_ && turn.loads-- > 0) Load();
  if (!stored_) return;
  if (highest_ > model_.number() && AskColleagues(now)) return;

  const wire::Policy::Learning& settings = pipeline_->learning();
  if (settings.has_frozen_model()) {
    const uint64_t frozen = settings.frozen_model();
    if (frozen == 0 && model_.origin() != 0) return Publish({});
    const wire::Model* kept = frozen == 0 ? nullptr : Stored(frozen);
    if (kept != nullptr && (frozen != model_.origin() || kept->mark() != model_.mark()))
      return Publish(*kept);
    if (frozen != model_.origin()) guidance_.mutable_status()->set_missing_model(frozen);
  }
  if (better && !settings.has_frozen_model() && !settings.off()) {
    better->set_origin(highest_ + 1);
    return Publish(*std::move(better));
  }
  // The store has lost what the fleet uses, or the fleet uses what the store has never had.
  const wire::Model& newest = stored_->empty() ? wire::Model::default_instance() : stored_->front();
  if (highest_ == newest.number() && model_.mark() == newest.mark()) return;
  wire::Model again = model_;
  const wire::Model* namesake = model_.origin() == 0 ? nullptr : Stored(model_.origin());
  if (namesake != nullptr && namesake->mark() != model_.mark()) again.set_origin(highest_ + 1);
  Publish(std::move(again));
}

const wire::Model* ProductDesk::Stored(uint64_t origin) const {
  if (!stored_) return nullptr;
  const auto found = std::ranges::find(*stored_, origin, &wire::Model::origin);
  return found == stored_->end() ? nullptr : &*found;
}

// A planner that has restarted beside a refilled store has the model from nowhere else. Whoever gets
// observations answers with a newer model.
bool ProductDesk::AskColleagues(Time now) {
  if (std::exchange(asked_for_, highest_) != highest_) {
    asked_at_ = now;
    wire::Learning question;
    question.mutable_observations()->set_model(model_.number());
    for (const Peer* colleague : mesh_.coordinators()) SendLearning(mesh_, *colleague, *pipeline_, question);
  }
  return now < asked_at_ + kStoreRetry;
}

void ProductDesk::Load() {
  store_free_at_ = kNever;
  store_->ReadModels(pipeline_->name(),
                     [this](Time at, const absl::StatusOr<std::vector<std::string>>& read) {
                       store_free_at_ = read.ok() ? at : at + kStoreRetry;
                       if (!read.ok()) return;
                       stored_.emplace();
                       for (const std::string& bytes : *read) {
                         wire::Model model;
                         if (!model.ParseFromString(bytes)) continue;
                         highest_ = std::max(highest_, model.number());
                         if (model.mark() == 0) Mark(model);
                         if (CheckModel(model).ok()) TakeUp(stored_->emplace_back(std::move(model)));
                       }
                     });
}

void ProductDesk::Publish(wire::Model model) {
  model.set_number(highest_ + 1);
  if (pipeline_->name() != kDefaultProduct) model.set_product(pipeline_->name());
  Mark(model);
  // Numbers leap after a restore, so old models go by count.
  const size_t others = KeptModels(pipeline_->name()) - 1;
  const uint64_t oldest_kept = stored_ && stored_->size() >= others ? (*stored_)[others - 1].number() : 0;
  store_free_at_ = kNever;
  store_->SaveModel(pipeline_->name(), model.number(), model.SerializeAsString(), oldest_kept,
                    [this, model](Time at, const absl::Status& status) {
                      store_free_at_ = status.ok() ? at : at + kStoreRetry;
                      if (!status.ok()) return stored_.reset();
                      TakeUp(model);
                      if (!stored_) return;
                      stored_->insert(stored_->begin(), model);
                      if (stored_->size() > KeptModels(pipeline_->name())) stored_->pop_back();
                    });
}

void ProductDesk::Describe(Time now, wire::FleetStatus& status) const {
  if (!Guided(now) || !guidance_.has_status()) return;
  const wire::Policy::Learning& settings = pipeline_->learning();
  wire::LearningStatus& learning = *status.mutable_learning() = guidance_.status();
  learning.set_off(settings.off());
  learning.set_frozen(settings.has_frozen_model() && settings.frozen_model() == model_.origin());
  learning.set_model(settings.off() ? 0 : model_.origin());
  if (!settings.off() && model_.blind().has_gain()) learning.set_blind_source(wire::LearningStatus::LEARNED);
  const std::map<std::string, double> ratios = GainRatios(now);
  for (wire::FleetStatus::Scorer& scorer : *status.mutable_scorers()) {
    if (ratios.contains(scorer.name())) scorer.set_gain_ratio(ratios.at(scorer.name()));
  }
}

std::map<std::string, double> ProductDesk::GainRatios(Time now) const {
  std::map<std::string, double> named;
  const auto& ratios = guidance_.status().gain_ratio();
  if (!Guided(now) || ratios.size() != pipeline_->catalog().scorer_count()) return named;
  for (int scorer = 0; scorer < ratios.size(); ++scorer)
    named[pipeline_->catalog().scorers()[scorer].name] = ratios[scorer];
  return named;
}

}  // namespace tariff
