#include "tariff/store/last_change.h"

#include "store/harness.h"
#include "tariff/disk/files.h"

namespace tariff::store {
namespace {

TEST(LastChange, IsKeptForEachCoordinatorAndFleetAndIgnoredIfDamaged) {
  const Members members(1);
  const std::filesystem::path folder = members.folder() / "coordinator";
  const auto open = [&](const char* name) { return LastChange::Open(folder, name, {}).value(); };
  wire::State state = MakeVersion(7, "a cap")->state();
  state.set_fleet(3);
  open("east/0").Save(*Snapshot::Make(state).value());
  EXPECT_EQ(MarkOf(open("east/0").Load(3)), "a cap");
  EXPECT_EQ(open("east/0").Load(4), nullptr);
  EXPECT_EQ(open("east/1").Load(3), nullptr);
  EXPECT_EQ(open("east/0").LastFleet(), 3);
  StoreAccess elsewhere;
  elsewhere.prefix = "/other/";
  EXPECT_EQ(LastChange::Open(folder, "east/0", elsewhere)->LastFleet(), 0);

  std::filesystem::path file;
  for (const auto& entry : std::filesystem::directory_iterator(folder)) {
    if (entry.path().extension() == ".version") file = entry;
  }
  std::string bytes = ReadFile(file).value();
  bytes[bytes.size() / 2] ^= 1;
  ASSERT_TRUE(WriteFile(file, bytes).ok());
  EXPECT_EQ(open("east/0").Load(3), nullptr);
  EXPECT_THAT(LastChange::Open(file, "east/0", {}).status().ToString(),
              testing::HasSubstr("--data: cannot write"));
}

}  // namespace
}  // namespace tariff::store
