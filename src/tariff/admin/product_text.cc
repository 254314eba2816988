#include "tariff/admin/product_text.h"

#include "tariff/admin/figures.h"
#include "tariff/admin/text.h"

namespace tariff {

using figures::Figure, figures::Fixed, figures::IfKnown, figures::Lanes, figures::Percent, figures::Row;

std::string FormatProducts(const wire::FleetStatus& status) {
  std::vector<Row> rows = {
      {"PRODUCT", "HOSTS", "ANSWERS/S", "REFUSALS/S", "P99 MS", "WORTH/S", "SPEND", "DEPTHS"}};
  for (const auto& product : status.products()) {
    const auto& traffic = product.traffic();
    std::vector<std::string> notes = TopDepths(product.depths(), 3);
    if (!product.pinned_depth().empty()) notes.push_back("PINNED to " + product.pinned_depth());
    for (const std::string& scorer : product.disabled()) notes.push_back(scorer + " DISABLED");
    const bool partial = status.traffic().unassigned_refusals() > 0;
    const bool refusals_known = product.has_traffic() && (!partial || traffic.refusals() >= 0.5);
    rows.push_back(
        {product.name(), product.unserved() ? "NONE" : absl::StrCat(product.live_hosts()),
         IfKnown(product.has_traffic(), Fixed(traffic.answers(), 0)),
         figures::AndMore(partial, IfKnown(refusals_known, Fixed(traffic.refusals(), 0))),
         IfKnown(traffic.has_p99_ms(), Fixed(traffic.p99_ms(), 0)) + "/" + Fixed(product.deadline_ms(), 0),
         IfKnown(product.has_worth(), Fixed(product.worth(), product.worth() < 100 ? 1 : 0)),
         IfKnown(product.has_spend(), Lanes(product.spend())), absl::StrJoin(notes, ", ")});
  }
  return Table("lrrrrrrl", rows);
}

std::vector<Row> WantedRows(const wire::FleetStatus& status) {
  std::vector<Row> rows;
  for (const auto& model : status.wanted_models()) {
    rows.push_back({rows.empty() ? "Wanted" : "",
                    absl::StrCat(absl::StrJoin(model.scorers(), " and "), " of ", model.product(),
                                 " on one more ", model.region(), "/", model.hardware(),
                                 " host would add a worth of ", Figure(model.worth()), "/s")});
  }
  return rows;
}

std::vector<std::string> TopDepths(
    const google::protobuf::RepeatedPtrField<wire::FleetStatus::Depth>& counted, size_t most) {
  std::vector<wire::FleetStatus::Depth> depths(counted.begin(), counted.end());
  std::ranges::stable_sort(depths, std::greater(), &wire::FleetStatus::Depth::answers);
  double all = 0;
  for (const auto& depth : depths) all += depth.answers();
  std::vector<std::string> shares;
  for (const auto& depth : depths) {
    if (depth.answers() > 0 && shares.size() < most)
      shares.push_back(depth.name() + " " + Percent(depth.answers(), all));
  }
  return shares;
}

}  // namespace tariff
