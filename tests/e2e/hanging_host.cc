// A host whose ranker never returns from a request whose payload is `hang`, nor begins one of `stuck`.
// One of `slow` takes half a second.
#include <thread>

#include "tariff/node/host/run_host.h"

namespace {

class HangingRanking final : public tariff::Ranking {
 public:
  explicit HangingRanking(std::string payload) : payload_(std::move(payload)) {}

  void Open(const tariff::Depth& /*depth*/, int /*stage*/) override {}
  absl::Status Score(int /*stage*/, int /*begin*/, int /*end*/) override {
    if (payload_ == "hang") std::this_thread::sleep_for(std::chrono::hours(1));
    if (payload_ == "slow") std::this_thread::sleep_for(std::chrono::milliseconds(500));
    return absl::OkStatus();
  }
  tariff::Ranked Conclude(const tariff::Depth& /*depth*/) override { return {}; }

 private:
  std::string payload_;
};

class HangingRanker final : public tariff::Ranker {
 public:
  std::vector<std::string> Scorers() const override { return {}; }
  absl::StatusOr<std::unique_ptr<tariff::Ranking>> Begin(const tariff::v1::RankRequest& request,
                                                         const tariff::Catalog& /*catalog*/) override {
    if (request.payload() == "stuck") std::this_thread::sleep_for(std::chrono::hours(1));
    return std::make_unique<HangingRanking>(request.payload());
  }
};

}  // namespace

int main(int argc, char** argv) { return tariff::HostMain(argc, argv, std::make_shared<HangingRanker>()); }
