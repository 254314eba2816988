#include "tariff/node/host/session_file.h"

#include <gtest/gtest.h>
#include <unistd.h>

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
  OpenVersionFile(folder_, host)->Store(/*fleet=*/1, Version{7});
  // A namesake on the same machine lags.
  OpenVersionFile(folder_, host)->Store(1, Version{5});
  host.matchers = {"other:7100"};
  EXPECT_EQ(OpenVersionFile(folder_, host)->Load(1), Version{7});
  EXPECT_EQ(OpenVersionFile(folder_, host)->Load(2), std::nullopt);
  EXPECT_EQ(OpenVersionFile(folder_, {"east", "gen2", 1})->Load(1), std::nullopt);
  fs::permissions(folder_, fs::perms::others_write, fs::perm_options::add);
  EXPECT_EQ(OpenVersionFile(folder_, host)->Load(1), std::nullopt);
}

}  // namespace
}  // namespace tariff
