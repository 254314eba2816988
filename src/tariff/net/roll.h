#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "tariff/mesh/role.h"

namespace tariff {

// The processes that a node has heard from, by the name in their hello. Two that keep speaking under one name
// are namesakes, whatever their role. A successor is not, since its predecessor has fallen silent.
class Roll {
 public:
  struct Process {
    std::string name;
    uint64_t instance = 0;
    std::string address;
    Time first_heard;
    Time last_heard;
    // Of a host's certificate, in Unix seconds. Nobody scrapes hosts, so their matchers export it.
    std::optional<int64_t> expires_at{};
  };

  uint64_t instance() const { return instance_; }
  // For another thread of that roll's process, which is no namesake of it.
  void SetInstance(uint64_t instance) { instance_ = instance; }
  void SetOwnName(const std::string& name) { own_name_ = name; }

  // Whoever holds the entry keeps its `last_heard` current.
  std::shared_ptr<Process> Enter(Time now, const std::string& name, uint64_t instance,
                                 const std::string& address);
  // The address of a namesake of this process. If that is this node, it is told too.
  std::optional<std::string> NamesakeOf(Time now, const Process& process);
  // This node has a namesake at this address.
  void OnNamesake(Time now, const std::string& address);
  void Collect(Time now, MetricSink& sink) const;

 private:
  static uint64_t DrawInstance();

  uint64_t instance_ = DrawInstance();
  std::string own_name_;
  absl::flat_hash_map<std::string, std::vector<std::shared_ptr<Process>>> by_name_;
  Time tidied_at_ = kLongAgo;
  Time told_at_ = kLongAgo;
  Time hosts_clashed_at_ = kLongAgo;
};

}  // namespace tariff
