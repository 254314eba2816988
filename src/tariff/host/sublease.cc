#include "tariff/host/sublease.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <functional>
#include <optional>
#include <string>
#include <utility>

#include "tariff/budget/spender.h"
#include "tariff/policy/lane_weights.h"

namespace tariff {
namespace {

// For a sublease to be granted, and for the next few batches.
constexpr Duration kLeaseSlack = FromMillis(50);
// A move takes one sublease, and a trip to the planner. A host that has had no answer for so long gives up.
constexpr Duration kUnanswered = 2 * kShortLease;
// A matcher has missed a silent host by then, and has told the others their new ceilings.
constexpr Duration kMissed = budget::kSilence + 2 * kBeatPeriod;
// A call with less than this left is over before a report of a cut has reached an operator.
constexpr Duration kLongRest = kWindow / 10;
// Unlike kNever, it leaves room for arithmetic.
constexpr Time kNoLapse = Time(-kLongAgo.time_since_epoch());

int64_t EchoOf(Time now, const Peer& matcher) { return matcher.clock.Echo(now).value_or(Stamp(kLongAgo)); }

class Sublease final : public Allowance {
 public:
  Sublease(Time started, MeshRole& host, Scheduler& scheduler, Ledger* ledger, uint64_t seed,
           std::shared_ptr<budget::SessionMemory> memory)
      : host_(host),
        scheduler_(scheduler),
        ledger_(ledger),
        started_(started),
        spender_(lanes().count(), seed) {
    spender_.Resume(started, std::move(memory));
  }

  bool Adopt(Time now, const Snapshot& snapshot) override;
  membership::Place place() const override { return {spender_.matcher(), !spender_.heir().empty()}; }
  void MoveTo(Time now, const membership::Place& place) override;
  membership::Shelter ShelterAt(Time now, const Peer& matcher) const override {
    return spender_.ShelterAt(now, matcher.hello.name(), matcher.beat.takes_hosts(),
                              matcher.beat.takes_lodgers());
  }
  Time leaves_heir_at() const override { return spender_.leaves_heir_at(); }
  void Finish(Time now) override {
    // Without a planner nobody else could be given its place, so it leaves that to its next process.
    if (std::ranges::any_of(host_.peers(), [&](const Peer* peer) {
          return peer->hello.name() == spender_.matcher() && peer->beat.takes_lodgers();
        }))
      return;
    spender_.Finish();
    if (capped()) Show(now, {});
  }
  bool CanBeFedBy(const Peer& matcher) const override { return matcher.offered >= capped_since_; }
  void OnMessage(Time now, Peer& matcher, const wire::Message& message) override {
    if (message.beat().has_deposit()) {
      spender_.OnDeposit(now, message.beat().deposit());
      if (show_at_ != kNever) show_at_ = std::max(now, spender_.moves_at());
      if (message.beat().urgent()) Show(now, {});
    }
    if (message.has_beat() && matcher.hello.name() == spender_.matcher()) Heed(now, message.beat());
    if (message.has_sublease() && Take(now, matcher, message.sublease())) scheduler_.Advance(now);
  }
  void OnSublease(Time now, const Peer& matcher, const wire::Sublease& lease) override {
    Take(now, matcher, lease);
  }
  void FillBeat(Time now, const Peer& matcher, wire::Beat& beat) override;
  void AskForLonger(Time now) override {
    if (lanes().Lapsed(now)) give_up_at_ = std::min(give_up_at_, now + kUnanswered);
    Show(now, std::clamp(lanes().TakeWish() - now + kLeaseSlack, kShortLease, budget::kLongestSublease));
  }
  Time NextWake() const override { return std::min({show_at_, give_up_at_, record_at_}); }
  void OnWake(Time now) override {
    if (now >= record_at_) Record(now);
    if (now >= show_at_) Show(now, {});
    if (now >= give_up_at_) GiveUp(now);
  }

 private:
  MeteredLanes& lanes() const { return scheduler_.lanes(); }
  bool capped() const { return capped_since_ != Version{}; }
  bool Warm(Time now) const { return now >= lanes().usable_from(); }
  double HighestAllowance() const { return stated_part_ * std::min(host_budget_, ceiling_); }
  void Heed(Time now, const wire::Beat& beat);
  void KeepForBaselines(Time now);
  void StateVersion(Time now, wire::Beat& beat);
  // Sets the meters by all that it now knows.
  void Reset(Time now);
  void Show(Time now, Duration wish);
  void Send(Time now, const std::string& matcher, const wire::Session& session);
  // Says that it can run nothing, until its next sublease.
  void GiveUp(Time now);
  // Returns whether the meters have taken it.
  bool Take(Time now, const Peer& matcher, const wire::Sublease& lease);
  // The share of each lane that so many lanes of the last sublease come to under the host's own version.
  double Share(double leased) const;
  // For the ledger. A host that moves keeps its allowance only so as to queue work for its next sublease.
  double Accruing(double allowance) const { return capped() && spender_.between_matchers() ? 0 : allowance; }
  void Set(Time now, double allowance);
  void Record(Time now);

  MeshRole& host_;
  Scheduler& scheduler_;
  Ledger* ledger_;
  Time started_;
  budget::Spender spender_;

  // The matcher that has yet to hear that the host has left, and when the new session can begin.
  std::string left_;
  Time show_at_ = kNever;
  Time moved_at_ = kLongAgo;
  LinkId shown_on_{};
  Time shown_at_ = kLongAgo;
  // The last one, and a version that its giver had reached.
  wire::Sublease lease_;
  LinkId giver_{};
  Version giver_version_{};
  Time give_up_at_ = kNever;

  // The rest follows from the host's version, and is zero until that is current.
  Version version_{};
  // The later start of the two caps.
  Version capped_since_{};
  // In lanes of its class.
  std::optional<float> region_cap_;
  std::optional<float> fleet_cap_;
  double host_budget_ = 0;
  // Its matcher's `Beat.ceiling`, or 1.
  double ceiling_ = 1;
  // The parts of that, and of its sublease, that only baselines may use.
  double ceiling_for_baselines_ = 0;
  double leased_for_baselines_ = 0;
  // The part of its lanes that the policy states.
  double stated_part_ = 0;

  // Of the last beat, and until when calls that began before a cut may keep beats to those.
  uint64_t stated_version_ = 0;
  wire::LineageTip stated_tip_;
  Time outlasts_cut_until_ = kLongAgo;

  // Of the ledger's last entry.
  Version recorded_{};
  Time recorded_at_;
  double recorded_allowance_ = 0;
  // When a fall that a running call holds up is complete.
  Time record_at_ = kNever;
};

bool Sublease::Adopt(Time now, const Snapshot& snapshot) {
  const std::optional<int> region = snapshot.FindRegion(host_.self().region());
  const std::optional<int> hardware = snapshot.FindClass(host_.self().hardware());
  const auto limits = [this] {
    return std::array<double, 3>{stated_part_ * host_budget_, region_cap_.value_or(HUGE_VALF),
                                 fleet_cap_.value_or(HUGE_VALF)};
  };
  const auto before = limits();
  version_ = snapshot.version();
  spender_.OnCaughtUp(version_);
  capped_since_ = {};
  const auto figure = [&](const std::optional<Snapshot::Cap>& cap) -> std::optional<float> {
    if (!cap) return std::nullopt;
    capped_since_ = std::max(capped_since_, cap->since);
    return static_cast<float>(cap->lanes / LaneWeight(snapshot.policy(), host_.self().hardware()));
  };
  region_cap_ = region ? figure(snapshot.RegionCap(*region)) : std::nullopt;
  fleet_cap_ = figure(snapshot.FleetCap());
  // Lanes beyond the policy's bring no budget with them.
  const double stated_lanes = region && hardware ? snapshot.policy().classes(*hardware).lanes() : 0;
  host_budget_ = snapshot.policy().host_budget();
  stated_part_ = std::min(stated_lanes / lanes().count(), 1.0);
  if (!std::ranges::equal(limits(), before, std::greater_equal()) && lanes().Unstoppable(now) > kLongRest)
    outlasts_cut_until_ = now + lanes().Unstoppable(now);
  // Baselines may overdraw any host outside overload, while budget is stranded under any region's cap.
  lanes().KeepDebts(capped() || !snapshot.state().caps().empty());
  if (!capped()) leased_for_baselines_ = 0;
  KeepForBaselines(now);
  if (!Warm(now)) {
    // A predecessor may have run ahead of the host budget as far as a window allows, or of a sublease.
    const Duration lead = std::max(FromSeconds(Seconds(kWindow) * (1 - kWindowLimit * HighestAllowance())),
                                   capped() ? kShortLease : Duration{});
    lanes().Open(std::max(started_ + std::min(kLongestLead, lead), spender_.accrues_from()));
  }
  if (const Peer* giver = host_.FindPeer(giver_)) giver_version_ = giver->offered;
  lanes().SetLapse(capped() ? std::max(spender_.until(), std::min(now, lanes().lapse())) : kNoLapse);
  Reset(now);
  return region && hardware;
}

void Sublease::KeepForBaselines(Time now) {
  lanes().KeepForBaselines(now, std::max(leased_for_baselines_, ceiling_for_baselines_));
}

void Sublease::Heed(Time now, const wire::Beat& beat) {
  const double for_baselines = budget::Within(beat.sublease().baselines_only(), 1);
  if (std::exchange(ceiling_for_baselines_, for_baselines) != for_baselines) KeepForBaselines(now);
  // Until its former matcher has missed it, other hosts may be spending what it gave up there.
  const double most = now < moved_at_ + kMissed ? ceiling_ : 1;
  const double stated = beat.ceiling() > 0 ? std::min<double>(beat.ceiling(), most) : most;
  if (std::exchange(ceiling_, stated) != stated && version_ != Version{}) Reset(now);
}

void Sublease::Reset(Time now) {
  const double before = lanes().allowance();
  Set(now, capped() ? Share(lease_.lanes()) : HighestAllowance());
  if (lanes().allowance() < before) scheduler_.HandBackLateBaselines(now);
}

void Sublease::MoveTo(Time now, const membership::Place& place) {
  if (show_at_ == kNever) left_ = spender_.matcher();
  spender_.MoveTo(place);
  moved_at_ = now;
  if (std::optional<wire::Session> request = spender_.CheckOut(now)) Send(now, spender_.heir(), *request);
  show_at_ = std::max(now, spender_.moves_at());
  give_up_at_ = std::min(give_up_at_, std::max(now, spender_.until()) + kUnanswered);
}

void Sublease::Send(Time now, const std::string& matcher, const wire::Session& session) {
  for (const Peer* peer : host_.peers()) {
    if (peer->hello.name() != matcher) continue;
    wire::Message message;
    *message.mutable_session() = session;
    message.mutable_session()->set_echo_us(EchoOf(now, *peer));
    host_.SendCopy(*peer, message);
  }
}

// Matchers take a host's version to be in force on it. A cut is not, while earlier calls run on.
void Sublease::StateVersion(Time now, wire::Beat& beat) {
  if (now < outlasts_cut_until_ && lanes().Unstoppable(now) > Duration::zero()) {
    beat.set_version(stated_version_);
    *beat.mutable_tip() = stated_tip_;
    return;
  }
  outlasts_cut_until_ = kLongAgo;
  stated_version_ = beat.version();
  stated_tip_ = beat.tip();
}

void Sublease::FillBeat(Time now, const Peer& matcher, wire::Beat& beat) {
  StateVersion(now, beat);
  beat.set_resumed_version(Number(spender_.resumed_version()));
  // Were the heir to fall silent, a lodger could get no sublease in time for another matcher's work.
  const bool offers = !place().lodges || matcher.hello.name() == spender_.matcher();
  if (capped()) beat.mutable_sublease()->set_lanes(offers ? lanes().allowance() * lanes().count() : 0);
  // Pulses are beats too, and need not carry it.
  const bool due = matcher.link != shown_on_ || now >= shown_at_ + kBeatPeriod;
  if (!due || show_at_ != kNever || matcher.hello.name() != spender_.matcher()) return;
  if (std::optional<wire::Session> session = spender_.Show(now)) {
    session->set_echo_us(EchoOf(now, matcher));
    *beat.mutable_session() = *std::move(session);
  }
  shown_on_ = matcher.link;
  shown_at_ = now;
}

void Sublease::Show(Time now, Duration wish) {
  if (show_at_ != kNever) show_at_ = now < spender_.moves_at() ? spender_.moves_at() : kNever;
  std::optional<wire::Session> session = spender_.Show(now);
  if (!session) return;
  session->set_wish_us(wish.count());
  Send(now, spender_.matcher(), *session);
  session->clear_id();
  if (left_ != spender_.matcher()) Send(now, left_, *session);
  left_.clear();
}

void Sublease::GiveUp(Time now) {
  give_up_at_ = kNever;
  lease_.Clear();
  if (!capped() || lanes().allowance() == 0) return;
  Set(now, 0);
  host_.SendBeats(now);
  scheduler_.HandBackLateBaselines(now);
}

bool Sublease::Take(Time now, const Peer& matcher, const wire::Sublease& lease) {
  const std::optional<budget::Spender::Step> step = spender_.OnSublease(now, lease);
  if (!step) return false;
  lease_ = lease;
  give_up_at_ = kNever;
  giver_ = matcher.link;
  giver_version_ = matcher.offered;
  if (!capped()) return false;
  leased_for_baselines_ = budget::Within(lease.baselines_only(), 1);
  KeepForBaselines(now);
  const double before = lanes().allowance();
  for (const double allowance : {std::min(before, Share(step->gap)), Share(step->lanes)}) {
    if (allowance != lanes().allowance()) Set(now, allowance);
  }
  lanes().Lease(spender_.until());
  if ((before > 0) != (lanes().allowance() > 0)) host_.SendBeats(now);
  if (lanes().allowance() < before) scheduler_.HandBackLateBaselines(now);
  return true;
}

// A cut binds the host as it arrives, though its matcher may lack it.
double Sublease::Share(double leased) const {
  if (giver_version_ < capped_since_) return 0;
  double kept = 1;
  for (const auto& [own, givers] :
       {std::pair(region_cap_, lease_.region_cap()), std::pair(fleet_cap_, lease_.fleet_cap())}) {
    if (own && *own < givers) kept = std::min<double>(kept, *own / givers);
  }
  return std::min(HighestAllowance(), kept * leased / lanes().count());
}

void Sublease::Set(Time now, double allowance) {
  const Version before = std::exchange(recorded_, version_);
  // The meter dates a fall from the end of the last sublease.
  if (ledger_ != nullptr && Warm(now) && lanes().Lapsed(now) && Accruing(allowance) < lanes().allowance())
    ledger_->OnVersion(std::max(lanes().lapse(), recorded_at_), before, Accruing(allowance));
  if (before != version_ || allowance != lanes().allowance()) recorded_at_ = now;
  lanes().SetAllowance(now, allowance);
  if (ledger_ != nullptr) Record(now);
}

// The rest of a call that cannot be stopped may be more than a whole window now holds. The allowance then
// falls in two steps: at once to that rest, and the whole way when the call is over.
void Sublease::Record(Time now) {
  const Duration rest = lanes().Unstoppable(now);
  const double allowance = Accruing(lanes().allowance());
  recorded_allowance_ = std::max(allowance, std::min(recorded_allowance_, Seconds(rest) / Seconds(kWindow)));
  record_at_ = recorded_allowance_ > allowance ? now + rest : kNever;
  ledger_->OnVersion(now, recorded_, recorded_allowance_);
}

}  // namespace

std::unique_ptr<Allowance> MakeSublease(Time started, MeshRole& host, Scheduler& scheduler, Ledger* ledger,
                                        uint64_t seed, std::shared_ptr<budget::SessionMemory> memory) {
  return std::make_unique<Sublease>(started, host, scheduler, ledger, seed, std::move(memory));
}

}  // namespace tariff
