#include "tariff/control/change_turns.h"

#include "control/small_fleet.h"
#include "tariff/admin/receipts.h"
#include "tariff/admin/response.h"

namespace tariff {
namespace {

using RivalOperators = SmallFleet;

TEST_F(RivalOperators, AStreamOfChangesDoesNotKeepAFarOperatorsCapOut) {
  uint64_t id = 0;
  int stored = 0;
  const auto stream_for = [&](Duration time) {
    for (const Duration end = run_.now() + time; run_.now() < end; RunFor(100ms)) {
      wire::AdminRequest request;
      request.mutable_change()->set_id(++id);
      request.mutable_change()->mutable_floor()->set_price(1e-6 * static_cast<double>(id));
      BaseOn(store().newest()->state(), *request.mutable_change());
      run_.Ask(request,
               [&](Time, const wire::AdminResponse& response) { stored += response.has_changed() ? 1 : 0; });
    }
  };
  wire::AdminRequest far;
  wire::ChangeRequest& cap = *far.mutable_change();
  cap.set_id(1'000'000);
  cap.mutable_set_cap()->set_name("heat");
  cap.mutable_set_cap()->set_lanes(4);
  absl::Status outcome = absl::AbortedError("");
  for (; absl::IsAborted(outcome) && cap.conflicts() < 5; cap.set_conflicts(cap.conflicts() + 1)) {
    stream_for(500ms);
    BaseOn(store().newest()->state(), cap);
    stream_for(1s);
    outcome = StatusOf(Ask(far));
  }
  EXPECT_EQ(outcome, absl::OkStatus());
  EXPECT_GT(cap.conflicts(), 1);
  stored = 0;
  stream_for(1s);
  EXPECT_GT(stored, 0);
}

TEST(ChangeTurns, AnOperatorsCapGoesAheadOfAnyJob) {
  const Time now;
  wire::ChangeRequest apply;
  apply.set_id(UINT64_MAX);
  apply.mutable_apply();
  wire::ChangeRequest cap;
  cap.set_id(1);
  cap.mutable_set_cap();
  const uint64_t job = ChangeTurns::Ticket(apply, /*by_operator=*/true);
  const uint64_t emergency = ChangeTurns::Ticket(cap, /*by_operator=*/true);
  ChangeTurns turns;
  turns.OnConflict(now, job, 9);
  EXPECT_FALSE(turns.MustWait(now, emergency));
  turns.OnConflict(now, emergency, 1);
  EXPECT_TRUE(turns.MustWait(now, job));
  turns.End(cap.id());
  EXPECT_FALSE(turns.MustWait(now, job));
}

}  // namespace
}  // namespace tariff
