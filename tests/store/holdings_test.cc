// What earlier releases left in a store is sound, and damage to it is still found.
#include "tariff/store/guard/holdings.h"

#include <gmock/gmock.h>

#include "tariff/store/schema.h"
#include "tariff/store/seal.h"
#include "tariff/wire/learning.pb.h"

namespace tariff::store {
namespace {

constexpr uint64_t kLeap = 1 << 20;

TEST(Members, AreStaleIfEtcd36WouldMeetAPhantomOrAFalseLearner) {
  const auto stale = [](const std::string& release, const std::string& second) {
    return TakeStock({.values = {},
                      .members = {R"({"id":1,"peerURLs":["https://a:1"]})", second},
                      .release = release})
        .stale_members();
  };
  const std::string learner = R"({"id":2,"peerURLs":["https://b:1"],"isLearner":true})";
  EXPECT_FALSE(stale("3.5.0", R"({"id":2,"peerURLs":["https://b:1"]})"));
  EXPECT_FALSE(stale("3.5.0", R"({"id":2,"peerURLs":["unixs://retired-1-2:0"]})"));
  EXPECT_FALSE(stale("3.6.0", learner));
  EXPECT_TRUE(stale("3.5.0", learner));
  EXPECT_TRUE(stale("3.5.0", R"({"id":2,"peerURLs":["https://a:1"]})"));
  EXPECT_TRUE(stale("3.4.0", R"({"id":2,"peerURLs":["unix://peer:0"]})"));
  EXPECT_TRUE(stale("3.4.0", "{"));
}

// Whether versions are sealed, as they are from release 0.2.0 on.
class EarlierStore : public testing::TestWithParam<bool> {
 protected:
  void Change() {
    wire::Change& change = *state_.mutable_change();
    change.set_previous_version(change.version());
    change.set_version(state_.version() + 1);
    Advance(1);
    keys_.values[kHistoryPrefix + Digits(state_.version())] = keys_.values[kStateKey];
  }
  // A plan, or a refill by release 0.1.0.
  void Advance(uint64_t versions) {
    state_.set_version(state_.version() + versions);
    keys_.values[kVersionKey] = Digits(state_.version());
    const std::string bytes = state_.SerializeAsString();
    keys_.values[kStateKey] = GetParam() ? Sealed(bytes, state_.version()) : bytes;
  }
  void Lose(uint64_t version) { ASSERT_EQ(keys_.values.erase(kHistoryPrefix + Digits(version)), 1); }
  bool IsSound() const { return TakeStock(keys_).harm() == Holdings::NONE; }

  wire::State state_;
  Keyspace keys_;
};

TEST_P(EarlierStore, IsSoundAfterRefillsThatMadeNoEntryOverAnyOlderDisk) {
  std::vector<Keyspace> disks = {{}};
  for (int change = 0; change < 4; ++change) {
    Change();
    disks.push_back(keys_);
  }
  const wire::State known = state_;
  // The disk may also have gone on without the coordinator that refills it.
  Change();
  disks.push_back(keys_);
  for (const Keyspace& disk : disks) {
    state_ = known;
    keys_ = disk;
    for (int refill = 0; refill < 2; ++refill) {
      Advance(kLeap);
      EXPECT_TRUE(IsSound());
      for (int change = 0; change < 3; ++change) {
        Change();
        EXPECT_TRUE(IsSound());
      }
      Lose(state_.version());
    }
  }
}

TEST_P(EarlierStore, IsDamagedIfItLosesAChangeAfterARefill) {
  Change();
  Advance(kLeap);
  for (int change = 0; change < 3; ++change) Change();
  Advance(1000);
  const Keyspace whole = keys_;
  for (const uint64_t lost : {kLeap + 3, kLeap + 4}) {
    keys_ = whole;
    Lose(lost);
    EXPECT_FALSE(IsSound()) << lost;
  }
}

TEST_P(EarlierStore, DoesNotRefuteOthersByAnUnsealedModelUnderADamagedKey) {
  Change();
  wire::Model model;
  model.set_number(1);
  model.set_origin(1);
  const std::string key = ModelKey({"default", 1});
  Keyspace sound = keys_;
  sound.values[key] = model.SerializeAsString();
  ASSERT_EQ(TakeStock(sound).harm(), Holdings::NONE);
  for (size_t bit = 0; bit < 8 * key.size(); ++bit) {
    std::string flipped = key;
    flipped[bit / 8] = static_cast<char>(flipped[bit / 8] ^ (1 << bit % 8));
    Keyspace damaged = keys_;
    damaged.values[flipped] = sound.values[key];
    EXPECT_FALSE(Refute({TakeStock(sound), TakeStock(damaged)}, TakeStock(sound))) << flipped;
    EXPECT_TRUE(Refute({TakeStock(sound), TakeStock(sound)}, TakeStock(damaged))) << flipped;
  }
}

INSTANTIATE_TEST_SUITE_P(Sealed, EarlierStore, testing::Bool());

}  // namespace
}  // namespace tariff::store
