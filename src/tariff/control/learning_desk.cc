#include "tariff/control/learning_desk.h"

#include <algorithm>
#include <utility>

namespace tariff {
namespace {

// A new planner reads each product's models, and versions must not queue behind all those reads.
constexpr int kLoadsInTick = 8;

}  // namespace

void LearningDesk::Follow() {
  if (std::exchange(followed_, mesh_.snapshot()) == mesh_.snapshot()) return;
  by_product_.ForEach([&](std::unique_ptr<ProductDesk>& desk, const Pipeline& pipeline) {
    if (!followed_->pipelines().WithId(pipeline.product())) former_.push_back(std::move(desk));
  });
  by_product_.Adopt(
      followed_->pipelines(),
      [&](const PipelinePtr&) { return std::make_unique<ProductDesk>(mesh_, store_, launch_); },
      [](std::unique_ptr<ProductDesk>& desk, const PipelinePtr& pipeline) { desk->Adopt(pipeline); });
  desks_.clear();
  by_product_.ForEach(
      [&](std::unique_ptr<ProductDesk>& desk, const Pipeline&) { desks_.push_back(desk.get()); });
}

ProductDesk* LearningDesk::Find(std::string_view product) const {
  const std::unique_ptr<ProductDesk>* desk = by_product_.Find(IdOfProduct(product));
  return desk != nullptr ? desk->get() : nullptr;
}

void LearningDesk::OnMessage(Time now, const Peer& from, const std::string& bytes) {
  Follow();
  std::optional<wire::Learning> learning = ReadLearning(from, bytes);
  if (ProductDesk* desk = learning ? Find(learning->product()) : nullptr)
    desk->OnMessage(now, from, *std::move(learning));
}

void LearningDesk::Tidy() {
  Follow();
  std::erase_if(former_, [](const auto& desk) { return desk->Idle(); });
  std::vector<Outbox*> outboxes;
  outboxes.reserve(desks_.size());
  for (ProductDesk* desk : desks_) outboxes.push_back(&desk->outbox());
  Outbox::ShareMemory(outboxes);
}

void LearningDesk::Tick(Time now, bool reaches_store) {
  if (!mesh_.snapshot()) return;
  const std::string& planner = mesh_.snapshot()->plan().planner();
  if (planner == name_) return Lead(now, reaches_store);
  const auto found = std::ranges::find_if(mesh_.peers(), [&](const Peer* peer) {
    return peer->Is(wire::Hello::COORDINATOR) && peer->hello.name() == planner;
  });
  PassUp(now, found != mesh_.peers().end() ? *found : nullptr);
}

void LearningDesk::PassUp(Time now, const Peer* to) {
  Tidy();
  for (ProductDesk* desk : desks_) desk->PassUp(now, to);
}

void LearningDesk::Lead(Time now, bool reaches_store) {
  Tidy();
  std::ranges::stable_sort(desks_, {}, [](ProductDesk* desk) {
    return desk->learner() != nullptr ? desk->learner()->round_at() : kLongAgo;
  });
  ProductDesk::Turn turn{.reaches_store = reaches_store,
                         .may_start_round = std::ranges::none_of(desks_, &ProductDesk::Fitting),
                         .loads = kLoadsInTick};
  std::vector<Learner*> learners;
  for (ProductDesk* desk : desks_) {
    desk->Lead(now, turn);
    learners.push_back(desk->learner());
  }
  Learner::Share(now, learners);
}

void LearningDesk::Reload() {
  for (ProductDesk* desk : desks_) desk->Reload();
}

uint64_t LearningDesk::ModelNumber(std::string_view product) const {
  const ProductDesk* desk = Find(product);
  return desk != nullptr ? desk->model_number() : 0;
}

void LearningDesk::Describe(Time now, wire::FleetStatus& status) const {
  if (const ProductDesk* desk = Find(status.product())) desk->Describe(now, status);
}

std::map<std::string, double> LearningDesk::GainRatios(Time now, std::string_view product) const {
  const ProductDesk* desk = Find(product);
  return desk != nullptr ? desk->GainRatios(now) : std::map<std::string, double>();
}

}  // namespace tariff
