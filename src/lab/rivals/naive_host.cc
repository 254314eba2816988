#include <deque>

#include "lab/rivals/naive.h"
#include "lab/rivals/two_choices.h"
#include "tariff/frame/public_api.h"

namespace tariff::lab::rivals {
namespace {

// No request may cost more than this share of its time, which leaves the rest for the queue.
constexpr float kCostCap = 0.25F;

class NaiveHost final : public Host, public NaiveRole {
 public:
  NaiveHost(const HostConfig& config, Network& network, Ranker& ranker, Lanes& lanes, Ledger* ledger)
      : NaiveRole(network, HelloOf(config, lanes), config.seed),
        matchers_(config.matchers),
        ranker_(ranker),
        lanes_(lanes),
        ledger_(ledger),
        running_(lanes.count()) {}

  void Start(Time now) override { KeepLinks(now, matchers_); }
  bool Serving() const override { return snapshot() && price_.amount > 0; }

  void OnCallDone(Time now, int lane, const CallResult& results) override {
    const BatchResult& result = results.front();
    Job& job = *running_[lane];
    if (ledger_ != nullptr)
      ledger_->OnGrant({job.request.request_id(), result.started, result.took, job.optional});
    job.scored += result.scored;
    if (!result.failed && RunNextBatch(now, lane)) return;
    Reply(job, !result.failed);
    running_[lane].reset();
    FillLanes(now);
  }

 private:
  struct Job {
    LinkId balancer{};
    uint64_t id = 0;
    v1::RankRequest request;
    Time due;
    SnapshotPtr state;
    int depth = kBaseline;
    Price price;
    std::shared_ptr<Ranking> ranking{};
    bool optional = false;
    int stage = -1;
    int scored = 0;
  };

  static wire::Hello HelloOf(const HostConfig& config, const Lanes& lanes) {
    wire::Hello hello = Introduce(wire::Hello::HOST, config.region);
    hello.set_name(HostName(config.region, config.hardware, config.number));
    hello.set_hardware(config.hardware);
    hello.set_number(config.number);
    hello.set_lanes(lanes.count());
    return hello;
  }

  void OnVersion(Time now) override {
    const int hardware = snapshot()->FindClass(self().hardware()).value_or(0);
    for (int s = 0; s < snapshot()->pipelines().first().catalog().scorer_count(); ++s)
      pace_[s] = 1 / snapshot()->pipelines().first().Speed(hardware, s);
    if (ledger_ != nullptr) ledger_->OnVersion(now, version(), snapshot()->policy().host_budget());
  }

  void OnPeerMessage(Time /*now*/, Peer& /*peer*/, wire::Message&& message) override {
    if (message.beat().has_cell()) price_ = {message.beat().cell().price()};
  }
  void OnPeerReply(Time /*now*/, Peer& /*peer*/, frame::Reply& /*reply*/) override {}
  void OnPeerCancel(Time /*now*/, Peer& /*peer*/, const frame::Cancel& /*cancel*/) override {}

  void OnPeerWork(Time now, Peer& peer, frame::Work& work) override {
    if (!snapshot()) return;
    const Catalog& catalog = snapshot()->pipelines().first().catalog();
    v1::RankRequest request;
    if (work.bid.layout != catalog.layout() || !frame::Fill(work.request, request).ok()) return;
    const Duration time_left = work.attempt.time_left;
    std::array<Compute, kMaxScorers> item_costs{};
    for (int s = 0; s < catalog.scorer_count(); ++s)
      item_costs[s] = {work.bid.item_cost_us[s] * 1e-3F * pace_[s]};
    DepthCosts costs;
    catalog.Costs(item_costs, costs);
    const int depth = BestDepth(work.bid.gain, work.bid.value, costs, catalog.enabled(), price_,
                                {kCostCap * Millis(time_left)});
    bought_ += FromMillis(costs[depth].amount);
    queue_.push_back(
        {peer.link, work.attempt.id, std::move(request), now + time_left, snapshot(), depth, price_});
    FillLanes(now);
  }

  void FillBeat(Time /*now*/, const Peer& /*peer*/, wire::Beat& beat) override {
    beat.mutable_host()->set_spent_us(bought_.count());
  }

  void FillLanes(Time now) {
    for (int lane = 0; lane < lanes_.count(); ++lane) {
      for (; !running_[lane] && !queue_.empty(); queue_.pop_front()) {
        Job& job = queue_.front();
        if (now < job.due)
          job.ranking =
              ranker_.Begin(job.request, job.state->pipelines().first().catalog()).value_or(nullptr);
        if (!job.ranking) {
          Reply(job, false);
          continue;
        }
        running_[lane] = std::move(job);
        RunNextBatch(now, lane);
      }
    }
  }

  // The baseline's stages, then the rest of the job's depth, which extends them.
  bool RunNextBatch(Time now, int lane) {
    Job& job = *running_[lane];
    while (true) {
      const Depth& depth =
          job.state->pipelines().first().catalog().depths()[job.optional ? job.depth : kBaseline];
      if (job.stage >= 0 && job.scored < depth.stages[job.stage].items) {
        const Stage& stage = depth.stages[job.stage];
        const Batch batch{job.ranking, job.stage, job.scored, stage.items, {}, stage.scorer};
        lanes_.Run(now, lane, {stage.scorer, {batch}, now, kForever});
        return true;
      }
      if (job.stage + 1 < std::ssize(depth.stages)) {
        job.ranking->Open(depth, ++job.stage);
        job.scored = 0;
      } else if (std::exchange(job.optional, true)) {
        return false;
      }
    }
  }

  void Reply(const Job& job, bool answered) {
    frame::Reply reply;
    reply.id = job.id;
    Ranked ranked;
    if (answered) {
      const Depth& depth = job.state->pipelines().first().catalog().depths()[job.depth];
      ranked = job.ranking->Conclude(depth);
      reply.outcome.answer = {.version = version(),
                              .price = job.price,
                              .depth = depth.name,
                              .host = self().name(),
                              .items = frame::Packed<uint64_t>::Of(ranked.items)};
    } else {
      reply.outcome.refusal = {.reason = v1::Refusal::NO_TIME, .region = self().region()};
    }
    network().SendFrame(job.balancer, &reply);
  }

  static constexpr Duration kForever = std::chrono::hours(1);

  std::vector<std::string> matchers_;
  Ranker& ranker_;
  Lanes& lanes_;
  Ledger* ledger_;
  std::array<float, kMaxScorers> pace_{};
  Price price_;
  Duration bought_{};
  std::deque<Job> queue_;
  std::vector<std::optional<Job>> running_;  // by lane
};

}  // namespace

std::unique_ptr<Host> MakeNaiveHost(const HostConfig& config, Network& network, Ranker& ranker, Lanes& lanes,
                                    Ledger* ledger) {
  return std::make_unique<NaiveHost>(config, network, ranker, lanes, ledger);
}

}  // namespace tariff::lab::rivals
