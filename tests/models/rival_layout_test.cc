#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <algorithm>
#include <functional>
#include <numeric>

#include "tariff/models/warm_up.h"

namespace tariff::models {
namespace {

using Floats = std::vector<float>;

// Takes [?, ?], and a user of [?, 1] if it has a second input. An item gains whatever its list has above 5,
// which no made-up item has, and the sum of all users.
struct Lists final : Model {
  const Signature& signature() const override { return ports; }
  absl::StatusOr<Tensor> Run(std::vector<Tensor> inputs, const std::string& /*output*/,
                             Time /*due*/) override {
    Tensor& x = inputs.front();
    const std::span<float> values = ValuesOf(x);
    if (rejects(x.shape, values)) return absl::InvalidArgumentError("it cannot run that");
    const auto list_of = [&](size_t at) { return items_first ? at % x.shape[1] : at / x.shape[1]; };
    Floats gains(x.shape[items_first ? 1 : 0]);
    for (size_t at = 0; at < values.size(); ++at) gains[list_of(at)] += std::max(values[at] - 5, 0.F);
    const std::span<float> users = inputs.size() > 1 ? ValuesOf(inputs.back()) : std::span<float>();
    for (size_t at = 0; at < values.size(); ++at)
      values[at] += gains[list_of(at)] + std::reduce(users.begin(), users.end());
    for (float& value : values) value *= x.shape.front() > 1 ? 1 + noise : 1;
    return x;
  }

  static std::span<float> ValuesOf(Tensor& tensor) {
    return {reinterpret_cast<float*>(tensor.numbers.data()), tensor.numbers.size() / sizeof(float)};
  }

  bool items_first = true;
  float noise = 0;
  std::function<bool(const Shape&, std::span<float>)> rejects = [](auto&&...) { return false; };
  Signature ports{{{"x", Element::kFloat, {-1, -1}}}, {{"y", Element::kFloat, {-1, -1}}}};
};

class Layouts : public testing::Test {
 protected:
  // Empty if the request is an error.
  std::vector<Exact> Scores(const Floats& x) {
    spec_.listwise = spec_.listwise.value_or(true);
    const Checked checked = WarmUp(spec_, model_).value();
    v1::Candidates candidates;
    candidates.mutable_ids()->Resize(static_cast<int>(x.size()), 0);
    (*candidates.mutable_features())["x"].mutable_floats()->Add(x.begin(), x.end());
    (*candidates.mutable_context())["user"].add_floats(10);
    const Feed feed = checked.mapping.FindFeed({}, candidates).value();
    std::vector<int> positions(x.size());
    std::iota(positions.begin(), positions.end(), 0);
    std::vector<Exact> scores(x.size());
    const Rows rows{&feed, positions, scores.data()};
    return checked.mapping.Score({&rows, 1}, kNever).ok() ? scores : std::vector<Exact>();
  }

  void ServeWithRowsUpTo(int most) {
    spec_.server = "127.0.0.1:1";
    model_->rejects = [most](const Shape& shape, auto /*values*/) { return shape.front() > most; };
  }

  ScorerSpec spec_;
  const std::shared_ptr<Lists> model_ = std::make_shared<Lists>();
};
using KnownBugOfLayouts = Layouts;

using testing::ElementsAre;
using testing::IsEmpty;

TEST_F(Layouts, AListThatTheModelRejectsIsNotScoredItemByItem) {
  model_->rejects = [](const Shape& shape, std::span<float> values) {
    return shape.front() > 1 && std::ranges::min(values) < 1;
  };
  EXPECT_THAT(Scores({2, 3, 9}), ElementsAre(6, 7, 13));
  EXPECT_THAT(Scores({0, 3, 9}), IsEmpty());
}

TEST_F(Layouts, NorIsOneThatIsTooLongForItsServer) {
  ServeWithRowsUpTo(8);
  EXPECT_THAT(Scores({9, 2, 3, 4}), ElementsAre(13, 6, 7, 8));
  EXPECT_THAT(Scores({9, 2, 3, 4, 1, 1, 1, 1, 1}), IsEmpty());
}

TEST_F(KnownBugOfLayouts, NorIsOneWhoseHeadShowsNothing) {
  ServeWithRowsUpTo(4);
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(Scores({1, 2, 3, 4, 9}), IsEmpty()), "is empty");
}

TEST_F(Layouts, AServersLargestBatchLimitsNoListThatLiesAlongTheSecondAxis) {
  model_->items_first = false;
  for (const int most : {1, 4}) {
    ServeWithRowsUpTo(most);
    EXPECT_THAT(Scores({1, 2, 3, 4, 5}), ElementsAre(1, 2, 3, 4, 5));
    EXPECT_THAT(Scores({1, 2, 3, 4, 9}), ElementsAre(5, 6, 7, 8, 13));
  }
}

TEST_F(Layouts, ARepeatedUserIsNoEffectOfTheList) {
  model_->items_first = false;
  model_->ports.inputs.push_back({"user", Element::kFloat, {-1, 1}});
  spec_.server = "127.0.0.1:1";
  for (const Shape& scores : {Shape{-1, -1}, Shape{-1}}) {
    model_->ports.outputs.front().shape = scores;
    EXPECT_THAT(Scores({1, 2, 3}), ElementsAre(11, 12, 13));
    EXPECT_THAT(Scores({1, 2, 9}), ElementsAre(15, 16, 23));
  }
}

TEST_F(Layouts, NorIsNoiseThatComesWithTheSizeOfABatch) {
  model_->items_first = false;
  model_->noise = 0.004F;
  EXPECT_THAT(Scores({1, 2, 9}), ElementsAre(5, 6, 13));
}

TEST_F(Layouts, NoRequestWaitsForTrialsOfWhatTheNamesSettle) {
  model_->ports = {
      {{"x", Element::kFloat, {-1, -1}, {"n", "w"}}, {"user", Element::kFloat, {-1, 1}, {"n", ""}}},
      {{"y", Element::kFloat, {-1}, {"n"}}}};
  int64_t most_rows = 0;
  model_->rejects = [&](const Shape& shape, std::span<float> values) {
    if (std::ranges::min(values) < 1) return true;
    most_rows = std::max(most_rows, shape.front());
    return false;
  };
  EXPECT_THAT(Scores({1, 9}), testing::SizeIs(2));
  EXPECT_EQ(most_rows, 2);
}

TEST_F(KnownBugOfLayouts, AFirstRequestWaitsForFewTrials) {
  for (int input = 0; input < 7; ++input) {
    const std::string name = "user" + std::to_string(input);
    model_->ports.inputs.push_back({name, Element::kFloat, {-1, 1}});
    spec_.inputs[name] = {"user"};
  }
  model_->ports.outputs.front().shape = {-1};
  int runs = 0;
  model_->rejects = [&](const Shape& /*shape*/, std::span<float> values) {
    if (std::ranges::min(values) < 1) return true;
    ++runs;
    return false;
  };
  EXPECT_THAT(Scores({1, 9}), testing::SizeIs(2));
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(runs, 100), "runs");
}

TEST_F(KnownBugOfLayouts, AServedListMayHaveASampleOfAWholeHistory) {
  model_->items_first = false;
  model_->ports.inputs.push_back({"user", Element::kFloat, {-1, -1}});
  model_->rejects = [](const Shape& shape, auto /*values*/) { return shape.front() > 1; };
  spec_.listwise = true;
  spec_.samples["user"].numbers = {1, 5, 0};
  EXPECT_THAT(Scores({1, 2, 3}), ElementsAre(11, 12, 13));
  spec_.server = "127.0.0.1:1";
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(WarmUp(spec_, model_).status(), absl::OkStatus()),
                          "must hold one item's");
}

TEST_F(KnownBugOfLayouts, AServedModelOfIndependentItemsGetsItsUserOnce) {
  model_->items_first = false;
  model_->ports.inputs.push_back({"user", Element::kFloat, {-1, 1}});
  spec_.server = "127.0.0.1:1";
  spec_.listwise = false;
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(Scores({1, 2, 3}), ElementsAre(11, 12, 13)), "31, 32, 33");
}

}  // namespace
}  // namespace tariff::models
