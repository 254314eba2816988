#pragma once

#include <algorithm>
#include <map>
#include <string>

#include "lab/sim/simulation.h"
#include "tariff/control/coordinator.h"

namespace tariff {

// Gives each simulated coordinator a folder that outlasts it.
class Folders {
 public:
  lab::sim::Options With(lab::sim::Options options) {
    options.parts.coordinator = [this, make = options.parts.coordinator](CoordinatorConfig config,
                                                                         Network& network, Store& store) {
      // Machines may run on several threads, so the maps must not grow later.
      saved.try_emplace(config.name);
      unattached_.try_emplace(config.name);
      config.load = [this, name = config.name](std::optional<uint64_t>) { return saved[name]; };
      config.save = [this, name = config.name](const SnapshotPtr& version,
                                               const Store::Callback<bool>& done) {
        Later(name, [=, this](Time now) {
          if (!full) saved[name] = Snapshot::Make(version->state()).value();
          done(now, !full);
        });
      };
      return make(std::move(config), network, store);
    };
    return options;
  }
  // Nothing is saved until then.
  void Attach(lab::sim::Simulation& run) {
    simulation_ = &run;
    for (auto& [name, task] : unattached_) {
      if (task) run.fleet().engine().Call(Find(name), std::move(task));
    }
  }

  std::map<std::string, SnapshotPtr> saved;
  Duration flush = FromMillis(2);
  bool full = false;

 private:
  void Later(const std::string& name, lab::sim::Machine::Task task) {
    if (simulation_ == nullptr) return void(unattached_[name] = std::move(task));
    simulation_->fleet().engine().machine(Find(name)).After(flush, std::move(task));
  }
  lab::NodeId Find(const std::string& name) const {
    const auto& nodes = simulation_->fleet().layout().nodes;
    return static_cast<lab::NodeId>(std::ranges::find(nodes, name, &lab::Node::name) - nodes.begin());
  }

  std::map<std::string, lab::sim::Machine::Task> unattached_;
  lab::sim::Simulation* simulation_ = nullptr;
};

}  // namespace tariff
