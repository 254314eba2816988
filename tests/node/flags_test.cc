#include "tariff/node/flags.h"

#include <gtest/gtest.h>

#include <CLI/CLI.hpp>

#include "tariff/disk/files.h"

namespace tariff {
namespace {

bool Discovers(const std::string& setting) {
  const std::string file = testing::TempDir() + "settings-" + std::to_string(getpid()) + ".toml";
  EXPECT_TRUE(ReplaceFile(file, "certs = 'certs'\n[proxy]\n" + setting).ok());
  CLI::App command;
  NodeOptions options;
  bool discover = true;
  AddNodeFlags(command, "proxy", options);
  command.add_flag("--discover,!--no-discover", discover);
  command.parse("--config " + file);
  std::filesystem::remove(file);
  return discover;
}

TEST(Settings, ASwitchMayBeSetByItsOpposite) {
  EXPECT_TRUE(Discovers("discover = true"));
  EXPECT_FALSE(Discovers("discover = false"));
  EXPECT_FALSE(Discovers("no_discover = true"));
  EXPECT_TRUE(Discovers("no-discover = false"));
}

}  // namespace
}  // namespace tariff
