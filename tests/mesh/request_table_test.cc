#include "tariff/mesh/request_table.h"

#include <gtest/gtest.h>

#include <random>
#include <set>

namespace tariff {
namespace {

using Alarms = std::set<std::pair<Time, uint64_t>>;

void ExpectFirst(const Alarms& alarms, Time next, const OpenRequest* first) {
  ASSERT_EQ(next, alarms.empty() ? kNever : alarms.begin()->first);
  if (next == kNever) return;
  ASSERT_NE(first, nullptr);
  ASSERT_EQ(first->id, alarms.begin()->second);
}

TEST(OpenRequests, TimersFireByTimeAndThenByIdWhateverIsSetOrClosed) {
  for (const int crowd : {1, 5, 300}) {
    std::mt19937 random(crowd);
    OpenRequests table;
    std::vector<uint64_t> open;
    Alarms dues;
    Alarms resends;
    for (int step = 0; step < 50'000; ++step) {
      const Time at{Duration(step / 10 + random() % 40)};
      if (open.size() <= random() % (2 * crowd)) {
        dues.emplace(at, open.emplace_back(table.Open<OpenRequest>(at).id));
        continue;
      }
      std::swap(open[random() % open.size()], open.back());
      OpenRequest& request = *table.Find(open.back());
      const uint64_t id = request.id;
      dues.erase({request.due, id});
      resends.erase({request.resend_at, id});
      const int choice = static_cast<int>(random() % 4);
      if (choice == 0) table.SetDue(request, at);
      if (choice == 1) table.SetResend(request, random() % 3 == 0 ? kNever : at);
      if (choice < 2) {
        dues.emplace(request.due, id);
        if (request.resend_at != kNever) resends.emplace(request.resend_at, id);
      } else {
        ASSERT_EQ(table.Close(id)->id, id);
        ASSERT_EQ(table.Find(id), nullptr);
        open.pop_back();
      }
      ASSERT_EQ(table.size(), open.size());
      if (random() % 3 > 0) continue;
      ASSERT_NO_FATAL_FAILURE(ExpectFirst(dues, table.NextDue(), table.FirstDue(at + FromSeconds(1))));
      ASSERT_NO_FATAL_FAILURE(
          ExpectFirst(resends, table.NextResend(), table.FirstResend(at + FromSeconds(1))));
    }
  }
}

TEST(OpenRequests, AnyIdFromASocketMayBeLookedUpOrPrefetched) {
  OpenRequests table;
  const uint64_t id = table.Open<OpenRequest>(kNever).id;
  const std::vector<uint64_t> others = {0, id + 1, id + 64, UINT64_MAX};
  table.Prefetch(others, sizeof(OpenRequest));
  for (const uint64_t other : others) EXPECT_EQ(table.Find(other), nullptr);
}

}  // namespace
}  // namespace tariff
