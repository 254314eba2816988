#include "tariff/control/store_link.h"

#include <utility>

namespace tariff {
namespace {

using std::chrono_literals::operator""ms;

constexpr Duration kProbePeriod = 500ms;
constexpr Duration kUnreachableAfter = 1500ms;
// Reads overlap, so that one that hangs holds up no other.
constexpr Duration kReadSpacing = 100ms;
constexpr int kMaxReads = 4;
constexpr size_t kMaxWaiting = 1 << 16;

}  // namespace

void StoreLink::Start(Time now) {
  store_.Watch(on_version_);
  StartRead(now);
}

void StoreLink::Read(Time now, Reader done) {
  if (waiting_.size() >= kMaxWaiting) return done(now, absl::UnavailableError("too many reads are waiting"));
  waiting_.push_back(std::move(done));
  Tick(now);
}

void StoreLink::Tick(Time now) {
  const Duration since = now - read_at_;
  const bool wanted = !waiting_.empty() && (reading_ == 0 || since >= kReadSpacing);
  if (reading_ < kMaxReads && (wanted || since >= kProbePeriod)) StartRead(now);
}

void StoreLink::StartRead(Time now) {
  ++reading_;
  read_at_ = now;
  // Nodes vouch for their versions on the strength of a read that they asked for, and of a coordinator's
  // first.
  const auto ask = waiting_.empty() && EverReached() ? &Store::Probe : &Store::Read;
  (store_.*ask)([this, known = known_ ? known_->version() : Version{}, readers = std::exchange(waiting_, {})](
                    Time at, const absl::StatusOr<SnapshotPtr>& read) {
    --reading_;
    if (read.ok()) {
      reached_at_ = at;
      const Version stored = *read ? (*read)->version() : Version{};
      behind_ = stored < known || !*read ? std::optional(stored) : std::nullopt;
      if (*read) on_version_(at, *read);
    }
    for (const Reader& reader : readers) reader(at, read);
    Tick(at);
  });
}

void StoreLink::Swap(Time now, Version expected, wire::State next, Store::Callback<absl::Status> done) {
  const absl::StatusOr<SnapshotPtr> made = Snapshot::Make(std::move(next));
  if (!made.ok()) return done(now, made.status());
  behind_.reset();
  store_.Swap(expected, *made, [this, next = *made, done = std::move(done)](Time at, absl::Status status) {
    if (status.ok()) {
      reached_at_ = at;
      on_version_(at, next);
    }
    done(at, std::move(status));
  });
}

bool StoreLink::Reachable(Time now) const { return now - reached_at_ < kUnreachableAfter; }

}  // namespace tariff
