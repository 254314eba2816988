// What a router spends on passing on one answer with so many 64-bit ids.
#include <benchmark/benchmark.h>

#include <string>
#include <vector>

#include "tariff/economy/random.h"
#include "tariff/mesh/spares.h"
#include "tariff/net/unread_items.h"

namespace tariff {
namespace {

void PassOn(benchmark::State& state) {
  Random random(1);
  // So many that the processor cannot learn their lengths.
  std::vector<std::string> replies(64);
  for (std::string& bytes : replies) {
    wire::Message message;
    v1::Answer& answer = *message.mutable_reply()->mutable_answer();
    answer.set_depth("deep");
    for (int item = 0; item < state.range(0); ++item) answer.add_items(random.Next());
    bytes = message.SerializeAsString();
  }
  std::string output;
  for (size_t turn = 0; state.KeepRunning(); ++turn) {
    const std::string& bytes = replies[turn % replies.size()];
    wire::Message message;
    if (state.range(1) == 0 || !ParseAroundItems(bytes, message)) ParseIntoSpares(bytes, message);
    message.SerializeToString(&output);
    Recycle(message);
  }
}
BENCHMARK(PassOn)->ArgNames({"items", "unread"})->ArgsProduct({{30, 100, 1000}, {0, 1}});

}  // namespace
}  // namespace tariff
