#include "tariff/matcher/matcher.h"

#include <set>
#include <utility>

#include "tariff/matcher/host_claims.h"
#include "tariff/matcher/host_links.h"
#include "tariff/matcher/hosts_ahead.h"
#include "tariff/matcher/leased_budget.h"
#include "tariff/matcher/orders.h"
#include "tariff/membership/attachment.h"
#include "tariff/membership/groups.h"
#include "tariff/membership/vows.h"
#include "tariff/mesh/matcher_directory.h"
#include "tariff/mesh/router_role.h"
#include "tariff/policy/census_rows.h"
#include "tariff/policy/lineage.h"
#include "tariff/policy/named.h"

namespace tariff {
namespace {

constexpr Duration kSurveyPeriod = FromMillis(250);
constexpr Duration kReportPeriod = FromMillis(500);
// Hosts return one by one, and the first few must not get the whole cell's traffic. The cell waits this long
// for each next one, which may need a whole round of dialling and then its handshake.
constexpr Duration kGathering = kRedialPeriod * 8 / 5;
// And this long while most are missing, as gateways do for most of a region.
constexpr Duration kLongGathering = std::chrono::seconds(1);
// Beats with this many gateways take about a tenth of the thread's time. With more, each has fewer.
constexpr int kGatewaysAPeriod = 250;
// A matcher that is told to stop goes on serving until its hosts have moved, which takes at most this.
constexpr Duration kHandOver = membership::kMoveHold + membership::kMoveSpread + kReportPeriod;

std::string SeatName(const MatcherConfig& config) {
  return config.cell + "/matcher/" + std::to_string(config.seat);
}

wire::Hello HelloOf(const MatcherConfig& config) {
  wire::Hello hello;
  hello.set_kind(wire::Hello::MATCHER);
  hello.set_name(config.cell.empty() ? config.advertise : SeatName(config));
  if (!config.name.empty()) hello.set_name(config.name);
  hello.set_region(config.region);
  hello.set_address(config.advertise);
  hello.set_cell(config.cell);
  return hello;
}

class Matcher final : public MatcherRole {
 public:
  Matcher(MatcherConfig config, Network& network)
      : MatcherRole(network, HelloOf(config), config.seed),
        config_(std::move(config)),
        trader_(config_.make_market()),
        books_(config_, trader_.market()),
        orders_(*this, roster_, trader_, books_, config_.seed + 4) {}

  void Start(Time now) override {
    config_.name = self().name();
    KeepLinks(now, config_.coordinators);
    started_at_ = surveyed_at_ = reported_at_ = now;
    OpenBudget();
    Read(now);
  }
  // A region may have more matchers than shards, so one that waits for hosts is ready too.
  bool Serving() const override {
    return serving_ || (region_ && budget_->trusted() && hosts_.attached() == 0 && !leaving());
  }
  void Drain(Time now) override;
  void Expect(std::span<const uint64_t> ids) const override {
    orders_.dispatcher().requests().Prefetch(ids, sizeof(Order) - Order::kKeptBytes);
  }
  bool Drained() const override { return HasFinished() && budget_->Closed(); }
  void Collect(MetricSink& sink) const override;

 private:
  bool NeedsVersion(const Credential& peer) const override { return peer.kind == Credential::Kind::kHost; }
  bool HasNoPlaceFor(const wire::Hello& peer) const override {
    if (peer.kind() != wire::Hello::HOST) return false;
    return !region_ || peer.region() != self().region() || !snapshot()->FindClass(peer.hardware());
  }
  bool OnPeerUp(Time now, Peer& peer) override;
  void OnPeerDown(Time now, Peer& peer) override;
  void OnPeerMessage(Time now, Peer& peer, wire::Message&& message) override;
  void OnPeerWork(Time now, Peer& gateway, frame::Work& work) override;
  void OnPeerReply(Time now, Peer& host, frame::Reply& reply) override;
  void OnPeerCancel(Time now, Peer& gateway, const frame::Cancel& cancel) override;
  void OnVersion(Time now) override;
  void OnRead(Time now) override;
  void KeepUplinks(Time now);
  bool IsHeard(Time now) const {
    return std::ranges::any_of(peers(), [&](const Peer* peer) {
      return !peer->Is(wire::Hello::HOST) && peer->beat.reaches_control() && peer->IsFresh(now);
    });
  }
  void ReportArrival(Time now, const Peer& host);
  void OnResume(Time now) override;
  SnapshotPtr StateFor(const Peer& peer) const override {
    if (!peer.Is(wire::Hello::HOST)) return snapshot();
    // A first cap from another matcher than its own would leave a working host without a sublease.
    if (peer.version < capped_since_ && peer.version != Version{} && peer.beat.matcher() != self().name() &&
        (peer.beat.vouches() || peer.beat.version() == 0))
      return nullptr;
    if (slice_ && AwaitsRestore(snapshot()->state(), peer.hello.name())) return nullptr;
    return slice_ && !HasNoPlaceFor(peer.hello) && !DivergesFrom(*snapshot(), peer.tip()) ? slice_ : nullptr;
  }
  bool CanWait(const Peer& peer) const override {
    if (peer.Is(wire::Hello::HOST))
      return !peer.namesake && peer.offered >= std::max(matters_, peer.inherited);
    return peer.Is(wire::Hello::GATEWAY) && wide() && peer.beat.reaches_control();
  }
  Duration WishedPeriod(Time /*now*/, const Peer& peer) const override {
    return kBeatPeriod * (peer.Is(wire::Hello::GATEWAY) ? 1 + gateways_ / kGatewaysAPeriod : 1);
  }
  void FillBeat(Time now, const Peer& peer, wire::Beat& beat) override;
  Time NextTick() const override {
    return std::min({orders_.NextWake(), NextUplinkTick(), budget_->NextUpdate(), hosts_.NextWake(),
                     surveyed_at_ + kSurveyPeriod});
  }
  void OnTick(Time now) override;

  void OpenBudget() {
    budget_ = MakeLeasedBudget(started_at_, *this, roster_, books_.needs(),
                               ProcessSeed(network().notary(), config_.seed) + Number(version()));
    orders_.SetBudget(*budget_);
  }
  // Takes from the version what its own settings leave out: its region and its address.
  void Locate(Time now);
  // Its hosts are to go to other matchers.
  bool leaving() const { return told_to_stop_at_ != kNever || label_drained_; }
  bool HasFinished() const {
    return drain_at_ != kNever && surveyed_at_ >= drain_at_ + kDrainNotice && orders_.size() == 0;
  }
  bool IsAlone() const {
    return std::ranges::count(listed_, self().name(), &membership::Member::name) == std::ssize(listed_);
  }
  // Works out how many hosts each of the region's matchers should have.
  void Place();
  // How many hosts it would wait for.
  double Placed() const;
  void Announce(Time now) override;
  void AnnounceAndReport(Time now);
  bool crowded() const override { return orders_.crowded(); }
  void SendReport(Time now, Duration unless_within = {});

  MatcherConfig config_;
  Roster roster_;
  MatcherDirectory directory_{*this};
  HostLinks hosts_{self().name(), roster_};
  HostsAhead hosts_ahead_;
  membership::VowBook vows_;
  Trader trader_;
  Books books_;
  Orders orders_;
  std::unique_ptr<HostsBudget> budget_;
  // That of its first coordinator.
  std::string uplink_region_;
  std::optional<int> region_;
  // The later start of its two caps.
  Version capped_since_{};
  bool label_drained_ = false;
  // The hosts that are placed at each listed matcher of its region, and what that follows from.
  std::map<std::string, double> placed_;
  double shard_hosts_ = 0;
  std::vector<membership::Member> listed_;
  std::vector<membership::Group> groups_;
  SnapshotPtr slice_;
  int gateways_ = 0;
  // The revision of the pools whose inventories each gateway's link has carried.
  absl::flat_hash_map<LinkId, uint64_t> pools_told_;
  // The last version that hosts had to have at once.
  Version matters_{};

  // As the gateways were last told.
  bool serving_ = false;
  bool gathering_ = false;
  bool reported_serving_ = false;
  // A report has gone to a coordinator, which then lists this matcher.
  bool registered_ = false;
  std::string stands_by_for_;
  int hosts_told_ = 0;
  Duration lag_{};
  // When the most hosts that it has had since it had none were there.
  Time hosts_since_ = kNever;
  int most_hosts_ = 0;
  Time told_to_stop_at_ = kNever;
  Time drain_at_ = kNever;
  Time started_at_;
  float depth_ceiling_ = 0;
  Time surveyed_at_;
  Time reported_at_;
  Time cut_off_at_ = kNever;
  // The last survey at which it had a way to the coordinators, and the census's generation then.
  Time heard_at_ = kNever;
  uint64_t generation_ = 0;
  bool left_census_ = false;
};

bool Matcher::OnPeerUp(Time now, Peer& peer) {
  if (peer.IsControl() && uplink_region_.empty()) {
    uplink_region_ = peer.hello.region();
    if (snapshot() && self().region().empty()) OnVersion(now);
  }
  const bool host = peer.Is(wire::Hello::HOST);
  if (host && HasNoPlaceFor(peer.hello)) {
    network().Refuse(peer.link, "this matcher feeds the hosts of " + self().region() +
                                    ", if the policy has that region and their class");
    return false;
  }
  directory_.OnPeerUp(peer);
  if (peer.Is(wire::Hello::GATEWAY) && ++gateways_ == 1) SendBeats(now);
  if (host) orders_.dispatcher().Add(peer);
  return true;
}

void Matcher::Drain(Time now) {
  told_to_stop_at_ = std::min(told_to_stop_at_, now);
  Announce(now);
  SendBeats(now);
  SendReport(now, Duration(1));
}

void Matcher::Place() {
  if (!region_) return;
  std::vector<membership::Member> listed = directory_.Of(self().region());
  std::vector<membership::Group> groups = membership::GroupsOf(*snapshot(), *region_);
  if (listed == listed_ && groups == groups_) return;
  listed_ = std::move(listed);
  groups_ = std::move(groups);
  placed_.clear();
  shard_hosts_ = static_cast<double>(groups_.front().hosts) / membership::ShardCount(groups_.front());
  const membership::Placement placement = membership::PlacementOf(listed_, groups_);
  for (const auto& [key, shard] : placement.shards()) placed_[listed_[shard.home].name] += shard.hosts;
}

double Matcher::Placed() const {
  const auto found = placed_.find(hosts_.stands_by_for().empty() ? self().name() : hosts_.stands_by_for());
  return found == placed_.end() ? shard_hosts_ : found->second;
}

void Matcher::Locate(Time now) {
  const wire::Policy::Cell* cell = Named(snapshot()->policy().cells(), config_.cell);
  if (cell != nullptr && self().name() == SeatName(config_) &&
      std::cmp_less(config_.seat, cell->matchers_size()))
    RestateAddress(cell->matchers(static_cast<int>(config_.seat)));
  if (!config_.region.empty() || (cell == nullptr && !self().region().empty())) return;
  const std::string& region = cell != nullptr ? cell->region() : uplink_region_;
  if (region == self().region()) return;
  // What it holds is one region's, so in another it begins as after a restart.
  if (!self().region().empty()) Read(started_at_ = now);
  RestateRegion(region);
  OpenBudget();
}

void Matcher::OnVersion(Time now) {
  const Snapshot& state = *snapshot();
  Locate(now);
  region_ = state.FindRegion(self().region());
  const auto since = [](const std::optional<Snapshot::Cap>& cap) { return cap ? cap->since : Version{}; };
  capped_since_ = region_ ? std::max(since(state.RegionCap(*region_)), since(state.FleetCap())) : Version{};
  label_drained_ = state.IsDrained(config_.cell);
  const SnapshotPtr before = std::exchange(slice_, region_ ? state.SliceFor(*region_) : nullptr);
  if (!before || !slice_ || budget_->MattersToHosts(now, *before, *slice_)) matters_ = version();
  orders_.Adopt(state, region_);
  books_.Adopt(snapshot(), region_);
  std::vector<LinkId> gone = roster_.AdoptRegion(now, snapshot(), region_, state.IsDrained(self().region()));
  std::ranges::copy(budget_->OnVersion(now), std::back_inserter(gone));
  // Dropping a host may move its work to another, which must have this version first.
  OfferVersion();
  for (const Peer* peer : peers()) {
    if (HasNoPlaceFor(peer->hello)) gone.push_back(peer->link);
  }
  for (const LinkId link : gone) Drop(now, link);
  Place();
  // That is its registration.
  if (!before) SendReport(now, Duration(1));
}

void Matcher::OnRead(Time now) {
  hosts_ahead_.OnRead(version());
  budget_->OnRead(now);
  SendBeats(now);
}

void Matcher::OnResume(Time now) {
  budget_->OnResume(now);
  Read(now);
  Announce(now);
}

void Matcher::Announce(Time now) {
  if (told_to_stop_at_ != kNever &&
      (hosts_.attached() == 0 || IsAlone() || now >= told_to_stop_at_ + kHandOver))
    drain_at_ = std::min(drain_at_, now);
  if (roster_.usable() == 0 || roster_.usable() > most_hosts_) {
    most_hosts_ = roster_.usable();
    hosts_since_ = most_hosts_ == 0 ? kNever : now;
  }
  // Hosts that only short requests gave up on were never away for the others.
  const bool stalled = now < orders_.dispatcher().hasty_until();
  const bool gathered =
      hosts_since_ != kNever &&
      (serving_ || stalled || hosts_.OthersWork() ||
       (10 * roster_.Working() >= 9 * roster_.expected() && 10 * roster_.size() >= 9 * Placed()) ||
       now >= hosts_since_ + (2 * roster_.size() < Placed() ? kLongGathering : kGathering));
  const bool serving = budget_->trusted() && gathered && drain_at_ == kNever;
  const bool queues_moved = orders_.queues().Update(now, serving);
  const bool gathering = budget_->trusted() && !gathered && hosts_since_ != kNever && drain_at_ == kNever;
  const bool same_hosts = stands_by_for_ == hosts_.stands_by_for() &&
                          8 * std::abs(roster_.expected() - hosts_told_) <= hosts_told_;
  if (same_hosts && serving == serving_ && gathering == gathering_ && !queues_moved &&
      !LagHasMoved(lag_, orders_.lag(), orders_.rhythm())) {
    return;
  }
  gathering_ = gathering;
  stands_by_for_ = hosts_.stands_by_for();
  hosts_told_ = roster_.expected();
  lag_ = orders_.lag();
  serving_ = serving;
  for (Peer* peer : peers()) {
    if (peer->Is(wire::Hello::GATEWAY)) SendBeatSoon(now, *peer);
  }
}

void Matcher::FillBeat(Time now, const Peer& peer, wire::Beat& beat) {
  beat.set_serving(serving_);
  beat.set_trusted(budget_->trusted());
  budget_->FillBeat(now, peer, beat);
  cap_clock().FillBeat(now, peer, beat);
  if (peer.Is(wire::Hello::HOST)) {
    beat.set_leaving(leaving());
    beat.set_unheard_us(heard_at_ == kNever ? -1 : heard_at_ >= surveyed_at_ ? 0 : (now - heard_at_).count());
    beat.set_generation(generation_);
    // The census drops a matcher that says that it leaves, so no number of hosts must assure its successor.
    if (left_census_ && beat.has_uncapped()) beat.mutable_uncapped()->set_hosts(UINT32_MAX);
    beat.set_ceiling(roster_.CeilingOf(peer.link));
    if (depth_ceiling_ > 0 && depth_ceiling_ < beat.ceiling())
      beat.mutable_sublease()->set_baselines_only(1 - depth_ceiling_ / beat.ceiling());
    vows_.Answer(now, started_at_, peer.beat, beat);
    TellStanding(peer, ClaimsIn(*snapshot(), self().region()), beat);
    if (!peer.beat.vouches() && Replaces(snapshot()->state(), peer.tip()))
      beat.set_covered_change(peer.tip().change());
    orders_.StateTenants(peer, beat);
    if (hosts_.attached() == 0 && !hosts_.stands_by_for().empty())
      beat.mutable_cell()->set_stands_by_for(hosts_.stands_by_for());
    beat.set_takes_hosts(beat.takes_hosts() && gateways_ > 0 && !leaving());
    if (hosts_ahead_.Has(peer, *snapshot())) beat.mutable_tip()->Clear();
    return;
  }
  beat.set_reaches_control(ReachesControl(now));
  if (!peer.Is(wire::Hello::GATEWAY)) return;
  roster_.pools().Describe(trader_.market(), *beat.mutable_cell());
  beat.mutable_cell()->set_stands_by_for(hosts_.stands_by_for());
  orders_.queues().Describe(*beat.mutable_cell());
  orders_.warm_hosts().Describe(*beat.mutable_cell());
  if (roster_.pools().by_pools()) {
    roster_.pools().AddInventories(std::exchange(pools_told_[peer.link], roster_.pools().revision()),
                                   *beat.mutable_inventories());
  }
  beat.mutable_cell()->set_gathering(gathering_);
  beat.mutable_cell()->set_lag_ms(Millis(orders_.lag()));
  beat.mutable_cell()->set_turnout(static_cast<float>(books_.Turnout(now)));
}

void Matcher::OnPeerDown(Time now, Peer& peer) {
  if (peer.Is(wire::Hello::GATEWAY)) {
    --gateways_;
    pools_told_.erase(peer.link);
    orders_.OnGatewayGone(now, peer);
  }
  const bool host = peer.Is(wire::Hello::HOST);
  if (host) roster_.Leave(now, peer);
  hosts_.OnGone(now, peer);
  directory_.OnPeerDown(peer);
  budget_->OnPeerDown(now, peer);
  if (!host) return;
  Announce(now);
  orders_.dispatcher().Remove(now, peer);
}

void Matcher::OnPeerMessage(Time now, Peer& peer, wire::Message&& message) {
  const bool from_host = peer.Is(wire::Hello::HOST);
  // A neighbour may have given it a version before it had this link. Hosts choose by the list meanwhile.
  if (!registered_ && peer.IsControl()) SendReport(now, Duration(1));
  if (from_host && message.has_beat()) {
    // One that has just moved here may have been kept waiting for a first cap.
    if (!CanWait(peer)) Offer(peer);
    const bool vowed = vows_.OnBeat(now, peer.beat);
    hosts_.OnBeat(now, peer, CanWait(peer));
    if (vowed) SendBeat(now, peer);
  }
  if (budget_->OnMessage(now, peer, message)) return;
  if (message.has_warm_keys()) return orders_.OnWarmKeys(now, peer, std::move(*message.mutable_warm_keys()));
  if (message.has_matcher_lists()) {
    directory_.OnLists(peer, message.matcher_lists());
    return Place();
  }
  if (from_host && message.has_read_request() && !peer.beat.serving()) ReportArrival(now, peer);
  if (!message.has_beat()) return OnUplinkMessage(now, peer, message);
  if (from_host || peer.Is(wire::Hello::GATEWAY)) orders_.OnBeat(now, peer);
  if (from_host) AnnounceAndReport(now);
}

void Matcher::OnPeerReply(Time now, Peer& host, frame::Reply& reply) {
  budget_->Update(now);
  if (!host.Is(wire::Hello::HOST)) return;
  roster_.OnReply(now, host, reply);
  orders_.OnReply(now, host, reply);
}

void Matcher::OnPeerCancel(Time now, Peer& gateway, const frame::Cancel& cancel) {
  budget_->Update(now);
  orders_.OnCancel(now, gateway, cancel.id);
}

void Matcher::OnPeerWork(Time now, Peer& gateway, frame::Work& work) {
  budget_->Update(now);
  if (!gateway.Is(wire::Hello::GATEWAY)) return;
  if (gateway.beat_waits) SendBeat(now, gateway);
  // Only their own matcher has noticed which hosts have fallen silent. A starved fleet cannot spare
  // the probes.
  if (hosts_.OnWork(now) && orders_.lag() < orders_.rhythm().patience)
    orders_.dispatcher().Probe(now, /*zone=*/0, orders_.dispatcher().deadline());
  Order* order = orders_.Open(now, gateway, std::move(work), budget_->trusted());
  if (order == nullptr) return;
  if (books_.DemandHasJumped(now - reported_at_)) SendReport(now);
  Announce(now);
  orders_.Start(now, *order);
}

// A matcher without hosts may have no gateway either, through which it could report.
void Matcher::KeepUplinks(Time now) {
  cut_off_at_ = ReachesControl(now) || gateways_ > 0 ? kNever : std::min(cut_off_at_, now);
  if (config_.update_coordinators) config_.update_coordinators(config_.coordinators);
  std::vector<std::string> addresses = config_.coordinators;
  const auto own = std::ranges::find(listed_, self().name(), &membership::Member::name);
  if (cut_off_at_ < now && own != listed_.end() && listed_.size() > 1) {
    const size_t place = own - listed_.begin();
    addresses.push_back(listed_[(place + 1) % listed_.size()].address);
    if (listed_.size() > 3)
      addresses.push_back(listed_[(place + listed_.size() / 2) % listed_.size()].address);
  }
  KeepLinks(now, addresses);
}

void Matcher::OnTick(Time now) {
  const Duration late = now - NextTick();
  if (now >= hosts_.NextWake()) hosts_.Update(now);
  budget_->Update(now);
  orders_.OnWake(now, late);
  OnUplinkTick(now);
  budget_->OnTick(now);
  if (now >= surveyed_at_ + 2 * kSurveyPeriod) roster_.ExcuseSilence(surveyed_at_, now);
  if (now >= surveyed_at_ + kSurveyPeriod) {
    budget_->Survey(now);
    KeepUplinks(now);
    if (IsHeard(now)) heard_at_ = now;
    if (snapshot()) {
      if (heard_at_ == now) generation_ = GenerationOf(snapshot()->state(), self().region());
      depth_ceiling_ = DepthCeiling(now);
      if (roster_.SetCeiling(now, Ceiling(now), books_.needs())) SendBeats(now);
      roster_.pools().Survey(now);
      trader_.Survey(roster_.views());
      orders_.Survey(now);
      if (now >= reported_at_ + kReportPeriod || books_.DemandHasJumped(now - reported_at_)) SendReport(now);
    }
    surveyed_at_ = now;
  }
  if (HasFinished()) budget_->Close(now);
  AnnounceAndReport(now);
}

// No plan sends a region work until it is known to serve.
void Matcher::AnnounceAndReport(Time now) {
  Announce(now);
  if (serving_ && !reported_serving_) SendReport(now, Duration(1));
}

// It goes ahead of the host's read, so that the host is counted even if it is cut off as soon as it serves.
void Matcher::ReportArrival(Time now, const Peer& host) {
  // A starting matcher's own reports will do in a new region, which counts for the hosts that it expects, and
  // under a cap, where new hosts wait for a planner.
  const wire::Census* row = FindCensus(snapshot()->state(), self().region());
  const bool can_wait = row == nullptr || row->version() == 0 || capped_since_ != Version{};
  if (can_wait && now <= started_at_ + 4 * kReportPeriod) return;
  wire::Message message;
  wire::CellReport& report = *message.mutable_cell_report();
  report.set_arrivals(true);
  report.set_matcher(self().name());
  report.set_region(self().region());
  report.set_version(Number(version()));
  wire::HostReport& named = *report.add_hosts();
  named.set_name(host.hello.name());
  named.set_process(host.hello.token());
  named.set_first_version(Number(version()));
  Report(now, message);
}

void Matcher::SendReport(Time now, Duration unless_within) {
  if (!snapshot() || now < reported_at_ + unless_within) return;
  const Duration period = now - std::exchange(reported_at_, now);
  registered_ |= !coordinators().empty();
  if (hosts_ahead_.Update(now, peers(), *snapshot())) Read(now);
  wire::Message message;
  wire::CellReport& report = *message.mutable_cell_report();
  report.set_cell(config_.cell);
  report.set_matcher(self().name());
  report.set_region(self().region());
  report.set_address(self().address());
  // Gateways drop a drained matcher as soon as it is unlisted, so that waits until its hosts have moved.
  const bool feeds = hosts_.attached() > 0 && roster_.usable() > 0;
  report.set_leaving(told_to_stop_at_ != kNever || (label_drained_ && !feeds));
  const bool left = report.leaving() && (left_census_ || IsHeard(now));
  if (std::exchange(left_census_, left) != left) SendBeats(now);
  report.set_version(Number(version()));
  report.set_serving(serving_ || (budget_->trusted() && drain_at_ == kNever && roster_.AwaitsAllowance()));
  reported_serving_ = report.serving();
  report.set_sent_us(Stamp(now));
  report.set_period_us(period.count());
  books_.Flush(period, report);
  roster_.Describe(now, period, trader_.market(), report);
  orders_.warm_hosts().Describe(report);
  roster_.NameHosts(
      now, [&](const Peer& host) { return hosts_ahead_.Has(host, *snapshot()); }, report);
  const wire::HostClaims& claims = ClaimsIn(*snapshot(), self().region());
  for (const Peer* host : peers()) {
    if (!host->Is(wire::Hello::HOST)) continue;
    report.set_claim_above(std::max(report.claim_above(), NumberToPass(*host, *snapshot())));
    AskForClaim(*host, claims, report);
  }
  // One that takes none of its versions cannot join its roster.
  for (const Peer* host : peers()) {
    if (!host->Is(wire::Hello::HOST) || CanWait(*host) || !hosts_ahead_.Has(*host, *snapshot())) continue;
    wire::HostReport& named = *report.add_hosts();
    named.set_name(host->hello.name());
    named.set_state(wire::HostReport::AHEAD);
    named.set_version(Number(host->version));
  }
  Report(now, message);
}

void Matcher::Collect(MetricSink& sink) const {
  CollectBasics(sink, orders_.size());
  sink.Gauge("tariff_matcher_usable_hosts", "Hosts that may be given work.", roster_.usable());
  sink.Gauge("tariff_matcher_attached_hosts", "Hosts that have chosen this matcher.", hosts_.attached());
  sink.Counter("tariff_matcher_retries_total", "Requests sent to another host.",
               static_cast<double>(orders_.dispatcher().resends()));
  books_.Collect(sink);
  orders_.Collect(sink);
  std::set<std::string> classes;
  for (const PoolView& pool : roster_.views()) {
    if (pool.key == PoolKey{} || !classes.insert(pool.hardware).second) continue;
    sink.Gauge("tariff_matcher_price", "The cell's price, in worth per lane-millisecond.",
               roster_.pools().PriceOf(trader_.market(), pool.hardware).amount, {{"class", pool.hardware}});
  }
}

}  // namespace

std::unique_ptr<Role> MakeMatcher(MatcherConfig config, Network& network) {
  return std::make_unique<Matcher>(std::move(config), network);
}

}  // namespace tariff
