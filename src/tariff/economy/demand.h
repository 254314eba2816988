#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "tariff/economy/bid.h"
#include "tariff/economy/catalog.h"
#include "tariff/wire/demand.pb.h"
#include "tariff/wire/link.pb.h"

namespace tariff {

// Names requests so alike that their mean can stand for each, whatever the prices. They share the depth at
// the knee of their worth against cost, their worth per cost to within half an octave, and about how much
// of the deadline had passed when they arrived. `bid` follows `catalog`'s layout.
uint32_t SegmentOf(const Catalog& catalog, const frame::Bid& bid, Duration time_left, Duration deadline);

// The wider segment that holds this one: two octaves of worth per cost, and the knee's last scorer. It is
// named by the level above its middle, and by the first depth that ends in that scorer.
uint32_t Coarsened(const Catalog& catalog, uint32_t segment);
// What that adds to a mean of levels.
inline constexpr double kCoarseLevelBias = 0.5;

// About how far single requests' levels stray from their mean.
inline constexpr double kLevelDeviation = 3.5;

// A segment of the requests that enter at one region.
struct DemandKey {
  uint32_t bits = 0;

  static DemandKey Of(uint32_t entry_region, uint32_t segment) {
    return {(entry_region << 16) | (segment & 0xFFFF)};
  }
  int entry_region() const { return static_cast<int>(bits >> 16); }
  uint32_t segment() const { return bits & 0xFFFF; }
  // Its worth per cost, in half-octaves from some small amount.
  int level() const { return static_cast<int>((bits >> 6) & 0xFF); }
  DemandKey AtLevel(int level) const {
    return {(bits & ~(0xFFU << 6)) | (static_cast<uint32_t>(std::clamp(level, 0, 0xFF)) << 6)};
  }
  // Shared by the segments that enter at one region with about the same time left.
  uint32_t source() const { return bits >> 14; }
  static DemandKey OfSource(uint32_t source) { return {source << 14}; }
  static int EntryOf(uint32_t source) { return static_cast<int>(source >> 2); }
  static size_t SourcesOf(size_t regions) { return regions << 2; }
};

// Keys number regions by their place in a policy, which another policy may change.
std::vector<std::string> RegionNames(const wire::Policy& policy);

// Takes keys from one list of regions to another, by name. An empty `from` stands for `to`.
class Renumbering {
 public:
  template <class Names>
  Renumbering(const Names& from, const std::vector<std::string>& to) {
    for (const std::string& name : from) places_.push_back(PlaceIn(to, name));
    for (uint32_t place = 0; from.empty() && place < to.size(); ++place) places_.emplace_back(place);
  }

  // Nothing if the region is not in both lists.
  std::optional<uint32_t> Region(size_t place) const {
    return place < places_.size() ? places_[place] : std::nullopt;
  }
  std::optional<DemandKey> Key(DemandKey key) const;

 private:
  static std::optional<uint32_t> PlaceIn(const std::vector<std::string>& names, const std::string& name);

  std::vector<std::optional<uint32_t>> places_;
};

// Sums of requests by key. Those of different cells and times add up.
class DemandCurves {
 public:
  // One key's sums.
  struct Row {
    DemandKey key;
    float count = 0;
    float time_left_ms = 0;
    std::span<const float> item_cost_us;  // by scorer
    std::span<const float> worth;         // by depth, over the baseline's
  };

  // Forgets everything unless it already follows this catalog's layout.
  void Follow(const Catalog& catalog);
  // Numbers its keys by these regions from now on, and drops the rows of any other.
  void FollowRegions(const std::vector<std::string>& regions);
  // `bid` follows the layout, which is the catalog's. `time_left` is what the gateway had, less the margin,
  // which neither a trip nor a lane can use. A `weight` of -1 takes it out again.
  void Add(DemandKey key, const Catalog& catalog, const frame::Bid& bid, Duration time_left,
           float weight = 1);
  // Ignores demand of another layout, and rows that make no sense.
  void Add(const wire::Demand& demand);
  // `other` numbers the regions alike.
  void Add(const DemandCurves& other, float weight);
  // Merges its rows into those of coarse segments.
  void Coarsen(const Catalog& catalog);
  // Scales every sum, and drops the rows that have all but vanished.
  void Fade(float factor);
  // Leaves no rows here.
  void MoveTo(wire::Demand& demand);

  int size() const { return static_cast<int>(keys_.size()); }
  Row row(int index) const;
  // On the wire.
  size_t bytes() const { return sizeof(float) * (keys_.size() + sums_.size()); }

 private:
  size_t width() const { return 2 + scorers_ + depths_; }
  // Empty if there is no room for another key.
  std::span<float> SumsOf(uint32_t key);
  void AddRow(uint32_t key, std::span<const float> row, float weight);

  uint64_t layout_ = 0;
  size_t scorers_ = 0;
  size_t depths_ = 0;
  // Until it has any, keys are taken as they come.
  std::vector<std::string> regions_;
  std::vector<uint32_t> keys_;
  std::vector<float> sums_;
  absl::flat_hash_map<uint32_t, size_t> places_;
};

}  // namespace tariff
