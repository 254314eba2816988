// A job that is one host's part of a request. The first host values a head at what a second would make of
// it, so its knapsack weighs running a stage itself against leaving it.
#include <algorithm>

#include "tariff/host/contain.h"
#include "tariff/host/job.h"

namespace tariff {

void Job::BeginLeg(const frame::Work& work) {
  leg_ = std::make_unique<Leg>();
  const std::vector<Splits::Head>& heads = pipeline_.splits().heads();
  servable_ &= pipeline_.catalog().enabled();
  for (const int depth : catalog().parents_first()) {
    if (depth >= pipeline_.catalog().depth_count() && !fixed_)
      steps_.set_worth(depth, worth(catalog().depths()[depth].parent));
  }
  if (work.tail->has_resume()) {
    const Splits::Head& head = heads[work.tail->resume().head()];
    leg_->resumes = has_baseline_ = true;
    leg_->head = work.tail->resume().head();
    leg_->kept.assign(work.tail->resume().items().begin(), work.tail->resume().items().end());
    best_ = target_ = head.depth;
    progress_.StartAfter(head.stages);
    return Refresh();
  }
  const frame::Handoff handoff = work.terms.handoff.value_or(frame::Handoff{});
  leg_->own_worths.assign(steps_.worths().begin(), steps_.worths().end());
  for (int index = 0; index < std::ssize(heads); ++index) {
    const int depth = heads[index].depth;
    const Worth sold{handoff.worth[index]};
    if (fixed_ ? !(sold > Worth{} && Has(allowed_, depth)) && depth != kBaseline : !(sold > worth(depth)))
      continue;
    leg_->sold |= DepthSet{1} << depth;
    if (!fixed_) steps_.set_worth(depth, sold);
  }
  allowed_ |= leg_->sold;
  leg_->reserved = handoff.reserved;
  due_ -= leg_->reserved;
  hold_after_.reset();
}

void Job::ReclaimReserved() {
  due_ += std::exchange(leg_->reserved, {});
  Stop(v1::Explanation::DEADLINE);
}

absl::Status Job::OpenStage(int stage) {
  if (!resumed() || stage != std::ssize(pipeline_.splits().heads()[leg_->head.value_or(0)].stages))
    return Contain([&] { ranking_->Open(aim(), stage); });
  absl::Status said;
  absl::Status called = Contain([&] { said = ranking_->Resume(aim(), stage, leg_->kept); });
  called.Update(said);
  return called;
}

absl::Status Job::EndFirstLeg() {
  for (int depth = 0; depth < catalog().depth_count(); ++depth)
    steps_.set_worth(depth, leg_->own_worths[depth]);
  // A listwise stage that was opened anew no longer has the scores of its shorter list.
  if (!Has(leg_->sold, best_) || !progress_.Completes(catalog().depths()[best_])) return absl::OkStatus();
  const std::vector<Splits::Head>& heads = pipeline_.splits().heads();
  const auto head = std::ranges::find(heads, best_, &Splits::Head::depth);
  return Contain([&] {
    leg_->kept = ranking_->Kept(catalog().depths()[head->widest], static_cast<int>(head->stages.size()));
    leg_->head = head - heads.begin();
  });
}

void Job::HandOff(frame::Reply& reply) const {
  if (!leg_ || resumed() || !leg_->head) return;
  wire::Resume& resume = *reply.tail.Edit().mutable_resume();
  resume.set_head(*leg_->head);
  resume.mutable_items()->Add(leg_->kept.begin(), leg_->kept.end());
  resume.set_layout(pipeline_.id());
  resume.set_version(Number(snapshot_->version()));
}

}  // namespace tariff
