// A job's answer: its ranking, what was measured, and its explanation.
#include <algorithm>
#include <array>
#include <bit>

#include "absl/strings/str_cat.h"
#include "tariff/economy/depth_names.h"
#include "tariff/host/contain.h"
#include "tariff/host/job.h"
#include "tariff/mesh/cause.h"

namespace tariff {
namespace {

// A link's frames, and gRPC's responses, hold 16 MiB. This leaves room for all that joins the ranking.
constexpr size_t kMaxRankedBytes = (16 << 20) - (64 << 10);
constexpr size_t kMostItemBytes = 14;

// Cuts an answer to the items that its request wants, if it says.
absl::Status Trim(Ranked& ranked, uint32_t wanted) {
  if (!ranked.scores.empty() && ranked.scores.size() != ranked.items.size()) {
    return absl::InternalError(
        absl::StrCat("Conclude gave ", ranked.scores.size(), " scores for ", ranked.items.size(), " items"));
  }
  if (wanted == 0 || ranked.items.size() <= wanted) return absl::OkStatus();
  ranked.items.resize(wanted);
  if (!ranked.scores.empty()) ranked.scores.resize(wanted);
  return absl::OkStatus();
}

}  // namespace

absl::Status Job::ConcludeAt(int depth, ConclusionPtr& conclusion) const {
  if (depth == kBaseline && call_ == OneCall::kDeep) return absl::InternalError("no baseline has run");
  if (depth == kBaseline && kept_baseline_) {
    conclusion = std::make_unique<Conclusion>(*kept_baseline_);
    return absl::OkStatus();
  }
  ConclusionPtr made;
  absl::Status status = Contain([&] {
    // NOLINTNEXTLINE(modernize-make-unique): this way the ranker builds its answer in place
    made.reset(new Conclusion{{}, ranking_->Conclude(catalog().depths()[depth])});
  });
  if (status.ok()) status = Trim(made->ranked, answer_items_);
  if (!status.ok()) return status;
  const size_t bytes = made->ranked.payload.size() + kMostItemBytes * made->ranked.items.size();
  if (bytes > kMaxRankedBytes) {
    return absl::InvalidArgumentError(
        absl::StrCat("the answer would be ", bytes, " bytes, and the limit is ", kMaxRankedBytes));
  }
  conclusion = std::move(made);
  return status;
}

int Job::BestOf(DepthSet depths) const {
  int best = kBaseline;
  Worth most = worth(resumed() ? pipeline_.splits().heads()[leg_->head.value_or(0)].depth : kBaseline);
  for (DepthSet rest = depths & servable_; rest != 0; rest &= rest - 1) {
    const int depth = std::countr_zero(rest);
    if ((worth(depth) > most || (depth == best_ && worth(depth) == most)) &&
        progress_.Completes(catalog().depths()[depth])) {
      best = depth;
      most = worth(depth);
    }
  }
  return best;
}

absl::Status Job::Conclude(bool baseline) {
  const absl::Status kept = baseline || !leg_ || resumed() ? absl::OkStatus() : EndFirstLeg();
  absl::Status first;
  DepthSet left = baseline ? 0 : completed_;
  concluded_ = !baseline && Judged() ? catalog().depths().back().parent : BestOf(left);
  for (; concluded_ != kBaseline; concluded_ = BestOf(left)) {
    first.Update(ConcludeAt(concluded_, deeper_));
    if (deeper_) return first.ok() ? kept : first;
    NoteStop(v1::Explanation::FAILURE);
    left &= ~(DepthSet{1} << concluded_);
  }
  if (!answered()) status_.Update(ConcludeAt(kBaseline, baseline_));
  first.Update(status_);
  first.Update(kept);
  return first;
}

std::string Job::Warning() const {
  std::string warning;
  Contain([&] {
    if (const std::string said = ranking_->Warning(); !said.empty()) warning = AsCause(said);
  }).IgnoreError();
  return warning;
}

int Job::Answer(frame::Answer& answer) {
  std::string warning;
  if (const Conclusion* conclusion = deeper_ ? deeper_.get() : baseline_.get()) {
    const Ranked& ranked = conclusion->ranked;
    answer.items = frame::Packed<uint64_t>::Of(ranked.items);
    answer.scores = frame::Packed<float>::Of(ranked.scores);
    answer.payload = ranked.payload;
    answer.quality = ranked.quality;
    if (!ranked.warning.empty()) warning = AsCause(ranked.warning);
  }
  if (std::string own = warning.empty() ? Warning() : std::move(warning); !own.empty())
    answer.tail.Edit().set_warning(std::move(own));
  answer.depth = catalog().depths()[concluded_].name;
  if (sampled_ || costs_.callers_costs() || reasons_ || candidate_ || excluded_ != 0) AddRareFields(answer);
  return concluded_;
}

void Job::AddRareFields(frame::Answer& answer) {
  v1::Answer& tail = answer.tail.Edit();
  if (sampled_ || costs_.callers_costs()) costs_.Report(*tail.mutable_measured(), sampled_);
  if (sampled_ && !resumed()) MeasureQuality(*tail.mutable_measured());
  if (excluded_ != 0) tail.mutable_measured()->set_excluded_depths(excluded_);
  if (reasons_) Explain(*reasons_, *tail.mutable_explanation() = reasons_->explanation);
  if (!candidate_) return;
  tail.mutable_depth()->assign(answer.depth);
  MarkCandidatesNames(pipeline_, tail);
  own_name_ = std::make_unique<std::string>(std::exchange(*tail.mutable_depth(), {}));
  answer.depth = *own_name_;
}

frame::Bulk Job::ReleasePayload() {
  Conclusion* conclusion = deeper_ ? deeper_.get() : baseline_.get();
  return conclusion != nullptr ? frame::MakeBulk(std::move(conclusion->ranked.payload)) : frame::Bulk();
}

// A figure that the ranking fails to give is only missing from a sample.
void Job::MeasureQuality(v1::Measured& measured) const {
  ConclusionPtr again;
  if (!baseline_) ConcludeAt(kBaseline, again).IgnoreError();
  if (const ConclusionPtr& baseline = baseline_ ? baseline_ : again; baseline && baseline->ranked.quality)
    measured.set_baseline_quality(*baseline->ranked.quality);
  if (!Judged() || concluded_ != catalog().depths().back().parent) return;
  ConclusionPtr judged;
  ConcludeAt(best_, judged).IgnoreError();
  if (judged && judged->ranked.score) measured.set_verdict(*judged->ranked.score);
}

// The steps up to the depth that was reached, and those that would have come next.
void Job::Explain(const Reasons& reasons, v1::Explanation& explanation) const {
  const int reached_depth = concluded_;
  std::array<Compute, kMaxDepths> costs{};
  const UnitCosts forecast = costs_.Forecast();
  DepthSet untried = 0;
  for (int scorer = 0; scorer < catalog().scorer_count(); ++scorer) {
    if (costs_.Discounted(scorer) && !costs_.Tried(scorer)) untried |= catalog().Using(scorer);
  }
  catalog().Costs(forecast.item, forecast.call, costs);
  for (int depth = 0; depth < catalog().depth_count(); ++depth) {
    for (const Stage& stage : catalog().depths()[depth].stages)
      costs[depth] += forecast.FullCalls(stage.scorer, stage.items);
  }
  const int start = resumed() ? pipeline_.splits().heads()[leg_->head.value_or(0)].depth : kBaseline;
  Compute from = costs[start];
  const Compute reached = costs[reached_depth];
  DepthSet before = 0;
  DepthSet after = 0;
  for (int depth = 1; depth < catalog().depth_count(); ++depth) {
    const bool earlier = costs[depth] <= reached && worth(depth) <= worth(reached_depth);
    (earlier ? before : after) |= (DepthSet{1} << depth) & (fixed_ ? allowed_ : servable_);
  }
  for (const bool bought : {true, false}) {
    std::array<Compute, kMaxDepths> extra{};
    for (int depth = 0; depth < catalog().depth_count(); ++depth) extra[depth] = costs[depth] - from;
    for (const Step& step : ConcaveHull(steps_.worths(), extra, bought ? before : after,
                                        worth(bought ? start : reached_depth))) {
      v1::Explanation::Step& shown = *explanation.add_steps();
      shown.set_depth(catalog().depths()[step.depth].name);
      shown.set_worth(fixed_ || reasons.steered ? 0 : step.worth.amount);
      shown.set_cost_ms(step.cost.amount);
      shown.set_bought(bought);
    }
    from = reached;
  }
  // Depths that never fitted were not offered to the knapsack.
  const bool more = !explanation.steps().empty() && !explanation.steps().rbegin()->bought();
  const bool below_pin = reasons.stop == v1::Explanation::PINNED && reached_depth != reasons.fixed_depth;
  const v1::Explanation::Stop stop = below_pin ? v1::Explanation::DEEPEST : reasons.stop;
  explanation.set_stop(stop == v1::Explanation::DEEPEST ? reasons.steered.value_or(stop) : stop);
  if (!more) return;
  const auto next = std::ranges::find(explanation.steps(), false, &v1::Explanation::Step::bought);
  const bool too_long = stop == v1::Explanation::DEADLINE || stop == v1::Explanation::DEEPEST ||
                        (stop == v1::Explanation::PRICE && !fixed_ &&
                         Has(untried, catalog().FindDepth(next->depth()).value_or(0)));
  if (!too_long) return;
  const bool failing =
      stop == v1::Explanation::DEEPEST &&
      Has(reasons.withdrawn, catalog().FindDepth(explanation.steps().rbegin()->depth()).value_or(0));
  const Compute lacking = Compute{next->cost_ms()} - spare_;
  const bool withheld = lacking > Compute{} && lacking <= reasons.withheld;
  explanation.set_stop(failing    ? v1::Explanation::FAILURE
                       : withheld ? v1::Explanation::BUDGET
                                  : v1::Explanation::DEADLINE);
}

}  // namespace tariff
