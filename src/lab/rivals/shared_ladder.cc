#include "lab/rivals/shared_ladder.h"

namespace tariff::lab::rivals {
namespace {

class ProductModel final : public ValueModel {
 public:
  ProductModel(const SharedLadder& ladder, ValueModel& plain) : ladder_(ladder), plain_(plain) {}

  void Adopt(const Catalog& catalog) override { plain_.Adopt(catalog); }
  absl::Status Estimate(const v1::RankRequest& request, std::span<float> quality,
                        std::span<float> item_cost_us) override {
    absl::Status status = plain_.Estimate(request, quality, item_cost_us);
    const fennel::Product& product = ladder_.ModelsOf(request);
    for (int scorer = 0; scorer < fennel::kScorerCount; ++scorer) {
      if (product.cost[scorer] > 0) item_cost_us[scorer] *= static_cast<float>(product.cost[scorer]);
    }
    for (int depth = 0; depth < fennel::kDepthCount; ++depth) {
      if (!product.Has(fennel::Depths()[depth])) quality[depth] = quality[kBaseline];
    }
    return status;
  }

 private:
  const SharedLadder& ladder_;
  ValueModel& plain_;
};

}  // namespace

DepthSet SharedLadder::DepthsOn(std::string_view hardware, const v1::RankRequest& request) const {
  if (!scenario_.classes[scenario_.FindClass(hardware).value()].Holds(ProductOf(request))) return 0;
  const fennel::Product& product = ModelsOf(request);
  DepthSet depths = 0;
  for (int depth = 0; depth < fennel::kDepthCount; ++depth) {
    if (product.Has(fennel::Depths()[depth])) depths |= DepthSet{1} << depth;
  }
  return depths;
}

std::unique_ptr<ValueModel> SharedLadder::Wrap(ValueModel& plain) const {
  return std::make_unique<ProductModel>(*this, plain);
}

}  // namespace tariff::lab::rivals
