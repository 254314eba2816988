#include "tariff/host/host.h"

#include <algorithm>

#include "absl/strings/escaping.h"
#include "absl/strings/str_cat.h"
#include "tariff/budget/fence.h"
#include "tariff/economy/estimate.h"
#include "tariff/economy/forced_depth.h"
#include "tariff/frame/host_load.h"
#include "tariff/frame/public_api.h"
#include "tariff/host/catching_up.h"
#include "tariff/host/contain.h"
#include "tariff/host/handoff.h"
#include "tariff/host/main_feeder.h"
#include "tariff/host/matcher_links.h"
#include "tariff/host/misfit.h"
#include "tariff/host/product_shelf.h"
#include "tariff/host/recent_keys.h"
#include "tariff/host/runs.h"
#include "tariff/host/scheduler.h"
#include "tariff/host/sublease.h"
#include "tariff/mesh/candidates.h"
#include "tariff/mesh/cap_clock.h"
#include "tariff/mesh/cause.h"
#include "tariff/mesh/mesh_role.h"
#include "tariff/mesh/requests.h"

namespace tariff {
namespace {

// Long enough for the matchers to hear that the host drains, and for their last work to arrive.
constexpr Duration kDrainNotice = FromMillis(200);
constexpr Duration kErrorShown = std::chrono::seconds(10);

// A ranker's list, in its own order, for peers to whom a bare name is of `default`.
std::vector<std::string> Qualified(std::vector<std::string> scorers, const std::string& product) {
  if (product == kDefaultProduct) return scorers;
  if (scorers.empty()) scorers.emplace_back("*");
  for (std::string& scorer : scorers) {
    if (scorer.find('/') == std::string::npos) scorer = absl::StrCat(product, "/", scorer);
  }
  return scorers;
}

wire::Hello HelloOf(const HostConfig& config, const Ranker& ranker, const Lanes& lanes, uint64_t process) {
  wire::Hello hello;
  hello.set_kind(wire::Hello::HOST);
  hello.set_region(config.region);
  hello.set_hardware(config.hardware);
  hello.set_lanes(lanes.count());
  hello.set_resumes(ranker.Resumes());
  for (const std::string& scorer : Qualified(ranker.Scorers(), config.product)) hello.add_scorers(scorer);
  const std::string name = config.name.empty() ? absl::StrCat("new-", absl::Hex(process)) : config.name;
  hello.set_name(
      HostName(config.region, config.hardware, config.any_number ? name : absl::StrCat(config.number)));
  hello.set_number(config.any_number ? 0 : config.number);
  hello.set_unnumbered(config.any_number);
  hello.set_named_after_machine(config.named_after_machine);
  return hello;
}

std::vector<std::string> ContactsOf(const HostConfig& config) {
  std::vector<std::string> contacts = config.matchers;
  contacts.insert(contacts.end(), config.coordinators.begin(), config.coordinators.end());
  return contacts;
}

// The matcher may have chosen under an older version than the one that the answer will state.
void Pin(const Pipeline& pipeline, frame::Work& work) {
  std::optional<uint32_t>& fixed = work.terms.fixed_depth;
  const std::optional<int> assigned = AssignedDepth(pipeline, work.bid);
  const std::optional<int> pinned =
      assigned == static_cast<int>(fixed.value_or(kBaseline)) ? assigned : PinnedDepth(pipeline, work.bid);
  if (work.entry.baseline_only) fixed = kBaseline;
  if (pinned && fixed != kBaseline) fixed = *pinned;
}

// The request as the ranker's API has it. An error is the caller's.
absl::Status Unpack(frame::Work& work, v1::RankRequest& request) {
  const std::optional<std::string_view> candidates = std::exchange(work.request.candidates, std::nullopt);
  // Refill keeps the texts of the last request, which are mostly the same.
  if (!work.request.estimate && !request.has_estimate() && !request.has_candidates() &&
      !request.has_time_left_us()) {
    frame::Refill(work.request, request);
  } else if (absl::Status filled = frame::Fill(work.request, request); !filled.ok()) {
    return filled;
  }
  if (work.entry.short_timeout) request.set_time_left_us(work.entry.short_timeout->count());
  return candidates ? ParseCandidates(*candidates, *request.mutable_candidates()) : absl::OkStatus();
}

class HostRole final : public Host, public MeshRole, private Scheduler::Listener {
 public:
  HostRole(HostConfig config, Network& network, Ranker& ranker, Lanes& lanes, Ledger* ledger)
      : MeshRole(network, HelloOf(config, ranker, lanes, ProcessSeed(network.notary(), config.seed)),
                 config.seed),
        config_(std::move(config)),
        ranker_(ranker),
        ledger_(ledger),
        scheduler_(lanes, *this, ledger) {}

  void Start(Time now) override {
    const uint64_t process = ProcessSeed(network().notary(), config_.seed);
    allowance_ = MakeSublease(now, *this, scheduler_, ledger_, process, config_.memory);
    catching_up_ = std::make_unique<CatchingUp>(now, *this, network().notary(), config_.last_version.get(),
                                                config_.matchers, self().name(), process);
    if (!config_.coordinators.empty()) catching_up_->AwaitCoordinators(now);
    matchers_.Start(now, allowance_->place());
  }

  void OnCallDone(Time now, int lane, const CallResult& result) override {
    scheduler_.OnCallDone(now, lane, result);
  }

  bool Serving() const override { return serving_; }
  void Drain(Time now) override {
    drained_at_ = std::min(drained_at_, now + kDrainNotice);
    allowance_->Finish(now);
    serving_ ? Announce(now) : SendBeats(now);
  }
  bool Drained() const override { return notice_given_ && scheduler_.size() == 0; }
  std::string Trouble() const override;
  void Collect(MetricSink& sink) const override;

 private:
  bool OnPeerUp(Time now, Peer& peer) override {
    if (peer.IsControl()) return true;
    if (!peer.Is(wire::Hello::MATCHER) || peer.address.empty()) return false;
    catching_up_->OnMatcherUp(now, peer);
    if (!current_) catching_up_->AskForRead(peer);
    return true;
  }
  void OnPeerDown(Time now, Peer& peer) override;
  void OnPeerMessage(Time now, Peer& peer, wire::Message&& message) override;
  void OnPeerWork(Time now, Peer& peer, frame::Work& work) override;
  void OnPeerCancel(Time now, Peer& peer, const frame::Cancel& cancel) override {
    matchers_.OnHeard(now, peer);
    if (!peer.IsControl()) Cancel(now, cancel.key, peer.link, cancel.id);
  }
  void OnPeerReply(Time /*now*/, Peer& /*peer*/, frame::Reply& /*reply*/) override {}
  void OnPeerState(Time now, SnapshotPtr offered) override {
    catching_up_->Hold(std::move(offered));
    TakeVersion(now);
  }
  void OnVersion(Time now) override;
  void FillBeat(Time now, const Peer& peer, wire::Beat& beat) override {
    if (peer.IsControl()) return;
    matchers_.FillBeat(now, peer, beat);
    // No matcher gives work to a host that is attached to none.
    if (!fence_.Allows(peer.hello.name(), peer.beat)) beat.clear_matcher();
    beat.set_shard(matchers_.shard());
    beat.set_trusted(matchers_.HasCurrentVersion(now));
    allowance_->FillBeat(now, peer, beat);
    cap_clock_.FillBeat(now, peer, beat);
    beat.set_vouches(current_);
    beat.set_first_version(Number(current_ ? catching_up_->first_version() : version()));
    if (const Version returned = fence_.returned_version(); returned != Version{})
      beat.set_resumed_version(Number(returned));
    catching_up_->FillBeat(now, peer, beat);
    if (scorers_changed_) *beat.mutable_scorers() = self().scorers();
    beat.set_leaving(drained_at_ != kNever);
    if (now >= error_at_ + kErrorShown) error_.clear();
    write_.load = nullptr;
    frame::HostLoad load;
    shelf_.DescribeInTurn(now, load);
    scheduler_.Describe(now, load);
    frame::Fill(load, *beat.mutable_host());
  }
  Time NextTick() const override;
  void OnTick(Time now) override;

  void OnAnswer(Time now, Job& job, bool provisional) override;
  void OnRefusal(Time now, const Job& job, v1::Refusal::Reason reason) override {
    ++refusals_;
    frame::Reply reply;
    if (IsRankers(reason)) reply.lane_time = job.spent();
    const bool casualty = job.lost_a_call() || scheduler_.lanes().Hangs(now, job, rhythm_.pulse);
    if (!job.called() && !job.pipeline().catalog().second_calls()) reply.tail.Edit().set_uncalled(true);
    reply.outcome.refusal = {.reason = reason, .casualties = casualty ? 1U : 0U};
    Reply(now, job.origin(), Describe(now, shelf_.Find(job.pipeline().product()), reply));
  }
  void OnMalformed(Time now, const Job::Origin& origin, std::string cause, Duration spent) override {
    cause = AsCause(cause);
    frame::Reply reply;
    reply.lane_time = spent;
    reply.outcome.error = cause;
    Reply(now, origin, Describe(now, nullptr, reply));
  }
  void OnRankerError(Time now, const absl::Status& error) override {
    if (error_.empty()) error_ = absl::CHexEscape(AsCause(error.message()));
    error_at_ = now;
  }
  // For work that the scheduler never sees.
  frame::Reply Refuse(Time now, const frame::Work& work, v1::Refusal::Reason reason) {
    ++refusals_;
    if (ledger_ != nullptr) ledger_->OnRefusal(now, {work.request.request_id, reason});
    frame::Reply reply;
    reply.outcome.refusal = {.reason = reason};
    Describe(now, nullptr, reply);
    return reply;
  }

  // 0 for its own matcher, and 1 for any that stands by.
  uint32_t SeatOf(const Peer& matcher) const { return matcher.hello.name() == matchers_.matcher() ? 0 : 1; }
  Time NextPulse() const;
  void TakeVersion(Time now);
  void Apply(Time now);
  void FollowRanker(Time now);
  void Begin(Time now, const Peer& matcher, const ProductShelf::Product& product, frame::Work& work,
             Duration time_left);
  // The run stops once no copy is left.
  void Cancel(Time now, uint64_t key, LinkId link, std::optional<uint64_t> id);
  void NoteWarmth(Time now, const Job& job, frame::Reply& reply);
  // The host's load, with what it knows of the `product`, which may be null.
  void Describe(Time now, const ProductShelf::Product* product, frame::HostLoad& load) {
    shelf_.Describe(now, product, load);
    scheduler_.Describe(now, load);
  }
  frame::Reply& Describe(Time now, const ProductShelf::Product* product, frame::Reply& reply) {
    Describe(now, product, reply.load.emplace());
    return reply;
  }
  // To every copy of the request.
  void Reply(Time now, const Job::Origin& origin, frame::Reply& reply);
  void ReplyOnce(Time now, const Runs::Copy& copy, bool first, frame::Reply& reply);
  // Tells the matchers at once when the host starts or stops taking work.
  void Announce(Time now);

  HostConfig config_;
  Ranker& ranker_;
  Ledger* ledger_;
  Scheduler scheduler_;
  ProductShelf shelf_{scheduler_, ranker_, self().resumes()};
  Runs runs_;
  // For the ranker. It keeps its memory from one request to the next.
  v1::RankRequest request_;
  // Of the last work, or null.
  Peer* sender_ = nullptr;
  // Each answer is sent in this.
  frame::Reply answer_;
  // The last answers that were sent together, and were of one product.
  struct Write {
    uint64_t number = 0;
    const ProductShelf::Product* product = nullptr;
    Counted<SharedLoad> load;
    // The link that was last sent that load.
    LinkId told{};
  } write_;
  MainFeeder feeder_;
  RecentKeys recent_keys_;
  std::unique_ptr<Allowance> allowance_;
  std::unique_ptr<CatchingUp> catching_up_;
  budget::Fence fence_;
  CapClock cap_clock_{*this};
  MatcherLinks matchers_{
      *this,
      ContactsOf(config_),
      {[this](const Peer& matcher) {
         return allowance_->CanBeFedBy(matcher) && fence_.Allows(matcher.hello.name(), matcher.beat);
       },
       [this](Time now, const Peer& matcher) { return allowance_->ShelterAt(now, matcher); },
       [this] { return allowance_->leaves_heir_at(); },
       [this](Time now, const membership::Place& place) { allowance_->MoveTo(now, place); },
       [this](Time now) { return !current_ || catching_up_->Bound(now); },
       [this] { return shelf_.only_finishes(); },
       [this](Time now, const Peer& matcher) {
         if (!recent_keys_.empty()) Send(matcher, recent_keys_.Describe(now));
       }}};
  // Its version is as new as any that it applied before it was restarted.
  bool current_ = false;
  // The policy has it. It then counts as serving even with no allowance, which its matchers know of.
  bool seated_ = false;
  bool serving_ = false;
  bool warm_ = false;
  bool connected_ = true;
  Time drained_at_ = kNever;
  bool notice_given_ = false;
  Rhythm rhythm_ = Rhythm::For({});
  // The ranker's, when it last named its scorers. Once those have changed, every beat repeats them.
  uint64_t revision_ = 0;
  bool scorers_changed_ = false;
  // Its ranker has had a cache hit.
  bool ever_warm_ = false;
  // The first of the ranker's recent errors outside scoring, and when the last came.
  std::string error_;
  Time error_at_ = kLongAgo;
  uint64_t answers_ = 0;
  uint64_t refusals_ = 0;
  uint64_t cancels_ = 0;
};

void HostRole::OnPeerDown(Time now, Peer& peer) {
  if (&peer == sender_) sender_ = nullptr;
  matchers_.OnPeerDown(now, peer);
  if (peer.IsControl()) return;
  catching_up_->OnMatcherDown(peer);
  for (const uint64_t key : runs_.KeysOn(peer.link)) Cancel(now, key, peer.link, std::nullopt);
}

void HostRole::Cancel(Time now, uint64_t key, LinkId link, std::optional<uint64_t> id) {
  Runs::Run* run = runs_.Find(key);
  if (run == nullptr || run->copies.empty()) return;
  const auto meant = [&](const Runs::Copy& copy) {
    return copy.link == link && copy.id == id.value_or(copy.id);
  };
  Peer* peer = run->answered() ? nullptr : FindPeer(link);
  for (auto owed = std::ranges::count_if(run->copies, meant); peer != nullptr && owed > 0; --owed)
    peer->pulser.Paid();
  run->copies.erase(std::remove_if(run->copies.begin(), run->copies.end(), meant), run->copies.end());
  if (!run->copies.empty()) return;
  ++cancels_;
  runs_.End(*run);
  scheduler_.Cancel(now, {key});
}

void HostRole::OnPeerMessage(Time now, Peer& peer, wire::Message&& message) {
  if (message.has_beat() && SeatOf(peer) == 0) fence_.OnOwnMatcher(peer.beat);
  if (message.has_beat() && !peer.IsControl()) fence_.OnMatcher(peer.hello.name(), peer.beat);
  matchers_.OnMessage(now, peer, message);
  if (peer.IsControl()) return;
  allowance_->OnMessage(now, peer, message);
  catching_up_->OnMessage(now, peer, message);
  TakeVersion(now);
}

void HostRole::TakeVersion(Time now) {
  Adopt(now, catching_up_->Release(now));
  if (!current_ && catching_up_->CaughtUp(now)) {
    current_ = true;
    Apply(now);
  }
  if (catching_up_->HoldsAChange()) Announce(now);
}

void HostRole::OnVersion(Time now) {
  matchers_.OnVersion(now);
  if (current_) Apply(now);
}

void HostRole::Apply(Time now) {
  catching_up_->Remember(now);
  const Snapshot& state = *snapshot();
  const std::vector<std::string> scorers(self().scorers().begin(), self().scorers().end());
  shelf_.Adopt(now, state, config_.hardware, Inventory::Parse(scorers).value_or(Inventory()));
  rhythm_ = Rhythm::For(state.deadline());
  scheduler_.SetTerms(now, state.deadline(), shelf_.shortest_deadline(),
                      state.Floor(config_.region, config_.hardware));
  seated_ = allowance_->Adopt(now, state);
  scheduler_.Advance(now);
  const bool was_serving = serving_;
  Announce(now);
  if (serving_ == was_serving) SendBeats(now);
}

void HostRole::FollowRanker(Time now) {
  revision_ = ranker_.Revision();
  std::vector<std::string> scorers;
  if (const absl::Status asked = Contain([&] { scorers = ranker_.Scorers(); }); !asked.ok())
    return OnRankerError(now, asked);
  if (scorers.empty()) return;
  scorers = Qualified(std::move(scorers), config_.product);
  if (const absl::Status listed = Inventory::Parse(scorers).status(); !listed.ok())
    return OnRankerError(now, listed);
  if (std::ranges::equal(scorers, self().scorers())) return;
  scorers_changed_ = true;
  RestateScorers(scorers);
  if (current_) Apply(now);
}

void HostRole::OnPeerWork(Time now, Peer& peer, frame::Work& work) {
  runs_.Expect(work.attempt.key);
  matchers_.OnWork(now, peer);
  if (peer.IsControl()) return;
  sender_ = &peer;
  const Duration waited = peer.clock.Observe(now, Stamp(work.attempt.sent_at));
  const Runs::Copy copy{peer.link, work.attempt.id, waited, network().CoreWait(now, waited)};
  peer.pulser.Owe(now - copy.waited);
  if (work.tail && work.tail->has_sublease()) allowance_->OnSublease(now, peer, work.tail->sublease());
  const ProductShelf::Product* product = current_ ? shelf_.Named(work.request.product) : nullptr;
  const Pipeline* pipeline = product != nullptr ? product->pipeline.get() : nullptr;
  if (work.terms.handoff && (pipeline == nullptr || pipeline->id() != work.bid.layout || !self().resumes()))
    work.terms.handoff.reset();
  const bool held = work.tail->has_resume()
                        ? product != nullptr && product->finishes && MayResume(*pipeline, version(), work)
                        : product == nullptr || product->served();
  const bool able = current_ && !catching_up_->HoldsAChange() && scheduler_.lanes().allowance() > 0 && held;
  const Duration time_left =
      able ? std::clamp(work.attempt.time_left, {}, snapshot()->deadline()) - copy.waited : Duration{};
  Runs::Run* run = runs_.Find(work.attempt.key);
  const bool once = pipeline != nullptr && !pipeline->catalog().second_calls();
  // A router whose version still allows second calls may send a copy.
  if (time_left <= Duration::zero() || (once && work.attempt.retry && run == nullptr)) {
    frame::Reply reply = Refuse(now, work, v1::Refusal::NO_TIME);
    if (once) reply.tail.Edit().set_uncalled(true);
    return ReplyOnce(now, copy, true, reply);
  }
  if (run == nullptr) {
    run = &runs_.Open(now, work.attempt.key, now + time_left);
    run->copies.push_back(copy);
    run->affinity = work.entry.affinity;
    if (product == nullptr)
      return OnMalformed(now, {.id = work.attempt.key}, UnknownProduct(work.request.product), {});
    return Begin(now, peer, *product, work, time_left);
  }
  if (!run->finished()) run->copies.push_back(copy);
  if (run->answered()) {
    frame::Reply reply = run->latest.Recall();
    if (reply.outcome.answer) reply.outcome.answer->host = self().name();
    reply.provisional = !run->finished();
    scheduler_.Describe(now, reply.load.emplace(*run->load));
    ReplyOnce(now, copy, true, reply);
  }
  // The run may have been waiting for a lease.
  scheduler_.Advance(now);
}

void HostRole::Begin(Time now, const Peer& matcher, const ProductShelf::Product& product, frame::Work& work,
                     Duration time_left) {
  const Pipeline& pipeline = *product.pipeline;
  const Job::Origin origin{work.attempt.key, work.request.request_id,
                           work.entry.tenant.empty() ? 0 : SeatOf(matcher), runs_.newest()};
  if (const absl::Status unpacked = Unpack(work, request_); !unpacked.ok())
    return OnMalformed(now, origin, std::string(unpacked.message()), {});
  absl::StatusOr<std::unique_ptr<Ranking>> ranking;
  const absl::Status called = Contain([&] { ranking = ranker_.Begin(request_, pipeline.catalog()); });
  if (!called.ok()) ranking = called;
  if (absl::IsInvalidArgument(ranking.status())) {
    return OnMalformed(now, origin, std::string(ranking.status().message()), {});
  }
  if (!ranking.ok() || *ranking == nullptr) {
    const absl::Status error = ranking.ok() ? absl::InternalError("Begin gave no ranking") : ranking.status();
    const v1::Refusal::Reason reason = RefusalOfRanker(error);
    reason == v1::Refusal::RANKER_BUSY ? scheduler_.OnRankerBusy(now) : OnRankerError(now, error);
    frame::Reply reply = Refuse(now, work, reason);
    reply.lane_time = Duration::zero();
    return Reply(now, origin, reply);
  }

  Conform(pipeline.catalog(), work.bid, work.terms.fixed_depth);
  Pin(pipeline, work);
  if (work.terms.price.amount >= 0 && work.terms.horizon > 0 && !work.terms.fixed_depth &&
      feeder_.Sent(matcher.link)) {
    scheduler_.SetCellPrice(work.terms.price, work.terms.horizon);
  }
  // It is the sum of each hop's worst usual delay. The hops' own margins cover the first few milliseconds.
  const Duration delay = std::max(work.attempt.margin - FromMillis(5), Duration::zero());
  // With so little of the caller's own time, a baseline that may be late is better than a refusal.
  const Duration patience =
      work.entry.short_timeout ? PatienceFor(*work.entry.short_timeout) : rhythm_.patience;
  const Duration margin = time_left < patience ? Duration::zero() : std::min(delay, time_left / 4);
  const DepthSet excluded = (*ranking)->Excluded();
  const DepthSet depths = work.terms.handoff || work.tail->has_resume()
                              ? DepthsOfLeg(pipeline, product.scorers, excluded, time_left - margin, work)
                              : product.depths;
  const DepthSet allowed = depths & ~excluded;
  auto job = MakeJob(origin, now + time_left - margin, snapshot(), pipeline, *std::move(ranking), work,
                     allowed, *product.pace);
  job->set_candidates(request_.candidates().ids_size());
  if (!config_.tells_warm_from_cold) job->IgnoreWarmth();
  // A depth that the host lacks says nothing of the request.
  if (excluded != 0 && (work.request.receipt || work.bid.study->measure()))
    job->ReportExcluded(excluded & product.depths);
  if (v1::Explanation* explanation = job->explanation()) {
    explanation->set_cell_price(work.terms.price.amount);
    explanation->set_backlog_ms(scheduler_.Backlog(now).amount);
    explanation->set_time_left_ms(Millis(time_left));
  }
  scheduler_.Admit(now, std::move(job), work.attempt.may_bounce, work.terms.trial);
}

void HostRole::NoteWarmth(Time now, const Job& job, frame::Reply& reply) {
  const Pace& pace = scheduler_.pace(job.pipeline());
  if (job.costs().any_warm()) job.costs().ReportWarmth(pace, reply);
  if (const uint64_t key = runs_.Unfinished(job.origin().id, job.origin().run).affinity)
    recent_keys_.Add(now, key, job.costs().Warmed(pace));
}

void HostRole::OnAnswer(Time now, Job& job, bool provisional) {
  ProductShelf::Product* product = shelf_.Find(job.pipeline().product());
  if (job.AddsNothing()) {
    frame::Reply reply;
    if (!provisional) reply.lane_time = job.spent();
    reply.outcome.refusal.emplace();
    if (std::string warning = job.Warning(); !warning.empty())
      reply.tail.Edit().set_warning(std::move(warning));
    return Reply(now, job.origin(), Describe(now, product, reply));
  }
  frame::Reply& reply = answer_;
  if (!write_.load || write_.number != scheduler_.write() || write_.product != product) {
    write_ = {scheduler_.write(), product, Counted(new SharedLoad)};
    Describe(now, product, *write_.load);
    reply.load = *write_.load;
  }
  reply.lane_time = provisional ? std::nullopt : std::optional(job.spent());
  reply.provisional = provisional;
  reply.tail.reset();
  reply.warm_cost.clear();
  frame::Answer& answer = reply.outcome.answer.emplace();
  reply.depth = job.Answer(answer);
  reply.empty =
      job.rejected() || (answer.items.empty() && answer.payload.empty() && !(answer.quality.value_or(0) > 0));
  if (!provisional && answer.payload.size() > KeptAnswer::kMostReusedBytes)
    answer.bulk = job.ReleasePayload();
  job.HandOff(reply);
  ever_warm_ = ever_warm_ || job.costs().any_warm();
  if (!provisional && ever_warm_) NoteWarmth(now, job, reply);
  answer.host = self().name();
  answer.version = job.snapshot().version();
  answer.price = job.fixed() ? Price{} : job.cleared();
  if (job.explanation() != nullptr) {
    v1::Explanation& explanation = *answer.tail.Edit().mutable_explanation();
    explanation.set_host_price(answer.price.amount);
    explanation.set_host_ms(Millis(now - job.arrived()));
    explanation.set_lane_ms(Millis(job.spent()));
  }
  if (!provisional && product != nullptr) product->latencies.Add(now - job.arrived());
  answers_ += provisional ? 0 : 1;
  Reply(now, job.origin(), reply);
  answer.bulk.reset();
}

void HostRole::Reply(Time now, const Job::Origin& origin, frame::Reply& reply) {
  Runs::Run& run = runs_.Unfinished(origin.id, origin.run);
  const bool first = !run.answered();
  run.latest.Keep(reply);
  if (run.answered()) run.load = write_.load;
  const auto send = [&](const Runs::Copy& copy) {
    // Of a dense host's write, only a link's first answer carries the load.
    if (run.answered() && std::exchange(write_.told, copy.link) == copy.link && scheduler_.dense()) {
      reply.load.reset();
    } else if (run.answered() && !reply.load) {
      reply.load = *run.load;
    }
    ReplyOnce(now, copy, first, reply);
  };
  for (size_t index = 1; index < run.copies.size(); ++index) send(run.copies[index]);
  send(run.copies.front());
  if (!reply.provisional) runs_.End(run);
}

void HostRole::ReplyOnce(Time now, const Runs::Copy& copy, bool first, frame::Reply& reply) {
  Peer* peer = sender_ != nullptr && sender_->link == copy.link ? sender_ : FindPeer(copy.link);
  if (peer == nullptr) return;
  if (first) peer->pulser.Paid();
  reply.id = copy.id;
  reply.queueing_delay = copy.waited;
  reply.core_wait = copy.core_wait;
  if (scheduler_.HasOverages()) scheduler_.MoveOveragesTo(SeatOf(*peer), reply);
  SendReply(now, *peer, reply);
  if (reply.tail) reply.tail.Edit().clear_overages();
}

void HostRole::Announce(Time now) {
  warm_ = now >= scheduler_.lanes().usable_from();
  connected_ = scheduler_.lanes().connected();
  const bool serving = warm_ && seated_ && connected_ && shelf_.serves_any() && !scheduler_.hung() &&
                       drained_at_ == kNever && !catching_up_->HoldsAChange();
  if (std::exchange(serving_, serving) != serving) SendBeats(now);
}

Time HostRole::NextPulse() const {
  Time pulse_at = kNever;
  for (const Peer* peer : peers()) pulse_at = std::min(pulse_at, peer->pulser.PulseAt(rhythm_));
  return pulse_at;
}

Time HostRole::NextTick() const {
  if (ranker_.Revision() != revision_) return kLongAgo;
  if (scheduler_.lanes().wishes() || scheduler_.lanes().connected() != connected_) return kLongAgo;
  const auto has_overages = [&](const Peer* peer) { return scheduler_.HasOverages(SeatOf(*peer)); };
  if (scheduler_.HasOverages() && std::ranges::any_of(peers(), has_overages)) return kLongAgo;
  return std::min({scheduler_.NextWake(), warm_ ? kNever : scheduler_.lanes().usable_from(),
                   notice_given_ ? kNever : drained_at_, allowance_->NextWake(), matchers_.NextWake(),
                   catching_up_->NextWake(), NextPulse()});
}

void HostRole::OnTick(Time now) {
  if (ranker_.Revision() != revision_) FollowRanker(now);
  if (now >= catching_up_->NextWake()) TakeVersion(now);
  matchers_.OnWake(now);
  allowance_->OnWake(now);
  scheduler_.SetBrevity(network().Brevity());
  // An answer that is ready does for a pulse.
  if (now >= std::min(scheduler_.NextWake(), NextPulse())) scheduler_.Advance(now);
  if (scheduler_.lanes().wishes()) allowance_->AskForLonger(now);
  notice_given_ = now >= drained_at_;
  Announce(now);
  for (Peer* peer : peers()) {
    // Work that was cancelled, or outlasted its reply, is charged by a reply to no request.
    if (scheduler_.HasOverages() && scheduler_.HasOverages(SeatOf(*peer))) {
      frame::Reply reply;
      ReplyOnce(now, {peer->link, 0, {}}, false, Describe(now, nullptr, reply));
    }
    if (now >= peer->pulser.PulseAt(rhythm_)) SendBeat(now, *peer);
  }
}

std::string HostRole::Trouble() const {
  if (std::ranges::all_of(peers(), &Peer::IsControl))
    return "takes no work: it has found no matcher that takes its region and class";
  if (!current_) return "takes no work: " + catching_up_->Obstacle();
  if (!seated_) return "takes no work: the policy does not list its region and class";
  if (!connected_) return "takes no work: its ranker does not answer";
  if (scheduler_.hung()) return "takes no work: the ranker hangs on every lane that it has allowance for";
  if (!error_.empty()) return "fails requests, as its ranker does: " + error_;
  return Misfit(*snapshot(), self());
}

void HostRole::Collect(MetricSink& sink) const {
  const Scheduler::Totals& totals = scheduler_.totals();
  const auto count = [](auto number) { return static_cast<double>(number); };
  CollectBasics(sink, scheduler_.size());
  sink.Gauge("tariff_host_allowance", "The share of its lane time that the host may spend.",
             scheduler_.lanes().allowance());
  sink.Gauge("tariff_host_claimed",
             "1 once its machine has its name, as a restart without coordinators needs.",
             catching_up_ && catching_up_->HasClaim() ? 1 : 0);
  sink.Gauge("tariff_host_price", "The host's price, in worth per lane-millisecond.",
             scheduler_.cleared().amount);
  constexpr std::string_view kSpend = "tariff_host_spend_seconds_total";
  sink.Counter(kSpend, "Lane time granted.", Seconds(totals.baseline_spend), {{"work", "baseline"}});
  sink.Counter(kSpend, "Lane time granted.", Seconds(totals.optional_spend), {{"work", "optional"}});
  sink.Counter("tariff_host_answers_total", "Final answers.", count(answers_));
  shelf_.products().ForEach([&](const ProductShelf::Product& product, const Pipeline& pipeline) {
    product.latencies.Collect(sink, "tariff_host_latency_seconds",
                              "From reading a request to its final answer.", pipeline.name());
  });
  sink.Counter("tariff_host_refusals_total", "Baselines handed back to the matcher.", count(refusals_));
  sink.Counter("tariff_host_cancels_total", "Requests stopped because nobody awaits them.", count(cancels_));
  sink.Counter("tariff_host_cuts_total", "Times that a request's planned depth was lowered.",
               count(totals.cuts));
  sink.Counter("tariff_host_ranker_failures_total", "Batches that failed.", count(totals.ranker_failures));
  sink.Counter("tariff_host_ranker_busy_total", "Calls that the ranker was too busy for.",
               count(totals.busy_calls));
  sink.Counter("tariff_host_calls_total", "Calls of a scorer.", count(totals.calls));
}

}  // namespace

std::unique_ptr<Host> MakeHost(HostConfig config, Network& network, Ranker& ranker, Lanes& lanes,
                               Ledger* ledger) {
  return std::make_unique<HostRole>(std::move(config), network, ranker, lanes, ledger);
}

}  // namespace tariff
