#pragma once

#include <algorithm>
#include <map>
#include <string_view>
#include <utility>
#include <vector>

#include "tariff/wire/policy.pb.h"

namespace tariff::allowances {

// Finds the pools or holds that have any host in common with a pool, without looking at all of them.
template <class Item>
class HostRanges {
 public:
  // The arguments outlive this.
  void Add(const std::string& region, const wire::Policy::Pool& hosts, const Item& item) {
    Group& group = groups_[{region, hosts.hardware()}];
    group.by_first.emplace(hosts.first(), std::pair(hosts.count(), &item));
    group.longest = std::max(group.longest, hosts.count());
  }

  std::vector<const Item*> Overlapping(const std::string& region, const wire::Policy::Pool& hosts) const {
    std::vector<const Item*> found;
    const auto group = groups_.find({region, hosts.hardware()});
    if (group == groups_.end()) return found;
    const auto& [by_first, longest] = group->second;
    const int64_t first = hosts.first();
    for (auto range = by_first.upper_bound(first - longest);
         range != by_first.end() && range->first < first + hosts.count(); ++range) {
      if (range->first + range->second.first > first) found.push_back(range->second.second);
    }
    return found;
  }

 private:
  // Of one class in one region.
  struct Group {
    std::multimap<int64_t, std::pair<uint32_t, const Item*>> by_first;
    uint32_t longest = 0;
  };

  std::map<std::pair<std::string_view, std::string_view>, Group> groups_;
};

}  // namespace tariff::allowances
