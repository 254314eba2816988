#pragma once

#include <string>
#include <vector>

#include "tariff/control/report_book.h"

namespace tariff {

inline constexpr uint32_t kSeats = 2;

// One pool, by the matchers that have reported lately. Hosts' numbers are in rising order.
struct Sighting {
  bool heard = false;
  bool serving = false;
  uint32_t live_hosts = 0;
  // From the matcher that hears the most hosts, or null.
  const wire::CellReport::Pool* fullest = nullptr;
  // As in a report, but a host that either matcher hears is not missed.
  std::vector<uint32_t> silent;
  std::vector<uint32_t> vacant;
  std::vector<uint32_t> unable;

  // The hosts that are not likely to be of use soon.
  std::vector<uint32_t> Gone() const;
  // How many live hosts are not `drained` nor, if that is to count, unable.
  uint32_t Usable(const wire::Policy::Pool& hosts, const std::vector<uint32_t>& drained,
                  bool only_able) const;
};

// `layout` is that of the catalog by which `fullest` is to be read.
Sighting Sight(Time now, const std::string& cell, const wire::Policy::Pool& hosts, const ReportBook& reports,
               uint64_t layout);

}  // namespace tariff
