#pragma once

#include <span>

#include "failures/trial.h"

namespace tariff::lab {

// kDies is a gRPC ranker's end under its next call. It fails from then on. kGone is one that
// takes no connection.
enum class Ailment { kNone, kRefuses, kFails, kLargeModelFails, kHangs, kOneRequestHangs, kDies, kGone };

// Stands between a host and its ranker and lanes.
class Patient final : public Ranker, public Lanes {
 public:
  Patient(Ranker& ranker, Lanes& lanes) : ranker_(ranker), lanes_(lanes) {}

  std::vector<std::string> Scorers() const override { return ranker_.Scorers(); }
  bool Resumes() const noexcept override { return ranker_.Resumes(); }
  absl::StatusOr<std::unique_ptr<Ranking>> Begin(const v1::RankRequest& request,
                                                 const Catalog& catalog) override {
    if (ailment != Ailment::kRefuses) return ranker_.Begin(request, catalog);
    ++failures;
    return absl::InternalError("broken");
  }

  int count() const override { return lanes_.count(); }
  bool interruptible() const override { return !remote; }
  bool connected() const override { return ailment != Ailment::kGone || failures == 0; }
  void Interrupt(Time now, int lane) override { lanes_.Interrupt(now, lane); }
  void Run(Time now, int lane, Call call) override {
    const Batch& batch = call.batches.front();
    if (ailment == Ailment::kOneRequestHangs && !poison_ && batch.scorer == fennel::kLarge)
      poison_ = batch.ranking;
    if (ailment == Ailment::kFails || ailment == Ailment::kGone ||
        (ailment == Ailment::kLargeModelFails && batch.scorer == fennel::kLarge)) {
      machine->After(50us, [this, lane](Time then) { Fail(then, lane); });
    } else if (ailment == Ailment::kDies) {
      ailment = Ailment::kFails;
      machine->After(50us, [this, lane](Time then) { Fail(then, lane, /*lost=*/true); });
    } else if (ailment == Ailment::kHangs || batch.ranking == poison_) {
      hung_.push_back(lane);
    } else {
      lanes_.Run(now, lane, std::move(call));
    }
  }

  void Heal(Time now) {
    ailment = Ailment::kNone;
    for (const int lane : std::exchange(hung_, {})) Fail(now, lane);
  }

  size_t hung() const { return hung_.size(); }

  bool remote = false;
  Ailment ailment = Ailment::kNone;
  int failures = 0;
  Host* host = nullptr;
  sim::Machine* machine = nullptr;

 private:
  void Fail(Time now, int lane, bool lost = false) {
    ++failures;
    host->OnCallDone(now, lane, {{.started = now, .failed = true, .lost = lost}});
  }

  Ranker& ranker_;
  Lanes& lanes_;
  std::vector<int> hung_;
  std::shared_ptr<Ranking> poison_;
};

// Makes a patient of each host.
inline sim::Options Ward(std::span<std::unique_ptr<Patient>> patients) {
  sim::Options options;
  options.parts.host = [patients](HostConfig config, Network& network, Ranker& ranker, Lanes& lanes,
                                  Ledger* ledger) {
    Patient& patient = *(patients[config.number] = std::make_unique<Patient>(ranker, lanes));
    std::unique_ptr<Host> host = MakeHost(std::move(config), network, patient, patient, ledger);
    patient.host = host.get();
    return host;
  };
  return options;
}

}  // namespace tariff::lab
