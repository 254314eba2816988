// Requests in flight while the depths change.
#include "failures/trial.h"

namespace tariff::lab {
namespace {

TEST(NewDepths, TakeNoRequestPastAPin) {
  sim::Options options;
  wire::Policy policy;
  options.edit_policy = [&](wire::Policy& first) {
    first.set_pinned_depth(first.depths(1).name());
    policy = first;
  };
  int past = 0;
  options.on_response = [&](const Request&, Duration, const v1::RankResponse& response) {
    const std::string& depth = response.answer().depth();
    past += depth == policy.pinned_depth() || depth == policy.depths(0).name() ? 0 : 1;
  };
  Trial trial(Script(8s, "regions.east = { hosts = { gen3 = 24 }, rate = 3000 }"), options);
  int made = 0;
  for (int change = 0; change < 40; ++change) {
    trial.run().RunUntil(1s + change * 151ms);
    wire::AdminRequest request;
    wire::Policy& changed = *request.mutable_change()->mutable_apply()->mutable_policy() = policy;
    if (change % 2 == 0) changed.mutable_depths()->SwapElements(1, changed.depths_size() - 1);
    trial.run().Ask(request,
                    [&](Time, const wire::AdminResponse& response) { made += response.code() == 0; });
  }
  trial.run().Finish();
  EXPECT_EQ(made, 40);
  EXPECT_EQ(past, 0);
}

}  // namespace
}  // namespace tariff::lab
