#include "tariff/control/learning_desk.h"

#include <utility>

#include "tariff/control/store_link.h"
#include "tariff/learn/model.h"
#include "tariff/learn/sample.h"

namespace tariff {
namespace {

constexpr Duration kGuidanceLapse = std::chrono::seconds(5);
constexpr Duration kStoreRetry = std::chrono::seconds(1);
// A router's word must not use up the numbers.
constexpr uint64_t kMostNumber = uint64_t{1} << 31;

}  // namespace

void LearningDesk::OnMessage(Time now, const Peer& from, const std::string& bytes) {
  std::optional<wire::Learning> learning = ReadLearning(from, bytes);
  if (!learning || !mesh_.snapshot() ||
      IdOfProduct(learning->product()) != mesh_.snapshot()->pipeline()->product())
    return;
  if (learning->has_guidance()) {
    TakeUp(learning->guidance().model());
    if (learner_) return;
    guidance_ = std::move(*learning->mutable_guidance());
    guidance_.clear_model();
    guided_at_ = now;
    return;
  }
  wire::Observations& observations = *learning->mutable_observations();
  const uint64_t theirs = observations.model();
  const uint64_t heard = std::max(theirs, observations.highest_model());
  if (heard < kMostNumber) highest_ = std::max(highest_, heard);
  learner_ ? learner_->Add(now, std::move(observations)) : outbox_.Add(observations);

  wire::Guidance& guidance = *learning->mutable_guidance();
  if (now < guided_at_ + kGuidanceLapse) guidance = guidance_;
  if (guidance.clock() != 0) guidance.set_clock(ClockAfter(guidance.clock(), now - guided_at_));
  if (!from.Is(wire::Hello::COORDINATOR)) guidance.clear_status();
  if (theirs < model_.number()) *guidance.mutable_model() = model_;
  SendLearning(mesh_, from, *mesh_.snapshot()->pipeline(), *learning);
}

void LearningDesk::TakeUp(const wire::Model& model) {
  if (model.number() <= model_.number() || !CheckModel(model).ok()) return;
  model_ = model;
  highest_ = std::max(highest_, model.number());
}

void LearningDesk::Tick(Time now, bool reaches_store) {
  const SnapshotPtr& snapshot = mesh_.snapshot();
  if (!snapshot) return;
  outbox_.Follow(snapshot->pipeline());
  const std::string& planner = snapshot->plan().planner();
  if (planner == name_) return Lead(now, reaches_store);
  // Dropping it during a round would mean waiting for that.
  if (learner_ && !learner_->Busy()) learner_.reset();
  stored_.reset();
  const auto found = std::ranges::find_if(mesh_.peers(), [&](const Peer* peer) {
    return peer->Is(wire::Hello::COORDINATOR) && peer->hello.name() == planner;
  });
  PassUp(now, found != mesh_.peers().end() ? *found : nullptr);
}

void LearningDesk::PassUp(Time now, const Peer* to) {
  if (!mesh_.snapshot()) return;
  outbox_.Follow(mesh_.snapshot()->pipeline());
  outbox_.pending().set_highest_model(highest_);
  if (to != nullptr) outbox_.Send(now, mesh_, *to, model_.number());
}

void LearningDesk::Lead(Time now, bool reaches_store) {
  if (!learner_) learner_.emplace(launch_, now);
  learner_->Adopt(mesh_.snapshot()->pipeline());
  std::optional<wire::Model> better = learner_->Tick(now, model_);
  guidance_ = learner_->Guide(now);
  guided_at_ = now;
  if (now < store_free_at_) return;
  const bool past_break =
      Number(mesh_.version()) >= Number(std::exchange(last_version_, mesh_.version())) + kLostVersions;
  if (!reaches_store || past_break) stored_.reset();
  if (!reaches_store) return;
  if (!stored_) return Load();
  if (highest_ > model_.number() && AskColleagues(now)) return;

  const wire::Policy::Learning& settings = mesh_.snapshot()->policy().learning();
  if (settings.has_frozen_model() && settings.frozen_model() != model_.origin()) {
    if (settings.frozen_model() == 0) return Publish({});
    const auto kept = std::ranges::find(*stored_, settings.frozen_model(), &wire::Model::origin);
    if (kept != stored_->end()) return Publish(*kept);
    guidance_.mutable_status()->set_missing_model(settings.frozen_model());
  }
  if (better && !settings.has_frozen_model() && !settings.off()) {
    better->set_origin(highest_ + 1);
    return Publish(*std::move(better));
  }
  // The store has lost what the fleet uses, or the fleet uses what the store has never had.
  if (highest_ > (stored_->empty() ? 0 : stored_->front().number())) {
    Publish(model_);
  }
}

// A planner that has restarted beside a refilled store has the model from nowhere else. Whoever gets
// observations answers with a newer model.
bool LearningDesk::AskColleagues(Time now) {
  if (std::exchange(asked_for_, highest_) != highest_) {
    asked_at_ = now;
    wire::Learning question;
    question.mutable_observations()->set_model(model_.number());
    for (const Peer* colleague : mesh_.coordinators())
      SendLearning(mesh_, *colleague, *mesh_.snapshot()->pipeline(), question);
  }
  return now < asked_at_ + kStoreRetry;
}

void LearningDesk::Load() {
  store_free_at_ = kNever;
  store_->ReadModels([this](Time at, const absl::StatusOr<std::vector<std::string>>& read) {
    store_free_at_ = read.ok() ? at : at + kStoreRetry;
    if (!read.ok()) return;
    stored_.emplace();
    for (const std::string& bytes : *read) {
      wire::Model model;
      if (!model.ParseFromString(bytes)) continue;
      highest_ = std::max(highest_, model.number());
      if (CheckModel(model).ok()) TakeUp(stored_->emplace_back(std::move(model)));
    }
  });
}

void LearningDesk::Publish(wire::Model model) {
  model.set_number(highest_ + 1);
  store_free_at_ = kNever;
  store_->SaveModel(model.number(), model.SerializeAsString(),
                    [this, model](Time at, const absl::Status& status) {
                      store_free_at_ = status.ok() ? at : at + kStoreRetry;
                      if (!status.ok()) return stored_.reset();
                      TakeUp(model);
                      if (!stored_) return;
                      stored_->insert(stored_->begin(), model);
                      if (stored_->size() > kKeptModels) stored_->pop_back();
                    });
}

void LearningDesk::Describe(Time now, wire::FleetStatus& status) const {
  if (now >= guided_at_ + kGuidanceLapse || !guidance_.has_status()) return;
  const wire::Policy::Learning& settings = mesh_.snapshot()->policy().learning();
  wire::LearningStatus& learning = *status.mutable_learning() = guidance_.status();
  learning.set_off(settings.off());
  learning.set_frozen(settings.has_frozen_model() && settings.frozen_model() == model_.origin());
  learning.set_model(settings.off() ? 0 : model_.origin());
  if (!settings.off() && model_.blind().has_gain()) learning.set_blind_source(wire::LearningStatus::LEARNED);
  if (learning.gain_ratio_size() != status.scorers_size()) return;
  for (int scorer = 0; scorer < status.scorers_size(); ++scorer) {
    status.mutable_scorers(scorer)->set_gain_ratio(learning.gain_ratio(scorer));
  }
}

}  // namespace tariff
