#pragma once

#include <gtest/gtest.h>

#include <functional>
#include <map>

#include "tariff/economy/estimate.h"
#include "tariff/frame/public_api.h"
#include "tariff/host/scheduler.h"
#include "tariff/policy/file/policy_file.h"
#include "tariff/policy/succession.h"

namespace tariff {

// A scheduler on its own, with lanes and rankings that a test scripts.
class SchedulerRig : public testing::Test, public Lanes, public Scheduler::Listener, public Ledger {
 protected:
  static constexpr const char* kCatalog = R"(
      scorers.light.item_cost_us = 50
      scorers.heavy.item_cost_us = 500
      depths.base = { stages = [{ light = 100 }], quality = 1 }
      depths.wide = { stages = [{ light = 400 }], quality = 1.1 }
      depths.widest = { stages = [{ light = 1600 }], quality = 3 }
      depths.deep = { stages = [{ light = 100 }, { heavy = 40 }], quality = 0.5 })";

  struct ScriptedRanking final : Ranking {
    void Open(const Depth& depth, int stage) override {
      scorer = catalog->scorers()[depth.stages[stage].scorer].name;
      rig->opened_ = scorer;
      rig->on_open_(stage);
    }
    absl::Status Score(int /*stage*/, int /*begin*/, int /*end*/) override { return absl::OkStatus(); }
    Ranked Conclude(const Depth& depth) override { return rig->on_conclude_(depth); }
    std::optional<int> Length() const noexcept override { return rig->list_length_; }
    bool Listwise(int index) const noexcept override {
      return catalog->scorers()[index].name == rig->listwise_;
    }
    float TrialItemUs(int /*scorer*/) const noexcept override { return rig->trial_item_us_; }
    bool WasWarm(int index) const noexcept override { return catalog->scorers()[index].name == rig->warm_; }

    SchedulerRig* rig = nullptr;
    const Catalog* catalog = nullptr;
    std::string scorer;
    std::string surface;
    uint64_t user = 0;
  };

  void Start(int lanes, const std::string& catalog = kCatalog) {
    lanes_.assign(lanes, {});
    scheduler_.emplace(*this, *this, this);
    Adopt(catalog);
    scheduler_->lanes().Open(now_ - kWindow);
    scheduler_->lanes().SetAllowance(now_ - kWindow, 1);
    scheduler_->lanes().Lease(now_ + std::chrono::hours(1));
  }

  void Adopt(const std::string& catalog) {
    const wire::Policy policy =
        ParsePolicy("format = 1\ndeadline_ms = " + std::to_string(deadline_ms_) + "\n" + catalog + R"(
        classes.plain = {}
        regions.east = {}
        cells.east-0 = { region = "east", matchers = ["a:1", "a:2"], hosts = { plain = 1 } })",
                    "rig")
            .value();
    snapshot_ = Snapshot::Make(FirstState(policy)).value();
    pace().Adopt(now_, snapshot_->pipelines().first().catalog(),
                 std::vector<float>(policy.scorers_size(), 1));
    scheduler_->SetTerms(now_, snapshot_->deadline(), snapshot_->deadline(), {});
  }

  // Returns the request's id.
  uint64_t Admit(const std::function<void(frame::Work&)>& edit = [](frame::Work&) {}) {
    frame::Work work;
    MakeBlind(snapshot_->pipelines().first().catalog(), work.bid);
    work.bid.value = 1;
    work.request.explain = true;
    edit(work);
    auto ranking = std::make_unique<ScriptedRanking>();
    ranking->rig = this;
    ranking->surface = work.request.surface;
    ranking->user = work.request.user_id;
    ranking->catalog = &snapshot_->pipelines().first().catalog();
    ++admitted_;
    const Time due =
        now_ + (work.attempt.time_left > Duration::zero() ? work.attempt.time_left : snapshot_->deadline());
    auto job = MakeJob(Job::Origin{admitted_, admitted_}, due, snapshot_, pipeline(), std::move(ranking),
                       work, pipeline().catalog().enabled(), pace());
    job->set_candidates(candidates_);
    scheduler_->Admit(now_, std::move(job), false, work.terms.trial);
    return admitted_;
  }

  void RunFor(Duration length) {
    for (const Time until = now_ + length; now_ < until; now_ += Duration(250)) {
      for (int lane = 0; lane < count(); ++lane) {
        if (lanes_[lane].ends > now_) continue;
        scheduler_->OnCallDone(now_, lane, std::exchange(lanes_[lane], {}).result);
      }
      scheduler_->AgePace(now_, pace());
      if (now_ >= scheduler_->NextWake()) scheduler_->Advance(now_);
    }
  }

  // What one request comes to: its depth, its refusal or its error.
  std::string Serve(const std::function<void(frame::Work&)>& edit = [](frame::Work&) {}) {
    const uint64_t id = Admit(edit);
    RunFor(FromMillis(200));
    return outcomes_[id];
  }

  int count() const override { return static_cast<int>(lanes_.size()); }
  bool interruptible() const override { return interruptible_; }
  int batch_items() const override { return batch_items_; }
  bool knows_places() const override { return knows_places_; }
  void Interrupt(Time /*now*/, int /*lane*/) override {}
  // Ends a call of one batch after the item that it is at.
  void CutShort(Time now, int lane) {
    LaneRun& run = lanes_[lane];
    if (run.ends <= now || run.result.size() != 1) return;
    BatchResult& result = run.result.front();
    const Duration item = result.took / result.scored;
    result.scored = std::min(static_cast<int>((now - result.started) / item) + 1, result.scored);
    result.took = item * result.scored;
    run.ends = result.started + result.took;
  }
  void Run(Time now, int lane, Call call) override {
    LaneRun& run = lanes_[lane] = {.ends = std::max(now, call.start)};
    const bool fails = std::ranges::any_of(call.batches, [&](const Batch& batch) {
      return static_cast<ScriptedRanking&>(*batch.ranking).surface == whole_calls_fail_for_;
    });
    for (const Batch& batch : call.batches) {
      const std::string& scorer = static_cast<ScriptedRanking&>(*batch.ranking).scorer;
      const Duration item(item_us_[scorer]);
      const int scored =
          std::clamp(interruptible_ && !batch.whole ? static_cast<int>(call.limit / item) : batch.size(), 1,
                     batch.size());
      BatchResult result{scored, run.ends, item * scored + (run.result.empty() ? call_ : Duration{})};
      if (fails) result = {.started = result.started, .took = result.took, .failed = true};
      on_batch_(batch, result);
      run.ends += result.took;
      run.result.push_back(result);
    }
    run.ends += transit_;
    run.result.front().uncharged = transit_;
    calls_.push_back(std::move(call));
  }

  void OnAnswer(Time /*now*/, Job& job, bool provisional) override {
    frame::Answer view;
    job.Answer(view);
    v1::Answer answer;
    frame::Fill(view, answer);
    if (provisional) return;
    outcomes_[job.origin().id] = answer.depth();
    explanation_ = answer.explanation();
    stop_ = explanation_.stop();
    if (answer.has_measured()) measured_ = answer.measured();
  }
  void OnRefusal(Time /*now*/, const Job& job, v1::Refusal::Reason reason) override {
    outcomes_[job.origin().id] = v1::Refusal::Reason_Name(reason);
  }
  void OnMalformed(Time /*now*/, const Job::Origin& origin, std::string cause, Duration /*spent*/) override {
    outcomes_[origin.id] = cause;
  }
  void OnRankerError(Time /*now*/, const absl::Status& /*error*/) override {}

  void OnGrant(const Grant& /*grant*/) override {}
  void OnVersion(Time /*now*/, Version /*version*/, double /*allowance*/) override {}
  void OnRefusal(Time /*now*/, const Refusal& refusal) override { recorded_.push_back(refusal.reason); }
  void OnCut(Time /*now*/, std::span<const Compute> /*rooms*/, std::span<const Step> /*steps*/) override {}

  // The first four are set before Start.
  int deadline_ms_ = 180;
  bool interruptible_ = true;
  int batch_items_ = 0;
  bool knows_places_ = true;
  Duration call_{};
  // A call holds its lane this much longer than it is charged.
  Duration transit_{};
  std::map<std::string, int> item_us_{{"light", 50}, {"heavy", 500}};
  std::function<void(const Batch&, BatchResult&)> on_batch_ = [](const Batch&, BatchResult&) {};
  std::optional<int> list_length_;
  // How many a request carries.
  int candidates_ = 0;
  float trial_item_us_ = 0;
  // Scorers.
  std::string listwise_;
  std::string warm_;
  // A surface.
  std::optional<std::string> whole_calls_fail_for_;
  std::function<void(int stage)> on_open_ = [](int) {};
  std::function<Ranked(const Depth&)> on_conclude_ = [](const Depth&) { return Ranked{}; };

  Time now_{std::chrono::seconds(100)};
  const Pipeline& pipeline() const { return *snapshot_->pipelines().all().front(); }
  Pace& pace() { return scheduler_->pace(pipeline()); }

  SnapshotPtr snapshot_;
  // The scorer of the stage that was last opened.
  std::string opened_;
  std::vector<Call> calls_;
  std::map<uint64_t, std::string> outcomes_;
  // Of the last answer.
  v1::Explanation explanation_;
  v1::Explanation::Stop stop_{};
  v1::Measured measured_;
  std::vector<v1::Refusal::Reason> recorded_;
  std::optional<Scheduler> scheduler_;

 private:
  struct LaneRun {
    Time ends = kNever;
    CallResult result{};
  };

  std::vector<LaneRun> lanes_;
  uint64_t admitted_ = 0;
};

}  // namespace tariff
