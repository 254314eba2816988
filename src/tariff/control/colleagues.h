#pragma once

#include <map>
#include <string>

#include "tariff/admin/status.h"
#include "tariff/control/election.h"
#include "tariff/control/members.h"
#include "tariff/mesh/mesh_role.h"

namespace tariff {

// What a coordinator has lately heard from each of the others, over either of the two links to it.
class Colleagues {
 public:
  // Beats and shared reports come every 250 ms.
  static constexpr Duration kHeardWithin = FromMillis(700);

  explicit Colleagues(const MeshRole& mesh) : mesh_(mesh) {}

  void OnMessage(Time now, const Peer& peer, const wire::Message& message);
  // Its last link has closed.
  void OnLost(const std::string& name);

  // Whether the one that the version names serves, reaches the store, and is heard.
  bool HearsPlanner(Time now) const;
  // A link to that one or, across a cut, to a colleague that hears it. May be null.
  const Peer* WayToPlanner(Time now) const;
  Election::Hearing Listen(Time now, const Members& members) const;
  // Whether any is storing an operator's change.
  bool AreChanging(Time now) const;
  // It also names the members that it has never heard, or the addresses while the version names none.
  void Fill(Time now, const Members& members, FleetView& view) const;

 private:
  struct Colleague {
    std::string region;
    Version version{};
    Time heard_at = kLongAgo;
    bool able = false;
    std::string heard_planner;
    bool changing = false;
  };

  const std::string& planner() const { return mesh_.snapshot()->plan().planner(); }

  const MeshRole& mesh_;
  std::map<std::string, Colleague> by_name_;
  // The addresses that have answered, and the name under which each last did.
  std::map<std::string, std::string> met_;
};

}  // namespace tariff
