#include "lab/rivals/reference.h"

#include <algorithm>
#include <deque>
#include <map>

#include "fennel/catalog.h"
#include "fmt/format.h"
#include "lab/rivals/reference_market.h"
#include "lab/scenario_words.h"
#include "lab/timeline.h"

namespace tariff::lab::rivals {
namespace {

constexpr Duration kPriceEvery = std::chrono::milliseconds(5);
constexpr Duration kHandoff = std::chrono::microseconds(500);
// A call holds a lane for this part of a deadline at most.
constexpr int kCallsInADeadline = 8;

Catalog OwnCatalog() {
  wire::Policy policy;
  fennel::FillCatalog(policy);
  return Catalog(policy);
}

class Reference {
 public:
  Reference(const Scenario& scenario, const Abilities& abilities, double backlog, bool score,
            std::vector<RunSink*> sinks)
      : scenario_(scenario),
        sinks_(std::move(sinks)),
        market_(scenario, abilities, backlog),
        fleet_budget_(scenario.fleet_budget) {
    const auto mode = score ? fennel::Ranker::Mode::kScore : fennel::Ranker::Mode::kSkipScoring;
    for (int hardware = 0; hardware < scenario.class_count(); ++hardware)
      rankers_.emplace_back(mode, scenario.HardwareOf(hardware));
    for (const NodeId node : layout_.Find(Node::Kind::kHost)) {
      const HostId id = HostOf(layout_.nodes[node]);
      hosts_.try_emplace(id, Host{node, ReferenceHost(id, scenario.HardwareOf(id.hardware),
                                                      [this](const GrantRow& row) { Write(row); })});
    }
    for (int region = 0; region < scenario.region_count(); ++region) {
      budgets_.push_back(scenario.regions[region].budget);
      AwaitRequest(traffic_.emplace_back(scenario, region));
    }
    for (const Moment& moment : Timeline(scenario)) At(moment.at, [this, moment] { OnMoment(moment); });
    Survey();
    MovePrices();
  }

  Series Play() && {
    while (!agenda_.empty()) {
      const auto event = agenda_.extract(agenda_.begin());
      now_ = event.key();
      event.mapped()();
    }
    return std::move(series_);
  }

 private:
  struct Host {
    NodeId node;
    ReferenceHost work;
    Duration wakes = Duration::max();
  };
  struct Order {
    RecordRow row;  // the answer so far
    ReferenceMarket::Plan plan{};
    std::shared_ptr<Job> first{};
    std::shared_ptr<Job> second{};
  };

  void At(Duration time, std::function<void()> act) { agenda_.emplace(std::max(time, now_), std::move(act)); }
  template <class Row>
  void Write(const Row& row) {
    series_.Add(row);
    for (RunSink* sink : sinks_) sink->Add(row);
  }

  void MovePrices() {
    market_.MovePrices(kPriceEvery);
    if (now_ < scenario_.duration) At(now_ + kPriceEvery, [this] { MovePrices(); });
  }

  void AwaitRequest(Traffic& traffic) {
    const std::optional<Request> request = traffic.Next();
    if (!request) return;
    At(request->due, [this, &traffic, request = *request] {
      orders_[request.id].row.request = request;
      Dispatch(request.id);
      AwaitRequest(traffic);
    });
  }

  void Wake(const HostId& id) {
    Host& host = hosts_.at(id);
    const Duration next = host.work.Advance(now_);
    if (next == Duration::max() || std::exchange(host.wakes, next) == next) return;
    At(next, [this, id] { Wake(id); });
  }

  std::shared_ptr<Job> Reserve(const Order& order, const ReferenceMarket::Place& place, int from, int to) {
    const Request& request = order.row.request;
    auto job = std::make_shared<Job>(Job{.request_id = request.id,
                                         .depth = &catalog_.depths()[order.plan.depth],
                                         .stage = from,
                                         .end_stage = to,
                                         .due = market_.Due(request, place.host->id().region),
                                         .longest_call = DeadlineOf(scenario_, request) / kCallsInADeadline,
                                         .item_us = place.item_us});
    job->on_depth = [this, id = request.id, second = from > 0](int depth, bool last) {
      OnDepth(orders_.at(id), second, depth, last);
    };
    place.host->Add(job);
    return job;
  }

  void Dispatch(uint64_t id) {
    Order& order = orders_.at(id);
    const std::optional<ReferenceMarket::Plan> plan = market_.Choose(now_, order.row.request);
    if (!plan) return Close(order);
    order.plan = *plan;
    const auto stages = static_cast<int>(fennel::Depths()[plan->depth].stages.size());
    order.first = Reserve(order, plan->first, 0, plan->first_stages > 0 ? plan->first_stages : stages);
    order.second =
        plan->first_stages > 0 ? Reserve(order, plan->second, plan->first_stages, stages) : nullptr;
    const HostId& host = plan->first.host->id();
    At(now_ + market_.Trip(order.row.request.origin, host.region),
       [this, job = order.first, host] { Begin(*job, host, {}); });
    At(order.first->due, [this, id, job = std::weak_ptr(order.first)] {
      const auto open = orders_.find(id);
      if (open != orders_.end() && open->second.first == job.lock()) Close(open->second);
    });
  }

  void Begin(Job& job, const HostId& host, std::span<const uint64_t> kept) {
    if (job.cancelled) return;
    const v1::RankRequest request = ToRankRequest(scenario_, orders_.at(job.request_id).row.request);
    job.ranking.reset(
        static_cast<fennel::Ranking*>(rankers_[host.hardware].Begin(request, catalog_).value().release()));
    if (job.stage == 0) job.ranking->Open(*job.depth, 0);
    job.cancelled = job.stage > 0 && !job.ranking->Resume(*job.depth, job.stage, kept).ok();
    Wake(host);
  }

  void OnDepth(Order& order, bool second, int depth, bool last) {
    Job& job = second ? *order.second : *order.first;
    const HostId& host = (second ? order.plan.second : order.plan.first).host->id();
    const Ranked ranked = job.ranking->Conclude(catalog_.depths()[depth]);
    v1::RankResponse response;
    v1::Answer& answer = *response.mutable_answer();
    answer.set_host(layout_.nodes[hosts_.at(host).node].name);
    answer.set_depth(fennel::Depths()[depth].name);
    answer.set_version(version_);
    answer.set_payload(ranked.payload);
    answer.mutable_items()->Assign(ranked.items.begin(), ranked.items.end());
    order.row = MakeRecordRow(scenario_, order.row.request, now_, response);
    order.row.first_host = order.plan.first.host->id();
    order.row.first_stages = second ? order.plan.first_stages : 0;
    if (!last) return;
    if (second || !order.second) return Close(order);
    At(now_ + kHandoff, [this, next = order.second, to = order.plan.second.host->id(),
                         kept = job.ranking->Kept(*job.depth, job.end_stage)] { Begin(*next, to, kept); });
  }

  static void Cancel(Order& order) {
    for (const auto& job : {order.first, order.second}) {
      if (job) job->cancelled = true;
    }
  }

  void Close(Order& order) {
    Cancel(order);
    RecordRow& row = order.row;
    const uint64_t id = row.request.id;
    if (row.outcome != RecordRow::Outcome::kAnswered) {
      row.outcome = RecordRow::Outcome::kRefused;
      row.reason = v1::Refusal::NO_TIME;
      row.host.region = order.first ? order.plan.first.host->id().region : row.request.origin;
    }
    row.received = now_ + market_.Trip(row.request.origin, row.host.region);
    Write(row);
    orders_.erase(id);
  }

  void OnMoment(const Moment& moment) {
    faults_.Apply(moment, [](NodeId) { return false; });
    const Event& event = scenario_.events[moment.event];
    if (event.kind == Event::Kind::kBudget)
      (event.region ? budgets_[*event.region] : fleet_budget_) = event.value;
    if (event.kind == Event::Kind::kPolicy) market_.Disable(event.disabled);
    if (event.IsChange()) {
      const ChangeRow change{moment.event, now_, now_, ++version_, true};
      for (RunSink* sink : sinks_) sink->Add(change);
    }
    Survey();
  }

  // A host that is lost costs its requests their depth, and those without a baseline go elsewhere.
  void Survey() {
    const auto runs = [&](NodeId node) { return !faults_.IsDown(node) && !faults_.IsPaused(node); };
    std::vector<ReferenceHost*> live;
    std::list<std::shared_ptr<Job>> lost;
    for (auto& [id, host] : hosts_) {
      if (runs(host.node) &&
          std::ranges::any_of(layout_.cells[layout_.nodes[host.node].cell].matchers, runs)) {
        live.push_back(&host.work);
      } else {
        lost.splice(lost.end(), host.work.Stop(now_));
      }
      host.work.SetSpeed(faults_.Speed(host.node));
      host.work.SetAllowance(std::min({scenario_.host_budget, budgets_[id.region], fleet_budget_}));
    }
    market_.SetHosts(live);
    for (const std::shared_ptr<Job>& job : lost) {
      if (job->cancelled) continue;
      Order& order = orders_.at(job->request_id);
      Cancel(order);
      order.row.outcome == RecordRow::Outcome::kAnswered ? Close(order) : Dispatch(job->request_id);
    }
  }

  const Scenario& scenario_;
  std::vector<RunSink*> sinks_;
  Layout layout_{scenario_};
  Faults faults_{scenario_, layout_};
  Series series_{scenario_};
  Catalog catalog_ = OwnCatalog();
  std::deque<fennel::Ranker> rankers_;  // by class
  std::deque<Traffic> traffic_;         // by region
  std::map<HostId, Host> hosts_;
  ReferenceMarket market_;
  std::map<uint64_t, Order> orders_;  // the open ones, by request
  std::multimap<Duration, std::function<void()>> agenda_;
  Duration now_{};
  uint64_t version_ = 1;
  std::vector<double> budgets_;  // by region
  double fleet_budget_;
};

}  // namespace

absl::StatusOr<Series> PlayReference(const Scenario& scenario, const Abilities& abilities, double backlog,
                                     bool score, const std::vector<RunSink*>& sinks) {
  using enum Event::Kind;
  for (const Event& event : scenario.events) {
    if (event.kind == kIsolate || event.kind == kFloor || event.kind == kEstimatorBias ||
        event.IsPressure()) {
      return absl::InvalidArgumentError(
          fmt::format("this allocator cannot play `{}` events", kKindWords[static_cast<size_t>(event.kind)]));
    }
  }
  if (scenario.value_model != Scenario::ValueModel::kExact || scenario.estimate_noise > 0)
    return absl::InvalidArgumentError("this allocator cannot play without an exact value model");
  return Reference(scenario, abilities, backlog, score, sinks).Play();
}

}  // namespace tariff::lab::rivals
