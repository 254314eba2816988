#include "lab/sim/simulation.h"

#include <algorithm>
#include <cmath>

#include "lab/change_request.h"
#include "tariff/client/directory.h"

namespace tariff::lab::sim {
namespace {

using std::chrono_literals::operator""ms;
using std::chrono_literals::operator""s;

constexpr Duration kStep = 100ms;  // rows reach the sinks this often
constexpr auto kStartSpread = 500ms;
constexpr Duration kLongestStart = 30s;
constexpr Duration kSettle = 1s;
constexpr Duration kLongestWaitForChanges = 20s;
constexpr Duration kReadPeriod = 500ms;
constexpr double kRatePerCaller = 5000;
// Past those that one caller links to, so that every gateway has about two.
constexpr double kGatewaysPerCaller = 4;

}  // namespace

Simulation::Simulation(Scenario scenario, const Options& options, std::vector<RunSink*> sinks)
    : scenario_(std::move(scenario)), sinks_(std::move(sinks)), fleet_(scenario_, options) {
  sinks_.push_back(&series_);
  Engine& engine = fleet_.engine();
  Random random(scenario_.seed);
  // Processes that all started in the same instant would beat and report in step.
  for (NodeId node = 0; node < fleet_.layout().size(); ++node) {
    engine.At(1ms * (random.Next() % kStartSpread.count()), [&engine, node] { engine.Start(node); });
  }
  engine.RunUntil(kStartSpread);
  AwaitService();
  for (int region = 0; region < scenario_.region_count(); ++region) AddUsers(region, options);
  fleet_.StartAt(engine.now() + kSettle);
  engine.RunUntil(fleet_.start());

  for (auto& [machine, users] : users_) {
    engine.Call(machine, [&each = users, start = fleet_.start()](Time) { each.Begin(start); });
  }
  for (const Moment& moment : Timeline(scenario_)) {
    engine.At(fleet_.start() + moment.at, [this, moment] { OnMoment(moment); });
  }
  if (std::ranges::any_of(scenario_.events, &Event::IsChange)) ReadPolicy();
}

void Simulation::AwaitService() {
  const auto serves = [this](NodeId node) {
    return fleet_.role(node) == nullptr || fleet_.role(node)->Serving();
  };
  for (NodeId node = 0; node < fleet_.layout().size(); ++node) {
    while (!serves(node) && now() < kLongestStart) fleet_.engine().RunUntil(now() + kStep);
  }
}

void Simulation::AddUsers(int region, const Options& options) {
  const Layout& layout = fleet_.layout();
  const auto gateways = static_cast<double>(layout.Find(Node::Kind::kGateway, region).size());
  const double callers = std::max(scenario_.regions[region].PeakRate() / kRatePerCaller,
                                  std::floor((gateways - Directory::kLinks) / kGatewaysPerCaller));
  const int shards = std::clamp(static_cast<int>(std::ceil(callers)), 1, Traffic::kMaxShards);
  for (int shard = 0; shard < shards; ++shard) {
    CallerConfig config{.gateways = layout.GatewaysFor(scenario_, region)};
    const MachineId id = fleet_.AddBeside(
        layout.users[region],
        {.noisy = false, .cpu = fleet_.OwnCore(), .boot = [this, config](Machine& machine) mutable {
           config.seed = machine.random().Next();
           return fleet_.parts().caller(config, machine.network());
         }});
    Users::Source source = options.traffic ? options.traffic(region, shard, shards)
                                           : [traffic = Traffic(scenario_, region, shard, shards)]() mutable {
                                               return traffic.Next();
                                             };
    users_.try_emplace(id, scenario_, fleet_.engine().machine(id), std::move(source), fleet_.rows(id),
                       options.on_response);
    fleet_.engine().Start(id);
  }
}

void Simulation::RunUntil(Duration time) {
  while (now() < time) {
    fleet_.engine().RunUntil(fleet_.start() + std::min(time, (now() / kStep + 1) * kStep));
    fleet_.MoveRowsTo(sinks_);
  }
}

void Simulation::Finish() {
  RunUntil(scenario_.duration + scenario_.deadline + kSettle);
  // As in a real run, faults that last to the end are then undone, so that changes can be stored.
  for (int e = 0; unanswered_changes_ > 0 && e < std::ssize(scenario_.events); ++e) {
    const Event& event = scenario_.events[e];
    if (event.IsFault() && event.end >= scenario_.duration && event.role != Event::Role::kHost)
      fleet_.engine().At(fleet_.engine().now(), [this, e] { OnMoment({now(), e, /*undo=*/true}); });
  }
  while (unanswered_changes_ > 0 && now() < scenario_.duration + kLongestWaitForChanges)
    RunUntil(now() + kStep);
  for (auto& [machine, users] : users_) users.End();
  const std::vector<SnapshotPtr>& versions = fleet_.store().versions();
  for (ChangeRow& change : changes_) {
    const auto stored = std::ranges::find(versions, Version{change.version}, &Snapshot::version);
    change.read_back = stored != versions.end() &&
                       HoldsChange(scenario_, scenario_.events[change.event], (*stored)->policy());
    fleet_.rows(fleet_.layout().operators).Add(change);
  }
  fleet_.MoveRowsTo(sinks_);
}

void Simulation::OnMoment(const Moment& moment) {
  for (const Action& action : fleet_.Apply(moment)) {
    if (action.kind == Action::Kind::kChange) Submit(moment.event);
  }
  if (moment.undo) return;
  for (const NodeId victim : fleet_.faults().Victims(moment.event)) {
    fleet_.rows(victim).Add(VictimRow{moment.event, fleet_.layout().nodes[victim].name});
  }
}

void Simulation::Ask(wire::AdminRequest request, Operators::Done done) {
  const NodeId operators = fleet_.layout().operators;
  fleet_.engine().Call(operators,
                       [this, operators, request = std::move(request), done = std::move(done)](Time time) {
                         static_cast<Operators*>(fleet_.role(operators))->Ask(time, request, done);
                       });
}

void Simulation::Submit(int event) {
  wire::AdminRequest request;
  *request.mutable_change() = ToChangeRequest(scenario_, event);
  ++unanswered_changes_;
  Ask(std::move(request), [this, event, submitted = now()](Time, const wire::AdminResponse& response) {
    --unanswered_changes_;
    if (response.has_changed())
      changes_.push_back({event, submitted, OperatorsNow(), response.changed().version()});
  });
}

void Simulation::ReadPolicy() {
  wire::AdminRequest request;
  request.mutable_read();
  Ask(std::move(request), [this, invoked = now()](Time, const wire::AdminResponse& response) {
    if (!response.has_state()) return;
    fleet_.rows(fleet_.layout().operators)
        .Add(MakeReadRow(scenario_, invoked, OperatorsNow(), response.state()));
  });
  if (now() >= scenario_.duration) return;
  fleet_.engine().At(fleet_.engine().now() + kReadPeriod, [this] { ReadPolicy(); });
}

}  // namespace tariff::lab::sim
