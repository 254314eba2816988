#include "tariff/control/store_link.h"

#include <algorithm>
#include <utility>

#include "absl/strings/str_cat.h"
#include "tariff/economy/random.h"
#include "tariff/mesh/mesh_role.h"
#include "tariff/policy/named.h"
#include "tariff/policy/succession.h"

namespace tariff {
namespace {

using std::chrono_literals::operator""ms;

// Each probe makes every member work. So more coordinators than this probe less often, down to a limit that
// is well within kMatchLasts.
constexpr int kEagerProbers = 8;
constexpr Duration kLongestProbePeriod = 2000ms;
constexpr Duration kLongestProbe = 1000ms;
// Reads overlap, so that one that hangs holds up no other. Each that does spaces the next this much further,
// or all would hang together and none see the store return.
constexpr Duration kReadSpacing = 100ms;
// A store needs longer than this to come back from an older disk and count up to the same number.
constexpr Duration kMatchLasts = 5000ms;
constexpr int kMaxReads = 8;
constexpr size_t kMaxWaiting = 1 << 16;

// Earlier releases make no marks.
bool IsTwin(const SnapshotPtr& known, Version version, uint64_t mark) {
  const uint64_t own = known ? known->state().mark() : 0;
  return own != 0 && mark != 0 && mark != own && version == known->version();
}

// Whether `stored` was restored from a backup that has one of the fleet's matchers, and so is the fleet's
// own.
bool IsBackupOf(const Snapshot& stored, const Snapshot& fleet) {
  const wire::Change& change = stored.state().change();
  const auto is_ours = [&](const wire::Policy::Cell& cell) {
    const wire::Policy::Cell* ours = Named(fleet.policy().cells(), cell.name());
    return ours != nullptr && std::ranges::equal(cell.matchers(), ours->matchers());
  };
  return change.version() > 1 && change.previous_version() == 0 &&
         std::ranges::any_of(stored.policy().cells(), is_ours);
}

bool Covers(const Snapshot& next, const Snapshot& held) {
  return next.version() >= held.version() && AccountsFor(next, held);
}

}  // namespace

bool StoreLink::IsFork(const Snapshot& next) const {
  if (IsBareRestore(next.state())) return true;
  return known_ && next.version() > known_->version() && next.state().fleet() == known_->state().fleet() &&
         !AccountsFor(next, *known_);
}

void StoreLink::Weigh(Time now, const SnapshotPtr& offered) {
  if (!known_ || offered->state().fleet() != known_->state().fleet() || Covers(*known_, *offered)) return;
  // Any other is offered again after the refill.
  if (rival_ && rival_->version() >= offered->version()) return;
  if (!std::exchange(rival_, offered)) Read(now, [](Time, const absl::StatusOr<SnapshotPtr>&) {});
}

SnapshotPtr StoreLink::BareRestore() const {
  const bool is = behind_ && last_read_ && IsBareRestore(last_read_->state()) &&
                  (!known_ || known_->version() < last_read_->version());
  return is ? last_read_ : nullptr;
}

void StoreLink::Know(SnapshotPtr newest) {
  known_ = std::move(newest);
  if (rival_ && Covers(*known_, *rival_)) rival_ = nullptr;
}

uint64_t StoreLink::Draw(Time now) {
  return Random::Mix(new_fleet_ + Random::Mix(++writes_ + Random::Mix(static_cast<uint64_t>(Stamp(now)))));
}

void StoreLink::Start(Time now) {
  store_.Watch([this](Time at, const SnapshotPtr& stored) {
    if (stored->state().fleet() != 0 && !IsFork(*stored)) HandOver(at, stored);
  });
  StartRead(now);
}

void StoreLink::Read(Time now, Reader done) {
  if (waiting_.size() >= kMaxWaiting) return done(now, absl::UnavailableError("too many reads are waiting"));
  waiting_.push_back(std::move(done));
  Tick(now);
}

void StoreLink::SetProbers(size_t count) {
  probe_period_ =
      std::clamp(kProbePeriod * static_cast<int>(count) / kEagerProbers, kProbePeriod, kLongestProbePeriod);
}

void StoreLink::Tick(Time now) {
  const Duration since = now - read_at_;
  const bool wanted = !waiting_.empty() && since >= reading_ * kReadSpacing;
  if (reading_ < kMaxReads && (wanted || since >= probe_period_)) StartRead(now);
}

void StoreLink::StartRead(Time now) {
  ++reading_;
  read_at_ = now;
  // Nodes vouch for their versions on the strength of a read that they asked for, and of a coordinator's
  // first.
  const auto ask = waiting_.empty() && EverReached() ? &Store::Probe : &Store::Read;
  (store_.*ask)([this, now, known = known_ ? known_->version() : Version{}, rival = rival_,
                 readers = std::exchange(waiting_, {})](Time at, absl::StatusOr<SnapshotPtr> read) {
    --reading_;
    const bool false_start = read.ok() && *read && IsFalseStart(**read);
    if (false_start) read = SnapshotPtr();
    if (absl::Status usable = read.ok() ? Vet(*read) : absl::OkStatus(); !usable.ok()) read = usable;
    if (read.ok()) {
      reached_at_ = at;
      last_read_ = *read;
      const Version stored = *read ? (*read)->version() : Version{false_start ? 1U : 0U};
      if (false_start) stored_fleet_ = known_->state().fleet();
      const bool twin = *read && IsTwin(known_, stored, (*read)->state().mark());
      const bool fork = *read && IsFork(**read);
      const bool lacks_known = stored < known || !*read || twin || fork;
      lacks_only_rival_ = !lacks_known && rival && rival_ && !Covers(**read, *rival);
      behind_ = lacks_known || lacks_only_rival_ ? std::optional(stored) : std::nullopt;
      matched_at_ = behind_ ? kLongAgo : std::max(matched_at_, now);
      behind_since_ = behind_ ? std::min(behind_since_, at) : kNever;
      if (*read && !fork) HandOver(at, *read);
      if (!behind_ && stored == disowned_) Renew(**read, (*read)->state().fleet());
    }
    for (const Reader& reader : readers) reader(at, read);
    Tick(at);
  });
}

// An emptied store may get a first policy from a write that lost the race at the fleet's start and was sent
// again. Nothing can be built on it.
bool StoreLink::IsFalseStart(const Snapshot& stored) const {
  return EverReached() && known_ && stored.version() == Version{1} &&
         stored.state().fleet() != known_->state().fleet();
}

absl::Status StoreLink::Vet(const SnapshotPtr& stored) {
  const uint64_t fleet = stored ? stored->state().fleet() : 0;
  const uint64_t own = known_ ? known_->state().fleet() : 0;
  if (!stored || (fleet != 0 && (own == 0 || fleet == own))) {
    stored_fleet_ = fleet;
    return absl::OkStatus();
  }
  stored_fleet_.reset();
  behind_.reset();
  behind_since_ = kNever;
  // An identity that came only from a colleague may be another fleet's.
  if (fleet == 0 && (own == 0 || EverReached() || IsBackupOf(*stored, *known_))) {
    // No node learns a version without an identity, so none can carry one from fleet to fleet.
    Renew(*stored, own == 0 ? new_fleet_ : own);
    return absl::UnavailableError("it is being given an identity");
  }
  return absl::FailedPreconditionError(
      absl::StrCat("it belongs to ", fleet == 0 ? "another fleet" : FleetName(fleet),
                   ", and the coordinator to ", FleetName(own), "; check --store and --peers"));
}

bool StoreLink::Disowns(Version version, uint64_t mark) {
  if (!IsTwin(known_, version, mark)) return false;
  disowned_ = version;
  return true;
}

void StoreLink::Renew(const Snapshot& stored, uint64_t fleet) {
  if (std::exchange(renewing_, true)) return;
  wire::State next = stored.state();
  next.set_version(next.version() + 1);
  next.set_fleet(fleet);
  if (IsBareRestore(stored.state())) next = RestoredState(next, Version{next.version()});
  store_.Swap(stored.version(), *Snapshot::Make(std::move(next)),
              [this](Time at, const absl::Status& status) {
                renewing_ = false;
                if (status.ok()) StartRead(at);
              });
}

void StoreLink::Swap(Time now, Version expected, wire::State next, Store::Callback<absl::Status> done) {
  // Two fleets' stores may well be at the same version.
  if (stored_fleet_ != next.fleet() && (stored_fleet_ != 0 || expected != Version{})) {
    return done(now, absl::AbortedError("the store is not known to be this fleet's"));
  }
  // The swap compares only numbers. A refill follows the read that found the store behind.
  const bool refills = behind_ && (next.version() != Number(expected) + 1 || BareRestore());
  if (expected != Version{} && !refills && matched_at_ < now - kMatchLasts)
    return done(now, absl::AbortedError("the store is not known to have this version"));
  next.set_mark(Draw(now));
  if (known_ && next.version() == Number(expected) + 1) run_.Extend(known_->state(), next.mark(), next);
  const absl::StatusOr<SnapshotPtr> made = Snapshot::Make(std::move(next), known_);
  if (!made.ok()) return done(now, made.status());
  behind_.reset();
  store_.Swap(expected, *made,
              [this, now, next = *made, done = std::move(done)](Time at, absl::Status status) {
                if (status.ok()) {
                  reached_at_ = at;
                  matched_at_ = std::max(matched_at_, now);
                  behind_since_ = kNever;
                  stored_fleet_ = next->state().fleet();
                  HandOver(at, next);
                }
                if (absl::IsAborted(status)) run_.Withdraw(Number(next->version()));
                done(at, std::move(status));
              });
}

bool StoreLink::Reachable(Time now) const { return now - reached_at_ < probe_period_ + kLongestProbe; }

}  // namespace tariff
