#include "tariff/gateway/reports.h"

#include <algorithm>

namespace tariff {
namespace {

// About half a millisecond's work.
constexpr int kSliceOutcomes = 512;
constexpr size_t kSliceBytes = 32 << 10;

}  // namespace

void Reports::Add(Time now, const Addressee& caller, v1::Outcomes&& outcomes) {
  Report report{caller, std::move(outcomes)};
  auto& unread = *report.unread.mutable_outcomes();
  std::reverse(unread.pointer_begin(), unread.pointer_end());
  if (!ReadSlice(now, report)) waiting_.push_back(std::move(report));
}

void Reports::OnGone(LinkId link) {
  std::erase_if(waiting_, [&](const Report& report) { return report.caller.stream->link == link; });
}

void Reports::OnWake(Time now) {
  if (!empty() && ReadSlice(now, waiting_.front())) waiting_.pop_front();
}

bool Reports::ReadSlice(Time now, Report& report) {
  read_at_ = now;
  auto& unread = *report.unread.mutable_outcomes();
  v1::Outcomes slice;
  for (size_t bytes = 0; !unread.empty() && slice.outcomes_size() < kSliceOutcomes && bytes < kSliceBytes;) {
    bytes += unread.rbegin()->receipt().size();
    slice.mutable_outcomes()->AddAllocated(unread.ReleaseLast());
  }
  const v1::Reported read = estimators_.Report(slice);
  v1::Reported& reported = report.reported;
  if (reported.rejected() == 0) reported.set_why(read.why());
  reported.set_accepted(reported.accepted() + read.accepted());
  reported.set_rejected(reported.rejected() + read.rejected());
  if (!unread.empty()) return false;
  streams_.Respond(now, report.caller, std::move(reported));
  return true;
}

}  // namespace tariff
