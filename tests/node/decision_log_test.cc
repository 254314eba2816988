#include "tariff/node/daemons/decision_log.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <fstream>
#include <nlohmann/json.hpp>

#include "tariff/policy/file/policy_file.h"

namespace tariff {
namespace {

namespace fs = std::filesystem;

TEST(DecisionLog, KeepsTheNewestAsJsonWithinItsBound) {
  constexpr size_t kBound = 20'000;
  const fs::path folder = testing::TempDir() + "tariff-decisions-" + std::to_string(getpid());
  const Catalog catalog(LoadPolicyFile(TARIFF_SOURCE_DIR "/tests/net/policy.toml").value());
  frame::Work work;
  work.request.surface = "a \"{}\"\nb";
  v1::Answer answer;
  answer.mutable_measured()->set_baseline_quality(0.5);
  answer.mutable_explanation()->set_stop(v1::Explanation::PRICE);
  answer.mutable_explanation()->add_steps()->set_depth("400_none");
  work.attempt.retry = true;
  work.bid.gain = {0, 0.25};
  auto log = DecisionLog::Open(folder / "d.jsonl", kBound).value();
  for (int id = 1; id <= 1000; ++id) {
    work.request.request_id = id;
    log->Write({catalog, work, answer});
  }
  log.reset();

  EXPECT_LE(fs::file_size(folder / "d.jsonl") + fs::file_size(folder / "d.1.jsonl"), kBound);
  EXPECT_EQ(std::distance(fs::directory_iterator(folder), {}), 2);
  nlohmann::json last;
  std::ifstream file(folder / "d.jsonl");
  for (std::string line; std::getline(file, line);) last = nlohmann::json::parse(line);
  EXPECT_EQ(last["request_id"], 1000);
  EXPECT_EQ(last["surface"], work.request.surface);
  EXPECT_EQ(last["estimated_gain"]["400_none"], 0.25);
  EXPECT_EQ(last["baseline_quality"], 0.5);
  EXPECT_EQ(last["retry"], true);
  EXPECT_EQ(last["stop"], "price");
  EXPECT_EQ(last["next_step"]["depth"], "400_none");
  EXPECT_FALSE(DecisionLog::Open(folder / "d.jsonl" / "below", kBound).ok());
  fs::remove_all(folder);
}

TEST(DecisionLog, GoesOnUnderItsNameAfterItsFileIsDeleted) {
  const fs::path file = testing::TempDir() + "tariff-rotated-" + std::to_string(getpid()) + ".jsonl";
  const Catalog catalog(LoadPolicyFile(TARIFF_SOURCE_DIR "/tests/net/policy.toml").value());
  auto log = DecisionLog::Open(file, 1 << 20).value();
  fs::remove(file);
  log->Write({catalog, frame::Work(), v1::Answer()});
  log.reset();
  EXPECT_TRUE(fs::exists(file) && fs::file_size(file) > 0);
  fs::remove(file);
}

}  // namespace
}  // namespace tariff
