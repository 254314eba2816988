#include "tariff/policy/process_drains.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "policy/sample_policy.h"

namespace tariff {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// As release 0.5.0 stored it.
wire::State WithDrain(const std::string& name) {
  wire::State state = FirstState(SamplePolicy());
  state.mutable_policy()->add_drained(name);
  return state;
}

TEST(ProcessDrains, HoldOnlyTheHostOfTheirMachineRegionAndClass) {
  const wire::State state = WithDrain("east/old/rank-7-4242");
  for (const char* host : {"east/old/rank-7", "east/old/rank-7.example.org"})
    EXPECT_THAT(ProcessDrains(state, host), ElementsAre("east/old/rank-7-4242")) << host;
  for (const char* host :
       {"east/old/rank", "east/old/rank-70", "east/old/7", "west/old/rank-7", "east/new/rank-7"})
    EXPECT_THAT(ProcessDrains(state, host), IsEmpty()) << host;
}

TEST(ProcessDrains, HoldAMachineWhoseNameWasCut) {
  const std::string end(58, 'b');
  EXPECT_THAT(ProcessDrains(WithDrain("east/old/" + end + "-4242"), "east/old/aaa" + end),
              testing::SizeIs(1));
}

TEST(ProcessDrains, OutlastChangesAndRestoresWhichAddNoOthers) {
  wire::State state = WithDrain("east/old/rank-4242");
  wire::Policy policy = state.policy();
  policy.add_drained("east/old/rank-2");
  state = WithPolicy(WithPolicy(state, policy), policy);
  for (const wire::State& later : {state, TakeUpRestore(state, FirstState(SamplePolicy()))})
    EXPECT_THAT(ProcessDrains(later, "east/old/rank"), ElementsAre("east/old/rank-4242"));
  EXPECT_THAT(WithPolicy(state, SamplePolicy()).exact_drains(), IsEmpty());
}

TEST(ProcessDrains, HoldAgainWhenTheyArePutBack) {
  const wire::State drained = WithDrain("east/old/rank-4242");
  const wire::State ended = WithPolicy(WithPolicy(drained, SamplePolicy()), SamplePolicy());
  EXPECT_THAT(ProcessDrains(ended, "east/old/rank"), IsEmpty());
  for (const wire::State& later : {ended, TakeUpRestore(ended, FirstState(SamplePolicy()))}) {
    EXPECT_THAT(ProcessDrains(WithPolicy(later, drained.policy()), "east/old/rank"),
                ElementsAre("east/old/rank-4242"));
  }
}

TEST(ProcessDrains, AnExactDrainThatIsPutBackHoldsNoOtherHost) {
  const wire::Policy policy = WithDrain("east/old/rank-2").policy();
  const wire::State ended = WithPolicy(WithPolicy(FirstState(SamplePolicy()), policy), SamplePolicy());
  EXPECT_THAT(ProcessDrains(WithPolicy(ended, policy), "east/old/rank"), IsEmpty());
}

}  // namespace
}  // namespace tariff
