#include "tariff/net/state_frames.h"

#include <algorithm>

#include "tariff/net/frames.h"
#include "tariff/wire/packed.pb.h"

namespace tariff {
namespace {

constexpr size_t kKeptVersions = 2;
constexpr size_t kKeptInAll = 5;

uint64_t TablesOf(const SnapshotPtr& snapshot) { return snapshot->packing().tables_digest(); }
const std::string& DigestOf(const SnapshotPtr& snapshot) { return snapshot->packing().digest(); }

// One with those tables, or else the latest, which likely has all but one of the products.
SnapshotPtr BaseIn(const std::deque<SnapshotPtr>& known, uint64_t tables) {
  const auto base = std::ranges::find(known, tables, TablesOf);
  if (base != known.end()) return *base;
  return known.empty() ? nullptr : known.front();
}

// To be appended to the bytes of such a message.
template <class Message>
std::string SignatureField(const Snapshot& snapshot) {
  Message field;
  if (!snapshot.signature().value().empty()) *field.mutable_signature() = snapshot.signature();
  return field.SerializeAsString();
}

}  // namespace

void StateFrames::Remember(const SnapshotPtr& snapshot) {
  if (snapshot->state().slice()) {
    if (!snapshot->packing().products()) return;
    std::erase_if(slices_, [&](const SnapshotPtr& slice) { return TablesOf(slice) == TablesOf(snapshot); });
    slices_.push_front(snapshot);
    return slices_.resize(std::min(slices_.size(), kKeptInAll));
  }
  if (std::ranges::count(recent_, DigestOf(snapshot), DigestOf) > 0) return;
  recent_.push_front(snapshot);
  if (recent_.size() <= kKeptVersions) return;
  const auto older = recent_.begin() + kKeptVersions;
  if (std::ranges::count(recent_, TablesOf(*older), TablesOf) > 1) recent_.erase(older);
  recent_.resize(std::min(recent_.size(), kKeptInAll));
}

void StateFrames::Append(std::string& out, const SnapshotPtr& snapshot, uint64_t& peer_tables) {
  Remember(snapshot);
  const Packing& packing = snapshot->packing();
  const bool has_tables = std::exchange(peer_tables, packing.tables_digest()) == packing.tables_digest();
  const bool slice = snapshot->state().slice();
  const std::string body = slice ? snapshot->bytes() + SignatureField<wire::State>(*snapshot)
                                 : packing.abridged() + SignatureField<wire::PackedState>(*snapshot);
  AppendFrame(out, slice ? kSliceFrame : kStateFrame, has_tables ? body : body + packing.tables());
}

absl::StatusOr<SnapshotPtr> StateFrames::Read(uint8_t type, std::string_view body, uint64_t& peer_tables) {
  if (type == kSliceFrame) {
    wire::State slice;
    if (!slice.ParseFromArray(body.data(), static_cast<int>(body.size())))
      return absl::DataLossError("the bytes are not a state");
    if (!slice.slice()) return absl::DataLossError("its frame has the wrong type");
    peer_tables = Packing::TablesDigestIn(slice);
    return Snapshot::Make(std::move(slice), BaseIn(slices_, peer_tables));
  }
  const absl::StatusOr<uint64_t> tables = Packing::TablesDigestIn(body);
  if (!tables.ok()) return tables.status();
  peer_tables = *tables;
  for (const SnapshotPtr& known : recent_) {
    if (!body.starts_with(known->packing().abridged())) continue;
    // This copy may be another signer's.
    wire::PackedState rest;
    rest.ParseFromString(std::string(body.substr(known->packing().abridged().size())));
    return rest.signature().signer() == known->signature().signer() &&
                   rest.signature().value() == known->signature().value()
               ? known
               : known->With(rest.signature());
  }
  return Snapshot::Unpack(body, BaseIn(recent_, *tables));
}

}  // namespace tariff
