#pragma once

#include <span>

#include "tariff/control/report_book.h"
#include "tariff/control/supply_and_demand.h"

namespace tariff {

// Adds a seller, and a lot of all its lanes, for each pool that has a host at work by `matchers`. They are in
// order of region and class. Where a region has too many, the smallest of each class are one.
void CountSellers(Time now, const Snapshot& snapshot, std::span<const wire::CellReport* const> matchers,
                  const PoolBook& pools, Supply& supply);

// Adds lanes whose inventory is not known. They are taken to hold every product. `pool` is their report, or
// null if there is none in the layout of the first product.
void AddLanes(const Snapshot& snapshot, const wire::CellReport::Pool* pool, double lanes, Seller& seller);

// A product on a class, at the policy's speeds.
Wares StatedWares(const Snapshot& snapshot, int product, int hardware);

// How much longer its baselines' first stages take than the policy states, as a mean over its products.
double Slowness(const Snapshot& snapshot, const Seller& seller);

// By the snapshot's plan: that of its pool, or else of its class, or 0.
double PlannedPrice(const Snapshot& snapshot, const Seller& seller);

}  // namespace tariff
