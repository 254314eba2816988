#include "tariff/mesh/tagged_calls.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

namespace tariff {
namespace {

TEST(TaggedCalls, FindJustTheOpenOnesHoweverOftenTheyAreAsked) {
  for (const unsigned between_asks : {2, 500}) {
    std::mt19937 random(1);
    OpenRequests requests;
    TaggedCalls calls(requests);
    std::map<uint64_t, uint64_t> tags;  // by call
    for (int step = 0; step < 20'000; ++step) {
      const uint64_t tag = random() % 20;
      if (tags.size() <= random() % 100) {
        const uint64_t call = requests.Open<OpenRequest>(kNever).id;
        calls.Add(tags[call] = tag, call);
      } else {
        const auto ended = tags.extract(std::next(tags.begin(), static_cast<int>(random() % tags.size())));
        requests.Close(ended.key());
        calls.Remove(ended.mapped(), ended.key());
      }
      if (random() % between_asks > 0) continue;
      std::vector<uint64_t> all;
      std::vector<uint64_t> tagged;
      for (const auto& [call, its_tag] : tags) {
        all.push_back(call);
        if (its_tag == tag) tagged.push_back(call);
      }
      ASSERT_EQ(calls.All(), all);
      ASSERT_EQ(calls.With(tag), tagged);
    }
  }
}

}  // namespace
}  // namespace tariff
