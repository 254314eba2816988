#include "tariff/store/pair_rescue.h"

#include <algorithm>
#include <chrono>

namespace tariff::store {
namespace {

using Report = wire::GuardReport;

constexpr Duration kPeriod = std::chrono::seconds(1);
constexpr Duration kSilence = std::chrono::seconds(2);

bool AwaitsWord(const PairRescue::Reports& reports) {
  if (reports.size() != 2) return false;
  const auto awaits = [](const Report& one, const Report& other) {
    return one.former_partner() == other.address() && other.phase() == Report::WAITING &&
           other.has_position();
  };
  const Report& first = reports.begin()->second;
  const Report& second = reports.rbegin()->second;
  return (awaits(first, second) || awaits(second, first)) && !first.lacks_version() &&
         !second.lacks_version();
}

}  // namespace

void PairRescue::Look(Time now, const std::function<void(const Reports&)>& found) {
  if (now < look_at_) return;
  look_at_ = now + kPeriod;
  if (const Reports last = std::exchange(reports_, {}); AwaitsWord(last)) found(last);
  for (const std::string& member : members_) {
    rpc_.Start(UrlOf(member, Port::kGuard), kReport, {}, kSilence, [this, member](const auto& report) {
      if (report.ok()) reports_[member] = *report;
    });
  }
}

void PairRescue::Order(const Reports& pair, const wire::LineageTip& newest) {
  wire::GuardOrder order;
  *order.mutable_recover()->mutable_keeps() = newest;
  for (const std::string& member : pair.begin()->second.members()) {
    if (std::ranges::none_of(pair, [&](const auto& one) { return one.second.address() == member; }))
      order.mutable_recover()->add_without(member);
  }
  for (const auto& [member, report] : pair) {
    order.mutable_recover()->set_ticket(report.ticket());
    rpc_.Start(UrlOf(member, Port::kGuard), kOrder, order, kSilence, [](const auto& /*taken*/) {});
  }
}

}  // namespace tariff::store
