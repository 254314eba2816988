#include "tariff/economy/demand.h"

#include <gtest/gtest.h>

#include <limits>

#include "control/paper_fleet.h"

namespace tariff {
namespace {

class Demand : public testing::Test {
 protected:
  Demand() : fleet_(FourRegions({"rate = 2000", "rate = 2000", "rate = 0", "rate = 0"})) {
    fleet_.observer = [&](const frame::Work& work) { requests_.push_back(work); };
    fleet_.RunUntil(1);
    curves_.Follow(catalog());
  }

  const Catalog& catalog() const { return fleet_.snapshot().pipelines().first().catalog(); }
  wire::Demand Record(std::span<const frame::Work> requests) const {
    DemandRecorder recorder;
    recorder.Adopt(fleet_.snapshot());
    for (const frame::Work& work : requests) recorder.Add(fleet_.pipeline(), work);
    wire::CellReport report;
    recorder.Flush(PaperFleet::kStep, report);
    return report.products(0).demand();
  }
  // What a request gains over its baseline at the best depth for this price.
  double Surplus(std::span<const float> item_cost_us, std::span<const float> gain, float value, float price) {
    std::array<Compute, kMaxScorers> item_costs{};
    std::array<Compute, kMaxDepths> costs{};
    std::ranges::transform(item_cost_us, item_costs.begin(), [](float us) { return Compute{us * 1e-3F}; });
    catalog().Costs(item_costs, costs);
    double best = 0;
    for (size_t depth = 0; depth < gain.size(); ++depth) {
      best = std::max<double>(best, value * gain[depth] - price * (costs[depth] - costs[kBaseline]).amount);
    }
    return best;
  }

  PaperFleet fleet_;
  std::vector<frame::Work> requests_;
  DemandCurves curves_;
};

TEST_F(Demand, OneCallersWildCostCountsForLittle) {
  frame::Work wild = requests_.front();
  wild.bid.study.Edit().set_cost_source(1);
  wild.bid.item_cost_us[0] = 1e8F;
  curves_.Add(Record({&wild, 1}));
  EXPECT_LE(curves_.row(0).item_cost_us[0], 33 * catalog().scorers()[0].item_cost_us);
}

TEST_F(Demand, CurvesOfTwoCellsAddUpToWhatTheirRequestsWouldBuy) {
  curves_.Add(Record(std::span(requests_).first(1000)));
  curves_.Add(Record(std::span(requests_).subspan(1000)));
  EXPECT_LT(curves_.size(), 600);
  for (const float price : {0.01F, 0.07F, 0.3F}) {
    double exact = 0;
    for (const frame::Work& work : requests_) {
      exact += Surplus(work.bid.item_cost_us, work.bid.gain, work.bid.value, price);
    }
    double summed = 0;
    for (int row = 0; row < curves_.size(); ++row) {
      summed += Surplus(curves_.row(row).item_cost_us, curves_.row(row).worth, 1, price);
    }
    EXPECT_NEAR(summed, exact, 0.04 * exact) << price;
  }
}

TEST_F(Demand, ACallersMarginLeavesTheSegmentAloneAndATripFromAbroadDoesNot) {
  const auto segment_after = [&](int passed_ms) {
    return SegmentOf(catalog(), requests_[0].bid, FromMillis(180 - passed_ms), FromMillis(180));
  };
  EXPECT_EQ(segment_after(18), segment_after(5));
  EXPECT_NE(segment_after(25), segment_after(5));
}

TEST_F(Demand, AJumpIsToldFromNoise) {
  DemandRecorder recorder;
  recorder.Adopt(fleet_.snapshot());
  const auto add = [&](int count) {
    for (const frame::Work& work : std::span(requests_).first(count)) recorder.Add(fleet_.pipeline(), work);
  };
  wire::CellReport report;
  add(500);
  recorder.Flush(FromMillis(500), report);
  add(150);
  EXPECT_FALSE(recorder.HasJumped(FromMillis(125)));
  EXPECT_TRUE(recorder.HasJumped(FromMillis(400))) << "a fall";
  add(150);
  EXPECT_TRUE(recorder.HasJumped(FromMillis(125))) << "a rise";
  recorder.Flush(FromMillis(125), report);
  for (const bool early : {true, true, true, false}) {
    add(960);
    EXPECT_EQ(recorder.HasJumped(FromMillis(400)), early) << "the reports that follow a jump";
    recorder.Flush(FromMillis(400), report);
  }
}

TEST_F(Demand, NonsenseIsIgnored) {
  const wire::Demand good = Record(std::span(requests_).first(1));
  std::vector<wire::Demand> bad(5, good);
  bad[0].set_layout(good.layout() + 1);
  bad[1].mutable_rows()->RemoveLast();
  bad[2].set_rows(9, std::numeric_limits<float>::quiet_NaN());
  bad[3].set_rows(0, 0);
  bad[4].set_rows(2, -1);
  for (const wire::Demand& demand : bad) curves_.Add(demand);
  EXPECT_EQ(curves_.size(), 0);
  curves_.Add(good);
  EXPECT_EQ(curves_.size(), 1);
}

TEST_F(Demand, OldRowsFadeAwayAndTheRestKeepTheirSums) {
  curves_.Add(Record(requests_));
  const int all = curves_.size();
  curves_.Fade(0.005F);
  EXPECT_LT(curves_.size(), all);
  curves_.Add(Record(requests_));
  EXPECT_EQ(curves_.size(), all);
  double count = 0;
  for (int row = 0; row < all; ++row) count += curves_.row(row).count;
  EXPECT_NEAR(count, 1.005 * static_cast<double>(requests_.size()), 3);
}

}  // namespace
}  // namespace tariff
