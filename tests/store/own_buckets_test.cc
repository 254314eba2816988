// Damage to the parts of a database that only etcd uses.
#include <openssl/sha.h>

#include "absl/strings/str_cat.h"
#include "store/harness.h"
#include "tariff/disk/files.h"
#include "tariff/economy/random.h"
#include "tariff/store/guard/holdings.h"

namespace tariff::store {
namespace {

constexpr size_t kPage = 4096;
constexpr int kChanges = 12;

void Flip(std::string& bytes, size_t at, int bit) { bytes[at] = static_cast<char>(bytes[at] ^ (1 << bit)); }

bool Passes(const std::string& database) {
  return TakeStock(ReadKeyspace(database)).harm() == Holdings::NONE;
}

class OwnBuckets : public testing::Test {
 protected:
  void SetUp() override {
    members_.Create();
    Client client(members_.access());
    for (int change = 1; change <= kChanges; ++change) client.Append(absl::StrCat(change, Noise(1500)));
    ASSERT_TRUE(BackUpAlone(members_.access(), file_).ok());
    sound_ = ReadFile(file_).value();
    sound_.resize(sound_.size() - SHA256_DIGEST_LENGTH);
  }

  // A freed page may hold an earlier copy of the live one.
  std::string FlippedAtEach(const std::string& mark, int offset, int bit) const {
    std::string harmed = sound_;
    for (size_t at = 0; (at = sound_.find(mark, at + 1)) != std::string::npos;)
      Flip(harmed, at + offset, bit);
    return harmed;
  }

  // As a backup that was made of it.
  void ExpectRestoredWhole(const std::string& database) {
    std::array<unsigned char, SHA256_DIGEST_LENGTH> digest{};
    SHA256(reinterpret_cast<const unsigned char*>(database.data()), database.size(), digest.data());
    ASSERT_TRUE(WriteFile(file_, database + std::string(digest.begin(), digest.end())).ok());
    members_.KillAll(Members::kEmpty);
    members_.StartAll();
    ASSERT_TRUE(Eventually([&] { return members_.ReportOf(0).phase() == Report::WAITING; }));
    ASSERT_EQ(Restore(members_.access(), file_, {}).status(), absl::OkStatus());
    EXPECT_EQ(Client(members_.access()).History(kChanges, kChanges).size(), kChanges);
  }

  Members members_{1};
  const std::filesystem::path file_ = members_.folder() / "backup";
  std::string sound_;
};

TEST_F(OwnBuckets, ANameOutOfOrderIsNoticedAndCostsARestoreNothing) {
  const std::string harmed = FlippedAtEach("authUsers", 0, 0);
  ASSERT_FALSE(Passes(harmed));
  ExpectRestoredWhole(harmed);
}

TEST_F(OwnBuckets, AMisspeltRevisionIsNoticedAndCostsARestoreNothing) {
  const std::string harmed = FlippedAtEach(std::string("\0\0\0\0\0\0\0\5_", 9), 8, 5);
  ASSERT_FALSE(Passes(harmed));
  ExpectRestoredWhole(harmed);
}

TEST_F(OwnBuckets, NoPageMayReachIntoAnother) {
  constexpr size_t kOverflow = 12;
  int noticed = 0;
  for (size_t page = 2 * kPage; page < sound_.size(); page += kPage) {
    std::string harmed = sound_;
    Flip(harmed, page + kOverflow, 1);
    noticed += Passes(harmed) ? 0 : 1;
  }
  EXPECT_GE(noticed, 3);
}

TEST_F(OwnBuckets, NoBitThatPassesTheCheckHarmsEtcd) {
  for (int seed = 0; seed < 4; ++seed) {
    SCOPED_TRACE(seed);
    Random random(seed);
    std::string harmed;
    // The fields of pages come first in them.
    for (bool found = false; !found;) {
      const size_t at =
          random.Next() % (sound_.size() / kPage) * kPage + random.Next() % (seed % 2 == 0 ? 32 : 256);
      Flip(harmed = sound_, at, static_cast<int>(random.Next() % 8));
      found = Passes(harmed);
    }
    ExpectRestoredWhole(harmed);
  }
}

TEST(OwnBucketsOfThree, AMemberWithOneOutOfOrderIsReplacedAndSpreadsNothing) {
  Members members(3);
  members.Create();
  Client(members.access()).Append("kept");
  const int leader = members.Leader();
  // A write that etcd has under way would put the sound page back.
  ASSERT_TRUE(Eventually(
      [&] { return TakeStockOfFile(members.DatabaseOf(leader)).value_or(Holdings()).version() == 1; }));
  Garble(members.DatabaseOf(leader), "authUsers");
  ASSERT_TRUE(members.Keeps(leader, "damaged-"));
  ASSERT_TRUE(Eventually([&] { return members.AllVoting(); }));
  for (int member = 0; member < 3; ++member) {
    EXPECT_EQ(MarkOf(Client(members.Only(member)).Newest()), "kept");
    EXPECT_EQ(ReadFile(members.DatabaseOf(member)).value().find("`uthUsers"), std::string::npos) << member;
  }
}

}  // namespace
}  // namespace tariff::store
