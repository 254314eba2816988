#pragma once

#include <optional>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "tariff/economy/random.h"
#include "tariff/mesh/role.h"

namespace tariff {

// Keeps one open link to each of a set of addresses. It makes one attempt at a time, since a handshake is
// dear, and more of them only slow a peer that is slow already. It backs off from a peer that keeps closing
// links as soon as they open, but not from one that is down, where an attempt costs a packet.
class Dialer {
 public:
  Dialer(Network& network, uint64_t seed) : network_(network), random_(seed) {}

  // Returns the open links that are no longer wanted, for the caller to close.
  std::vector<LinkId> Want(Time now, const std::vector<std::string>& addresses);
  // Returns the address, if the link is one of this dialer's attempts.
  std::optional<std::string> OnOpen(LinkId link);
  // The link closed, at either end.
  void OnClose(Time now, LinkId link);
  // Dials those that were down without further pause, unless it just has. Peers return together.
  void Hasten(Time now);
  Time NextWake() const { return wake_at_; }
  void OnWake(Time now);

 private:
  struct Target {
    std::string address;
    Time dial_at;
    std::optional<LinkId> link{};
    bool open = false;
    Time dialled_at = kLongAgo;
    // Since when every attempt has been opened and closed at once.
    Time refused_since = kNever;

    Time DueAt() const;
  };

  Duration Jittered(Duration pause);
  // Enter a target in the two indexes, and take it out. It may change only in between.
  void Index(size_t place);
  void Unindex(size_t place);

  Network& network_;
  Random random_;
  std::vector<Target> targets_;
  // Places in `targets_`: by link, and of those that are not open, by when they are due.
  absl::flat_hash_map<LinkId, size_t> by_link_;
  std::set<std::pair<Time, size_t>> due_;
  Time wake_at_ = kNever;
};

}  // namespace tariff
