#include "tariff/net/state_frames.h"

#include <algorithm>

#include "tariff/net/frames.h"
#include "tariff/wire/packed.pb.h"

namespace tariff {
namespace {

constexpr size_t kKeptVersions = 2;
constexpr size_t kKeptInAll = 5;

uint64_t CellsOf(const SnapshotPtr& snapshot) { return snapshot->packing().cells_digest(); }
const std::string& DigestOf(const SnapshotPtr& snapshot) { return snapshot->packing().digest(); }

// To be appended to the bytes of such a message.
template <class Message>
std::string SignatureField(const Snapshot& snapshot) {
  Message field;
  if (!snapshot.signature().value().empty()) *field.mutable_signature() = snapshot.signature();
  return field.SerializeAsString();
}

}  // namespace

void StateFrames::Remember(const SnapshotPtr& snapshot) {
  if (snapshot->state().slice() || std::ranges::count(recent_, DigestOf(snapshot), DigestOf) > 0) return;
  recent_.push_front(snapshot);
  if (recent_.size() <= kKeptVersions) return;
  const auto older = recent_.begin() + kKeptVersions;
  if (std::ranges::count(recent_, CellsOf(*older), CellsOf) > 1) recent_.erase(older);
  recent_.resize(std::min(recent_.size(), kKeptInAll));
}

void StateFrames::Append(std::string& out, const SnapshotPtr& snapshot, uint64_t& peer_cells) {
  if (snapshot->state().slice())
    return AppendFrame(out, kSliceFrame, snapshot->bytes() + SignatureField<wire::State>(*snapshot));
  Remember(snapshot);
  const Packing& packing = snapshot->packing();
  const bool has_cells = std::exchange(peer_cells, packing.cells_digest()) == packing.cells_digest();
  const std::string body = packing.abridged() + SignatureField<wire::PackedState>(*snapshot);
  AppendFrame(out, kStateFrame, has_cells ? body : body + packing.cells());
}

absl::StatusOr<SnapshotPtr> StateFrames::Read(uint8_t type, std::string_view body, uint64_t& peer_cells) {
  if (type == kSliceFrame) {
    absl::StatusOr<SnapshotPtr> slice = Snapshot::Parse(body);
    if (slice.ok() && !(*slice)->state().slice()) return absl::DataLossError("its frame has the wrong type");
    return slice;
  }
  const absl::StatusOr<uint64_t> cells = Packing::CellsDigestIn(body);
  if (!cells.ok()) return cells.status();
  peer_cells = *cells;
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
  const auto base = std::ranges::find(recent_, *cells, CellsOf);
  return Snapshot::Unpack(body, base == recent_.end() ? nullptr : *base);
}

}  // namespace tariff
