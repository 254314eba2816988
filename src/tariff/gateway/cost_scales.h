#pragma once

#include <array>
#include <bitset>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "tariff/economy/catalog.h"
#include "tariff/wire/link.pb.h"

namespace tariff {

// Brings callers' costs into the policy's unit. A host has one pace for all its callers, so one that stated
// its costs on another scale would move everyone's forecasts.
//
// A source is a caller, a surface and the scorers that it states. The hosts' measurements give its unit, and
// in that unit it is believed however dear. Where a cost is a guess, the request also carries the most that
// it may be instead, and its host begins with a call that is short even then. So a guess can be hopeful.
class CostScales {
 public:
  using Scorers = std::bitset<kMaxScorers>;

  void Adopt(const Catalog& catalog);
  // A few times a second.
  void Tick(Time now) { now_ = now; }
  // Corrects a request's costs, by scorer. Those not `stated` are the policy's.
  void Correct(std::string_view caller, std::string_view surface, Scorers stated,
               std::span<float> item_cost_us, wire::Study& study);
  void OnAnswer(const wire::Work& work, const v1::Measured& measured);
  // The request was refused after a host had sat on it.
  void OnOverrun(const wire::Work& work);
  // It was refused at once, perhaps by a host that now saves up for its item.
  void OnTurnedAway(const wire::Work& work);

 private:
  // Figures are logarithms of multiples of the policy's.
  struct Forecast {
    float planned = 0;
    float feared = 0;
  };
  // What a source usually states of one scorer.
  class Habit {
   public:
    // Returns whether so many statements in a row have been far from it that the unit may have changed.
    bool Breaks(float figure);

   private:
    float stated_ = 0;
    float spread_ = 0;
    float statements_ = 0;
    // How many in a row have been far above it, or below if negative, by the spread before them.
    int strays_ = 0;
    float spread_before_ = 0;
  };
  // A scorer that is thought too dear is not run, so nothing would refute that. Now and then, requests are
  // therefore planned at the policy's figure, one at a time, until one runs it.
  struct Probes {
    bool Due(uint32_t request);
    void OnAnswer(uint32_t request, bool ran);

    int rounds = 0;
    // In this round.
    int tries = 0;
    uint32_t latest = 0;
    uint32_t wait = 0;
  };
  // Of one scorer.
  struct Scale {
    Forecast Believe(float figure) const;
    // The last unit that was measured, unless the statement is absurdly low in it.
    float FormerUnit(float figure) const;
    // Before any measurement, by the `guessed` unit.
    Forecast Guess(float figure, float guessed) const;
    void OnMeasured(float shown_unit, float cost);

    Habit habit;
    // Statements over true costs, and the usual true cost.
    float unit = 0;
    float usual = 0;
    // The lowest cost that it has stated and a host has borne out.
    std::optional<float> least;
    // The measurements of this unit, and the weight of the answers since the last.
    float measured = 0;
    float unmeasured = 0;
    // The first request that was stated in it.
    uint32_t since = 0;
    Probes probes;
  };
  struct Source {
    std::array<Scale, kMaxScorers> scales;
    uint32_t requests = 0;
    // Since its last answer, and when the first of those came.
    uint32_t unanswered = 0;
    Time unanswered_since;
    bool answered = false;
    // When a host was last asked to insist on its baseline, the gateway's answers by then unless the host is
    // known to have done so, and the wait for the next.
    Time insisted_at = kLongAgo;
    std::optional<uint64_t> answers_then = 0;
    Duration insist_gap{};
    // A turn that found no room is taken once more.
    Time again_at = kNever;
    bool took_again = false;
    Time alone_at = kLongAgo;
  };
  using Figures = std::array<float, kMaxScorers>;
  using Forecasts = std::array<Forecast, kMaxScorers>;

  bool MayInsist(const Source& source) const;
  // Both return whether the host is to insist.
  bool ForecastBaseline(const Source& source, Scorers stated, const Figures& figures, Forecasts& of) const;
  bool ForecastDepths(Source& source, Scorers stated, const Figures& figures, Forecasts& of) const;

  Time now_;
  // To any request.
  uint64_t answers_ = 0;
  uint64_t layout_ = 0;
  std::vector<Scorer> scorers_;
  Scorers in_baseline_;
  size_t first_scorer_ = 0;
  absl::flat_hash_map<uint32_t, Source> sources_;
};

}  // namespace tariff
