#pragma once

#include <map>

#include "failures/trial.h"
#include "fennel/ranker.h"

namespace tariff::lab {

enum class Symptom { kNone, kFails, kBusy, kRejects, kEmpty, kEmptyWhenDeep };

// What a host's ranker does with a request.
using Illness = std::function<Symptom(const Node& host, uint64_t request)>;

class SickRanker final : public Ranker {
 public:
  SickRanker(Ranker& ranker, std::function<Symptom(const v1::RankRequest&)> symptom)
      : ranker_(ranker), symptom_(std::move(symptom)) {}

  std::vector<std::string> Scorers() const override { return ranker_.Scorers(); }
  bool Resumes() const noexcept override { return ranker_.Resumes(); }
  absl::StatusOr<std::unique_ptr<Ranking>> Begin(const v1::RankRequest& request,
                                                 const Catalog& catalog) override {
    const Symptom symptom = symptom_(request);
    if (symptom == Symptom::kFails) return absl::InternalError("broken");
    if (symptom == Symptom::kBusy) return absl::ResourceExhaustedError("busy");
    if (symptom == Symptom::kRejects) return absl::InvalidArgumentError("odd");
    std::unique_ptr<Ranking> sound = ranker_.Begin(request, catalog).value();
    if (symptom == Symptom::kNone) return sound;
    const auto& ranking = static_cast<const fennel::Ranking&>(*sound);
    if (symptom == Symptom::kEmpty) return std::make_unique<Empty>(ranking);
    return std::make_unique<EmptyWhenDeep>(ranking, std::move(sound));
  }

 private:
  struct Empty final : fennel::Ranking {
    explicit Empty(const fennel::Ranking& sound) : fennel::Ranking(sound) {}

    void Open(const Depth& /*depth*/, int /*stage*/) override {}
    absl::Status Score(int /*stage*/, int /*begin*/, int /*end*/) override { return absl::OkStatus(); }
    Ranked Conclude(const Depth& /*depth*/) override { return {}; }
  };

  struct EmptyWhenDeep final : fennel::Ranking {
    EmptyWhenDeep(const fennel::Ranking& like, std::unique_ptr<tariff::Ranking> ranking)
        : fennel::Ranking(like), sound(std::move(ranking)) {}

    void Open(const Depth& depth, int stage) override { sound->Open(depth, stage); }
    absl::Status Score(int stage, int begin, int end) override { return sound->Score(stage, begin, end); }
    Ranked Conclude(const Depth& depth) override {
      return depth.stages.size() == 1 ? sound->Conclude(depth) : Ranked();
    }
    std::vector<uint64_t> Kept(const Depth& depth, int stage) override { return sound->Kept(depth, stage); }
    absl::Status Resume(const Depth& depth, int stage, std::span<const uint64_t> kept) override {
      return sound->Resume(depth, stage, kept);
    }

    std::unique_ptr<tariff::Ranking> sound;
  };

  Ranker& ranker_;
  std::function<Symptom(const v1::RankRequest&)> symptom_;
};

// The same draw on every host, or with a `salt` another.
inline bool Drawn(double share, uint64_t request, uint64_t salt = 0) {
  return static_cast<double>(Random::Mix(request + Random::Mix(salt)) % 1000) < 1000 * share;
}

// A fleet whose rankers are ill from 2 s to 10 s, for one product if that is given. It counts from 4 s until
// then.
class Clinic {
 public:
  Clinic(std::string_view fleet, Illness illness, std::string product = "")
      : illness_(std::move(illness)), product_(std::move(product)), trial_(Script(16s, fleet), Options()) {
    for (Duration now = 2s; now < 9s; now += 1s) {
      trial_.run().RunUntil(now);
      status_ = trial_.Status();
      most_ejected_ = std::max(most_ejected_, status_.ejected_host_count());
    }
    trial_.run().RunUntil(10s);
  }

  double CallsARequest() const { return calls_ / requests_; }
  // The requests that got no answer or an empty one, other than these.
  int64_t Spoilt(const std::function<bool(uint64_t)>& bad = [](uint64_t) { return false; }) const {
    return std::ranges::count_if(spoilt_, std::not_fn(bad));
  }
  double ShareRefusedAs(v1::Refusal::Reason reason) { return reasons_[reason] / requests_; }
  double errors() const { return errors_; }
  double ShareOfCalls(int host) { return calls_by_host_[host] / requests_; }
  // The last before the cure.
  const wire::FleetStatus& status() const { return status_; }
  uint32_t most_ejected() const { return most_ejected_; }
  Trial& trial() { return trial_; }

 private:
  sim::Options Options() {
    sim::Options options;
    options.wrap_ranker = [this](const Node& host, Ranker& ranker) {
      return std::make_unique<SickRanker>(ranker, [this, host](const v1::RankRequest& request) {
        const Duration now = trial_.run().now();
        if (now >= 4s && now < 10s) {
          ++calls_;
          ++calls_by_host_[host.number];
        }
        const bool ill = now >= 2s && now < 10s && (product_.empty() || request.product() == product_);
        return ill ? illness_(host, request.request_id()) : Symptom::kNone;
      });
    };
    options.on_response = [this](const Request& request, Duration, const v1::RankResponse& response) {
      if (request.due < 4s || request.due >= 10s) return;
      ++requests_;
      if (!response.answer().has_quality()) spoilt_.push_back(request.id);
      if (response.has_refusal()) ++reasons_[response.refusal().reason()];
      errors_ += response.has_error() ? 1 : 0;
    };
    return options;
  }

  Illness illness_;
  std::string product_;
  double requests_ = 0;
  double calls_ = 0;
  double errors_ = 0;
  std::map<int, double> calls_by_host_;
  std::map<v1::Refusal::Reason, double> reasons_;
  std::vector<uint64_t> spoilt_;
  wire::FleetStatus status_;
  uint32_t most_ejected_ = 0;
  Trial trial_;
};

}  // namespace tariff::lab
