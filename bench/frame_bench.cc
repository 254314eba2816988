// What a router spends on the encoding of one request and its answer. Each is parsed, changed as a hop would,
// and written. The work is also kept, for a resend.
#include <benchmark/benchmark.h>

#include <string>
#include <vector>

#include "tariff/frame/kept.h"

namespace tariff {
namespace {

template <class Frame>
void WriteTo(const Frame& frame, std::string& body) {
  body.resize(frame::Measure(frame).value());
  frame::Write(frame, body);
}

void Hop(benchmark::State& state) {
  const std::string payload(state.range(0), 'p');
  const std::vector<uint64_t> items(state.range(1));
  const std::vector<double> features(3);
  frame::Work work{
      .bid = {.gain = ByDepthList(25), .item_cost_us = ByScorerList(4)},
      .request = {.surface = "feed", .features = frame::Packed<double>::Of(features), .payload = payload}};
  const frame::Answer answer{
      .depth = "c800-large", .host = "east/gen2/17", .items = frame::Packed<uint64_t>::Of(items)};
  frame::Reply reply{.outcome = {.answer = answer}};
  std::string work_bytes;
  std::string reply_bytes;
  WriteTo(work, work_bytes);
  WriteTo(reply, reply_bytes);
  frame::Kept<frame::Work> kept;
  std::string down;
  std::string up;
  for (size_t turn = 0; state.KeepRunning(); ++turn) {
    if (!frame::Parse(work_bytes, work).ok() || !frame::Parse(reply_bytes, reply).ok())
      return state.SkipWithError("unparsed");
    kept.Keep(work);
    kept.attempt.id = reply.id = turn;
    WriteTo<frame::Work>(kept, down);
    WriteTo(reply, up);
  }
  state.counters["bytes"] = static_cast<double>(work_bytes.size() + reply_bytes.size());
}
BENCHMARK(Hop)
    ->ArgNames({"payload", "items"})
    ->Args({0, 10})
    ->Args({0, 100})
    ->Args({0, 1000})
    ->Args({2048, 10});

}  // namespace
}  // namespace tariff
