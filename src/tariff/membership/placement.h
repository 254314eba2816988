#pragma once

#include <cstdint>
#include <initializer_list>
#include <map>
#include <set>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

namespace tariff::membership {

// Hosts that must meet at a matcher, such as a pool of accelerators and the hosts that hand off to it. It is
// split into shards, each of which goes to one matcher whole.
struct Group {
  std::string name;
  // As the policy expects them in the region: all of its hosts, and those of its scarcest class.
  uint32_t hosts = 0;
  uint32_t scarcest = 0;
  // How many baselines a second they could run. 0 if unknown.
  double baselines = 0;
  // Only of a group that the planner has published: its id, and its number of shards.
  uint32_t id = 0;
  uint32_t shards = 0;

  bool operator==(const Group&) const = default;
};

// Those of a group's hosts that have the same class and models.
struct Pool {
  uint64_t key = 0;
  // 0 if unknown.
  uint32_t hosts = 0;
  // The published groups that it is divided among, by id, and the hosts that each is to get.
  std::vector<std::pair<uint32_t, double>> parts{};

  bool operator==(const Pool&) const = default;
};

// A shard has this many of the scarcest class on average, or more. The chance that it has none is e^-8.
inline constexpr uint32_t kScarcestInAShard = 8;
// And this many hosts in all, since a matcher with few hosts must often queue.
inline constexpr uint32_t kHostsInAShard = 16;
// Fewer, if they could run more baselines a second than this. A matcher has one thread, which is a third busy
// when baselines take a fifth of such hosts' time.
inline constexpr double kBaselinesInAShard = 250'000;
// A cheap baseline says little of the load, so that makes no more shards than this.
inline constexpr double kMostSmallShards = 32;
// A shard passes over a matcher that it would take beyond this multiple of the mean load.
inline constexpr double kLoadBound = 1.2;

uint32_t ShardCount(const Group& group);
// How many of them a pool of that size keeps to.
uint32_t ShardsOfPool(uint32_t hosts, uint32_t shards);

// The id of the published group that a shard is of, if it is of one.
constexpr uint32_t GroupOfShard(uint64_t shard) { return static_cast<uint32_t>(shard); }

// The same on every node.
uint64_t Hash(std::initializer_list<std::string_view> parts);

// Which matchers a host prefers: rendezvous hashing (Thaler and Ravishankar). Shards are too few to balance
// by chance, so they are placed with bounded loads (Mirrokni, Thorup and Zadimoghaddam). Nodes with the same
// lists get the same answers.
class Placement {
 public:
  struct Shard {
    // Its first matcher, and how many hosts it is expected to have.
    size_t home = 0;
    double hosts = 0;
  };

  Placement(std::span<const std::string> matchers, std::span<const Group> groups);

  // What stands for the host: its shard, or itself if `group` is none of the groups. A small pool keeps to
  // a few shards, since hosts that are alone at their matchers must often queue. Shards of a few fast hosts
  // would be too uneven by chance, so there hosts with numbers take turns.
  uint64_t Key(std::string_view host, std::string_view group, const Pool& pool = {}) const;
  // The name of the group that the host joins: a published one, by its pool's parts or else by the groups'
  // sizes. `otherwise` if none is published.
  std::string_view GroupOf(std::string_view host, const Pool& pool, std::string_view otherwise) const;
  // All the matchers, by index, best first.
  std::vector<size_t> Order(uint64_t key) const;
  // By key. None without a matcher.
  const std::map<uint64_t, Shard>& shards() const { return homes_; }

 private:
  std::vector<uint64_t> matchers_;
  // By id.
  std::map<uint32_t, Group> published_;
  // By group.
  std::map<std::string, std::vector<uint64_t>, std::less<>> shards_;
  std::set<std::string, std::less<>> in_turns_;
  std::map<uint64_t, Shard> homes_;
};

}  // namespace tariff::membership
