#pragma once

#include <map>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "tariff/economy/units.h"
#include "tariff/v1/ranking.pb.h"

namespace tariff {

// How much of one caller's requests a gateway would shed. The caller knows only its own values, and not where
// they stand among the others', nor the policy's weights and shares.
class ShedShare {
 public:
  // `rank` is the request's among all of the gateway's, from 0 to 1.
  void Add(Time now, const v1::RankRequest& request, float rank);
  // The share that the caller may keep back, lowest value first, while ranks below `shed` are refused. It is
  // above 0 whenever `shed` is, so that the caller knows of the queues.
  float Of(Time now, float shed) const;
  // The same for each product and surface apart. Nothing while none is shed, or none is known.
  std::optional<v1::ShedShares> ByKind(Time now, float shed) const;

 private:
  struct Entry {
    Time at;
    size_t kind = 0;
    double value = 0;
    float rank = 0;
  };
  class Latest {
   public:
    void Add(const Entry& entry);
    float Share(Time now, float shed) const;
    Time at() const { return entries_[(count_ - 1) % entries_.size()].at; }

   private:
    std::vector<Entry> entries_;
    size_t count_ = 0;
  };

  Latest all_;
  // By product and surface. A flood of one kind must not hide the others.
  std::map<std::pair<std::string, std::string>, Latest> kinds_;
};

}  // namespace tariff
