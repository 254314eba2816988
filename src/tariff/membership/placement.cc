#include "tariff/membership/placement.h"

#include <algorithm>
#include <charconv>
#include <cmath>
#include <functional>
#include <numeric>
#include <optional>
#include <utility>

#include "tariff/economy/random.h"
#include "tariff/policy/digest.h"

namespace tariff::membership {
namespace {

uint64_t Score(uint64_t key, uint64_t candidate) { return Random::Mix(key ^ candidate); }

// The last part of its name, if that is a number.
std::optional<uint32_t> NumberOf(std::string_view host) {
  host.remove_prefix(host.rfind('/') + 1);
  uint32_t number = 0;
  const auto [end, error] = std::from_chars(host.data(), host.data() + host.size(), number);
  return error == std::errc() && end == host.data() + host.size() ? std::optional(number) : std::nullopt;
}

}  // namespace

uint64_t Hash(std::initializer_list<std::string_view> parts) {
  uint64_t hash = 0;
  for (const char byte : Digest(parts).substr(0, sizeof hash)) hash = hash << 8 | static_cast<uint8_t>(byte);
  return hash;
}

uint32_t ShardCount(const Group& group) {
  if (group.shards > 0) return group.shards;
  const auto by_speed =
      static_cast<uint32_t>(std::min(group.baselines / kBaselinesInAShard, kMostSmallShards));
  // With no other class to meet, a host needs only a neighbour to take its requests.
  const uint32_t most = group.scarcest / (group.scarcest == group.hosts ? 2 : kScarcestInAShard);
  return std::max(1U, std::min(most, std::max(group.hosts / kHostsInAShard, by_speed)));
}

uint32_t ShardsOfPool(uint32_t hosts, uint32_t shards) {
  return std::clamp(hosts / kScarcestInAShard, 1U, shards);
}

Placement::Placement(std::span<const std::string> matchers, std::span<const Group> groups) {
  for (const std::string& matcher : matchers) matchers_.push_back(Hash({"matcher", matcher}));
  // Each shard's hosts and key.
  std::vector<std::pair<double, uint64_t>> shards;
  double hosts = 0;
  for (const Group& group : groups) {
    const uint32_t count = ShardCount(group);
    for (uint32_t shard = 0; shard < count; ++shard) {
      uint64_t key = Hash({"shard", group.name, std::to_string(shard)});
      if (group.id != 0) key = key << 32 | group.id;
      shards_[group.name].push_back(key);
      shards.emplace_back(static_cast<double>(group.hosts) / count, key);
    }
    hosts += group.hosts;
    if (count > std::max(1U, group.hosts / kHostsInAShard) && group.scarcest == group.hosts)
      in_turns_.insert(group.name);
    if (group.id != 0) published_[group.id] = group;
  }
  if (matchers_.empty()) return;
  // The largest go first, while there is room for them.
  std::ranges::sort(shards, std::greater());
  const double bound = kLoadBound * hosts / static_cast<double>(matchers_.size());
  std::vector<double> loads(matchers_.size());
  for (const auto& [size, key] : shards) {
    // The first in its order that has room. Of those that it would overfill, the emptiest will do.
    size_t home = 0;
    std::pair<double, uint64_t> best;
    for (size_t matcher = 0; matcher < matchers_.size(); ++matcher) {
      const std::pair rank(std::max(bound, loads[matcher] + size), ~Score(key, matchers_[matcher]));
      if (matcher > 0 && rank >= best) continue;
      best = rank;
      home = matcher;
    }
    loads[home] += size;
    homes_[key] = {home, size};
  }
}

uint64_t Placement::Key(std::string_view host, std::string_view group, const Pool& pool) const {
  const uint64_t own = Hash({"host", host});
  const auto shards = shards_.find(group);
  if (shards == shards_.end()) return own;
  if (const std::optional<uint32_t> number = NumberOf(host); number && in_turns_.contains(group))
    return shards->second[*number % shards->second.size()];
  std::vector<uint64_t> open = shards->second;
  if (pool.hosts > 0) {
    std::ranges::sort(open, std::greater(), [&](uint64_t shard) { return Score(pool.key, shard); });
    open.resize(ShardsOfPool(pool.hosts, static_cast<uint32_t>(open.size())));
  }
  return std::ranges::max(open, {}, [&](uint64_t shard) { return Score(own, shard); });
}

// Weighted rendezvous hashing, so a change of the parts moves no more hosts than it must.
std::string_view Placement::GroupOf(std::string_view host, const Pool& pool,
                                    std::string_view otherwise) const {
  const uint64_t own = Hash({"member", host});
  std::string_view best = otherwise;
  double highest = 0;
  const auto enter = [&](const Group& group, double hosts) {
    const double score = hosts / std::abs(std::log(Random::ToUnit(Score(own, group.id))));
    if (score <= highest) return;
    highest = score;
    best = group.name;
  };
  for (const auto& [id, hosts] : pool.parts) {
    if (const auto group = published_.find(id); group != published_.end()) enter(group->second, hosts);
  }
  if (highest > 0) return best;
  for (const auto& [id, group] : published_) enter(group, group.hosts);
  return best;
}

std::vector<size_t> Placement::Order(uint64_t key) const {
  std::vector<size_t> order(matchers_.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::sort(order, std::greater(), [&](size_t matcher) { return Score(key, matchers_[matcher]); });
  if (const auto home = homes_.find(key); home != homes_.end()) {
    const auto place = std::ranges::find(order, home->second.home);
    std::rotate(order.begin(), place, place + 1);
  }
  return order;
}

}  // namespace tariff::membership
