#include "lab/check/summary.h"

#include <zlib.h>

#include <algorithm>
#include <functional>

#include "absl/strings/str_format.h"
#include "tariff/economy/random.h"

namespace tariff::lab::check {
namespace {

constexpr uint32_t kFormat = 4;
constexpr uint32_t kMostBytes = 1U << 30;
constexpr int kMostLatencySteps = 100'000;
// Spend is stored in multiples of this share of the busiest step.
constexpr uint64_t kSpendLevels = 20;

uint64_t Fingerprint(const Scenario& scenario) {
  uint64_t hash = 0;
  for (const char byte : FormatScenario(scenario)) hash = Random::Mix(hash + static_cast<uint8_t>(byte) + 1);
  return hash;
}

// Calls `visit` on each pair of series whose length the scenario fixes, with the way that they merge.
template <class Visit>
void EachSeries(Summary& a, const Summary& b, const Visit& visit) {
  visit(*a.mutable_latencies(), b.latencies(), std::plus());
  for (int i = 0; i < a.seconds_size(); ++i) {
    summary::Second& mine = *a.mutable_seconds(i);
    const summary::Second& its = b.seconds(i);
    visit(*mine.mutable_requests(), its.requests(), std::plus());
    visit(*mine.mutable_on_time(), its.on_time(), std::plus());
    visit(*mine.mutable_baseline_worth(), its.baseline_worth(), std::plus());
    visit(*mine.mutable_delivered_worth(), its.delivered_worth(), std::plus());
    visit(*mine.mutable_nominal_cost(), its.nominal_cost(), std::plus());
    visit(*mine.mutable_granted(), its.granted(), std::plus());
    visit(*mine.mutable_granted_midway(), its.granted_midway(), std::plus());
    visit(*mine.mutable_optional_midway(), its.optional_midway(), std::plus());
    visit(*mine.mutable_unspent(), its.unspent(), std::ranges::max);
  }
  for (int i = 0; i < a.regions_size(); ++i) {
    summary::Region& mine = *a.mutable_regions(i);
    const summary::Region& its = b.regions(i);
    visit(*mine.mutable_arrivals(), its.arrivals(), std::bit_or<char>());
    visit(*mine.mutable_spend(), its.spend(), std::plus());
    visit(*mine.mutable_optional_spend(), its.optional_spend(), std::plus());
    visit(*mine.mutable_requests(), its.requests(), std::plus());
  }
}

template <class Column>
bool Within(const Column& column, int rows, int64_t least, int64_t end) {
  return column.size() == rows &&
         std::ranges::all_of(column, [&](int64_t cell) { return cell >= least && cell < end; });
}

bool WellFormed(const Fleet& fleet, const summary::Sample& sample) {
  const int rows = sample.weight_size();
  return sample.value_size() == rows && sample.history_size() == rows &&
         Within(sample.breadth(), rows, 0, 256) && Within(sample.ambiguity(), rows, 0, 256) &&
         Within(sample.crowd(), rows, 0, fleet.crowds()) && sample.cached_size() == rows &&
         Within(sample.first_stages(), rows, 0, kMostFirstStages + 1) &&
         Within(sample.first_pool(), rows, 0, fleet.pools()) &&
         Within(sample.pool(), rows, -1, fleet.pools()) &&
         Within(sample.depth(), rows, 0, fennel::kDepthCount);
}

bool TiesWellFormed(const Fleet& fleet, const summary::Replies& replies, const summary::Grants& grants) {
  const int rows = replies.request_id_size();
  const int runs = grants.request_id_size();
  return Within(replies.host(), rows, -1, fleet.hosts()) && replies.latency_size() == rows &&
         replies.version_size() == rows && Within(replies.origin(), rows, 0, fleet.regions()) &&
         Within(replies.sent(), rows, 0, fleet.scenario().duration.count()) &&
         Within(replies.product(), rows, 0, fleet.scenario().product_count()) &&
         replies.history_size() == rows && replies.user_size() == rows &&
         Within(replies.depth(), rows, 0, fennel::kDepthCount) &&
         Within(replies.first_stages(), rows, 0, kMostFirstStages + 1) &&
         Within(replies.first_host(), rows, 0, fleet.hosts()) &&
         Within(grants.host(), runs, 0, fleet.hosts()) && grants.start_size() == runs &&
         grants.duration_size() == runs && grants.is_optional_size() == runs;
}

// Whether every index in it can be used unchecked.
bool WellFormed(const Fleet& fleet, const Summary& summary) {
  using std::ranges::all_of;
  Summary model = EmptySummary(fleet, 1);
  if (summary.seconds_size() != model.seconds_size() || summary.regions_size() != model.regions_size()) {
    return false;
  }
  bool same_lengths = true;
  EachSeries(model, summary,
             [&](auto& mine, const auto& its, auto) { same_lengths &= mine.size() == its.size(); });
  const auto events = std::ssize(fleet.scenario().events);
  const auto in_region = [&](const summary::Answers& a) { return int64_t{a.region()} < fleet.regions(); };
  return same_lengths && TiesWellFormed(fleet, summary.tied_replies(), summary.tied_grants()) &&
         all_of(summary.seconds(), [&](const auto& s) { return WellFormed(fleet, s.sample()); }) &&
         all_of(summary.versions(), in_region) && all_of(summary.depths(), in_region) &&
         all_of(summary.depths(), [](const auto& a) { return a.key() < fennel::kDepthCount; }) &&
         all_of(summary.changes(), [&](const auto& change) { return change.event() < events; }) &&
         all_of(summary.refusals(), [&](const summary::Refusals& r) {
           return r.tenth() * kTenth / kSecond < model.seconds_size() &&
                  int64_t{r.crowd()} < fleet.crowds() && int64_t{r.region()} < fleet.regions() &&
                  r.reason() < kReasonNames.size() && r.fault() < events;
         });
}

}  // namespace

Summary EmptySummary(const Fleet& fleet, int machines) {
  Summary summary;
  summary.set_fingerprint(Fingerprint(fleet.scenario()));
  summary.set_machines(machines);
  const int64_t steps = 4 * fleet.scenario().deadline / kLatencyStep + 1;
  summary.mutable_latencies()->Resize(static_cast<int>(std::min<int64_t>(steps, kMostLatencySteps)), 0);
  for (int i = 0; i < fleet.Periods(kSecond); ++i) {
    summary::Second& second = *summary.add_seconds();
    second.mutable_requests()->Resize(fleet.crowds(), 0);
    second.mutable_on_time()->Resize(fleet.crowds(), 0);
    second.mutable_baseline_worth()->Resize(fleet.crowds(), 0);
    second.mutable_delivered_worth()->Resize(fleet.crowds(), 0);
    second.mutable_nominal_cost()->Resize(fleet.pools(), 0);
    second.mutable_granted()->Resize(fleet.pools(), 0);
    second.mutable_granted_midway()->Resize(fleet.pools(), 0);
    second.mutable_optional_midway()->Resize(fleet.pools(), 0);
    second.mutable_unspent()->Resize(fleet.pools(), 0);
  }
  const int seconds = summary.seconds_size();
  for (int i = 0; i < fleet.regions(); ++i) {
    summary::Region& region = *summary.add_regions();
    region.mutable_arrivals()->resize(fleet.Periods(kStep) / 8 + 1);
    region.mutable_spend()->Resize(static_cast<int>(seconds * kSecond / kStep), 0);
    region.mutable_optional_spend()->Resize(static_cast<int>(seconds * kSecond / kTenth), 0);
    region.mutable_requests()->Resize(region.optional_spend_size(), 0);
    region.set_spend_unit(1);
  }
  return summary;
}

void Offend(Summary& summary, const std::string& name, absl::FunctionRef<std::string()> describe,
            uint64_t count) {
  uint64_t& total = (*summary.mutable_counts())[name];
  if (total == 0) (*summary.mutable_examples())[name] = describe();
  total += count;
}

void Peak(Summary& summary, const std::string& name, double value,
          absl::FunctionRef<std::string()> describe) {
  double& peak = (*summary.mutable_peaks())[name];
  if (value <= peak) return;
  peak = value;
  (*summary.mutable_examples())[name] = describe();
}

std::string At(const std::string& what, Duration time) {
  return absl::StrFormat("%s at %.3f s", what, Seconds(time));
}

absl::Status Merge(Summary& whole, const Summary& part) {
  if (part.fingerprint() != whole.fingerprint() || part.machines() != whole.machines()) {
    return absl::InvalidArgumentError("it is of another scenario, or of another number of machines");
  }
  if (std::ranges::find_first_of(part.marks(), whole.marks()) != part.marks().end()) {
    return absl::InvalidArgumentError("it was already merged");
  }
  for (const auto& [name, count] : part.counts()) (*whole.mutable_counts())[name] += count;
  for (const auto& [name, example] : part.examples()) whole.mutable_examples()->insert({name, example});
  for (const auto& peak : part.peaks()) {
    const auto example = part.examples().find(peak.first);
    Peak(whole, peak.first, peak.second,
         [&] { return example == part.examples().end() ? "" : example->second; });
  }
  EachSeries(whole, part, [](auto& mine, const auto& its, auto combine) {
    std::transform(mine.begin(), mine.end(), its.begin(), mine.begin(), combine);
  });
  for (int i = 0; i < whole.seconds_size(); ++i) {
    whole.mutable_seconds(i)->mutable_sample()->MergeFrom(part.seconds(i).sample());
  }
  whole.set_parts(whole.parts() + part.parts());
  whole.mutable_marks()->MergeFrom(part.marks());
  whole.mutable_refusals()->MergeFrom(part.refusals());
  whole.mutable_versions()->MergeFrom(part.versions());
  whole.mutable_depths()->MergeFrom(part.depths());
  whole.mutable_tied_replies()->MergeFrom(part.tied_replies());
  whole.mutable_tied_grants()->MergeFrom(part.tied_grants());
  whole.mutable_changes()->MergeFrom(part.changes());
  whole.mutable_reads()->MergeFrom(part.reads());
  return absl::OkStatus();
}

std::string Encode(Summary summary) {
  for (summary::Region& region : *summary.mutable_regions()) {
    const uint64_t unit = std::ranges::max(region.spend()) / kSpendLevels + 1;
    region.set_spend_unit(unit);
    // Each step's remainder goes to the next, so that rounding errors do not add up along a window.
    uint64_t carried = 0;
    for (uint64_t& spend : *region.mutable_spend()) {
      carried += spend;
      spend = carried / unit;
      carried %= unit;
    }
  }
  const std::string plain = summary.SerializeAsString();
  summary::File file;
  file.set_format(kFormat);
  file.set_size(plain.size());
  std::string& compressed = *file.mutable_compressed();
  uLongf size = compressBound(plain.size());
  compressed.resize(size);
  compress(reinterpret_cast<Bytef*>(compressed.data()), &size, reinterpret_cast<const Bytef*>(plain.data()),
           plain.size());
  compressed.resize(size);
  return file.SerializeAsString();
}

absl::StatusOr<Summary> Decode(const Fleet& fleet, const std::string& bytes) {
  absl::Status damaged = absl::InvalidArgumentError("it is not a summary, or is damaged");
  summary::File file;
  if (!file.ParseFromString(bytes) || file.format() == 0 || file.size() > kMostBytes) return damaged;
  if (file.format() != kFormat) {
    return absl::InvalidArgumentError(absl::StrFormat("its format is %d, not %d", file.format(), kFormat));
  }
  std::vector<Bytef> plain(file.size());
  uLongf size = plain.size();
  const auto* compressed = reinterpret_cast<const Bytef*>(file.compressed().data());
  Summary summary;
  if (uncompress(plain.data(), &size, compressed, file.compressed().size()) != Z_OK ||
      !summary.ParseFromArray(plain.data(), static_cast<int>(size))) {
    return damaged;
  }
  if (summary.fingerprint() != Fingerprint(fleet.scenario())) {
    return absl::InvalidArgumentError("it is of another scenario");
  }
  if (!WellFormed(fleet, summary)) return absl::InvalidArgumentError("it is malformed");
  for (summary::Region& region : *summary.mutable_regions()) {
    for (uint64_t& spend : *region.mutable_spend()) spend *= region.spend_unit();
    region.set_spend_unit(1);
  }
  return summary;
}

}  // namespace tariff::lab::check
