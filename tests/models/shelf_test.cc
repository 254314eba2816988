#include "tariff/models/shelf.h"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>
#include <pthread.h>

#include <cstdlib>
#include <fstream>

namespace tariff::models {
namespace {

// Every scorer's model gives back its one input.
class ShelfTest : public testing::Test {
 protected:
  struct Echo final : Model {
    explicit Echo(ShelfTest& owner) : test(owner), release(owner.release_) {}

    const Signature& signature() const override { return ports; }
    absl::StatusOr<Tensor> Run(std::vector<Tensor> inputs, const std::string& /*output*/,
                               Time /*due*/) override {
      test.longest_run_ = std::max(test.longest_run_, inputs.front().shape.front());
      if (!test.fault_.ok()) return test.fault_;
      return inputs.front();
    }
    bool Remains() override { return test.ready_ && (test.keeps_versions_ || release == test.release_); }

    ShelfTest& test;
    std::string release;
    Signature ports{{{"x", Element::kFloat, {-1}}}, {{"y", Element::kFloat, {-1}}}};
  };
  struct Source final : ModelSource {
    explicit Source(ShelfTest& owner) : test(owner) {}

    absl::StatusOr<std::string> Stamp() override {
      test.on_read_();
      if (!test.ready_) return absl::UnavailableError("not ready");
      return test.release_;
    }
    absl::StatusOr<std::unique_ptr<Model>> Load() override {
      test.on_read_();
      ++test.loads_;
      return std::make_unique<Echo>(test);
    }

    ShelfTest& test;
  };

  static constexpr const char* kFile = "file = 'model.onnx'";
  static constexpr const char* kServer = "server = '127.0.0.1:1'";

  ~ShelfTest() override { std::filesystem::remove_all(folder_); }

  // A release's model takes the feature of its own name.
  void Release(const std::string& name, const char* where) {
    release_ = name;
    std::ofstream(folder_ / kManifestName) << "[scorers.only]\n"
                                           << where << "\ninputs.x = '" << name << "'\n";
  }
  void Look(int times) {
    while (times-- > 0) shelf_.Refresh();
  }
  bool Serves() const { return !shelf_.stock()->scorers.empty(); }

  std::string release_;
  bool ready_ = true;
  bool keeps_versions_ = true;
  absl::Status fault_;
  int loads_ = 0;
  int64_t longest_run_ = 0;
  std::function<void()> on_read_ = [] {};
  std::string pattern_ = testing::TempDir() + "shelf-XXXXXX";
  std::filesystem::path folder_ = mkdtemp(pattern_.data());
  Shelf shelf_{folder_, [this](const ScorerSpec&) { return std::make_unique<Source>(*this); }};
};

TEST_F(ShelfTest, WheneverAFolderIsSwappedAFileServesOnlyUnderItsOwnManifest) {
  Release("first", kFile);
  ASSERT_TRUE(shelf_.Start().ok());
  for (int gap = 1; gap < 8; ++gap) {
    // The second swap comes at each step of taking up the first.
    on_read_ = [this, gap, reads = 0]() mutable {
      if (reads == 0 || reads == gap) Release(std::to_string(gap) + (reads == 0 ? "a" : "b"), kFile);
      ++reads;
    };
    std::string served;
    for (int look = 0; look < 12; ++look) {
      Look(1);
      const Mapping& mapping = shelf_.stock()->scorers.at("only").front()->mapping;
      served = static_cast<Echo&>(mapping.model()).release;
      ASSERT_THAT(mapping.inputs().front().features, testing::ElementsAre(served));
    }
    EXPECT_EQ(served, release_);
  }
}

TEST_F(ShelfTest, AFailedLoadIsTriedAgainThoughNothingSeemsToChange) {
  Release("first", kServer);
  ASSERT_TRUE(shelf_.Start().ok());
  ready_ = false;
  Look(1);
  ready_ = true;
  fault_ = absl::InvalidArgumentError("the wrong file");
  Look(200);
  EXPECT_FALSE(Serves());
  EXPECT_LT(loads_, 30);
  fault_ = absl::OkStatus();
  Look(10);
  EXPECT_TRUE(Serves());
}

TEST_F(ShelfTest, ARefusedVersionLeavesTheEarlierOnlyWhileTheServerHasThat) {
  Release("first", kServer);
  ASSERT_TRUE(shelf_.Start().ok());
  release_ = "second";
  fault_ = absl::InvalidArgumentError("no such input");
  Look(3);
  EXPECT_TRUE(Serves());
  keeps_versions_ = false;
  Look(1);
  EXPECT_FALSE(Serves());
}

TEST_F(ShelfTest, AServerThatFailsAtTheStartIsWaitedFor) {
  Release("first", kServer);
  fault_ = absl::InternalError("out of device memory");
  for (int look = 0; look < 20; ++look) ASSERT_TRUE(absl::IsUnavailable(shelf_.Start()));
  fault_ = absl::OkStatus();
  EXPECT_TRUE(shelf_.Start().ok());
  EXPECT_TRUE(Serves());
}

using KnownBugOfChecks = ShelfTest;

// A server that runs one call at a time, at 120 us an item, is held for half a second by a run of 4,096.
TEST_F(KnownBugOfChecks, ANewVersionsFirstCheckMakesLongRunsWhileTheEarlierServes) {
  Release("first", kServer);
  ASSERT_TRUE(shelf_.Start().ok());
  release_ = "second";
  longest_run_ = 0;
  Look(1);
  ASSERT_EQ(static_cast<Echo&>(shelf_.stock()->scorers.at("only").front()->mapping.model()).release,
            "second");
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(longest_run_, kMostBatchItems), "longest_run_");
}

// A fork holds up the host's other threads while it copies the page tables of all loaded models.
TEST_F(KnownBugOfChecks, AFileWithAnInputOfAnyLengthForksTheHost) {
  static int forks = 0;
  ASSERT_EQ(pthread_atfork([] { ++forks; }, nullptr, nullptr), 0);
  const auto model = std::make_shared<Echo>(*this);
  model->ports.inputs.push_back({"history", Element::kFloat, {1, -1}});
  const Dims items = {{Axis::kItems}};
  ScorerSpec spec;
  spec.dims = {{"x", items}, {"history", {{Axis::kBatch}, {Axis::kLength}}}, {"y", items}};
  ASSERT_TRUE(WarmUp(spec, model).ok());
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(forks, 0), "forks");
}

}  // namespace
}  // namespace tariff::models
