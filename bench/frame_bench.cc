// What a router spends on the encoding of one request and its answer, as fixed frames and as protocol
// buffers. Each is parsed, changed as a hop would, and written. The work is also kept, for a resend.
#include <benchmark/benchmark.h>

#include <string>
#include <vector>

#include "tariff/economy/random.h"
#include "tariff/frame/codec.h"
#include "tariff/frame/public_api.h"
#include "tariff/mesh/spares.h"
#include "tariff/net/unread_items.h"

namespace tariff {
namespace {

// So many that the processor cannot learn the lengths of their numbers.
constexpr size_t kSamples = 256;

wire::Message SampleWork(Random& random, size_t payload) {
  wire::Message message;
  wire::Work& work = *message.mutable_work();
  work.set_id(random.Next() >> 40);
  work.set_key(random.Next());
  work.set_layout(random.Next());
  work.set_sent_us(static_cast<int64_t>(random.Next() >> 20));
  work.set_time_left_us(45'000);
  work.set_entry_time_left_us(46'000);
  work.set_margin_us(900);
  work.set_value(2.5);
  for (int depth = 0; depth < 25; ++depth) work.add_gain(static_cast<float>(random.Uniform()));
  for (int scorer = 0; scorer < 4; ++scorer) work.add_item_cost_us(static_cast<float>(random.Uniform()));
  v1::RankRequest& request = *work.mutable_request();
  request.set_request_id(random.Next() >> 30);
  request.set_user_id(random.Next() >> 30);
  request.set_value(2.5);
  request.set_surface("feed");
  for (int feature = 0; feature < 3; ++feature) request.add_features(random.Uniform());
  request.set_payload(std::string(payload, 'p'));
  return message;
}

wire::Message SampleReply(Random& random, int64_t items) {
  wire::Message message;
  wire::Reply& reply = *message.mutable_reply();
  reply.set_id(random.Next() >> 40);
  reply.set_sent_us(static_cast<int64_t>(random.Next() >> 20));
  reply.set_depth(7);
  reply.set_lane_us(1200);
  v1::Answer& answer = *reply.mutable_answer();
  answer.set_depth("c800-large");
  answer.set_host("east/gen2/17");
  answer.set_version(1234);
  answer.set_price(0.05F);
  for (int item = 0; item < items; ++item) answer.add_items(random.Next() >> (random.Next() % 40));
  return message;
}

template <class Frame>
void WriteTo(const Frame& frame, std::string& body) {
  body.resize(frame::Measure(frame).value());
  frame::Write(frame, body);
}

frame::Packed<float> Pack(const google::protobuf::RepeatedField<float>& list) {
  return frame::Packed<float>(std::span(list.data(), list.size()));
}

std::pair<std::string, std::string> AsFrames(const wire::Work& work, const wire::Reply& reply) {
  std::pair<std::string, std::string> bodies;
  std::string scratch;
  WriteTo(frame::Work{.attempt = {.id = work.id(), .key = work.key()},
                      .bid = {.gain = Pack(work.gain()), .item_cost_us = Pack(work.item_cost_us())},
                      .request = frame::ViewOf(work.request(), scratch)},
          bodies.first);
  WriteTo(frame::Answer{.reply = {.id = reply.id()}, .ranking = frame::ViewOf(reply.answer(), scratch)},
          bodies.second);
  return bodies;
}

template <bool kFixed>
void Hop(benchmark::State& state) {
  Random random(1);
  std::vector<std::pair<std::string, std::string>> samples;
  for (size_t sample = 0; sample < kSamples; ++sample) {
    const wire::Message work = SampleWork(random, state.range(0));
    const wire::Message reply = SampleReply(random, state.range(1));
    samples.push_back(kFixed ? AsFrames(work.work(), reply.reply())
                             : std::pair(work.SerializeAsString(), reply.SerializeAsString()));
  }
  std::string storage;
  std::string down;
  std::string up;
  for (size_t turn = 0; state.KeepRunning(); ++turn) {
    const auto& [work_bytes, reply_bytes] = samples[turn % kSamples];
    if constexpr (kFixed) {
      frame::Work work;
      frame::Answer answer;
      if (!frame::Parse(work_bytes, work).ok() || !frame::Parse(reply_bytes, answer).ok())
        return state.SkipWithError("unparsed");
      frame::Keep(work, storage);
      work.attempt.id = answer.reply.id = turn;
      WriteTo(work, down);
      WriteTo(answer, up);
    } else {
      wire::Message work;
      wire::Message reply;
      ParseIntoSpares(work_bytes, work);
      if (!ParseAroundItems(reply_bytes, reply)) ParseIntoSpares(reply_bytes, reply);
      work.mutable_work()->set_id(turn);
      reply.mutable_reply()->set_id(turn);
      work.SerializeToString(&down);
      reply.SerializeToString(&up);
      Recycle(work);
      Recycle(reply);
    }
  }
  state.counters["bytes"] = static_cast<double>(samples[0].first.size() + samples[0].second.size());
}

void Sizes(benchmark::internal::Benchmark* hop) {
  hop->ArgNames({"payload", "items"})->Args({0, 10})->Args({0, 100})->Args({0, 1000})->Args({2048, 10});
}
BENCHMARK(Hop<true>)->Name("HopAsFrames")->Apply(Sizes);
BENCHMARK(Hop<false>)->Name("HopAsProtobuf")->Apply(Sizes);

}  // namespace
}  // namespace tariff
