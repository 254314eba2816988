// A host whose lanes share fewer cores.
#include "failures/trial.h"
#include "tariff/economy/random.h"

namespace tariff::lab {
namespace {

// Each call waits for about as long as the other busy lanes would keep it off a core.
class OneCore final : public Lanes {
 public:
  explicit OneCore(Lanes& lanes) : lanes_(lanes), ends_(lanes.count(), kLongAgo) {}

  int count() const override { return lanes_.count(); }
  bool interruptible() const override { return true; }
  void Interrupt(Time now, int lane) override {
    ends_[lane] = kLongAgo;
    lanes_.Interrupt(now, lane);
  }
  void Run(Time now, int lane, Call call) override {
    ends_[lane] = kLongAgo;
    const auto others =
        static_cast<double>(std::ranges::count_if(ends_, [&](Time end) { return end > now; }));
    const Duration length = std::min(call.batches.front().expected, call.limit);
    call.start += FromMillis(Millis(length) * others * (0.5 + random_.Uniform()));
    ends_[lane] = call.start + length;
    lanes_.Run(now, lane, std::move(call));
  }

 private:
  Lanes& lanes_;
  std::vector<Time> ends_;
  Random random_{1};
};

TEST(SharedCores, TwiceTheLoadThatTheyCanServeCostsNoGoodput) {
  std::vector<std::unique_ptr<OneCore>> cores;
  sim::Options options;
  options.parts.host = [&](HostConfig config, Network& network, Ranker& ranker, Lanes& lanes,
                           Ledger* ledger) {
    return MakeHost(std::move(config), network, ranker, *cores.emplace_back(std::make_unique<OneCore>(lanes)),
                    ledger);
  };
  Trial trial(
      Script(6s,
             "classes.wide = { lanes = 4, speed = { light = 1, medium = 1, large = 1, rerank = 1 } }\n"
             "regions.east = { hosts = { wide = 2 }, rate = 1333 }"),
      options);
  trial.Finish();
  EXPECT_EQ(trial.Figure("late"), 0);
  const auto answers = std::ranges::count_if(trial.records(), [](const RecordRow& row) {
    return row.outcome == RecordRow::Outcome::kAnswered && row.request.due >= 2s;
  });
  // Each of the two cores serves 333 baselines a second.
  EXPECT_GE(static_cast<double>(answers) / 4, 0.95 * 667);
  EXPECT_EQ(trial.Figure("hard_limit_falsely_named"), 0);
  EXPECT_LT(trial.Figure("wasted_compute"), 0.03);
}

}  // namespace
}  // namespace tariff::lab
