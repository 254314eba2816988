#pragma once

#include <bitset>
#include <span>
#include <string_view>

#include "absl/container/flat_hash_map.h"
#include "tariff/economy/bid.h"
#include "tariff/economy/catalog.h"
#include "tariff/wire/link.pb.h"

namespace tariff {

// The mean cost of an item, for each source and scorer. A caller's statement is only relative:
//
//     forecast = mean cost x max(statement / mean statement, 1/8)
//
// Both means are geometric, and over the same requests: the last few that a host has timed. So the caller's
// unit cancels. Before the first of those, the mean cost is the policy's figure, and hosts run it as a probe.
// The table goes by names, so it holds through every policy.
class SourceMeans {
 public:
  using Scorers = std::bitset<kMaxScorers>;
  struct Source {
    std::string_view caller;
    std::string_view surface;
    // Whatever else sets costs apart, such as the product.
    uint64_t kind = 0;
  };

  // A few times a second.
  void Tick(Time now) { now_ = now; }
  // Replaces a request's statements, by scorer, with forecasts. Those not `stated` are ignored.
  void Forecast(const Catalog& catalog, const Source& source, Scorers stated, std::span<float> item_cost_us,
                wire::Study& study);
  void OnAnswer(const Catalog& catalog, const frame::Bid& bid, const v1::Measured& measured);

 private:
  struct Plan {
    float cost_us = 0;
    // What an item may cost instead, or 0.
    float bound_us = 0;
    bool probe = false;
    bool timed = false;
  };
  class Mean {
   public:
    Plan Forecast(Time now, float statement, float prior_us, bool optional);
    // Whether to wait for a second probe, since this one may have met a stall or a hang of its host's own.
    bool AwaitsRepeat(Time now, float statement, float cost_us, bool probed);
    void Observe(float statement, float cost_us, float prior_us, bool probed);
    Time used_at() const { return used_at_; }

   private:
    // Whether statements have been outliers for so long that the unit may have changed.
    bool Strays(Time now, float relative);
    // Whether this request is to be timed, since none has been lately.
    bool Due(Time now);

    float statement_ = 0;
    float cost_us_ = 0;
    // In the means. Until `measured_`, they count statements alone.
    int count_ = 0;
    bool measured_ = false;
    // The last measurement belied an unusual statement.
    bool belied_ = false;
    // Probes in a row that found it as dear as was thought.
    int confirmations_ = 0;
    // Since then, every measurement has been a probe's, and an outlier.
    Time dear_since_ = kNever;
    // Outliers in a row, and the first one's time.
    int strays_ = 0;
    Time strays_since_;
    // Requests since it was last measured or due.
    int untimed_ = 0;
    Time due_at_ = kLongAgo;
    Time used_at_;
  };

  static uint64_t KeyOf(uint64_t source, const Scorer& scorer, bool stated);
  void MakeRoom();

  Time now_;
  absl::flat_hash_map<uint64_t, Mean> means_;
};

}  // namespace tariff
