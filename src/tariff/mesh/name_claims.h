#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "tariff/mesh/role.h"

namespace tariff {

struct Peer;

// Nodes that share a key can each say hello in any name. Of the processes that are linked to this node in one
// name, the first that answers is its *holder*, and the others are *namesakes*, whose word counts for
// nothing.
//
// 1. The token in its hellos tells a process's own links from a namesake's.
// 2. A holder whose links have closed leaves the name at once, so a node that restarts does not wait.
// 3. While a name has several processes, each is probed. One that does not answer leaves the name to the
//    next, and has it back when it does.
// 4. A host's version passes with its name: the next holder is not heard until it has that too.
class NameClaims {
 public:
  // Each of these brings `Peer::namesake` up to date. Peers must stay in place until they leave.
  void Enter(Peer& peer);
  void Leave(const Peer& peer);
  // Returns the peers to ask for a beat. All waiting input must have been read, so that this node's own stall
  // does not pass for their silence.
  std::vector<Peer*> Probe(Time now);

  // The links that have lost their name since the last call. What they said must be undone, so they are to be
  // closed.
  std::vector<LinkId> TakeOusted();
  // Whether a router of that name sends its reports here itself, and so needs no neighbour to pass them on.
  bool SpeaksForItself(Time now, const std::string& name) const;

 private:
  struct Claim {
    Peer* peer = nullptr;
    // Of the last probe. No other follows until something is heard.
    Time probed_at = kLongAgo;
    bool silent = false;
  };

  void Settle(const std::string& name);

  // In the order in which their processes first came. No list is empty.
  std::map<std::string, std::vector<Claim>> claims_;
  // For each name of `claims_`, the tokens of its first few processes. One that dials again keeps its rank.
  std::map<std::string, std::vector<uint64_t>> ranks_;
  // The names that have several processes.
  std::set<std::string> contested_;
  std::vector<LinkId> ousted_;
};

// The router that a report or a holding is about. Null for other messages.
inline const std::string* SubjectOf(const wire::Message& message) {
  if (message.has_cell_report()) return &message.cell_report().matcher();
  if (message.has_gateway_report()) return &message.gateway_report().name();
  return message.has_holding() ? &message.holding().matcher() : nullptr;
}

}  // namespace tariff
