#include <gmock/gmock.h>

#include "tariff/disk/files.h"
#include "tariff/store/schema.h"

namespace tariff::store {
namespace {

// tests/released/record-groups.sh made the file.
TEST(ReleasedVersion, KeepsItsGroupsOfProducts) {
  const absl::StatusOr<SnapshotPtr> version =
      ParseStored(ReadFile(TARIFF_SOURCE_DIR "/tests/released/0.6.0/groups.version").value());
  ASSERT_TRUE(version.ok()) << version.status();
  for (const SnapshotPtr& form : {*version, (*version)->SliceFor(0)}) {
    std::vector<uint32_t> hosts;
    for (const wire::PlannedPool& pool : form->plan().regions(0).pools()) {
      if (pool.has_group()) hosts.push_back(pool.group().hosts());
    }
    EXPECT_THAT(hosts, testing::UnorderedElementsAre(16, 16));
  }
}

}  // namespace
}  // namespace tariff::store
