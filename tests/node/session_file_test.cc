#include "tariff/node/host/session_file.h"

#include <gtest/gtest.h>

#include <unistd.h>
#include <thread>

#include <filesystem>
#include <string>

#include "tariff/budget/terms.h"

namespace tariff {
namespace {

namespace fs = std::filesystem;

class SessionFiles : public testing::Test {
 protected:
  ~SessionFiles() override { fs::remove_all(folder_); }
  auto Open(uint32_t number = 0) { return OpenSessionFile(folder_, {"east", "gen2", number}); }

  fs::path folder_ = fs::path(testing::TempDir()) / ("sessions-" + std::to_string(getpid()));
};

TEST_F(SessionFiles, GoToTheNextProcessOfTheSameHostOnceTheLastHasEnded) {
  auto first = Open();
  first->Store("an earlier, longer session");
  first->Store("session");
  EXPECT_EQ(Open()->Load(), "");
  first.reset();
  EXPECT_EQ(Open(1)->Load(), "");
  EXPECT_EQ(Open()->Load(), "session");
}

TEST_F(SessionFiles, ThatAreCopiesAreNotResumed) {
  const auto running = Open();
  running->Store("session");
  const fs::path file = *fs::directory_iterator(folder_);
  fs::copy_file(file, file.string() + "-copy");
  EXPECT_EQ(Open()->Load(), "");
}

TEST_F(SessionFiles, ThatCannotBeBroughtUpToDateAreRemoved) {
  for (const std::string& next : {std::string(), std::string(5000, 'x')}) {
    Open()->Store("session");
    Open()->Store(next);
    EXPECT_TRUE(fs::is_empty(folder_));
  }
}

TEST_F(SessionFiles, AreRemovedByAnyHostOnceNoFloorCanBeLeft) {
  Open()->Store("session");
  const fs::path file = *fs::directory_iterator(folder_);
  fs::last_write_time(file, fs::last_write_time(file) - 2 * budget::kFloorTerm);
  Open(1);
  EXPECT_TRUE(fs::is_empty(folder_));
}

TEST_F(SessionFiles, AreNotReadFromAFolderThatOthersCanWrite) {
  Open()->Store("session");
  fs::permissions(folder_, fs::perms::others_write, fs::perm_options::add);
  EXPECT_EQ(Open()->Load(), "");
}

TEST_F(SessionFiles, AVersionGoesToTheSameHostOfTheSameFleetWhateverItsContacts) {
  HostConfig host{"east", "gen2", 0};
  OpenVersionFile(folder_, host)->Store(/*fleet=*/1, {.version = Version{7}});
  // A namesake on the same machine lags.
  OpenVersionFile(folder_, host)->Store(1, {.version = Version{5}});
  host.matchers = {"other:7100"};
  EXPECT_EQ(OpenVersionFile(folder_, host)->Load(1).version, Version{7});
  EXPECT_EQ(OpenVersionFile(folder_, host)->Load(2).version, Version{});
  EXPECT_EQ(OpenVersionFile(folder_, {"east", "gen2", 1})->Load(1).version, Version{});
  fs::permissions(folder_, fs::perms::others_write, fs::perm_options::add);
  EXPECT_EQ(OpenVersionFile(folder_, host)->Load(1).version, Version{});
}

TEST_F(SessionFiles, ALastChangeAndAClaimOutlastALaterVersionThatStatesNeither) {
  const HostConfig host{"east", "gen2", 0};
  wire::LineageTip tip;
  tip.set_version(7);
  tip.set_run(UINT64_MAX);
  tip.set_change(6);
  OpenVersionFile(folder_, host)->Store(1, {Version{7}, tip, Version{3}});
  OpenVersionFile(folder_, host)->Store(1, {.version = Version{9}});
  const Remembered remembered = OpenVersionFile(folder_, host)->Load(1);
  EXPECT_EQ(remembered.version, Version{9});
  EXPECT_EQ(remembered.tip.SerializeAsString(), tip.SerializeAsString());
  EXPECT_EQ(remembered.claim, Version{3});
}

TEST_F(SessionFiles, AHostThatLagsNeverLowersTheVersionThatAnotherWritesAtTheSameTime) {
  const HostConfig host{"east", "gen2", 0};
  const std::jthread lagging([&](const std::stop_token& stop) {
    const std::shared_ptr<VersionMemory> memory = OpenVersionFile(folder_, host);
    while (!stop.stop_requested()) memory->Store(1, {.version = Version{1}});
  });
  const std::shared_ptr<VersionMemory> memory = OpenVersionFile(folder_, host);
  for (uint64_t number = 2; number < 2000; ++number) {
    memory->Store(1, {.version = Version{number}});
    ASSERT_EQ(memory->Load(1).version, Version{number});
  }
}

}  // namespace
}  // namespace tariff
