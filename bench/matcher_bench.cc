// What a request costs the matcher's role, with its part of the beats and reports. Sockets, TLS and encoding
// are left out. journal/matcher-speed.md says how to count its instructions and allocations.
#include <benchmark/benchmark.h>

#include "matcher/lone_matcher.h"

namespace tariff {
namespace {

// The arguments are the hosts, the requests in each turn of 250 µs, and whether loads come once a turn.
void MatcherRequest(benchmark::State& state) {
  const auto hosts = static_cast<int>(state.range(0));
  const int64_t in_turn = state.range(1);
  LoneMatcher matcher(hosts);
  for (int host = 0; host < hosts; ++host) matcher.host(host).load_by_turn = state.range(2) != 0;
  while (state.KeepRunningBatch(in_turn)) {
    for (int request = 0; request < in_turn; ++request) matcher.Ask();
    matcher.Turn();
  }
  matcher.Wait(2 * LoneMatcher::kHeld);
  if (matcher.answers() != matcher.asked() || matcher.attempts() != matcher.asked())
    state.SkipWithError("not all were answered at the first try");
}
BENCHMARK(MatcherRequest)->Args({4, 80, 0})->Args({4, 80, 1})->Args({100, 80, 0})->Args({100, 2, 0});

}  // namespace
}  // namespace tariff
