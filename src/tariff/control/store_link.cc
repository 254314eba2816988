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

// Each probe makes every member work. So more coordinators than this probe less often, down to a limit.
constexpr int kEagerProbers = 8;
constexpr Duration kLongestProbePeriod = 2000ms;
constexpr Duration kLongestProbe = 1000ms;
// Reads overlap, so that one that hangs holds up no other. Each that does spaces the next this much further,
// or all would hang together and none see the store return.
constexpr Duration kReadSpacing = 100ms;
// Any other is offered again after a restore.
constexpr size_t kMostRivals = 8;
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
  return next.version() >= held.version() && Replaces(next.state(), TipOf(held.state()));
}

}  // namespace

bool StoreLink::IsFork(const Snapshot& next) const {
  return known_ && next.version() > known_->version() && next.state().fleet() == known_->state().fleet() &&
         !AccountsFor(next, *known_);
}

bool StoreLink::Conflicts(const Snapshot& stored) const {
  if (IsBareRestore(stored.state())) return true;
  if (!known_ || stored.state().fleet() != known_->state().fleet()) return false;
  return stored.version() > known_->version() ? !Covers(stored, *known_) : !AccountsFor(*known_, stored);
}

void StoreLink::Weigh(Time now, const SnapshotPtr& offered) {
  if (!known_ || offered->state().fleet() != known_->state().fleet() || Covers(*known_, *offered)) return;
  const auto makes_needless = [](const SnapshotPtr& one, const SnapshotPtr& other) {
    return one->version() >= other->version() && AccountsFor(*one, *other);
  };
  if (std::ranges::any_of(rivals_, [&](const SnapshotPtr& rival) { return makes_needless(rival, offered); }))
    return;
  std::erase_if(rivals_, [&](const SnapshotPtr& rival) { return makes_needless(offered, rival); });
  if (rivals_.size() == kMostRivals) return;
  rivals_.push_back(offered);
  Read(now, [](Time, const absl::StatusOr<SnapshotPtr>&) {});
}

SnapshotPtr StoreLink::BareRestore() const {
  const bool is = behind_ && last_read_ && IsBareRestore(last_read_->state()) &&
                  (!known_ || !HasRestore(known_->state(), IdOfRestore(last_read_->state())));
  // A recovery gives nothing up, so one that the fleet has passed is only a store that is behind.
  const bool passed = is && known_ && last_read_->state().lineage().recovery() &&
                      (known_->version() >= last_read_->version() || !AccountsFor(*last_read_, *known_));
  return is && !passed ? last_read_ : nullptr;
}

void StoreLink::Know(SnapshotPtr newest) {
  write_error_.clear();
  known_ = std::move(newest);
  std::erase_if(rivals_, [&](const SnapshotPtr& rival) { return Covers(*known_, *rival); });
}

uint64_t StoreLink::Draw(Time now) {
  return Random::Mix(new_fleet_ + Random::Mix(++writes_ + Random::Mix(static_cast<uint64_t>(Stamp(now)))));
}

void StoreLink::BeforeFirst(Time now, const SnapshotPtr& stored) {
  if (known_) return;
  hooks_.before_first(now, stored);
  recalled_ = IdOf(known_).number;
}

void StoreLink::HandOver(Time now, const SnapshotPtr& stored) {
  if (stored->version() >= seen_.number) seen_ = IdOf(stored);
  hooks_.on_version(now, stored);
  if (!first_read_ || stored->version() <= Version{first_read_->version()} || IdOf(stored) != IdOf(known_))
    return;
  const bool is_taken_up = bare_ != Version{} && Version{stored->plan().restored_version()} >= bare_;
  if (is_taken_up || TipOf(stored->state()).restore() != first_read_->restore()) hooks_.on_loss_accepted(now);
}

void StoreLink::Start(Time now) {
  store_.Watch([this](Time at, const SnapshotPtr& stored) {
    BeforeFirst(at, stored);
    if (stored->state().fleet() != 0 && !Conflicts(*stored)) HandOver(at, stored);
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
  (store_.*ask)([this, known = known_ ? known_->version() : Version{}, rivals = rivals_,
                 readers = std::exchange(waiting_, {})](Time at, absl::StatusOr<SnapshotPtr> read) {
    --reading_;
    denial_ = absl::IsPermissionDenied(read.status()) ? std::string(read.status().message()) : "";
    if (read.ok()) {
      answered_at_ = at;
      found_ = IdOf(*read);
      if (*read && IsFalseStart(**read)) read = SnapshotPtr();
      if (absl::Status usable = Vet(at, *read); !usable.ok()) read = usable;
    }
    if (read.ok()) OnRead(at, *read, known, rivals);
    for (const Reader& reader : readers) reader(at, read);
    Tick(at);
  });
}

// `known` and `rivals` are as they were when the read began.
void StoreLink::OnRead(Time now, const SnapshotPtr& stored, Version known,
                       const std::vector<SnapshotPtr>& rivals) {
  reached_at_ = now;
  last_read_ = stored;
  replaced_ = false;
  if (store_.generation().id != generation_.id) generation_at_ = now;
  generation_ = store_.generation();
  if (!first_read_) first_read_ = stored ? TipOf(stored->state()) : wire::LineageTip();
  if (stored && IsBareRestore(stored->state())) bare_ = stored->version();
  hooks_.on_read(now);
  BeforeFirst(now, stored);
  const bool conflicts = stored && Conflicts(*stored);
  const bool lacks_known = !stored || conflicts || found_.number < std::max(known, recalled_) ||
                           IsTwin(known_, found_.number, found_.mark);
  lacks_only_rival_ =
      !lacks_known && !rivals_.empty() &&
      std::ranges::any_of(rivals, [&](const SnapshotPtr& rival) { return !Covers(*stored, *rival); });
  matched_ = !lacks_known && !lacks_only_rival_;
  ever_matched_ = ever_matched_ || !lacks_known;
  behind_ = matched_ ? std::nullopt : std::optional(found_.number);
  behind_since_ = behind_ ? std::min(behind_since_, now) : kNever;
  if (stored && !conflicts) HandOver(now, stored);
  if (matched_ && stored->version() == disowned_) Renew(*stored, stored->state().fleet());
}

void StoreLink::CheckComplete(Time now) {
  checking_ = true;
  Read(now, [this, since = generation_at_](Time, const absl::StatusOr<SnapshotPtr>& read) {
    checking_ = false;
    if (!read.ok() || behind_ || generation_at_ != since || complete()) return;
    MarkComplete();
  });
}

// An emptied store may get a first policy from a write that lost the race at the fleet's start and was sent
// again. Nothing can be built on it.
bool StoreLink::IsFalseStart(const Snapshot& stored) const {
  return EverReached() && known_ && stored.version() == Version{1} &&
         stored.state().fleet() != known_->state().fleet();
}

absl::Status StoreLink::Vet(Time now, const SnapshotPtr& stored) {
  absl::Status shared = hooks_.check_shared(now, store_.identity());
  const uint64_t fleet = stored ? stored->state().fleet() : 0;
  const uint64_t own = known_ ? known_->state().fleet() : 0;
  if (shared.ok() && (!stored || (fleet != 0 && (own == 0 || fleet == own)))) {
    stored_fleet_ = fleet;
    return absl::OkStatus();
  }
  stored_fleet_.reset();
  behind_.reset();
  behind_since_ = kNever;
  if (!shared.ok() && (fleet == 0 || own == 0 || fleet == own)) return shared;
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
  store_.Swap({stored.version(), stored.state().mark()}, *Snapshot::Make(std::move(next)),
              [this](Time at, const absl::Status& status) {
                renewing_ = false;
                if (status.ok()) StartRead(at);
              });
}

void StoreLink::Swap(Time now, Version expected, wire::State next, Store::Callback<absl::Status> done) {
  if (behind_ || !known_ || known_->version() != expected)
    return done(now, absl::AbortedError("the store is not known to have this version"));
  next.set_mark(Draw(now));
  run_.Extend(known_->state(), next.mark(), hooks_.unix_ms(now), next);
  Write(now, IdOf(known_), std::move(next), std::move(done));
}

void StoreLink::Replace(Time now, wire::State next, Store::Callback<absl::Status> done) {
  next.set_mark(Draw(now));
  replaced_ = true;
  Write(now, behind_ ? found_ : IdOf(known_), std::move(next), std::move(done));
}

void StoreLink::Write(Time now, VersionId expected, wire::State next, Store::Callback<absl::Status> done) {
  if ((stored_fleet_ != next.fleet() && stored_fleet_ != 0) ||
      !hooks_.check_shared(now, store_.identity()).ok())
    return done(now, absl::AbortedError("the store is not known to be this fleet's"));
  if (const SnapshotPtr released = hooks_.released()) next.set_released_digest(released->packing().digest());
  const std::vector<std::string> members = store_.members();
  next.mutable_store_members()->Assign(members.begin(), members.end());
  const absl::StatusOr<SnapshotPtr> made = Snapshot::Make(std::move(next), known_);
  if (!made.ok()) return done(now, made.status());
  store_.Swap(expected, *made, [this, next = *made, done = std::move(done)](Time at, absl::Status status) {
    if (status.ok()) {
      reached_at_ = at;
      matched_ = ever_matched_ = true;
      behind_.reset();
      behind_since_ = kNever;
      stored_fleet_ = next->state().fleet();
      HandOver(at, next);
    }
    if (absl::IsUnavailable(status) && Reachable(at) && (!known_ || known_->version() < next->version()))
      write_error_ = std::string(status.message());
    if (absl::IsAborted(status)) run_.Withdraw(Number(next->version()));
    done(at, std::move(status));
  });
}

uint64_t StoreLink::Identity(Time now) const {
  return now - answered_at_ < probe_period_ + kLongestProbe ? store_.identity() : 0;
}

bool StoreLink::Reachable(Time now) const { return now - reached_at_ < probe_period_ + kLongestProbe; }

}  // namespace tariff
