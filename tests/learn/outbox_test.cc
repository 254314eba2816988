#include "tariff/learn/outbox.h"

#include <gtest/gtest.h>

#include "tariff/economy/random.h"

namespace tariff {
namespace {

// The first three tenths are clicks.
void AddSortedOutcomes(Outbox& outbox, int count) {
  Random random(1);
  wire::Sample sample;
  sample.mutable_features()->Resize(100, 1);
  sample.set_weight(1);
  for (int index = 0; index < count; ++index) {
    sample.set_id(random.Next());
    sample.set_quality(index < 0.3 * count ? 1 : 0);
    outbox.Add(sample);
  }
}

struct Totals {
  void Add(const wire::Observations& batch) {
    for (const wire::Sample& sample : batch.samples()) {
      weight += sample.weight();
      clicks += sample.weight() * sample.quality();
    }
  }
  void Drain(Outbox& outbox) {
    for (wire::Observations batch; !(batch = outbox.Take()).samples().empty();) Add(batch);
  }

  double weight = 0;
  double clicks = 0;
};

TEST(Outbox, SendsTheLargestReportWholeAndInNoOrder) {
  Outbox outbox;
  AddSortedOutcomes(outbox, 2500);
  Totals totals;
  const wire::Observations first = outbox.Take();
  EXPECT_LT(first.ByteSizeLong(), 600 << 10);
  totals.Add(first);
  EXPECT_NEAR(totals.clicks / totals.weight, 0.3, 0.04);
  totals.Drain(outbox);
  EXPECT_EQ(totals.weight, 2500);
  EXPECT_EQ(outbox.dropped(), 0);
}

TEST(Outbox, ThinsAFloodWithoutBiasOverTwoHops) {
  Outbox gateway;
  AddSortedOutcomes(gateway, 60'000);
  Outbox relay;
  wire::Sample filler;
  filler.mutable_features()->Resize(1000, 0);
  for (int index = 0; index < 4000; ++index) {
    filler.set_id(index);
    relay.Add(filler);
  }
  for (wire::Observations batch; !(batch = gateway.Take()).samples().empty();) relay.Add(batch);
  Totals totals;
  totals.Drain(relay);
  EXPECT_GT(gateway.dropped(), 40'000);
  EXPECT_GT(relay.dropped(), 4000);
  EXPECT_NEAR(totals.weight, 60'000, 3000);
  EXPECT_NEAR(totals.clicks / totals.weight, 0.3, 0.03);
}

TEST(Outbox, KeepsNoneOfASamplesSpareCapacity) {
  wire::Sample padded;
  padded.mutable_surface()->assign(1 << 20, 'x');
  padded.set_surface("feed");
  Outbox outbox;
  outbox.Add(padded);
  EXPECT_LT(outbox.Take().SpaceUsedLong(), 2000);
}

}  // namespace
}  // namespace tariff
