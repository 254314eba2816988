#include "tariff/store/last_version.h"

#include "store/harness.h"
#include "tariff/disk/files.h"

namespace tariff::store {
namespace {

TEST(LastVersion, IsKeptForEachCoordinatorAndFleetAndIgnoredIfDamaged) {
  const Members members(1);
  const std::filesystem::path folder = members.folder() / "coordinator";
  const auto open = [&](const char* name) {
    return LastVersion::Open(folder, name, members.access()).value();
  };
  wire::State state = MakeVersion(7, "a cap")->state();
  state.set_fleet(3);
  ASSERT_TRUE(open("east/0").Save(*Snapshot::Make(state).value()).ok());
  EXPECT_EQ(MarkOf(open("east/0").Load(3)), "a cap");
  EXPECT_EQ(open("east/0").Load(4), nullptr);
  EXPECT_EQ(open("east/1").Load(3), nullptr);
  EXPECT_EQ(open("east/0").LastFleet(), 3);

  std::filesystem::path file;
  for (const auto& entry : std::filesystem::directory_iterator(folder)) {
    if (entry.path().extension() == ".version") file = entry;
  }
  std::string bytes = ReadFile(file).value();
  bytes[bytes.size() / 2] ^= 1;
  ASSERT_TRUE(WriteFile(file, bytes).ok());
  EXPECT_EQ(open("east/0").Load(3), nullptr);
  EXPECT_THAT(LastVersion::Open(file, "east/0", {}).status().ToString(),
              testing::HasSubstr("--data: cannot write"));
}

TEST(LastVersion, KnowsAFleetByItsPrefixAndAnyOfItsAuthorities) {
  const Members members(1);
  const auto open = [&](const std::string& trusted, const char* prefix = "/a/") {
    EXPECT_TRUE(WriteFile(members.folder() / "ca.crt", trusted).ok());
    return LastVersion::Open(members.folder(), "east/0", {{}, members.folder(), "", prefix}).value();
  };
  const auto pem = [](const std::string& body) {
    return "-----BEGIN CERTIFICATE-----\n" + body + "\n-----END CERTIFICATE-----\n";
  };
  wire::State state = MakeVersion(7)->state();
  state.set_fleet(3);
  ASSERT_TRUE(open(pem("old")).Save(*Snapshot::Make(state).value()).ok());
  EXPECT_EQ(open(pem("old") + "# tariff-revoked: 17\n").LastFleet(), 3);
  EXPECT_EQ(open(pem("old"), "/b/").LastFleet(), 0);
  EXPECT_EQ(open(pem("new")).LastFleet(), 0);
  ASSERT_TRUE(open(pem("new") + pem("old")).Save(*Snapshot::Make(state).value()).ok());
  EXPECT_EQ(open(pem("new")).LastFleet(), 3);
}

}  // namespace
}  // namespace tariff::store
