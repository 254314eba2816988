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
    ++runs;
    Tensor& x = inputs.front();
    const std::span<float> values = ValuesOf(x);
    if (rejects(x.shape, values)) return absl::InvalidArgumentError("it cannot run that");
    const auto list_of = [&](size_t at) { return items_first ? at % x.shape[1] : at / x.shape[1]; };
    Floats gains(x.shape[items_first ? 1 : 0]);
    for (size_t at = 0; at < values.size(); ++at) gains[list_of(at)] += std::max(values[at] - 5, 0.F);
    const std::span<float> users = inputs.size() > 1 ? ValuesOf(inputs.back()) : std::span<float>();
    for (float& user : users) user = user < least_user ? 0 : user;
    for (size_t at = 0; at < values.size(); ++at)
      values[at] += gains[list_of(at)] + std::reduce(users.begin(), users.end());
    for (float& value : values) value *= x.shape.front() > 1 ? 1 + noise : 1;
    for (float& value : values) value += values.size() > 1 && value > 2 ? rounding : 0;
    return x;
  }

  static std::span<float> ValuesOf(Tensor& tensor) {
    return {reinterpret_cast<float*>(tensor.numbers.data()), tensor.numbers.size() / sizeof(float)};
  }

  bool items_first = true;
  float noise = 0;
  float least_user = 0;
  // Of real values in a run of several, however that is laid out, as by dynamic quantization.
  float rounding = 0;
  int runs = 0;
  std::function<bool(const Shape&, std::span<float>)> rejects = [](auto&&...) { return false; };
  Signature ports{{{"x", Element::kFloat, {-1, -1}}}, {{"y", Element::kFloat, {-1, -1}}}};
};

class Layouts : public testing::Test {
 protected:
  // Empty if the request is an error.
  std::vector<Exact> Scores(const Floats& x) {
    spec_.listwise = spec_.listwise.value_or(true);
    const Dims list =
        model_->items_first ? Dims{{Axis::kItems}, {Axis::kBatch}} : Dims{{Axis::kBatch}, {Axis::kItems}};
    spec_.dims["x"] = list;
    spec_.dims["y"] = model_->ports.outputs.front().shape.size() == 1 ? Dims{{Axis::kItems}} : list;
    for (const Port& input : model_->ports.inputs)
      spec_.dims.try_emplace(input.name, Dims{{Axis::kBatch}, {Axis::kLength}});
    const Checked checked = WarmUp(spec_, model_).value();
    trials_ = model_->runs;
    v1::Candidates candidates;
    candidates.mutable_ids()->Resize(static_cast<int>(x.size()), 0);
    (*candidates.mutable_features())["x"].mutable_floats()->Add(x.begin(), x.end());
    (*candidates.mutable_context())["user"].add_floats(10);
    const Feed feed = checked.mapping.FindFeed({}, candidates).value();
    std::vector<int> positions(x.size());
    std::iota(positions.begin(), positions.end(), 0);
    std::vector<Exact> scores(x.size());
    const Rows rows{&feed, positions, scores.data()};
    const absl::Status scored =
        audited_ ? checked.Score({&rows, 1}, kNever) : checked.mapping.Score({&rows, 1}, kNever);
    return scored.ok() ? scores : std::vector<Exact>();
  }

  void ServeWithRowsUpTo(int most) {
    spec_.server = "127.0.0.1:1";
    if (model_->items_first) spec_.batch_items = most;
    model_->rejects = [most](const Shape& shape, auto /*values*/) { return shape.front() > most; };
  }

  ScorerSpec spec_;
  bool audited_ = false;
  int trials_ = 0;
  const std::shared_ptr<Lists> model_ = std::make_shared<Lists>();
};

using testing::ElementsAre;
using testing::IsEmpty;

TEST_F(Layouts, AListThatTheModelRejectsIsNotScoredItemByItem) {
  spec_.samples["x"].numbers = {1};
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

TEST_F(Layouts, NorIsOneWhoseHeadShowsNothing) {
  ServeWithRowsUpTo(4);
  EXPECT_THAT(Scores({1, 2, 3, 4, 9}), IsEmpty());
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
  spec_.server = "127.0.0.1:1";
  EXPECT_THAT(Scores({1, 2, 9}), ElementsAre(5, 6, 13));
}

TEST_F(Layouts, QuantizationIsNoSignOfSwappedDimensions) {
  audited_ = true;
  model_->items_first = false;
  model_->rounding = 0.05F;
  EXPECT_THAT(Scores({3, 3.1F, 3, 3, 3, 3, 3, 3, 4.9F, 0}), testing::SizeIs(10));
}

TEST_F(Layouts, AFirstRequestWaitsForNoTrials) {
  for (int input = 0; input < 7; ++input) {
    const std::string name = "user" + std::to_string(input);
    model_->ports.inputs.push_back({name, Element::kFloat, {-1, 1}});
    spec_.inputs[name] = {"user"};
  }
  model_->ports.outputs.front().shape = {-1};
  model_->rejects = [](const Shape& /*shape*/, std::span<float> values) {
    return std::ranges::min(values) < 1;
  };
  spec_.samples["x"].numbers = {1};
  EXPECT_THAT(Scores({1, 9}), ElementsAre(15, 23));
  EXPECT_EQ(model_->runs - trials_, 1);
}

TEST_F(Layouts, AServedListMayHaveASampleOfAWholeHistory) {
  model_->items_first = false;
  model_->ports.inputs.push_back({"user", Element::kFloat, {-1, -1}});
  model_->rejects = [](const Shape& shape, auto /*values*/) { return shape.front() > 1; };
  spec_.listwise = true;
  spec_.samples["user"].numbers = {1, 5, 0};
  EXPECT_THAT(Scores({1, 2, 3}), ElementsAre(11, 12, 13));
  spec_.server = "127.0.0.1:1";
  EXPECT_THAT(Scores({1, 2, 3}), ElementsAre(11, 12, 13));
}

TEST_F(Layouts, AServedModelOfIndependentItemsGetsItsUserOnce) {
  model_->items_first = false;
  model_->ports.inputs.push_back({"user", Element::kFloat, {-1, 1}});
  spec_.server = "127.0.0.1:1";
  spec_.listwise = false;
  EXPECT_THAT(Scores({1, 2, 3}), ElementsAre(11, 12, 13));
}

// Made-up items show neither mistake, and a server's runs are checked only in a sample.
class KnownBugOfDeclarations : public Layouts {
 protected:
  KnownBugOfDeclarations() {
    audited_ = true;
    model_->items_first = false;
    spec_.server = "127.0.0.1:1";
    spec_.listwise = false;
  }
};

TEST_F(KnownBugOfDeclarations, AListwiseModelThatIsDeclaredOtherwiseGetsPieces) {
  spec_.batch_items = 2;
  const std::vector<Exact> scores = Scores({9, 1, 2});
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(scores, testing::AnyOf(IsEmpty(), ElementsAre(13, 5, 6))),
                          "{ 13, 5, 2 }");
}

TEST_F(KnownBugOfDeclarations, AHistoryThatIsDeclaredAsItemsCountsOnceForEach) {
  model_->ports.inputs.push_back({"user", Element::kFloat, {-1, -1}});
  model_->least_user = 5;
  spec_.dims["user"] = {{Axis::kBatch}, {Axis::kItems}};
  const std::vector<Exact> scores = Scores({1, 2});
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(scores, testing::AnyOf(IsEmpty(), ElementsAre(11, 12))), "{ 21, 22 }");
}

}  // namespace
}  // namespace tariff::models
