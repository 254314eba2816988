#include "tariff/matcher/leased_budget.h"

#include <algorithm>
#include <cmath>
#include <map>
#include <optional>
#include <set>
#include <tuple>
#include <utility>

#include "absl/container/flat_hash_map.h"
#include "tariff/budget/lenders.h"
#include "tariff/matcher/assurances.h"
#include "tariff/matcher/crews.h"
#include "tariff/matcher/pool_needs.h"
#include "tariff/matcher/pool_wishes.h"
#include "tariff/policy/crew_size.h"
#include "tariff/policy/lane_weights.h"

namespace tariff {
namespace {

// Every peer that runs has dialled again by then.
constexpr Duration kRelinking = 2 * kRedialPeriod;
// An opening floor is timed from the last read, and must still outlast ten minutes.
constexpr Duration kReadPeriod = budget::kFloorTerm / 15;
// Each move idles a share for a sublease, so a host that returns rests this long unless it is needed.
constexpr Duration kProbation = std::chrono::seconds(5);
// The most of the budget that is idle because it moves between hosts that could spend it, and that while
// baselines take nearly all.
constexpr double kMostIdle = 0.15;
constexpr double kLeastIdle = 0.05;
constexpr Duration kJustGranted = FromMillis(100);
// Longer than a trip to the planner in any region. A host that has lost its matcher waits no more for one.
constexpr Duration kUngranted = FromMillis(250);
constexpr int kStepsDown = 4;
// A drain, like any change, is in force within a second.
constexpr Duration kLongestLeaving = FromMillis(850);
// The baselines' lanes are a mean over the first of these, or over the second if that is more.
constexpr Duration kNeedRises = FromMillis(500);
constexpr Duration kNeedFalls = std::chrono::seconds(5);
// In lanes. However few the requests, a floor must let one host finish a baseline soon.
constexpr double kLeastNeed = 0.5;

std::optional<double> MeanShare(const PoolView& pool) {
  double lanes = 0;
  double crew = 0;
  for (const HostView& host : pool.hosts) {
    lanes += host.rate;
    crew += host.rate > 0 ? 1 : 0;
  }
  return crew > 0 ? std::optional(lanes / crew) : std::nullopt;
}

class LeasedBudget final : public HostsBudget {
 public:
  LeasedBudget(Time started, MatcherRole& matcher, Roster& roster, PoolNeeds& needs, uint64_t seed)
      : matcher_(matcher),
        roster_(roster),
        needs_(needs),
        lender_(started, {matcher.self().name(), matcher.self().region(), Random::Mix(seed),
                          matcher.self().address()}),
        assurances_(started),
        relinked_at_(started + kRelinking),
        asked_at_(started) {}

  bool trusted() const override { return relinked_at_ == kNever; }
  void OnRead(Time now) override;
  // Gateways and hosts that were stopped with it know no more than it does.
  void OnResume(Time now) override {
    was_trusted_ |= trusted();
    relinked_at_ = now + kRelinking;
  }
  // Most plans change only prices and routes. Waking every host at once for that would stall a machine that
  // they share, and the stall would bring the next plan.
  bool MattersToHosts(Time /*now*/, const Snapshot& slice_before, const Snapshot& /*slice*/) const override {
    return Version{snapshot().state().change().version()} > slice_before.version();
  }
  std::vector<LinkId> OnVersion(Time now) override;
  void OnPeerDown(Time now, Peer& peer) override;
  bool OnMessage(Time now, Peer& peer, wire::Message& message) override;
  void FillBeat(Time now, const Peer& peer, wire::Beat& beat) override;
  void FillWork(Time now, const Peer& host, frame::Work& work) override;
  Time NextUpdate() const override {
    if (!lender_.capped()) return kNever;
    return roster_.revision() != revision_
               ? ran_at_
               : std::min({aim_at_, ungranted_at_ > ran_at_ ? ungranted_at_ : kNever, lender_.NextWake()});
  }
  void Update(Time now) override;
  void OnTick(Time now) override;
  void Survey(Time now) override;
  void Close(Time now) override {
    closed_ = true;
    lender_.own().Close(now);
  }
  bool Closed() const override { return lender_.own().Closed(ran_at_); }

 private:
  // A link that has shown a session.
  struct Lessee {
    uint64_t session = 0;
    bool member = false;
    // When it was last out, or kNever while it is.
    Time out_at = kNever;
    // When it must stop, if it is drained.
    Time leaves_by = kNever;
    // The hosts that moved with it have been admitted by then.
    Time settles_at = kLongAgo;
    // The lanes of the last sublease.
    std::optional<double> told;
    // The last Aim that found it in the roster.
    uint64_t round = 0;
  };
  struct Read {
    Version version{};
    Time began;
  };

  const Snapshot& snapshot() const { return *matcher_.snapshot(); }
  double Need() const { return std::max(need_, lasting_need_) * need_weight_; }
  // The means start from zero, and are still short when the need is first known. A crew outlasts that.
  double UnbiasedNeed(Time now) const {
    const Duration measured = now - need_known_at_ + 2 * kNeedRises;
    return Need() / (1 - std::exp(-Seconds(measured) / Seconds(kNeedRises)));
  }
  // Visits each host of the roster that has a session.
  template <class Visit>
  void ForEachLessee(Visit visit);
  void OnSession(Time now, Peer& host, const wire::Session& session);
  bool TakesLodgers(Time now) const;
  // Has the hosts that lodge here, or might, or have no sublease, learn together where they should be.
  void Invite(Time now);
  void OnStatedLanes(Time now, const Peer& host);
  // Has that matcher's hosts find out whether it still runs, also those that rest.
  void Alert(Time now, const std::string& matcher);
  // By pool: what a lane counts for. Crews are formed in weighted lanes.
  std::vector<double> PoolWeights() const;
  double WeightOf(const Peer& host) const { return budget::WeightOf(weights_, host.hello.hardware()); }
  // The mean weight of the lanes that baselines have lately taken.
  double BaselinesWeight(Time now);
  std::vector<CrewPool> Pools(Time now, double lanes) const;
  // Ends the drains that have little left to move. Returns the lanes that the others have yet to.
  double SeeOff(Time now);
  // Tells the lender what the baselines take.
  void StateNeed(Time now);
  // Hosts that move together show their sessions moments apart. Were the first to get all, the work that has
  // queued on the others would wait for those subleases to end. So while some are awaited, it lends only what
  // the hosts that are here have, or had at their last matcher.
  bool AwaitsHosts() const;
  double LanesInHand(Time now);
  void Aim(Time now);
  bool HasFirstPart(Time now, const Peer& host, const Lessee& lessee) const;
  // Tells the roster how much work the host can take.
  void Rate(Time now, const Peer& host);
  wire::Sublease Lease(Time now, const Peer& host, Lessee& lessee, Duration length);
  void Tell(Time now, const Peer& host, Lessee& lessee, Duration length);

  MatcherRole& matcher_;
  Roster& roster_;
  PoolNeeds& needs_;
  budget::Lenders lender_;
  budget::LaneWeights weights_;
  Assurances assurances_;
  absl::flat_hash_map<LinkId, Lessee> lessees_;
  // From then on its peers can show whether it has missed a version. kNever once it has caught up.
  Time relinked_at_;
  bool was_trusted_ = false;
  bool closed_ = false;
  // When it last asked for a read, and the last that has ended.
  Time asked_at_;
  std::optional<Read> read_;
  // Hosts that would come here: those that wait for the next grant, and those that had waited for a recent
  // one.
  std::set<LinkId> askers_;
  std::map<LinkId, Time> invited_until_;
  Time granted_at_ = kLongAgo;
  // When they stop waiting for it.
  Time ungranted_at_ = kNever;
  // What Invite last found.
  bool took_lodgers_ = false;
  bool took_hosts_ = false;
  bool admitted_ = false;
  // The answer to a lodger that checks out, while its beat is filled in.
  std::optional<wire::Deposit> release_;
  // The start of the latest cap.
  Version capped_since_{};
  // The aims are of this revision of the roster, and stand until then.
  uint64_t revision_ = 0;
  Time aim_at_ = kNever;
  // The last event. A wake that was due any earlier would pass for a stall.
  Time ran_at_;
  uint64_t round_ = 0;
  // The last step's shares are on their way until then.
  Time moving_until_ = kLongAgo;
  // When it last sent work to another matcher's host.
  Time stood_in_at_ = kLongAgo;
  // As if each baseline took a millisecond.
  BusyLanes works_;
  double need_ = 0;
  double lasting_need_ = 0;
  // Those are plain lanes, which lately had this mean weight.
  double need_weight_ = 1;
  Time surveyed_at_ = kLongAgo;
  // When it had fed hosts for long enough to know their load.
  Time need_known_at_ = kNever;
  // When a host last brought its work along. The need lags behind that, so the crew stands meanwhile.
  Time joined_at_ = kLongAgo;
  // When baselines last queued on every host. They cannot spare what a move idles, so it stands then too.
  Time queued_at_ = kLongAgo;
};

template <class Visit>
void LeasedBudget::ForEachLessee(Visit visit) {
  for (int pool = 0; pool < roster_.class_count(); ++pool) {
    for (int offset = 0; offset < roster_.SlotsOf(pool); ++offset) {
      Peer* host = roster_.HostAt({pool, offset});
      const auto lessee = host != nullptr ? lessees_.find(host->link) : lessees_.end();
      if (lessee != lessees_.end()) visit(std::pair(pool, offset), *host, lessee->second);
    }
  }
}

void LeasedBudget::OnRead(Time now) {
  read_ = {matcher_.version(), asked_at_};
  lender_.own().OnRead(now, LongestLease(snapshot().longest_deadline()));
  relinked_at_ = kNever;
  matcher_.Announce(now);
}

// Without a read it goes on with the newest version that a router has, unless a host shows a later change.
// But its predecessor may have taken a first cut that all these have missed. So with no cap, a restarted
// matcher also needs its hosts' word: that a matcher which has caught up is no newer, or its predecessor was.
void LeasedBudget::OnTick(Time now) {
  const auto is_ahead = [&](const Peer* peer) {
    return peer->version > matcher_.version() &&
           (!peer->Is(wire::Hello::HOST) || peer->tip().change() > matcher_.tip().change());
  };
  const auto is_witness = [&](const Peer* peer) {
    return peer->Is(wire::Hello::HOST) && peer->beat.trusted();
  };
  if (now < relinked_at_ || std::ranges::any_of(matcher_.peers(), is_ahead)) return;
  if (was_trusted_ || lender_.capped() || std::ranges::any_of(matcher_.peers(), is_witness) ||
      assurances_.Repeated(matcher_.peers()))
    relinked_at_ = kNever;
}

void LeasedBudget::Survey(Time now) {
  if (now >= asked_at_ + kReadPeriod) matcher_.Read(asked_at_ = now);
  const double baselines = roster_.Baselines(now);
  // No work comes while no host can take any, which says nothing of the demand.
  const double since = Seconds(now - std::exchange(surveyed_at_, now)) * (roster_.usable() > 0 ? 1 : 0);
  need_ = std::lerp(baselines, need_, std::exp(-since / Seconds(kNeedRises)));
  const Duration known = std::clamp(now - std::min(now, need_known_at_), kNeedRises, kNeedFalls);
  lasting_need_ = std::lerp(baselines, lasting_need_, std::exp(-since / Seconds(known)));
  if (baselines > 0) need_known_at_ = std::min(need_known_at_, now + 2 * kNeedRises);
  if (now < need_known_at_) lasting_need_ = need_ = baselines;
  needs_.Survey(now, roster_.pools().products());
  StateNeed(now);
  aim_at_ = now;
  Update(now);
}

void LeasedBudget::StateNeed(Time now) {
  need_weight_ = BaselinesWeight(now);
  // While baselines queue, some are turned away, and those that were sent understate the need.
  double offered = 0;
  for (const CrewNeed& need : needs_.Of(roster_.pools().products(), PoolWeights()))
    offered += std::ranges::min(need.pools, {}, &PoolNeed::lanes).lanes;
  lender_.SetNeed(std::max({Need(), now < queued_at_ + kWindow ? offered : 0, kLeastNeed * need_weight_}));
}

std::vector<double> LeasedBudget::PoolWeights() const {
  std::vector<double> weights;
  for (const PoolView& view : roster_.views()) weights.push_back(budget::WeightOf(weights_, view.hardware));
  return weights;
}

double LeasedBudget::BaselinesWeight(Time now) {
  if (weights_.empty()) return 1;
  double plain = 0;
  double weighted = 0;
  ForEachLessee([&](Roster::Place place, const Peer& host, const Lessee& /*lessee*/) {
    // Without requests, any host may get the first.
    const double lanes = roster_.BaselinesAt(now, place) + budget::kRounding;
    plain += lanes;
    weighted += lanes * WeightOf(host);
  });
  return plain > 0 ? weighted / plain : need_weight_;
}

std::vector<LinkId> LeasedBudget::OnVersion(Time now) {
  const auto terms = [&](const std::optional<Snapshot::Cap>& stated,
                         double stranded) -> std::optional<budget::Cap> {
    if (!stated) return std::nullopt;
    capped_since_ = std::max(capped_since_, stated->since);
    budget::Cap cap{stated->since, stated->lanes, std::nullopt};
    const std::optional<double> floor = stated->FloorOf(matcher_.self().name());
    if (floor && read_ && read_->version < cap.since)
      cap.opening = {*floor, read_->began, stranded / cap.lanes};
    return cap;
  };
  const std::optional<int> region = snapshot().FindRegion(matcher_.self().region());
  double stranded = 0;
  for (const wire::Plan::Region& planned : snapshot().plan().regions()) stranded += planned.stranded();
  const double stranded_here = region ? snapshot().plan().regions(*region).stranded() : 0;
  const budget::LaneWeights former = std::exchange(weights_, LaneWeights(snapshot().policy()));
  lender_.OnVersion(now,
                    {region ? terms(snapshot().RegionCap(*region), stranded_here) : std::nullopt,
                     terms(snapshot().FleetCap(), stranded), weights_},
                    LongestLease(snapshot().deadline()));
  if (former != weights_) StateNeed(now);
  roster_.SetCapped(now, lender_.capped());
  if (!lender_.capped()) {
    askers_.clear();
    ungranted_at_ = kNever;
    // No host has a will at a first cap, so none need be woken then.
    took_lodgers_ = true;
    for (auto& [link, lessee] : lessees_) lessee = {.session = lessee.session};
  }
  for (const Peer* peer : matcher_.peers()) {
    if (lender_.capped()) Rate(now, *peer);
  }
  // A host that had a first cap before its sublease would hand all its work back.
  aim_at_ = now;
  Update(now);
  return {};
}

void LeasedBudget::OnPeerDown(Time now, Peer& peer) {
  askers_.erase(peer.link);
  invited_until_.erase(peer.link);
  if (const auto lessee = lessees_.extract(peer.link)) lender_.Aim(now, lessee.mapped().session, 0, 0);
  Update(now);
}

bool LeasedBudget::OnMessage(Time now, Peer& peer, wire::Message& message) {
  Update(now);
  if (!peer.Is(wire::Hello::HOST)) {
    if (!message.has_grant()) return false;
    lender_.OnGrant(now, message.grant());
    aim_at_ = granted_at_ = now;
    ungranted_at_ = kNever;
    for (const LinkId link : std::exchange(askers_, {})) {
      invited_until_[link] = now + budget::kSilence;
      if (Peer* host = matcher_.FindPeer(link)) matcher_.SendBeat(now, *host);
    }
    return true;
  }
  if (message.has_beat() && lender_.capped() && peer.version >= capped_since_) assurances_.Revoke(peer);
  if (message.beat().has_session()) OnSession(now, peer, message.beat().session());
  if (message.has_session()) OnSession(now, peer, message.session());
  if (message.beat().has_sublease() && lender_.capped()) OnStatedLanes(now, peer);
  return message.has_session();
}

void LeasedBudget::OnSession(Time now, Peer& host, const wire::Session& session) {
  if (session.checks_out()) {
    lessees_.erase(host.link);
    release_ = lender_.OnSession(now, session, host.hello.hardware());
    matcher_.SendBeat(now, host);
    return release_.reset();
  }
  if (session.id() == 0) {
    lessees_.erase(host.link);
    return lender_.OnEnded(now, session);
  }
  Lessee& lessee = lessees_[host.link];
  if (lessee.session != session.id()) {
    lender_.Aim(now, lessee.session, 0, 0);
    // One that comes with its work from another matcher stays in the crew.
    lessee = {
        .session = session.id(), .member = host.beat.sublease().lanes() > 0, .settles_at = now + kShortLease};
    if (lessee.member && now >= joined_at_ + kBeatPeriod &&
        !(session.owner().empty() && session.ended().empty()))
      Alert(now, session.owner().empty() ? session.ended().rbegin()->matcher() : session.owner());
    // Its share is on its way too, so it takes none from the others yet.
    if (lessee.member) std::tie(joined_at_, moving_until_) = std::pair(now, now + kShortLease);
    aim_at_ = now;
  }
  lender_.OnSession(now, session, host.hello.hardware());
  if (session.wish_us() <= 0 || !lender_.capped()) return;
  Update(now);
  if (lessee.told > 0)
    Tell(now, host, lessee, std::min(Duration(session.wish_us()), budget::kLongestSublease));
}

void LeasedBudget::OnStatedLanes(Time now, const Peer& host) {
  const auto lessee = lessees_.find(host.link);
  // One that has given up seems too busy for the work that would bring its next sublease.
  if (lessee != lessees_.end() && lessee->second.told > 0 && host.beat.sublease().lanes() == 0) {
    lessee->second.told = 0;
    aim_at_ = now;
  }
  Rate(now, host);
}

bool LeasedBudget::TakesLodgers(Time now) const {
  return trusted() && !closed_ && (lender_.own().TakesLodgers(now) || now >= ungranted_at_);
}

void LeasedBudget::Invite(Time now) {
  const bool opens = !std::exchange(took_lodgers_, TakesLodgers(now)) && took_lodgers_;
  const bool admits = !std::exchange(admitted_, !took_lodgers_ && lender_.own().Admits()) && admitted_;
  const bool takes = !std::exchange(took_hosts_, lender_.own().TakesHosts(now)) && took_hosts_;
  if (!opens && !admits && !takes) return;
  for (Peer* peer : matcher_.peers()) {
    const auto lessee = lessees_.find(peer->link);
    const bool invited = lessee == lessees_.end()
                             ? opens || (takes && peer->beat.sublease().lanes() == 0)
                             : (opens || admits) && lender_.Portion(lessee->second.session).has_value();
    if (peer->Is(wire::Hello::HOST) && invited) matcher_.SendBeat(now, *peer);
  }
}

void LeasedBudget::FillBeat(Time now, const Peer& peer, wire::Beat& beat) {
  if (!peer.Is(wire::Hello::HOST)) return;
  // A host that asks is about to give its admission up, so it must not go by a planner that has since died.
  const bool asks = lender_.capped() && peer.beat.urgent() && peer.beat.matcher() != matcher_.self().name();
  if (asks && now > granted_at_ + kJustGranted) {
    if (askers_.empty()) lender_.own().Probe(now);
    askers_.insert(peer.link);
    ungranted_at_ = std::min(ungranted_at_, now + kUngranted);
  }
  if (asks) invited_until_[peer.link] = now + budget::kSilence;
  // While the planner admits nobody, only a host that has lost its own matcher gains by coming.
  const auto invited = invited_until_.find(peer.link);
  const auto lessee = lender_.capped() ? lessees_.find(peer.link) : lessees_.end();
  const auto portion = lessee != lessees_.end() ? lender_.Portion(lessee->second.session) : std::nullopt;
  const bool gains = portion ? *portion < 1
                             : peer.beat.sublease().lanes() == 0 ||
                                   (invited != invited_until_.end() && now < invited->second);
  const bool welcome = lender_.own().Admits() || gains;
  beat.set_takes_lodgers(TakesLodgers(now));
  beat.set_takes_hosts(trusted() && lender_.own().TakesHosts(now) && welcome && !askers_.contains(peer.link));
  if (trusted() && !lender_.capped()) {
    const double lanes = peer.beat.matcher() == matcher_.self().name() ? peer.hello.lanes() : 0;
    assurances_.Give(now, peer, lanes * snapshot().policy().host_budget(), beat);
  }
  if (release_) *beat.mutable_deposit() = *release_;
  if (lessee != lessees_.end()) *beat.mutable_deposit() = lender_.Deposit(now, lessee->second.session);
}

void LeasedBudget::FillWork(Time now, const Peer& host, frame::Work& work) {
  works_.Add(now, {1});
  if (matcher_.crowded()) queued_at_ = now;
  const auto lessee = lender_.capped() ? lessees_.find(host.link) : lessees_.end();
  if (lessee == lessees_.end() || !lessee->second.told) {
    if (lender_.capped() && std::exchange(stood_in_at_, now) < now - kWindow) Alert(now, host.beat.matcher());
    if (work.tail) work.tail.Edit().clear_sublease();
    return;
  }
  *work.tail.Edit().mutable_sublease() = Lease(now, host, lessee->second, kShortLease);
}

void LeasedBudget::Alert(Time now, const std::string& matcher) {
  lender_.own().Probe(now);
  for (Peer* peer : matcher_.peers()) {
    if (peer->Is(wire::Hello::HOST) && peer->beat.matcher() == matcher)
      matcher_.SendBeat(now, *peer, /*urgent=*/true);
  }
}

wire::Sublease LeasedBudget::Lease(Time now, const Peer& host, Lessee& lessee, Duration length) {
  wire::Sublease lease = lender_.Lease(now, lessee.session, std::max(length, 2 * host.round_trip()));
  lessee.told = lease.lanes();
  return lease;
}

void LeasedBudget::Tell(Time now, const Peer& host, Lessee& lessee, Duration length) {
  wire::Message message;
  *message.mutable_sublease() = Lease(now, host, lessee, length);
  matcher_.Send(host, std::move(message));
}

std::vector<CrewPool> LeasedBudget::Pools(Time now, double lanes) const {
  const std::optional<int> region = snapshot().FindRegion(matcher_.self().region());
  const wire::Plan::Region& plan =
      region ? snapshot().plan().regions(*region) : wire::Plan::Region::default_instance();
  const std::vector<double> wishes = WishesOf(roster_.pools(), snapshot(), plan);
  double exposed = now < need_known_at_ || lanes <= 0 ? 0 : MostExposed(UnbiasedNeed(now) / lanes, lanes);
  const auto members =
      std::ranges::count_if(lessees_, [](const auto& linked) { return linked.second.member; });
  const bool just_joined = now < joined_at_ + 2 * kNeedRises && members > 0;
  if (just_joined) exposed = lanes / static_cast<double>(members);
  const double baseline_s = 1e-3 * roster_.Baselines(now) / std::max(works_.At(now), 1e-9F);
  // That is a mean over the pools, each of which runs baselines as fast as its shares allow.
  double shares = 0;
  double speeds = 0;
  for (const PoolView& view : roster_.views()) {
    for (const HostView& host : view.hosts) {
      shares += host.rate;
      speeds += host.rate / view.baseline_pace;
    }
  }
  std::vector<CrewPool> pools;
  for (const PoolView& view : roster_.views()) {
    const int hardware = snapshot().FindClass(view.hardware).value_or(0);
    const double host_lanes = snapshot().policy().classes(hardware).lanes();
    CrewPool& pool = pools.emplace_back();
    const double weight = budget::WeightOf(weights_, view.hardware);
    pool.wish = wishes[pools.size() - 1] * weight;
    pool.price = hardware < plan.class_prices_size() ? plan.class_prices(hardware) / weight : 0;
    const double slowness = shares > 0 ? view.baseline_pace * speeds / shares : 1;
    pool.best = std::max(exposed, kUsefulBaselines * baseline_s * slowness * host_lanes * weight);
    // Hosts that have just joined still state their last matcher's shares. To keep to those on a mere floor
    // would shrink the crew, which must then grow again with nothing to spare for the move.
    if (const std::optional<double> mean = MeanShare(view);
        mean && now < queued_at_ + kWindow && !just_joined)
      pool.best = *mean * weight;
    // The failure of a host without baselines refuses nothing, and a thin share would cut its calls short.
    if (!roster_.pools().HasBaselines(static_cast<int>(pools.size()) - 1)) pool.best = host_lanes * weight;
  }
  return pools;
}

// The last step is to send them no more. They finish their work on what is left of their subleases.
double LeasedBudget::SeeOff(Time now) {
  double leaving = 0;
  ForEachLessee([&](Roster::Place place, const Peer& host, Lessee& lessee) {
    lessee.leaves_by = roster_.LeavingAt(place) ? std::min(lessee.leaves_by, now + kLongestLeaving) : kNever;
    leaving += roster_.LeavingAt(place) ? lender_.Part(lessee.session) * WeightOf(host) : 0;
  });
  const bool last = now >= moving_until_ && leaving <= 2 * kLeastIdle * lender_.Pool(now);
  ForEachLessee([&](Roster::Place place, const Peer& /*host*/, const Lessee& lessee) {
    if (roster_.LeavingAt(place) && (last || now >= lessee.leaves_by)) roster_.SeeOff(now, place);
    if (roster_.LeavingAt(place)) aim_at_ = std::min(aim_at_, lessee.leaves_by);
  });
  return last ? 0 : leaving;
}

bool LeasedBudget::AwaitsHosts() const {
  return std::ranges::any_of(matcher_.peers(), [&](const Peer* peer) {
    return peer->beat.sublease().lanes() > 0 && peer->beat.matcher() == matcher_.self().name() &&
           !lessees_.contains(peer->link);
  });
}

double LeasedBudget::LanesInHand(Time now) {
  double lanes = 0;
  ForEachLessee([&](Roster::Place /*place*/, const Peer& host, const Lessee& lessee) {
    const double brought = now < lessee.settles_at ? host.beat.sublease().lanes() : 0;
    lanes += std::max(lender_.Part(lessee.session), brought) * WeightOf(host);
  });
  return lanes;
}

void LeasedBudget::Aim(Time now) {
  aim_at_ = kNever;
  const double leaving = SeeOff(now);
  ++round_;
  std::vector<CrewHost> hosts;
  ForEachLessee([&](Roster::Place place, const Peer& host, Lessee& lessee) {
    const Fitness fitness = roster_.FitnessAt(place);
    const Time leased_until = lender_.LeasedUntil(lessee.session);
    lessee.out_at = fitness == Fitness::kOut ? kNever : std::min(lessee.out_at, now);
    if (fitness == Fitness::kOut && now < leased_until) aim_at_ = std::min(aim_at_, leased_until);
    hosts.push_back(
        {.pool = roster_.PoolAt(place),
         .share = lender_.Part(lessee.session) * WeightOf(host),
         .most = roster_.LeavingAt(place)
                     ? 0
                     : std::min(roster_.MostAt(place), lender_.Reach(now, lessee.session)) * WeightOf(host),
         .fitness = fitness,
         .speed = roster_.SpeedAt(place),
         .returned = lessee.out_at > std::max(now - kProbation, need_known_at_),
         .leased = now < leased_until,
         .member = lessee.member,
         .number = host.hello.unnumbered() ? hosts.size() : host.hello.number()});
  });
  // A lease that is running out falls to the floor in steps, so that prices keep up.
  double lanes = 0;
  for (int step = 0; step < kStepsDown; ++step)
    lanes += lender_.Pool(now + step * kWindow / kStepsDown) / kStepsDown;
  lanes = std::min(lanes, lender_.Pool(now));
  if (now < joined_at_ + kShortLease && AwaitsHosts()) {
    lanes = std::min(lanes, LanesInHand(now));
    aim_at_ = std::min(aim_at_, joined_at_ + kShortLease);
  }
  lender_.own().AimBelow(now, lanes);
  const std::vector<double> wanted =
      FormCrews(lanes, hosts, Pools(now, lanes), needs_.Of(roster_.pools().products(), PoolWeights()));
  std::vector<double> step = wanted;
  // Slower hosts may be near their limit by the time that the last of a drained share leaves.
  const double most_idle = std::clamp((leaving > 0 ? leaving : lanes - need_ * need_weight_) / 2,
                                      kLeastIdle * lanes, kMostIdle * lanes);
  if (LimitStep(lanes, now < moving_until_ ? 0 : most_idle, hosts, step) > most_idle / 2)
    moving_until_ = now + kShortLease;
  if (step != wanted) aim_at_ = std::min(aim_at_, std::max(moving_until_, now + kShortLease / 8));

  size_t index = 0;
  ForEachLessee([&](Roster::Place place, const Peer& /*host*/, Lessee& lessee) {
    const bool counts = hosts[index].fitness != Fitness::kOut || step[index] > 0;
    // Until a failed matcher's hosts are admitted, each can take only a sliver. Those that rested there must
    // not join the crew for that, or the whole budget would be spread as thinly.
    const bool stands_in = !lessee.member && now < std::min(lessee.settles_at, joined_at_ + kShortLease);
    lessee.member = (wanted[index] > 0 && !stands_in) || (lessee.member && now < lessee.settles_at);
    lessee.round = round_;
    lender_.Aim(now, lessee.session, step[index++], counts ? roster_.MostAt(place) : 0);
    lender_.own().SetDrained(lessee.session, roster_.DrainedAt(place));
  });
  for (const auto& [link, lessee] : lessees_) {
    if (lessee.round != round_) lender_.Aim(now, lessee.session, 0, 0);
  }
}

// A failed matcher's share comes with the last of its hosts. A sliver before that would make the first ones
// hand their queues back.
bool LeasedBudget::HasFirstPart(Time now, const Peer& host, const Lessee& lessee) const {
  if (lender_.Reach(now, lessee.session) <= 0 || lender_.Pool(now) <= budget::kRounding) return false;
  return now >= lessee.settles_at || lender_.Part(lessee.session) >= host.beat.sublease().lanes() / 2;
}

// Work is metered against a host's one sublease, whoever sends it. So a matcher that stands by, or is about
// to have the host admitted, goes by what the host says that it has.
void LeasedBudget::Rate(Time now, const Peer& host) {
  const std::optional<Roster::Place> place = roster_.PlaceOf(host.link);
  if (!place) return;
  const auto lessee = lessees_.find(host.link);
  if (lessee != lessees_.end() && lessee->second.told)
    return roster_.SetShare(now, *place, lender_.Part(lessee->second.session));
  // A lodger states what it had until it has waited too long for its first sublease here.
  const bool lodger =
      lessee == lessees_.end() ? took_lodgers_ : lender_.Portion(lessee->second.session).has_value();
  const bool has_lessor = host.beat.matcher() == matcher_.self().name()
                              ? lender_.own().TakesHosts(now) || lodger
                              : host.offered >= capped_since_;
  roster_.SetShare(now, *place,
                   has_lessor ? budget::Within(host.beat.sublease().lanes(), roster_.MostAt(*place)) : 0);
}

void LeasedBudget::Update(Time now) {
  ran_at_ = now;
  if (lender_.capped()) Invite(now);
  if (now < NextUpdate()) return;
  revision_ = roster_.revision();
  Aim(now);
  lender_.Update(now);
  ForEachLessee([&](Roster::Place /*place*/, Peer& host, Lessee& lessee) {
    const double part = lender_.Part(lessee.session);
    if (!lessee.told && now < lessee.settles_at) aim_at_ = std::min(aim_at_, lessee.settles_at);
    // A lesser change can wait for the host's next work.
    if (lessee.told ? std::abs(part - *lessee.told) > budget::kWorthSending * part
                    : HasFirstPart(now, host, lessee))
      Tell(now, host, lessee, kShortLease);
    Rate(now, host);
    if (lender_.own().OwesDeposit(now, lessee.session)) matcher_.SendBeat(now, host, /*urgent=*/true);
  });
  for (wire::Holding& holding : lender_.Holdings(now)) {
    holding.set_unaware(assurances_.Unrevoked(now, weights_));
    wire::Message message;
    *message.mutable_holding() = std::move(holding);
    matcher_.SendUp(now, message);
  }
  matcher_.Announce(now);
}

}  // namespace

std::unique_ptr<HostsBudget> MakeLeasedBudget(Time started, MatcherRole& matcher, Roster& roster,
                                              PoolNeeds& needs, uint64_t seed) {
  return std::make_unique<LeasedBudget>(started, matcher, roster, needs, seed);
}

}  // namespace tariff
