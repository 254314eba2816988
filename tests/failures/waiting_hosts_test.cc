// Hosts that run while the policy has no place for them.
#include "failures/reshaping.h"

namespace tariff::lab {
namespace {

TEST(WaitingHosts, ServeWithinASecondOfTheChangeThatListsThemHoweverLongTheyHaveWaited) {
  Reshaping trial(Script(66s, "regions.east = { hosts = { gen2 = 6 }, rate = 20 }"));
  trial.Until(2s);
  trial.Edit([](wire::Policy& policy) { ExpectHosts(policy, kEast, 1); });
  trial.Until(62s);
  trial.Edit([](wire::Policy& policy) { ExpectHosts(policy, kEast, 6); });
  trial.Until(63s);
  for (int host = 0; host < 6; ++host)
    EXPECT_EQ(trial.Metric(trial.Find(Kind::kHost, host), "tariff_version"), trial.newest().version())
        << host;
}

}  // namespace
}  // namespace tariff::lab
