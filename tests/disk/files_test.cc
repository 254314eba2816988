#include "tariff/disk/files.h"

#include <gmock/gmock.h>
#include <sys/stat.h>
#include <unistd.h>

namespace tariff {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

class FilesTest : public testing::Test {
 protected:
  FilesTest() { fs::create_directory(folder_); }
  ~FilesTest() override { fs::remove_all(folder_); }

  const fs::path folder_ = fs::path(testing::TempDir()) / ("files-" + std::to_string(getpid()));
  const fs::path file_ = folder_ / "file";
};

TEST_F(FilesTest, EachWriterLeavesOnlyItsBytes) {
  for (const auto write : {WriteFile, ReplaceFile, WriteDurably}) {
    for (const std::string& bytes : {std::string(200'000, '\0'), std::string("a\r\n"), std::string()}) {
      ASSERT_EQ(write(file_, bytes), absl::OkStatus());
      EXPECT_EQ(ReadFile(file_).value(), bytes);
    }
    EXPECT_THAT(write(folder_ / "none/file", "a").ToString(), HasSubstr("none/file"));
    EXPECT_EQ(std::distance(fs::directory_iterator(folder_), {}), 1);
  }
}

TEST_F(FilesTest, AReplacementFollowsALinkAndRefusesAPipe) {
  fs::create_symlink("file", folder_ / "link");
  for (const char* bytes : {"new", "newer"}) {
    ASSERT_EQ(WriteDurably(folder_ / "link", bytes), absl::OkStatus());
    EXPECT_EQ(ReadFile(file_).value_or(""), bytes);
  }
  ASSERT_EQ(mkfifo((folder_ / "pipe").c_str(), S_IRWXU), 0);
  EXPECT_THAT(WriteDurably(folder_ / "pipe", "a").ToString(), HasSubstr("not a regular file"));
  fs::create_symlink("loop", folder_ / "loop");
  EXPECT_FALSE(WriteDurably(folder_ / "loop", "a").ok());
}

TEST_F(FilesTest, AFullDiskIsAnError) {
  EXPECT_THAT(WriteFile("/dev/full", "a").ToString(), HasSubstr("No space left"));
}

TEST_F(FilesTest, WhatCannotBeReadIsNotTakenForEmpty) {
  EXPECT_TRUE(absl::IsNotFound(ReadFile(file_).status()));
  EXPECT_TRUE(absl::IsInvalidArgument(ReadFile(folder_).status()));
  EXPECT_THAT(ReadFile(folder_).status().ToString(), HasSubstr("Is a directory"));
}

TEST_F(FilesTest, ReadingStopsAtTheLimit) {
  ASSERT_EQ(WriteFile(file_, "four"), absl::OkStatus());
  EXPECT_EQ(ReadFile(file_, 4).value(), "four");
  EXPECT_THAT(ReadFile(file_, 3).status().ToString(), HasSubstr("is over 3 bytes"));
  EXPECT_FALSE(ReadFile("/dev/zero", 1 << 20).ok());
}

}  // namespace
}  // namespace tariff
