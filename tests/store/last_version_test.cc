#include "tariff/store/last_version.h"

#include "store/harness.h"
#include "tariff/disk/files.h"

namespace tariff::store {
namespace {

class SavedVersion : public testing::Test {
 protected:
  SavedVersion() { Save(3); }

  LastVersion Open(const char* name = "east/0") const {
    return LastVersion::Open(folder_, name, members_.access()).value();
  }
  void Save(uint64_t fleet) const {
    wire::State state = MakeVersion(7, "a cap")->state();
    state.set_fleet(fleet);
    EXPECT_TRUE(Open().Save(*Snapshot::Make(state).value()).ok());
  }
  std::filesystem::path File(const char* extension) const {
    for (const auto& entry : std::filesystem::directory_iterator(folder_)) {
      if (entry.path().extension() == extension) return entry;
    }
    return {};
  }

  const Members members_{1};
  const std::filesystem::path folder_ = members_.folder() / "coordinator";
};

TEST_F(SavedVersion, IsKeptForEachCoordinatorAndFleet) {
  EXPECT_EQ(MarkOf(Open().Load(3).value()), "a cap");
  EXPECT_EQ(Open().Load(4).value(), nullptr);
  EXPECT_EQ(Open("east/1").Load(3).value(), nullptr);
  EXPECT_EQ(Open().LoadLast().value()->state().fleet(), 3);
  EXPECT_THAT(LastVersion::Open(File(".version"), "east/0", {}).status().ToString(),
              testing::HasSubstr("--data: cannot write"));
}

TEST_F(SavedVersion, ThatIsDamagedIsAnErrorAndIsKeptAside) {
  std::string bytes = ReadFile(File(".version")).value();
  bytes[bytes.size() / 2] ^= 1;
  ASSERT_TRUE(WriteFile(File(".version"), bytes).ok());
  EXPECT_FALSE(Open().Load(3).ok());
  EXPECT_FALSE(Open().LoadLast().ok());
  Open().SetAsideIfDamaged(3);
  Save(3);
  Open().SetAsideIfDamaged(3);
  EXPECT_EQ(ReadFile(File(".damaged")).value(), bytes);
  EXPECT_EQ(MarkOf(Open().LoadLast().value()), "a cap");
}

TEST_F(SavedVersion, ThatCannotBeReadIsAnError) {
  const std::filesystem::path file = File(".version");
  std::filesystem::remove(file);
  std::filesystem::create_directory(file);
  EXPECT_FALSE(Open().LoadLast().ok());
}

TEST_F(SavedVersion, IsFoundBesideADamagedNameOfItsFleetUnlessThereAreTwo) {
  for (const char* digits : {"", "00000000000000000002"}) {
    ASSERT_TRUE(WriteFile(File(".fleet"), digits).ok());
    EXPECT_EQ(MarkOf(Open().LoadLast().value()), "a cap");
  }
  Save(4);
  ASSERT_TRUE(WriteFile(File(".fleet"), "").ok());
  EXPECT_FALSE(Open().LoadLast().ok());
}

uint64_t LastFleet(const LastVersion& disk) {
  const SnapshotPtr last = disk.LoadLast().value();
  return last ? last->state().fleet() : 0;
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
  EXPECT_EQ(LastFleet(open(pem("old") + "# tariff-revoked: 17\n")), 3);
  EXPECT_EQ(LastFleet(open(pem("old"), "/b/")), 0);
  EXPECT_EQ(LastFleet(open(pem("new"))), 0);
  ASSERT_TRUE(open(pem("new") + pem("old")).Save(*Snapshot::Make(state).value()).ok());
  EXPECT_EQ(LastFleet(open(pem("new"))), 3);
}

}  // namespace
}  // namespace tariff::store
