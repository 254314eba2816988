#include <fcntl.h>
#include <gmock/gmock.h>
#include <linux/magic.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <csignal>
#include <fstream>
#include <numeric>
#include <thread>

#include "absl/strings/str_cat.h"
#include "tariff/node/host/ledger_reader.h"
#include "tariff/node/host/ledger_writer.h"

namespace tariff {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

constexpr uint64_t kRoomy = 64 << 20;
constexpr Time kNow{Duration(5'000'000)};

struct Transcript : Ledger {
  void OnGrant(const Grant& grant) override {
    ids.push_back(grant.request_id);
    absl::StrAppend(&text, "grant ", Stamp(grant.start), " ", grant.duration.count(), " ", grant.optional,
                    "\n");
  }
  void OnVersion(Time now, Version version, double allowance) override {
    absl::StrAppend(&text, "version ", Stamp(now), " ", Number(version), " ", allowance, "\n");
  }
  void OnRefusal(Time now, const Refusal& refusal) override {
    absl::StrAppend(&text, "refusal ", Stamp(now), " ", refusal.request_id, " ",
                    static_cast<int>(refusal.reason), " ", refusal.time_left.count(), " ",
                    refusal.needed.amount, " ", refusal.available.amount, "\n");
  }
  void OnCut(Time now, std::span<const Compute> rooms, std::span<const Step> steps) override {
    ++cuts;
    absl::StrAppend(&text, "cut ", Stamp(now));
    for (const Compute room : rooms) absl::StrAppend(&text, " ", room.amount);
    for (const Step& step : steps) {
      absl::StrAppend(&text, " ", step.job, ":", step.worth.amount, "/", step.cost.amount, ":",
                      static_cast<int>(step.fate));
    }
  }

  std::string text;
  std::vector<uint64_t> ids;
  int cuts = 0;
};

void WriteOneOfEach(Ledger& ledger) {
  ledger.OnVersion(kNow, Version{7}, 0.9);
  ledger.OnCut(kNow, std::array{Compute{1}, Compute{2.5}, Compute{4}},
               std::array{Ledger::Step{0, {3}, {4}}, Ledger::Step{2, {5}, {6}, Ledger::Step::Fate::kNoRoom}});
  ledger.OnGrant({UINT64_MAX, kNow, Duration(30), true});
  ledger.OnRefusal(kNow, {9, v1::Refusal::NO_TIME, Duration(8), {3}, {2}});
}

void WriteGrants(Ledger& ledger, uint64_t count) {
  for (uint64_t id = 0; id < count; ++id) ledger.OnGrant({id, kNow, Duration(1), false});
}

bool CountUp(const std::vector<uint64_t>& ids) {
  return std::ranges::adjacent_find(ids, [](uint64_t a, uint64_t b) { return b != a + 1; }) == ids.end();
}

class LedgerFileTest : public testing::Test {
 protected:
  ~LedgerFileTest() override {
    ledger_format::RemoveRecent(folder_);
    fs::remove_all(folder_);
  }

  void AwaitSaved(uint64_t segment) const {
    while (!fs::exists(ledger_format::SegmentPath(folder_, segment)))
      std::this_thread::sleep_for(FromMillis(1));
  }

  // GoogleTest's forked death tests keep this name.
  fs::path folder_ = testing::TempDir() + "ledger" + std::to_string(getpid());
  LedgerReader reader_{folder_};
  Transcript read_;
};

struct Totals : Transcript {
  void OnGrant(const Grant& grant) override {
    Transcript::OnGrant(grant);
    (grant.optional ? optional : baseline) += grant.duration;
  }
  Duration baseline{};
  Duration optional{};
};

// The figures are those that the release's own reader finds.
TEST(ReleasedLedger, OfTheSecondReleaseOpensWhole) {
  Totals read;
  ASSERT_TRUE(LedgerReader(TARIFF_SOURCE_DIR "/tests/released/0.2.0/ledger").ReadNew(read).ok());
  EXPECT_EQ(read.ids.size(), 369);
  EXPECT_EQ(std::reduce(read.ids.begin(), read.ids.end()), 246'143);
  EXPECT_EQ(read.baseline, Duration(726'275));
  EXPECT_EQ(read.optional, Duration(1'558'646));
  EXPECT_EQ(read.cuts, 26);
}

TEST(ReleasedLedger, OfLaterReleasesOpensWhole) {
  const auto figures = [](const std::string& release) {
    Totals read;
    EXPECT_TRUE(LedgerReader(TARIFF_SOURCE_DIR "/tests/released/" + release + "/ledger").ReadNew(read).ok());
    return std::vector<int64_t>{std::ssize(read.ids),
                                static_cast<int64_t>(std::reduce(read.ids.begin(), read.ids.end())),
                                read.baseline.count(), read.optional.count(), read.cuts};
  };
  EXPECT_THAT(figures("0.3.0"), testing::ElementsAre(493, 216'531, 822'617, 2'624'447, 28));
  EXPECT_THAT(figures("0.4.0"), testing::ElementsAre(737, 3'905'546, 618'689, 6'447'167, 33));
  EXPECT_THAT(figures("0.5.0"), testing::ElementsAre(740, 3'884'527, 666'782, 5'979'507, 26));
  EXPECT_THAT(figures("0.6.0"), testing::ElementsAre(703, 3'818'380, 652'714, 6'623'689, 32));
}

TEST(ReleasedLedger, OpensWhole) {
  Totals read;
  ASSERT_TRUE(LedgerReader(TARIFF_SOURCE_DIR "/tests/released/0.1.0/ledger").ReadNew(read).ok());
  EXPECT_EQ(read.ids.size(), 95);
  EXPECT_EQ(std::reduce(read.ids.begin(), read.ids.end()), 200'336);
  EXPECT_EQ(read.baseline + read.optional, Duration(389'456));
  EXPECT_GT(read.optional, Duration(0));
  EXPECT_EQ(read.cuts, 9);
  EXPECT_THAT(read.text, HasSubstr(" 13 0.75\n"));
  EXPECT_THAT(read.text, testing::EndsWith(" 17 0.126\n"));
}

TEST_F(LedgerFileTest, OutlivesSigkillAndGoesOnAfterARestart) {
  const auto write_and_die = [&] {
    const auto writer = *LedgerWriter::Open(folder_, kRoomy);
    WriteOneOfEach(*writer);
    raise(SIGKILL);
  };
  EXPECT_EXIT(write_and_die(), testing::KilledBySignal(SIGKILL), "");
  WriteOneOfEach(**LedgerWriter::Open(folder_, kRoomy));

  Transcript expected;
  for (int process = 0; process < 2; ++process) {
    expected.text += "start\n";
    WriteOneOfEach(expected);
  }
  ASSERT_TRUE(reader_.ReadNew(read_, [&] { read_.text += "start\n"; }).ok());
  EXPECT_EQ(read_.text, expected.text);
  EXPECT_EQ(read_.ids, expected.ids);
}

TEST_F(LedgerFileTest, CanBeFollowedWhileItIsWritten) {
  constexpr uint64_t kGrants = 100'000;
  EXPECT_TRUE(reader_.ReadNew(read_).ok());
  const std::jthread host([&] { WriteGrants(**LedgerWriter::Open(folder_, kRoomy), kGrants); });
  while (read_.ids.size() < kGrants) ASSERT_EQ(reader_.ReadNew(read_), absl::OkStatus());
  EXPECT_EQ(read_.ids.back(), kGrants - 1);
  EXPECT_TRUE(CountUp(read_.ids));
}

TEST_F(LedgerFileTest, StaysWithinItsSizeAndTheReaderSaysWhatIsGone) {
  WriteGrants(**LedgerWriter::Open(folder_, 1 << 20), 100'000);
  EXPECT_EQ(ledger_format::ListSegments(folder_)->size(), 4U);
  EXPECT_TRUE(absl::IsDataLoss(reader_.ReadNew(read_)));
  ASSERT_TRUE(reader_.ReadNew(read_).ok());
  EXPECT_EQ(read_.ids.back(), 99'999U);
  EXPECT_TRUE(CountUp(read_.ids));
}

TEST_F(LedgerFileTest, SamplesCuts) {
  const auto writer = *LedgerWriter::Open(folder_, kRoomy);
  const std::vector<Ledger::Step> steps(62);
  for (int ms = 0; ms < 10'000; ++ms) writer->OnCut(kNow + FromMillis(ms), std::array{Compute{1}}, steps);
  ASSERT_TRUE(reader_.ReadNew(read_).ok());
  // Cuts of 1 KB, at 8 KB a second for ten seconds, after a burst worth four.
  EXPECT_NEAR(read_.cuts, 112, 4);
}

TEST_F(LedgerFileTest, CarriesOnWhenTheDiskFailsAndResumes) {
  const auto writer = *LedgerWriter::Open(folder_, kRoomy);
  AwaitSaved(1);
  fs::create_directory(folder_ / "next");
  WriteGrants(*writer, 300'000);
  fs::remove(folder_ / "next");
  if (fs::exists(ledger_format::RecentPath(folder_))) AwaitSaved(8);
  writer->OnGrant({1'234'567, kNow + std::chrono::minutes(1), Duration(1), false});
  ASSERT_TRUE(reader_.ReadNew(read_).ok());
  EXPECT_LT(read_.ids.size(), 300'000U);
  EXPECT_EQ(read_.ids.back(), 1'234'567U);
}

TEST_F(LedgerFileTest, NeverWaitsForAStalledDisk) {
  auto writer = *LedgerWriter::Open(folder_, kRoomy);
  if (!fs::exists(ledger_format::RecentPath(folder_))) GTEST_SKIP() << "the folder is not on a disk";
  AwaitSaved(1);
  // Whoever opens a file waits for the end of its lease.
  std::ofstream(folder_ / "next").close();
  const auto handler = signal(SIGIO, SIG_IGN);
  Descriptor stall(open((folder_ / "next").c_str(), O_RDONLY));
  ASSERT_EQ(fcntl(stall.get(), F_SETLEASE, F_RDLCK), 0);
  WriteGrants(*writer, 100'000);
  ASSERT_TRUE(reader_.ReadNew(read_).ok());
  EXPECT_EQ(read_.ids.size(), 100'000U);
  EXPECT_EQ(ledger_format::ListSegments(folder_)->size(), 1U);

  stall = Descriptor();
  signal(SIGIO, handler);
  const fs::path memory = fs::read_symlink(ledger_format::RecentPath(folder_));
  writer.reset();
  EXPECT_FALSE(fs::exists(memory));
  Transcript saved;
  ASSERT_TRUE(LedgerReader(folder_).ReadNew(saved).ok());
  EXPECT_EQ(saved.ids, read_.ids);
}

TEST_F(LedgerFileTest, KeepsItsMemoryPrivateAndOutlastsItsRemoval) {
  auto writer = *LedgerWriter::Open(folder_, kRoomy);
  if (!fs::exists(ledger_format::RecentPath(folder_))) GTEST_SKIP() << "the folder is not on a disk";
  const fs::path memory = fs::read_symlink(ledger_format::RecentPath(folder_));
  EXPECT_EQ(fs::status(memory).permissions(), fs::perms::owner_all);
  AwaitSaved(1);
  fs::remove_all(memory);
  WriteGrants(*writer, 100'000);
  writer.reset();
  ASSERT_TRUE(reader_.ReadNew(read_).ok());
  EXPECT_EQ(read_.ids.size(), 100'000U);
}

TEST_F(LedgerFileTest, TakesRecordsAgainAsSoonAsTheDiskDoes) {
  const auto writer = *LedgerWriter::Open(folder_, kRoomy);
  if (!fs::exists(ledger_format::RecentPath(folder_))) GTEST_SKIP() << "the folder is not on a disk";
  AwaitSaved(1);
  fs::create_directory(folder_ / "next");
  WriteGrants(*writer, 300'000);
  fs::remove(folder_ / "next");
  AwaitSaved(8);
  writer->OnGrant({1'234'567, kNow, Duration(1), false});
  ASSERT_TRUE(reader_.ReadNew(read_).ok());
  EXPECT_EQ(read_.ids.back(), 1'234'567U);
}

TEST_F(LedgerFileTest, UsesTheMemoryThatItsUnitKeeps) {
  const fs::path runtime = absl::StrCat("/dev/shm/tariff-unit-", getpid());
  fs::create_directory(runtime);
  setenv("TARIFF_LEDGER_MEMORY", runtime.c_str(), 1);  // NOLINT(concurrency-mt-unsafe)
  auto writer = *LedgerWriter::Open(folder_, kRoomy);
  WriteGrants(*writer, 1000);
  std::error_code in_memory;
  const fs::path memory = fs::read_symlink(ledger_format::RecentPath(folder_), in_memory);
  writer.reset();
  unsetenv("TARIFF_LEDGER_MEMORY");  // NOLINT(concurrency-mt-unsafe)
  fs::remove_all(runtime);
  if (in_memory) GTEST_SKIP() << "the folder is not on a disk";
  EXPECT_EQ(memory.parent_path(), runtime);
  ASSERT_TRUE(reader_.ReadNew(read_).ok());
  EXPECT_EQ(read_.ids.size(), 1000U);
}

TEST_F(LedgerFileTest, LosesNothingIfItsMemoryIsAnOrdinaryVolume) {
  const fs::path volume = folder_.string() + "-volume";
  fs::create_directories(volume);
  setenv("TARIFF_LEDGER_MEMORY", volume.c_str(), 1);  // NOLINT(concurrency-mt-unsafe)
  auto writer = *LedgerWriter::Open(folder_, kRoomy);
  unsetenv("TARIFF_LEDGER_MEMORY");  // NOLINT(concurrency-mt-unsafe)
  AwaitSaved(1);
  WriteGrants(*writer, 100'000);
  writer.reset();
  fs::remove_all(volume);
  ASSERT_TRUE(reader_.ReadNew(read_).ok());
  EXPECT_EQ(read_.ids.size(), 100'000U);
}

// A store to a mapped file turns the disk's error into a SIGBUS, as it does the file's truncation.
TEST_F(LedgerFileTest, OutlivesADiskThatTakesItsPagesAway) {
  for (const char* memory : {"/dev/shm", "/none"}) {
    fs::remove_all(folder_);
    setenv("TARIFF_LEDGER_MEMORY", memory, 1);  // NOLINT(concurrency-mt-unsafe)
    auto writer = *LedgerWriter::Open(folder_, kRoomy);
    unsetenv("TARIFF_LEDGER_MEMORY");  // NOLINT(concurrency-mt-unsafe)
    struct statfs system {};
    if (statfs(folder_.c_str(), &system) == 0 && system.f_type == TMPFS_MAGIC)
      GTEST_SKIP() << "the folder is not on a disk";
    AwaitSaved(1);
    fs::resize_file(ledger_format::SegmentPath(folder_, 1), 0);
    WriteGrants(*writer, 10'000);
    writer.reset();
    LedgerReader reader(folder_);
    Transcript read;
    EXPECT_TRUE(absl::IsDataLoss(reader.ReadNew(read)));
    ASSERT_EQ(reader.ReadNew(read), absl::OkStatus());
    ASSERT_FALSE(read.ids.empty());
    EXPECT_EQ(read.ids.back(), 9'999U);
    EXPECT_TRUE(CountUp(read.ids));
  }
}

TEST_F(LedgerFileTest, TheReaderGoesOnAfterWhatAPowerCutTore) {
  WriteOneOfEach(**LedgerWriter::Open(folder_, kRoomy));
  std::ofstream(ledger_format::SegmentPath(folder_, 1)) << std::string(ledger_format::kSegmentBytes, 0);
  EXPECT_TRUE(absl::IsDataLoss(reader_.ReadNew(read_)));
  EXPECT_EQ(reader_.ReadNew(read_), absl::OkStatus());
  WriteGrants(**LedgerWriter::Open(folder_, kRoomy), 100);
  EXPECT_EQ(reader_.ReadNew(read_), absl::OkStatus());
  EXPECT_EQ(read_.ids.size(), 100U);
}

TEST_F(LedgerFileTest, TheReaderFollowsAHostToAnEmptiedFolder) {
  uint64_t written = 0;
  const auto run_hosts = [&](int count) {
    for (int host = 0; host < count; ++host)
      (*LedgerWriter::Open(folder_, kRoomy))->OnGrant({written++, kNow, Duration(1), false});
  };
  run_hosts(3);
  ASSERT_TRUE(reader_.ReadNew(read_).ok());
  // To fewer segments than it has read, to as many, and to more.
  for (const int count : {1, 1, 3}) {
    fs::remove_all(folder_);
    run_hosts(count);
    EXPECT_TRUE(absl::IsDataLoss(reader_.ReadNew(read_)));
    EXPECT_EQ(reader_.ReadNew(read_), absl::OkStatus());
  }
  // The newest went with the memory, and its number is used again.
  fs::remove(ledger_format::SegmentPath(folder_, 3));
  run_hosts(1);
  EXPECT_TRUE(absl::IsDataLoss(reader_.ReadNew(read_)));
  EXPECT_EQ(reader_.ReadNew(read_), absl::OkStatus());
  EXPECT_EQ(read_.ids.size(), written);
  EXPECT_TRUE(CountUp(read_.ids));
}

TEST_F(LedgerFileTest, GoesOnInAFolderThatIsEmptiedBesideIt) {
  for (const char* memory : {"/dev/shm", "/none"}) {
    setenv("TARIFF_LEDGER_MEMORY", memory, 1);  // NOLINT(concurrency-mt-unsafe)
    fs::remove_all(folder_);
    auto writer = *LedgerWriter::Open(folder_, kRoomy);
    unsetenv("TARIFF_LEDGER_MEMORY");  // NOLINT(concurrency-mt-unsafe)
    const bool linked = fs::is_symlink(ledger_format::RecentPath(folder_));
    AwaitSaved(1);
    fs::remove(ledger_format::RecentPath(folder_));
    fs::remove(ledger_format::SegmentPath(folder_, 1));
    for (int tries = 0; tries < 2000 && ledger_format::ListSegments(folder_)->empty(); ++tries) {
      writer->OnGrant({0, kNow, Duration(1), false});
      std::this_thread::sleep_for(FromMillis(10));
    }
    EXPECT_EQ(fs::is_symlink(ledger_format::RecentPath(folder_)), linked);
    writer->OnGrant({7, kNow, Duration(1), false});
    writer.reset();
    Transcript read;
    LedgerReader reader(folder_);
    // Without memory, what was deleted is gone.
    EXPECT_EQ(absl::IsDataLoss(reader.ReadNew(read)), !linked);
    EXPECT_EQ(reader.ReadNew(read), absl::OkStatus());
    EXPECT_THAT(read.ids, testing::Contains(7)) << memory;
  }
}

TEST_F(LedgerFileTest, StartsOnADiskThatHasFailedSinceItsLastUse) {
  setenv("TARIFF_LEDGER_MEMORY", "/none", 1);  // NOLINT(concurrency-mt-unsafe)
  fs::create_directories(folder_ / "next");
  EXPECT_FALSE(LedgerWriter::Open(folder_, kRoomy).ok());
  fs::remove(folder_ / "next");
  (*LedgerWriter::Open(folder_, kRoomy))->OnGrant({1, kNow, Duration(1), false});
  fs::create_directory(folder_ / "next");
  const auto writer = LedgerWriter::Open(folder_, kRoomy);
  unsetenv("TARIFF_LEDGER_MEMORY");  // NOLINT(concurrency-mt-unsafe)
  ASSERT_TRUE(writer.ok()) << writer.status();
  (*writer)->OnGrant({2, kNow, Duration(1), false});
  fs::remove(folder_ / "next");
  (*writer)->OnGrant({3, kNow + std::chrono::minutes(1), Duration(1), false});
  ASSERT_TRUE(reader_.ReadNew(read_).ok());
  EXPECT_THAT(read_.ids, testing::ElementsAre(1, 3));
}

TEST_F(LedgerFileTest, SavesAKilledHostsRecordsThoughItsMemoryTakesNoMore) {
  (*LedgerWriter::Open(folder_, kRoomy))->OnGrant({1, kNow, Duration(1), false});
  const auto killed = [&] {
    const auto writer = *LedgerWriter::Open(folder_, kRoomy);
    AwaitSaved(2);
    writer->OnGrant({2, kNow, Duration(1), false});
    std::raise(SIGKILL);
  };
  EXPECT_EXIT(killed(), testing::KilledBySignal(SIGKILL), "");
  if (!fs::exists(ledger_format::RecentPath(folder_))) GTEST_SKIP() << "the folder is not on a disk";
  fs::create_directory(ledger_format::RecentPath(folder_) / "next");
  (*LedgerWriter::Open(folder_, kRoomy))->OnGrant({3, kNow, Duration(1), false});
  ASSERT_TRUE(reader_.ReadNew(read_).ok());
  EXPECT_THAT(read_.ids, testing::ElementsAre(1, 2, 3));
}

TEST_F(LedgerFileTest, RefusesASecondWriter) {
  const auto first = LedgerWriter::Open(folder_, kRoomy);
  EXPECT_THAT(LedgerWriter::Open(folder_, kRoomy).status().ToString(), HasSubstr("another host"));
}

TEST_F(LedgerFileTest, ReportsDamage) {
  WriteOneOfEach(**LedgerWriter::Open(folder_, kRoomy));
  const fs::path segment = ledger_format::SegmentPath(folder_, 1);
  const auto spoil = [&](int at) {
    std::fstream(segment, std::ios::in | std::ios::out).seekp(at) << "\x7f\x7f\x7f";
    return LedgerReader(folder_).ReadNew(read_).ToString();
  };
  EXPECT_THAT(spoil(20), HasSubstr("damaged at byte 16"));
  fs::resize_file(segment, 100);
  EXPECT_THAT(spoil(20), HasSubstr("wrong size"));
  EXPECT_THAT(spoil(8), HasSubstr("has format"));
  EXPECT_THAT(spoil(0), HasSubstr("not a ledger"));
}

}  // namespace
}  // namespace tariff
