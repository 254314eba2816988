#include "lab/real/run.h"

#include "fmt/ostream.h"
#include "lab/real/firewall.h"
#include "lab/real/ledgers.h"
#include "lab/real/load.h"
#include "lab/real/operators.h"
#include "lab/real/pressure.h"
#include "lab/real/recorder.h"
#include "lab/real/sandbox.h"
#include "lab/real/try.h"
#include "lab/real/usage.h"
#include "lab/scenario_words.h"
#include "lab/squeeze.h"

namespace tariff::lab {
namespace {

using namespace std::chrono_literals;

// Clients and gateways finish their handshakes with far regions meanwhile.
constexpr Duration kLeadIn = 1s;
constexpr Duration kSampleEvery = 1s;
constexpr Duration kReportEvery = 10s;
// A request with no response this long after its deadline is lost.
constexpr Duration kGrace = 1s;
// For changes that the faults held up until the end.
constexpr Duration kLastChance = 20s;
// On several machines, the control plane stays up this long after the end, for the operators' last reads.
constexpr Duration kLinger = 15s;

// A stall between reading the two clocks would make it early, so the latest of a few tries counts.
Time OnSteadyClock(std::chrono::system_clock::time_point moment) {
  Time latest = kLongAgo;
  for (int tries = 0; tries < 5; ++tries) {
    const Time now = Now();
    latest = std::max(latest, now + std::chrono::floor<Duration>(moment - std::chrono::system_clock::now()));
  }
  return latest;
}

class Run {
 public:
  Run(const Scenario& scenario, const RunOptions& options, std::ostream& progress)
      : scenario_(scenario), options_(options), progress_(progress), layout_(scenario) {}

  absl::Status SetUp();
  absl::Status Play();

 private:
  bool Alone() const { return options_.machines.empty(); }
  template <class Test>
  bool AnyEvent(Test test) const {
    return std::ranges::any_of(scenario_.events, test);
  }
  absl::Status BuildNetwork();
  absl::Status StartFleet();
  absl::Status PlayTimeline(const Recorder& recorder, Usage& usage);
  absl::Status Carry(const Moment& moment);
  absl::Status Heal();
  void NoteDeaths();
  void WriteVictims(RunSink& sink) const;

  const Scenario& scenario_;
  const RunOptions& options_;
  std::ostream& progress_;
  Interrupts interrupts_;
  Layout layout_;
  Placement placement_;
  Faults faults_{scenario_, layout_};
  std::optional<Sandbox> sandbox_;
  std::unique_ptr<Firewall> firewall_;
  std::unique_ptr<Fleet> fleet_;
  std::vector<std::unique_ptr<Load>> loads_;
  std::optional<Operators> operators_;
  std::optional<Pressure> pressure_;
  SqueezeReport squeeze_{scenario_};
  Time zero_;
  absl::Status first_death_;
};

absl::Status Run::BuildNetwork() {
  placement_ =
      Place(scenario_, layout_, Alone() ? std::vector<Machine>(1) : options_.machines, options_.machine);
  if (Alone()) {
    absl::StatusOr<Sandbox> sandbox = Sandbox::Enter(scenario_, layout_, placement_);
    if (!sandbox.ok()) return sandbox.status();
    sandbox_ = *std::move(sandbox);
  }
  if (options_.routers) PairRouters(layout_, placement_);
  if (options_.routers && !Alone()) LAB_TRY(MoveHostsToRouters(scenario_, layout_, placement_));
  const bool crowded = !Alone() && HostsOutnumberCores(layout_, placement_);
  for (NodeId id = 0; id < layout_.size(); ++id) {
    layout_.nodes[id].machine = placement_.sites[id].machine;
    Surroundings& surroundings = placement_.sites[id].surroundings;
    surroundings.clock_offset = layout_.nodes[id].clock_offset;
    surroundings.one_of_many = crowded && layout_.nodes[id].kind == Node::Kind::kHost;
  }
  LAB_TRY(AssignPorts(options_.first_port, /*host_metrics=*/false, placement_, layout_));
  if (!AnyEvent([](const Event& event) { return event.kind == Event::Kind::kIsolate; }))
    return absl::OkStatus();
  auto firewall = Firewall::Make(Alone() ? Firewall::By::kAddress : Firewall::By::kConnection, placement_);
  if (!firewall.ok()) return firewall.status();
  firewall_ = *std::move(firewall);
  return absl::OkStatus();
}

absl::Status Run::StartFleet() {
  FleetOptions options = options_.fleet;
  if (options.folder.empty()) options.folder = options_.out / "fleet";
  options.ledgers = true;
  absl::StatusOr<std::unique_ptr<Fleet>> fleet = Fleet::Prepare({scenario_, layout_, placement_, options});
  if (!fleet.ok()) return fleet.status();
  fleet_ = *std::move(fleet);
  if (sandbox_) LAB_TRY(sandbox_->KeepInMemory(fleet_->launch().Ledgers()));
  LAB_TRY(fleet_->Start(zero_ - kLeadIn, interrupts_));
  if (AnyEvent([](const Event& event) { return event.disk == Event::Disk::kOld; }))
    LAB_TRY(fleet_->SaveDisks());
  auto loads = ConnectLoads(fleet_->launch(), zero_, interrupts_);
  if (!loads.ok()) return loads.status();
  loads_ = *std::move(loads);
  return absl::OkStatus();
}

absl::Status Run::SetUp() {
  const Time begun = Now();
  zero_ = Alone() ? begun + options_.start_limit : OnSteadyClock(options_.start);
  if (zero_ < begun + kLeadIn) return absl::InvalidArgumentError("the start time has passed");
  LAB_TRY(BuildNetwork());
  LAB_TRY(StartFleet());
  fmt::print(progress_, "{} processes were ready in {:.1f} s\n", fleet_->nodes().size(),
             Seconds(Now() - begun));
  if (Alone()) zero_ = Now() + kLeadIn;
  absl::StatusOr<OperatorCall> call = OperatorAccess(fleet_->launch());
  if (!call.ok()) return call.status();
  operators_.emplace(fleet_->launch(), *std::move(call), zero_);
  pressure_.emplace(*fleet_, faults_, zero_);
  for (const std::unique_ptr<Load>& load : loads_) load->Begin(zero_);
  return absl::OkStatus();
}

absl::Status Run::Carry(const Moment& moment) {
  NoteDeaths();
  const std::vector<Action> actions =
      faults_.Apply(moment, [this](NodeId node) { return operators_->Leads(node); });
  for (const Action& action : actions) {
    if (action.kind == Action::Kind::kRewire) LAB_TRY(firewall_->Apply(faults_.cuts()));
    if (action.kind == Action::Kind::kChange) operators_->Submit(moment.event);
    LAB_TRY(fleet_->Do(action, faults_));
  }
  pressure_->Follow(moment, actions);
  const Event& event = scenario_.events[moment.event];
  fmt::print(progress_, "{:7.2f} s  event {}: {}{}{}\n", Seconds(Now() - zero_), moment.event,
             moment.undo ? "undo " : "", kKindWords[static_cast<size_t>(event.kind)],
             event.HasVictims() ? fmt::format(", {} nodes", faults_.Victims(moment.event).size()) : "");
  return absl::OkStatus();
}

void Run::NoteDeaths() {
  for (absl::Status death; !(death = fleet_->CheckAlive()).ok(); first_death_.Update(death))
    progress_ << death.message() << '\n';
}

absl::Status Run::PlayTimeline(const Recorder& recorder, Usage& usage) {
  const std::vector<Moment> moments = Timeline(scenario_);
  auto next = moments.begin();
  for (Duration tick{};; tick = std::min(tick + kSampleEvery, scenario_.duration)) {
    for (; next != moments.end() && next->at <= tick; ++next) {
      LAB_TRY(interrupts_.SleepUntil(zero_ + next->at));
      LAB_TRY(Carry(*next));
    }
    LAB_TRY(interrupts_.SleepUntil(zero_ + tick));
    NoteDeaths();
    usage.Sample(Now() - zero_);
    squeeze_.Sample(tick, usage.OfRequestPath());
    if (tick == scenario_.duration) return interrupts_.SleepUntil(zero_ + tick + scenario_.deadline + kGrace);
    if (tick > 0s && tick % kReportEvery == 0s)
      fmt::print(progress_, "{:7.2f} s  {}\n", Seconds(tick), recorder.Tally());
  }
}

// Faults that last to the end are undone after it, so that the store can be read.
absl::Status Run::Heal() {
  if (!AnyEvent(&Event::IsChange)) return absl::OkStatus();
  for (int e = 0; e < std::ssize(scenario_.events); ++e) {
    const Event& event = scenario_.events[e];
    if (event.IsFault() && event.end >= scenario_.duration && event.role != Event::Role::kHost) {
      LAB_TRY(Carry({scenario_.duration, e, /*undo=*/true}));
    }
  }
  for (const Time limit = Now() + kLastChance; operators_->Busy() && Now() < limit;)
    LAB_TRY(interrupts_.SleepUntil(Now() + 50ms));
  return absl::OkStatus();
}

void Run::WriteVictims(RunSink& sink) const {
  for (int e = 0; e < std::ssize(scenario_.events); ++e) {
    for (const NodeId victim : faults_.Victims(e)) sink.Add(VictimRow{e, layout_.nodes[victim].name});
  }
}

absl::Status Run::Play() {
  RunWriter writer(scenario_, options_.out);
  Usage usage(*fleet_, options_.out);
  if (sandbox_) {
    for (const Process& worker : sandbox_->delay_line().workers()) usage.Watch("delay", worker);
  }
  for (const std::unique_ptr<Load>& load : loads_) usage.Watch("client", load->process());
  Recorder recorder(loads_, writer);
  LAB_TRY(PlayTimeline(recorder, usage));
  recorder.Finish();
  fmt::print(progress_, "{:7.2f} s  {}\n", Seconds(scenario_.duration), recorder.Tally());
  progress_ << pressure_->Finish();
  if (const auto line = squeeze_.Describe(writer.series()); line && Alone())
    fmt::print(progress_, "Squeeze: {}\n", *line);
  fmt::print(progress_, "Stolen by the hypervisor: {}\n", usage.Stolen());

  const Duration scoring = fleet_->StopHosts();
  LAB_TRY(Heal());
  operators_->Finish(writer);
  WriteVictims(writer);
  absl::Status status = first_death_;
  for (const std::unique_ptr<Load>& load : loads_) status.Update(load->CheckAlive());
  status.Update(CollectLedgers(*fleet_, faults_, zero_, writer, options_.out));
  status.Update(writer.Close());
  const absl::StatusOr<std::string> costs = usage.Close(recorder.requests(), scoring);
  status.Update(costs.status());
  if (costs.ok()) fmt::print(progress_, "Processor time a request, in µs: {}\n", *costs);
  if (sandbox_) {
    fmt::print(progress_, "Delayed packets: {}\n", sandbox_->delay_line().Report());
  } else if (AnyEvent(&Event::IsChange)) {
    status.Update(interrupts_.SleepUntil(zero_ + scenario_.duration + kLinger));
  }
  return status;
}

}  // namespace

absl::Status RunScenario(const Scenario& scenario, const RunOptions& options, std::ostream& progress) {
  Run run(scenario, options, progress);
  LAB_TRY(run.SetUp());
  return run.Play();
}

}  // namespace tariff::lab
