#include "tariff/node/cores.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <string>
#include <vector>

namespace tariff {
namespace {

int Wanted(const std::vector<ThreadLoad>& threads) { return WantedThreads(threads); }

TEST(WantedThreads, DoubleWhenBusyAndDoubleTwiceWhenFull) {
  EXPECT_EQ(Wanted({{0.5, 0}}), 1);
  EXPECT_EQ(Wanted({{0.7, 0}}), 2);
  EXPECT_EQ(Wanted({{0.7, 0}, {0.4, 0}}), 4);
  EXPECT_EQ(Wanted({{0.95, 0}, {0.95, 0}}), 8);
}

TEST(WantedThreads, StayWhereCoresAreScarce) { EXPECT_EQ(Wanted({{0.7, 0.3}}), 1); }

TEST(WantedThreads, StayForOneBusyConnection) {
  EXPECT_EQ(Wanted({{1, 0}, {0.01, 0}, {0.01, 0}, {0.01, 0}}), 4);
}

TEST(AllowedCores, KeepToTheLeastQuotaOfTheGroupAndThoseAbove) {
  const std::filesystem::path root = testing::TempDir() + "tariff-cores-" + std::to_string(getpid());
  const auto write = [&](const std::string& file, const std::string& text) {
    std::filesystem::create_directories((root / file).parent_path());
    std::ofstream(root / file) << text;
  };
  const int all = AllowedCores(root);
  write("proc/self/cgroup", "0::/pod/gateway\n");
  write("sys/fs/cgroup/pod/gateway/cpu.max", "max 100000\n");
  EXPECT_EQ(AllowedCores(root), all);
  write("sys/fs/cgroup/pod/cpu.max", "250000 100000\n");
  EXPECT_EQ(AllowedCores(root), std::min(all, 2));
  write("sys/fs/cgroup/cpu.max", "50000 100000\n");
  EXPECT_EQ(AllowedCores(root), 1);
  std::filesystem::remove_all(root);
}

}  // namespace
}  // namespace tariff
