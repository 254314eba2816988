#include "tariff/store/guard/disk_watch.h"

#include <semaphore>

#include "store/harness.h"

namespace tariff::store {
namespace {

TEST(DiskWatch, FindsAHangOnlyWhileOneWriteHasLastedTooLong) {
  struct Disk {
    std::atomic<int> writes = 0;
    std::counting_semaphore<> thaw{0};
  };
  const auto disk = std::make_shared<Disk>();
  DiskWatch watch([disk] {
    ++disk->writes;
    disk->thaw.acquire();
  });
  const Time late = Time() + DiskWatch::kLongestWrite;
  EXPECT_FALSE(watch.Hangs(late));
  watch.Tick(Time());
  EXPECT_FALSE(watch.Hangs(late - FromMillis(1)));
  watch.Tick(late);
  EXPECT_TRUE(watch.Hangs(late));

  disk->thaw.release(2);
  ASSERT_TRUE(Eventually([&] { return !watch.Hangs(late); }));
  EXPECT_EQ(disk->writes, 1);
  watch.Tick(late);
  EXPECT_TRUE(Eventually([&] { return disk->writes == 2; }));
}

}  // namespace
}  // namespace tariff::store
