#include "lab/check/audit.h"

#include <algorithm>
#include <cmath>

#include "absl/strings/str_format.h"
#include "lab/check/cut_order.h"

namespace tariff::lab::check {
namespace {

// Requests that stand for a second in the optimum, and for a whole run in one machine's memory or summary.
constexpr int kSampledEachSecond = 8192;
constexpr int kLeastSampledEachSecond = 8;
constexpr int kSampledAlone = 4'000'000;
constexpr int kSampledEachMachine = 9000;
// Requests whose grants are tied to their answers, and whose rankings are computed again.
constexpr double kTiedAlone = 2'000'000;
constexpr double kTiedEachMachine = 1000;
constexpr double kRerankedEachMachine = 4000;
// The middle of a second lies this far from its ends.
constexpr Duration kEdge = 2 * kTenth;
// Settling costs about the same whatever it covers.
constexpr Duration kSettleEvery = 3 * kSecond;

RequestAudit::Samples SamplesFor(const Fleet& fleet, const AuditOptions& options) {
  const int machines = options.machines;
  const double expected = fleet.ExpectedRequests();
  const int each_second = (machines == 1 ? kSampledAlone : kSampledEachMachine) / fleet.Periods(kSecond);
  const double reranked = machines == 1 ? kTiedAlone : kRerankedEachMachine * machines;
  // Whether a stage can have been warm depends on the user's other requests.
  const double tied_alone = fleet.scenario().cache ? 2 * std::max(expected, 1.0) : kTiedAlone;
  return {
      .per_second = std::max(kLeastSampledEachSecond, std::min(kSampledEachSecond / machines, each_second)),
      .tied = HashSample(machines == 1 ? tied_alone : kTiedEachMachine * machines, expected),
      .reranked = HashSample(options.recompute_rankings ? reranked : 0, expected)};
}

// Divides a grant among the periods of a series.
template <class PeriodOf>
void Spread(const GrantRow& row, Duration period, int periods, double weight, const PeriodOf& period_of) {
  const Duration end = std::min(row.start + row.duration, periods * period);
  Duration at = std::max(row.start, Duration{});
  for (auto index = static_cast<int>(std::min<int64_t>(at / period, periods)); at < end; ++index) {
    const Duration next = std::min(end, (index + 1) * period);
    period_of(index) += std::llround(weight * static_cast<double>((next - at).count()));
    at = next;
  }
}

}  // namespace

Audit::Audit(const Scenario& scenario, const AuditOptions& options)
    : fleet_(scenario),
      outages_(fleet_),
      summary_(EmptySummary(fleet_, options.machines)),
      samples_(SamplesFor(fleet_, options)),
      requests_(fleet_, outages_, samples_, summary_) {
  hosts_.reserve(fleet_.hosts());
  for (int host = 0; host < fleet_.hosts(); ++host) hosts_.emplace_back(fleet_, outages_, host, summary_);
}

HostAccount* Audit::Find(const HostId& host) {
  if (fleet_.Has(host)) return &hosts_[fleet_.Index(host)];
  Offend(summary_, "malformed_rows",
         [&] { return absl::StrFormat("a row of unknown host %d", host.number); });
  return nullptr;
}

void Audit::Add(const GrantRow& row) {
  HostAccount* host = Find(row.host);
  if (host == nullptr) return;
  if (row.duration < Duration{}) {
    return Offend(summary_, "malformed_rows", [&] { return At("a grant of negative length", row.start); });
  }
  host->Add(row);
  granted_ += row.duration;
  summary::Region& region = *summary_.mutable_regions(row.host.region);
  const double weight = fleet_.WeightOf(fleet_.Pool(row.host));
  Spread(row, kStep, region.spend_size(), weight,
         [&](int i) -> auto& { return (*region.mutable_spend())[i]; });
  if (row.optional) {
    Spread(row, kTenth, region.optional_spend_size(), weight,
           [&](int i) -> auto& { return (*region.mutable_optional_spend())[i]; });
  }
  Spread(row, kSecond, summary_.seconds_size(), 1, [&](int i) -> auto& {
    return (*summary_.mutable_seconds(i)->mutable_granted())[fleet_.Pool(row.host)];
  });
  AddMidway(row);
  if (!samples_.tied.Has(row.request_id)) return;
  summary::Grants& grants = *summary_.mutable_tied_grants();
  grants.add_request_id(row.request_id);
  grants.add_host(fleet_.Index(row.host));
  grants.add_start(row.start.count());
  grants.add_duration(row.duration.count());
  grants.add_is_optional(row.optional);
}

void Audit::AddMidway(const GrantRow& row) {
  const Duration end = row.start + row.duration;
  for (int64_t index = std::max<int64_t>(0, row.start / kSecond);
       index < summary_.seconds_size() && index * kSecond < end; ++index) {
    const Duration inside =
        std::min(end, (index + 1) * kSecond - kEdge) - std::max(row.start, index * kSecond + kEdge);
    if (inside <= Duration{}) continue;
    summary::Second& second = *summary_.mutable_seconds(static_cast<int>(index));
    second.mutable_granted_midway()->at(fleet_.Pool(row.host)) += Micros(inside);
    if (row.optional) second.mutable_optional_midway()->at(fleet_.Pool(row.host)) += Micros(inside);
  }
}

void Audit::Add(const VersionRow& row) {
  if (HostAccount* host = Find(row.host)) host->Add(row);
}

void Audit::Add(const RefusalRow& row) {
  ++refusals_;
  if (HostAccount* host = Find(row.host)) host->Add(row);
}

void Audit::Add(const CutRow& row) {
  if (Find(row.host) == nullptr) return;
  ++cuts_;
  const std::optional<std::string> fault = FindBadCut(row.rooms, row.steps);
  if (!fault) return;
  Offend(summary_, "cuts_out_of_order",
         [&] { return At(fleet_.HostName(fleet_.Index(row.host)), row.at) + ": " + *fault; });
}

void Audit::Add(const ChangeRow& row) {
  const std::vector<Event>& events = fleet_.scenario().events;
  if (row.event < 0 || row.event >= std::ssize(events) || !events[row.event].IsChange()) {
    return Offend(summary_, "malformed_rows",
                  [&] { return absl::StrFormat("event %d is no change", row.event); });
  }
  summary::Change& change = *summary_.add_changes();
  change.set_event(row.event);
  change.set_submitted(row.submitted.count());
  change.set_acknowledged(row.acknowledged.count());
  change.set_version(row.version);
  change.set_read_back(row.read_back);
}

void Audit::Add(const ReadRow& row) {
  summary::Read& read = *summary_.add_reads();
  read.set_invoked(row.invoked.count());
  read.set_returned(row.returned.count());
  read.set_version(row.version);
  read.mutable_holds()->Add(row.holds.begin(), row.holds.end());
}

void Audit::Settle(Duration known) {
  if (known < settled_ + kSettleEvery) return;
  settled_ = known;
  for (HostAccount& host : hosts_) host.Settle(known);
}

Summary Audit::Finish() {
  requests_.Finish();
  for (HostAccount& host : hosts_) host.Finish();
  auto& counts = *summary_.mutable_counts();
  counts["granted_us"] = granted_.count();
  counts["cuts_checked"] = cuts_;
  counts["host_refusals_checked"] = refusals_;
  // Two machines that did any work do not agree on all of these.
  uint64_t mark = 0;
  for (const char* name : {"granted_us", "needed_us", "answers"}) mark = Random::Mix(mark + counts[name]);
  if (mark != 0) summary_.add_marks(mark);
  summary_.set_parts(1);
  return std::move(summary_);
}

}  // namespace tariff::lab::check
