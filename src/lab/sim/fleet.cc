#include "lab/sim/fleet.h"

#include "fennel/emulated_host.h"
#include "lab/host_ledger.h"
#include "lab/sim/operators.h"
#include "tariff/control/relay.h"

namespace tariff::lab::sim {
namespace {

// A role that keeps what it refers to alive, and goes first.
template <class... Needs>
std::shared_ptr<Role> Owning(std::unique_ptr<Role> role, std::unique_ptr<Needs>... needs) {
  struct Process {
    std::tuple<std::unique_ptr<Needs>...> needs;
    std::unique_ptr<Role> role;
  };
  const auto process = std::make_shared<Process>(Process{{std::move(needs)...}, std::move(role)});
  return {process, process->role.get()};
}

}  // namespace

Fleet::Fleet(const Scenario& scenario, FleetOptions options)
    : scenario_(scenario),
      options_(std::move(options)),
      layout_(scenario),
      room_(scenario, layout_, options_.machines),
      faults_(scenario, layout_),
      first_policy_(FirstPolicy(scenario, layout_)),
      engine_(scenario.seed, room_.Adjust(options_.noise), options_.threads) {
  if (parts().needs_cells) ListCells(scenario, layout_, first_policy_);
  const auto mode = options_.score ? fennel::Ranker::Mode::kScore : fennel::Ranker::Mode::kSkipScoring;
  for (int hardware = 0; hardware < scenario.class_count(); ++hardware)
    rankers_.emplace_back(mode, scenario.HardwareOf(hardware));
  if (options_.edit_policy) options_.edit_policy(first_policy_);
  for (int region = 0; region <= scenario.tiebreaker_site(); ++region) {
    for (int other = 0; other < region; ++other) {
      engine_.paths().SetRoundTrip(region, other, room_.BetweenSites(scenario.RoundTrip(region, other)));
    }
  }
  for (const NodeId gateway : layout_.Find(Node::Kind::kGateway))
    models_.try_emplace(gateway, scenario.estimate_noise);
  for (const NodeId coordinator : layout_.Find(Node::Kind::kCoordinator))
    folders_[coordinator].lasts = options_.folders_last;
  for (NodeId node = 0; node < layout_.size(); ++node) {
    MachineSpec spec = SpecOf(layout_.nodes[node]);
    room_.Equip(layout_.nodes[node], spec);
    if (layout_.nodes[node].region == scenario.tiebreaker_site()) spec.seed = layout_.nodes[node].seed;
    if (const Node& it = layout_.nodes[node]; options_.meter_control && it.kind < Node::Kind::kHost)
      spec.meter = std::make_shared<ControlMeter>(/*timed=*/!it.IsRouter() || it.region == 0);
    AddBeside(node, std::move(spec));
    if (layout_.nodes[node].kind == Node::Kind::kHost)
      leases_.Watch(layout_.nodes[node], scenario.Weight(layout_.nodes[node].hardware),
                    engine_.machine(node));
    const std::optional<Stalls> stolen = room_.StolenFrom(layout_.nodes[node], scenario.seed);
    if (stolen && options_.noise.stalls_per_second > 0) engine_.machine(node).Add(*stolen);
  }
  store_ = std::make_unique<StoreCluster>(engine_, layout_.Find(Node::Kind::kStore));
}

MachineId Fleet::AddBeside(NodeId node, MachineSpec spec) {
  const Node& place = layout_.nodes[node];
  spec.site = place.region;
  spec.rack = room_.RackFor(place, spec);
  const MachineId machine = engine_.Add(std::move(spec));
  rows_.resize(engine_.size());
  sessions_.resize(engine_.size());
  places_.resize(engine_.size(), -1);
  places_[machine] = node;
  return machine;
}

MachineSpec Fleet::SpecOf(const Node& node) {
  using Kind = Credential::Kind;
  const auto id = static_cast<NodeId>(&node - layout_.nodes.data());
  // A host may be made to claim its number.
  const std::string name =
      node.kind == Node::Kind::kHost ? node.name.substr(0, node.name.rfind('/')) + "/any" : node.name;
  const auto process = [&](Kind kind, auto boot) {
    return MachineSpec{.address = node.kind == Node::Kind::kHost ? "" : node.address,
                       .credential = {kind, name},
                       .drift = node.clock_drift,
                       .boot = [this, boot, id](Machine& machine) { return (this->*boot)(id, machine); }};
  };
  switch (node.kind) {
    case Node::Kind::kCoordinator:
      return process(Kind::kCoordinator, &Fleet::BootCoordinator);
    case Node::Kind::kRelay:
      return process(Kind::kCoordinator, &Fleet::BootRelay);
    case Node::Kind::kMatcher:
      return process(Kind::kRouter, &Fleet::BootMatcher);
    case Node::Kind::kGateway:
      return process(Kind::kRouter, &Fleet::BootGateway);
    case Node::Kind::kHost:
      return process(Kind::kHost, &Fleet::BootHost);
    case Node::Kind::kOperators:
      return {.credential = {Kind::kOperator, node.name}, .noisy = false, .boot = [this](Machine& machine) {
                // Operators are given the regions' coordinators. The tiebreaker is far from all that they
                // change.
                std::vector<NodeId> asked = layout_.Find(Node::Kind::kCoordinator);
                std::erase_if(asked, [this](NodeId one) {
                  return layout_.nodes[one].region == scenario_.tiebreaker_site();
                });
                return std::make_shared<Operators>(machine.network(), layout_.Addresses(asked));
              }};
    default:
      return {};
  }
}

std::shared_ptr<Role> Fleet::BootCoordinator(NodeId id, Machine& machine) {
  const Node& node = layout_.nodes[id];
  CoordinatorConfig config;
  config.name = node.name;
  config.region = scenario_.SiteName(node.region);
  config.peers = layout_.PeersOf(id);
  config.first_policy = first_policy_;
  // Like a daemon, a restarted one cannot know whether the fleet is new, and brings an identity of its own.
  if (machine.life() > 1) config.new_fleet = uint64_t{machine.life()} << 32 | static_cast<uint32_t>(id);
  config.seed = machine.random().Next();
  folder(id).Attach(machine, config);
  std::unique_ptr<Store> store = store_->Connect(machine);
  std::unique_ptr<Role> role = parts().coordinator(std::move(config), machine.network(), *store);
  return Owning(std::move(role), std::move(store));
}

std::shared_ptr<Role> Fleet::BootRelay(NodeId id, Machine& machine) {
  const Node& node = layout_.nodes[id];
  return MakeRelay(
      {node.name, scenario_.regions[node.region].name, layout_.UplinksOf(id), machine.random().Next()},
      machine.network());
}

std::shared_ptr<Role> Fleet::BootMatcher(NodeId id, Machine& machine) {
  const Node& node = layout_.nodes[id];
  MatcherConfig config;
  config.cell = layout_.cells[node.cell].name;
  config.seat = node.number;
  config.region = scenario_.regions[node.region].name;
  config.name = node.OwnName();
  config.advertise = node.address;
  config.coordinators = layout_.UplinksOf(id);
  config.seed = machine.random().Next();
  return parts().matcher(std::move(config), machine.network());
}

std::shared_ptr<Role> Fleet::BootGateway(NodeId id, Machine& machine) {
  const Node& node = layout_.nodes[id];
  GatewayConfig config;
  config.region = scenario_.regions[node.region].name;
  config.number = node.number;
  config.coordinators = layout_.UplinksOf(id);
  config.advertise = node.address;
  config.seeds = layout_.SeedsOf(id);
  config.seed = machine.random().Next();
  if (scenario_.value_model == Scenario::ValueModel::kNone) {
    return parts().gateway(std::move(config), machine.network(), nullptr);
  }
  ValueModel& own = models_.at(id);
  std::unique_ptr<ValueModel> model =
      options_.wrap_value_model ? options_.wrap_value_model(node, own) : nullptr;
  std::unique_ptr<Role> role =
      parts().gateway(std::move(config), machine.network(), model ? model.get() : &own);
  return Owning(std::move(role), std::move(model));
}

std::shared_ptr<Role> Fleet::BootHost(NodeId id, Machine& machine) {
  const Node& node = layout_.nodes[id];
  const HardwareClass& hardware = scenario_.classes[node.hardware];
  HostConfig config;
  config.region = scenario_.regions[node.region].name;
  config.hardware = hardware.name;
  config.number = node.number;
  config.any_number = node.replacements > 0;
  if (config.any_number) config.name = node.OwnName();
  config.matchers = layout_.Addresses(layout_.cells[node.cell].matchers);
  config.coordinators = layout_.UplinksOf(id);
  config.seed = machine.random().Next();
  if (!sessions_[id]) sessions_[id] = std::make_shared<budget::SessionMemory>();
  config.memory = sessions_[id];
  config.last_version = last_versions_.try_emplace(id, std::make_shared<VersionMemory>()).first->second;
  Ranker& own = rankers_[node.hardware];
  std::unique_ptr<Ranker> ranker = options_.wrap_ranker ? options_.wrap_ranker(node, own) : nullptr;
  auto ledger = std::make_unique<HostLedger>(
      rows_[id], HostOf(node), [this, &machine](Time time) { return machine.ToTrue(time) - start_; });
  auto host = std::make_unique<fennel::EmulatedHost>(scenario_.HardwareOf(node.hardware), [&](Lanes& lanes) {
    return parts().host(config, machine.network(), ranker ? *ranker : own, lanes, ledger.get());
  });
  host->SetSpeedFactor(faults_.Speed(id));
  return Owning(std::move(host), std::move(ranker), std::move(ledger));
}

std::vector<Action> Fleet::Apply(const Moment& moment) {
  std::vector<Action> actions = faults_.Apply(moment, [this](NodeId node) { return Leads(node); });
  for (const Action& action : actions) Carry(moment, action);
  return actions;
}

void Fleet::Carry(const Moment& moment, const Action& action) {
  switch (action.kind) {
    case Action::Kind::kKill:
      return engine_.Kill(action.node);
    case Action::Kind::kStart:
      if (folders_.contains(action.node)) folder(action.node).Swap(action.disk);
      if (layout_.nodes[action.node].kind == Node::Kind::kStore && action.disk != Event::Disk::kKept) {
        store_->LoseDisk(action.node);
      }
      if (action.replaced) Replace(layout_.nodes[action.node]);
      return engine_.Start(action.node);
    case Action::Kind::kPause:
      return engine_.Pause(action.node);
    case Action::Kind::kResume:
      return engine_.Resume(action.node);
    case Action::Kind::kSetSpeed:
      if (auto* host = static_cast<fennel::EmulatedHost*>(role(action.node))) {
        host->SetSpeedFactor(faults_.Speed(action.node));
      }
      return;
    case Action::Kind::kStall:
      return engine_.machine(action.node).Add(faults_.StallsOf(moment.event, action.node, start_));
    case Action::Kind::kSetCores:
      return room_.Limit(layout_.nodes[action.node].machine, faults_.Cores(action.node));
    case Action::Kind::kRewire:
      if (faults_.cuts().empty()) return engine_.paths().SetLoss(nullptr);
      return engine_.paths().SetLoss(
          [this](MachineId from, MachineId to) { return faults_.Loss(places_[from], places_[to]); });
    case Action::Kind::kSetBias:
      for (auto& [gateway, model] : models_) model.SetBias(Bias());
      return;
    case Action::Kind::kChange:
      return;
  }
}

void Fleet::Replace(Node& node) {
  ++node.replacements;
  sessions_[&node - layout_.nodes.data()] = nullptr;
  if (node.kind != Node::Kind::kMatcher) return;
  const std::string old = std::exchange(node.address, node.OwnName() + ":1");
  engine_.paths().Readdress(old, node.address);
}

fennel::Bias Fleet::Bias() const {
  fennel::Bias bias;
  for (int scorer = 0; scorer < fennel::kScorerCount; ++scorer) {
    bias.gain[scorer] = faults_.Bias(Event::Of::kGain, scorer);
    bias.cost[scorer] = faults_.Bias(Event::Of::kCost, scorer);
  }
  return bias;
}

bool Fleet::Leads(NodeId node) const {
  const SnapshotPtr newest = store_->newest();
  return store_->leader() == node || (newest && newest->plan().planner() == layout_.nodes[node].name);
}

void Fleet::StartAt(Instant start) {
  for (RowBuffer& rows : rows_) rows.ShiftVersions(start_ - start);
  start_ = start;
}

void Fleet::MoveRowsTo(const std::vector<RunSink*>& sinks) {
  for (RowBuffer& rows : rows_) rows.MoveTo(sinks);
  leases_.Settle();
}

std::vector<const Machine*> Fleet::MachinesOf(Node::Kind kind) const {
  std::vector<const Machine*> machines;
  for (MachineId id = 0; id < std::ssize(places_); ++id) {
    if (places_[id] >= 0 && layout_.nodes[places_[id]].kind == kind) machines.push_back(&engine_.machine(id));
  }
  return machines;
}

Metrics Fleet::Scrape(std::optional<Node::Kind> kind) const {
  Metrics metrics;
  for (NodeId node = 0; node < layout_.size(); ++node) {
    if (role(node) != nullptr && (!kind || layout_.nodes[node].kind == kind)) role(node)->Collect(metrics);
  }
  return metrics;
}

}  // namespace tariff::lab::sim
