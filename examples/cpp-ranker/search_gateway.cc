// A gateway with a value model of its own, for callers that send no estimates.
#include "tariff/node/gateway/run_gateway.h"

namespace {

// Short queries are vague, so the finer scorers help them more.
class SearchModel final : public tariff::ValueModel {
 public:
  void Adopt(const tariff::Catalog& catalog) override {
    stages_.clear();
    for (const tariff::Depth& depth : catalog.depths())
      stages_.push_back(static_cast<float>(depth.stages.size()));
  }

  absl::Status Estimate(const tariff::v1::RankRequest& request, std::span<float> quality,
                        std::span<float> /*item_cost_us*/) override {
    const float vagueness = request.payload().size() < 20 ? 1 : 0;
    for (size_t depth = 0; depth < quality.size(); ++depth) quality[depth] = 1 + vagueness * stages_[depth];
    return absl::OkStatus();
  }

  std::unique_ptr<tariff::ValueModel> ForThread() override { return std::make_unique<SearchModel>(); }

 private:
  std::vector<float> stages_;  // by depth
};

}  // namespace

int main(int argc, char** argv) {
  SearchModel model;
  return tariff::GatewayMain(argc, argv, model);
}
