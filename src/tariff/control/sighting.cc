#include "tariff/control/sighting.h"

#include <algorithm>
#include <utility>

#include "tariff/policy/confirmation.h"

namespace tariff {
namespace {

using Numbers = std::vector<uint32_t>;

void Agree(bool first, const google::protobuf::RepeatedField<uint32_t>& reported, Numbers& agreed) {
  Numbers numbers(reported.begin(), reported.end());
  std::ranges::sort(numbers);
  if (!first)
    std::erase_if(numbers, [&](uint32_t number) { return !std::ranges::binary_search(agreed, number); });
  agreed = std::move(numbers);
}

Numbers Either(const Numbers& some, const Numbers& others) {
  Numbers all;
  std::ranges::set_union(some, others, std::back_inserter(all));
  return all;
}

}  // namespace

Numbers Sighting::Gone() const { return Either(vacant, unable); }

uint32_t Sighting::Usable(const wire::Policy::Pool& hosts, const Numbers& drained, bool only_able) const {
  const int64_t useless =
      std::ranges::count_if(only_able ? Either(drained, unable) : drained,
                            [&](uint32_t number) { return !std::ranges::binary_search(silent, number); });
  return std::clamp<int64_t>(live_hosts - useless, 0, hosts.count() - std::ssize(drained));
}

Sighting Sight(Time now, const std::string& cell, const wire::Policy::Pool& hosts, const ReportBook& reports,
               uint64_t layout) {
  Sighting sighting;
  Numbers failing;
  for (uint32_t seat = 0; seat < kSeats; ++seat) {
    const wire::CellReport* report = reports.Find(cell, seat, now - ReportBook::kFresh);
    if (report == nullptr) continue;
    const wire::CellReport::Pool* pool = PoolIn(*report, hosts.hardware());
    if (pool == nullptr) continue;
    const bool first = !std::exchange(sighting.heard, true);
    sighting.serving = sighting.serving || report->serving();
    if (report->layout() == layout &&
        (sighting.fullest == nullptr || pool->live_hosts() > sighting.live_hosts)) {
      sighting.fullest = pool;
    }
    sighting.live_hosts = std::max(sighting.live_hosts, std::min(pool->live_hosts(), hosts.count()));
    Agree(first, pool->silent(), sighting.silent);
    Agree(first, pool->vacant(), sighting.vacant);
    Agree(first, pool->unable(), sighting.unable);
    // Only the matcher that feeds a host sees its ranker fail.
    std::ranges::set_difference(pool->unable(), pool->silent(), std::back_inserter(failing));
  }
  std::ranges::sort(failing);
  failing.erase(std::unique(failing.begin(), failing.end()), failing.end());
  sighting.unable = Either(sighting.unable, failing);
  return sighting;
}

}  // namespace tariff
