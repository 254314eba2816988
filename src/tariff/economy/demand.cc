#include "tariff/economy/demand.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <utility>

#include "tariff/economy/floats.h"

namespace tariff {
namespace {

constexpr size_t kMaxKeys = 4096;
// A caller's cost counts up to this many times the policy's, or one request could outweigh a region's.
constexpr float kDearest = 32;
constexpr float kVanished = 0.02F;
// The shares of the deadline at which a request counts as older. The first is early enough that a lost
// region's users, who cannot go as far, are not taken for local ones. It is late enough that the margin which
// a caller keeps after a stall does not move all of its requests to other segments.
constexpr std::array kAges = {1.0F / 9, 1.0F / 4, 9.0F / 16};

float Greatest(simd::Floats four) {
  four = simd::Max(four, __builtin_shufflevector(four, four, 2, 3, 0, 1));
  return std::max(four[0], four[1]);
}

// Half-octaves from 2^-64 up: a float's exponent and the first bit of its mantissa.
uint32_t Level(float worth_per_cost) {
  return (std::bit_cast<uint32_t>(std::clamp(worth_per_cost, 0x1p-63F, 0x1p64F)) >> 22) - 128;
}

}  // namespace

uint32_t SegmentOf(const Catalog& catalog, const frame::Bid& bid, Duration time_left, Duration deadline) {
  using namespace simd;
  std::array<Compute, kMaxScorers> item_costs;
  std::array<Compute, kMaxDepths> costs;
  for (int scorer = 0; scorer < catalog.scorer_count(); ++scorer) {
    item_costs[scorer] = {bid.item_cost_us[scorer] * 1e-3F};
  }
  catalog.Costs(item_costs, costs);

  // The last four depths overlap those before. Fewer than four are made up by depths that gain nothing.
  const int last = std::max(catalog.depth_count() - kWidth, 0);
  const float* gain = bid.gain.data();
  std::array<float, kWidth> few{};
  if (last == 0) {
    std::copy_n(gain, catalog.depth_count(), few.begin());
    gain = few.data();
    std::fill(costs.begin() + catalog.depth_count(), costs.begin() + kWidth, Compute{});
  }
  const auto for_each_four = [&](auto visit) {
    for (int first = 0; first < last; first += kWidth) visit(first, Load(gain + first), Load(&costs[first]));
    visit(last, Load(gain + last), Load(&costs[last]));
  };
  Floats top_gains{};
  Floats top_costs = Splat(1e-6F);
  for_each_four([&](int /*first*/, Floats gains, Floats its_costs) {
    top_gains = Max(gains, top_gains);
    top_costs = Max(its_costs, top_costs);
  });
  const float top_gain = Greatest(top_gains);
  const float chord = top_gain / Greatest(top_costs);
  // Heights above the chord, in 2^20ths of the top gain, with the depth in the low bits. With a bit of the
  // exponent set, they compare as floats do.
  constexpr int32_t kNormal = 1 << 30;
  const float scale = top_gain > 0 ? 0x1p20F / top_gain : 0;
  Floats highest{};
  for_each_four([&](int first, Floats gains, Floats its_costs) {
    const Floats heights = (gains - chord * its_costs) * scale;
    const Ints above = (heights > 0) & (heights < 0x1p21F);
    const Ints whole =
        __builtin_convertvector(std::bit_cast<Floats>(std::bit_cast<Ints>(heights) & above), Ints);
    const Ints ranked = whole * kMaxDepths + (Ints{kNormal, kNormal + 1, kNormal + 2, kNormal + 3} + first);
    highest = Max(std::bit_cast<Floats>(ranked & above), highest);
  });
  const uint32_t knee = std::bit_cast<uint32_t>(Greatest(highest)) % kMaxDepths;

  const float passed = 1 - static_cast<float>(time_left.count()) / static_cast<float>(deadline.count());
  const auto age =
      static_cast<uint32_t>(std::ranges::count_if(kAges, [&](float at) { return passed >= at; }));
  return (age << 14) | ((Level(bid.value * chord) & 0xFF) << 6) | knee;
}

uint32_t Coarsened(const Catalog& catalog, uint32_t segment) {
  const auto last_scorer = [](const Depth& depth) { return depth.stages.back().scorer; };
  const std::vector<Depth>& depths = catalog.depths();
  // Work that was carried over an edit may name a knee that has gone.
  const size_t knee = std::min<size_t>(segment % kMaxDepths, depths.size() - 1);
  const auto first = std::ranges::find(depths, last_scorer(depths[knee]), last_scorer) - depths.begin();
  const DemandKey key{segment - segment % kMaxDepths + static_cast<uint32_t>(first)};
  return key.AtLevel(key.level() / 4 * 4 + 2).bits;
}

std::vector<std::string> RegionNames(const wire::Policy& policy) {
  std::vector<std::string> names;
  for (const wire::Policy::Region& region : policy.regions()) names.push_back(region.name());
  return names;
}

std::optional<uint32_t> Renumbering::PlaceIn(const std::vector<std::string>& names, const std::string& name) {
  const auto found = std::ranges::find(names, name);
  return found == names.end() ? std::nullopt : std::optional<uint32_t>(found - names.begin());
}

std::optional<DemandKey> Renumbering::Key(DemandKey key) const {
  const std::optional<uint32_t> region = Region(key.entry_region());
  return region ? std::optional(DemandKey::Of(*region, key.segment())) : std::nullopt;
}

void DemandCurves::FollowRegions(const std::vector<std::string>& regions) {
  if (regions_ == regions) return;
  wire::Demand rows;
  MoveTo(rows);
  regions_ = regions;
  Add(rows);
}

void DemandCurves::Follow(const Catalog& catalog) {
  if (layout_ == catalog.layout()) return;
  keys_.clear();
  sums_.clear();
  places_.clear();
  layout_ = catalog.layout();
  scorers_ = catalog.scorer_count();
  depths_ = catalog.depth_count();
}

std::span<float> DemandCurves::SumsOf(uint32_t key) {
  auto place = places_.find(key);
  if (place == places_.end()) {
    if (keys_.size() == kMaxKeys) return {};
    place = places_.emplace(key, sums_.size()).first;
    keys_.push_back(key);
    sums_.resize(sums_.size() + width());
  }
  return std::span(sums_).subspan(place->second, width());
}

void DemandCurves::Add(DemandKey key, const Catalog& catalog, const frame::Bid& bid, Duration time_left,
                       float weight) {
  const std::span<float> sums = SumsOf(key.bits);
  if (sums.empty()) return;
  sums[0] += weight;
  sums[1] += weight * Millis(std::max(time_left, Duration::zero()));
  const float* item_cost_us = bid.item_cost_us.data();
  const float* gain = bid.gain.data();
  const float value = weight * bid.value;
  const bool callers = bid.study->cost_source() != 0;
  for (size_t scorer = 0; scorer < scorers_; ++scorer) {
    const float cost = item_cost_us[scorer];
    sums[2 + scorer] +=
        weight * (callers ? std::min(cost, kDearest * catalog.scorers()[scorer].item_cost_us) : cost);
  }
  float* const worth = &sums[2 + scorers_];
#pragma omp simd simdlen(4)
  for (size_t depth = 0; depth < depths_; ++depth) worth[depth] += value * gain[depth];
}

void DemandCurves::AddRow(uint32_t key, std::span<const float> row, float weight) {
  const std::span<float> sums = SumsOf(key);
  for (size_t column = 0; column < sums.size(); ++column) sums[column] += weight * row[column];
}

void DemandCurves::Add(const wire::Demand& demand) {
  const std::span<const float> rows(demand.rows().data(), demand.rows_size());
  if (demand.layout() != layout_ || rows.size() != demand.keys_size() * width()) return;
  const Renumbering renumbering(demand.regions(), regions_);
  for (int index = 0; index < demand.keys_size(); ++index) {
    const DemandKey given{demand.keys(index)};
    const std::optional<DemandKey> key = regions_.empty() ? given : renumbering.Key(given);
    const std::span<const float> row = rows.subspan(index * width(), width());
    // The bound leaves room to add many of them.
    if (key && row[0] > 0 && std::ranges::all_of(row, [](float sum) { return std::abs(sum) < 1e30F; }) &&
        std::ranges::all_of(row.subspan(2, scorers_), [](float cost) { return cost >= 0; })) {
      AddRow(key->bits, row, 1);
    }
  }
}

void DemandCurves::Add(const DemandCurves& other, float weight) {
  if (other.layout_ != layout_) return;
  for (size_t index = 0; index < other.keys_.size(); ++index) {
    AddRow(other.keys_[index], std::span(other.sums_).subspan(index * width(), width()), weight);
  }
}

void DemandCurves::Coarsen(const Catalog& catalog) {
  const std::vector<uint32_t> keys = std::exchange(keys_, {});
  const std::vector<float> sums = std::exchange(sums_, {});
  places_.clear();
  for (size_t index = 0; index < keys.size(); ++index)
    AddRow(Coarsened(catalog, keys[index]), std::span(sums).subspan(index * width(), width()), 1);
}

void DemandCurves::Fade(float factor) {
  size_t kept = 0;
  for (size_t index = 0; index < keys_.size(); ++index) {
    if (sums_[index * width()] * factor < kVanished) {
      places_.erase(keys_[index]);
      continue;
    }
    for (size_t column = 0; column < width(); ++column) {
      sums_[kept * width() + column] = sums_[index * width() + column] * factor;
    }
    if (kept != index) places_[keys_[kept] = keys_[index]] = kept * width();
    ++kept;
  }
  keys_.resize(kept);
  sums_.resize(kept * width());
}

void DemandCurves::MoveTo(wire::Demand& demand) {
  demand.set_layout(layout_);
  demand.mutable_regions()->Assign(regions_.begin(), regions_.end());
  demand.mutable_keys()->Assign(keys_.begin(), keys_.end());
  demand.mutable_rows()->Assign(sums_.begin(), sums_.end());
  keys_.clear();
  sums_.clear();
  places_.clear();
}

DemandCurves::Row DemandCurves::row(int index) const {
  const std::span<const float> sums = std::span(sums_).subspan(index * width(), width());
  return {{keys_[index]}, sums[0], sums[1], sums.subspan(2, scorers_), sums.subspan(2 + scorers_)};
}

}  // namespace tariff
