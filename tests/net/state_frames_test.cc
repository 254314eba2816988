#include "tariff/net/state_frames.h"

#include <google/protobuf/io/coded_stream.h>
#include <gtest/gtest.h>

#include "absl/strings/str_cat.h"
#include "tariff/economy/random.h"
#include "tariff/policy/file/policy_file.h"
#include "tariff/policy/slice_tree.h"
#include "tariff/policy/succession.h"
#include "tariff/wire/packed.pb.h"

namespace tariff {
namespace {

constexpr size_t kHeaderBytes = 5;

SnapshotPtr ManyCells(uint64_t version, int cells = 300) {
  wire::Policy policy = LoadPolicyFile(TARIFF_SOURCE_DIR "/tests/net/policy.toml").value();
  for (int index = 1; index <= cells; ++index) {
    wire::Policy::Cell& cell = *policy.add_cells() = policy.cells(0);
    cell.set_name(absl::StrCat("more-", index));
    for (std::string& matcher : *cell.mutable_matchers()) matcher = absl::StrCat("m", index, "-", matcher);
    for (auto& pool : *cell.mutable_pools()) pool.set_first(1000 * index);
  }
  wire::State state = FirstState(policy);
  state.set_version(version);
  return Snapshot::Make(state).value();
}

// One end of a link.
struct End {
  std::string Write(const SnapshotPtr& snapshot) {
    std::string frame;
    frames.Append(frame, snapshot, peer_tables);
    return frame.substr(kHeaderBytes);
  }
  absl::StatusOr<SnapshotPtr> Read(std::string_view body, uint8_t type = kStateFrame) {
    absl::StatusOr<SnapshotPtr> snapshot = frames.Read(type, body, peer_tables);
    if (snapshot.ok()) frames.Remember(*snapshot);
    return snapshot;
  }

  StateFrames frames;
  uint64_t peer_tables = 0;
};

TEST(StateFrames, AWholeStateShrinksAndArrivesIntact) {
  const SnapshotPtr sent = ManyCells(1);
  const std::string body = End().Write(sent);
  EXPECT_LT(4 * body.size(), sent->bytes().size());
  EXPECT_EQ(End().Read(body).value()->bytes(), sent->bytes());
}

TEST(StateFrames, CellsCrossALinkOnlyWhenTheyChange) {
  End one;
  End other;
  const std::string first = one.Write(ManyCells(1));
  ASSERT_TRUE(other.Read(first).ok());
  const std::string second = other.Write(ManyCells(2));
  EXPECT_LT(5 * second.size(), first.size());
  EXPECT_EQ(one.Read(second).value()->bytes(), ManyCells(2)->bytes());
  EXPECT_TRUE(absl::IsFailedPrecondition(End().Read(second).status()));

  // These two cross.
  const std::string older = other.Write(ManyCells(3));
  for (uint64_t version = 4; version < 20; ++version)
    EXPECT_EQ(other.Read(one.Write(ManyCells(version, 299))).value()->bytes(),
              ManyCells(version, 299)->bytes());
  EXPECT_EQ(one.Read(older).value()->bytes(), ManyCells(3)->bytes());
}

TEST(StateFrames, CopiesOfTheLastTwoVersionsAreNotParsedAgain) {
  End end;
  const std::string older = End().Write(ManyCells(2));
  const std::weak_ptr<const Snapshot> first = end.Read(older).value();
  ASSERT_TRUE(end.Read(End().Write(ManyCells(3))).ok());
  EXPECT_EQ(end.Read(older).value(), first.lock());
}

SnapshotPtr WithReason(size_t bytes) {
  wire::State state = ManyCells(4)->state();
  state.mutable_change()->set_reason(std::string(bytes, 'x'));
  return Snapshot::Make(state).value();
}

// The size that a reader is told to inflate all but the cells to.
size_t Unpacked(const Snapshot& snapshot) {
  wire::PackedState packed;
  EXPECT_TRUE(packed.ParseFromString(snapshot.packing().abridged()));
  uint32_t size = 0;
  google::protobuf::io::CodedInputStream::ReadLittleEndian32FromArray(
      reinterpret_cast<const uint8_t*>(packed.remainder().data()), &size);
  return size;
}

TEST(StateFrames, OneThatIsCutShortOrTooLargeIsRefused) {
  const std::string body = End().Write(ManyCells(4));
  for (size_t size = 0; size < body.size(); size += size + 100 < body.size() ? 97 : 1) {
    EXPECT_FALSE(End().Read(body.substr(0, size)).ok()) << size;
  }
  const size_t fits =
      kMaxUnpackedBytes / 2 + kMaxUnpackedBytes - Unpacked(*WithReason(kMaxUnpackedBytes / 2));
  const SnapshotPtr largest = WithReason(fits);
  ASSERT_EQ(Unpacked(*largest), kMaxUnpackedBytes);
  EXPECT_TRUE(End().Read(End().Write(largest)).ok());
  EXPECT_FALSE(End().Read(End().Write(WithReason(fits + 1))).ok());
}

TEST(StateFrames, AWholeStateInASliceFrameIsRefusedAndSpoilsNoLaterCopy) {
  const SnapshotPtr sent = ManyCells(5);
  End end;
  EXPECT_TRUE(absl::IsDataLoss(end.Read(sent->bytes(), kSliceFrame).status()));
  EXPECT_EQ(End().Write(end.Read(End().Write(sent)).value()), End().Write(sent));
}

// The first product has this deadline.
SnapshotPtr ManyProducts(uint64_t version, double deadline_ms = 20) {
  wire::State state = ManyCells(version, 0)->state();
  wire::Policy& policy = *state.mutable_policy();
  for (uint64_t index = 100; index < 250; ++index) {
    wire::Policy::Product& product = *policy.add_products() = TopLevelProduct(policy);
    product.set_name(absl::StrCat("p", index, "-", Random::Mix(index)));
  }
  policy.mutable_products(0)->set_deadline_ms(deadline_ms);
  return Snapshot::Make(state).value();
}

TEST(StateFrames, ProductsCrossALinkOnlyWhenTheyChange) {
  for (const uint8_t type : {kStateFrame, kSliceFrame}) {
    End one;
    End other;
    std::vector<size_t> sizes;
    std::vector<SnapshotPtr> read;
    for (const SnapshotPtr& whole :
         {ManyProducts(1), ManyProducts(2), ManyProducts(3, 30), ManyProducts(4)}) {
      const SnapshotPtr sent = type == kSliceFrame ? whole->SliceFor(0) : whole;
      const std::string body = one.Write(sent);
      sizes.push_back(body.size());
      read.push_back(other.Read(body, type).value());
      EXPECT_EQ(read.back()->bytes(), sent->bytes());
      EXPECT_EQ(read.back()->pipelines().all().size(), 151U);
      EXPECT_EQ(read.back()->pipelines().shortest_deadline(), whole->pipelines().shortest_deadline());
      EXPECT_EQ(End().Read(body, type).ok(), whole->version() != Version{2});
    }
    EXPECT_LT(3 * sizes[1], sizes[0]);
    EXPECT_NE(read[2]->pipelines().all()[1], read[0]->pipelines().all()[1]);
    EXPECT_EQ(read[3]->pipelines().all()[2], read[0]->pipelines().all()[2]);
  }
}

TEST(StateFrames, WhatIsSignedCoversTheProducts) {
  const SnapshotPtr real = ManyProducts(1);
  const SnapshotPtr other = ManyProducts(1, 30);
  EXPECT_NE(real->packing().digest(), other->packing().digest());
  EXPECT_NE(SliceTree(*real).root(), SliceTree(*other).root());
  EXPECT_TRUE(absl::IsDataLoss(End().Read(real->packing().abridged() + other->packing().tables()).status()));
  EXPECT_TRUE(absl::IsDataLoss(
      End().Read(real->SliceFor(0)->bytes() + other->SliceFor(0)->packing().tables(), kSliceFrame).status()));
}

TEST(StateFrames, AReleaseWithoutProductsWouldRefuseThem) {
  constexpr uint32_t kItsFormat = 1;
  EXPECT_NE(Packing::OutlineIn(ManyProducts(1)->Record()).value().format(), kItsFormat);
  EXPECT_NE(ManyProducts(1)->SliceFor(0)->state().format(), kItsFormat);
}

}  // namespace
}  // namespace tariff
