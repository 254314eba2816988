// Gives every refusal and every outage a cause, and holds each cause to its limit.
#include <algorithm>
#include <array>
#include <map>
#include <numeric>

#include "absl/strings/str_format.h"
#include "lab/check/charges.h"
#include "lab/check/findings.h"
#include "lab/check/request_audit.h"
#include "lab/check/second_market.h"

namespace tariff::lab::check {
namespace {

using summary::Refusals;

// A tenth of a second is an outage if this share of a region's users are refused.
constexpr double kOutageShare = 0.5;

enum Cause {
  kOverload,
  kNoWay,
  kBriefOverload,
  kFault,
  kPacketLoss,
  kPressure,
  kClientStall,
  kNoCause,
  kCauseCount
};
constexpr std::array<const char*, kCauseCount> kCauseNames = {
    "in_overload",       "with_no_way",    "in_brief_overload", "after_a_fault",
    "under_packet_loss", "under_pressure", "by_client_stall",   "without_cause"};
using ByCause = std::array<double, kCauseCount>;

// A second's capacity is an average, but a request cannot wait out a part in which faults leave too little.
class BriefOverloads {
 public:
  explicit BriefOverloads(const Evidence& evidence) : evidence_(evidence) {}

  // The least share of the baselines that fit, if one lay within a deadline of the tenth.
  std::optional<double> Near(int tenth) {
    const auto span = static_cast<int>((evidence_.scenario.deadline + kTenth - Duration(1)) / kTenth);
    std::optional<double> least;
    for (int near = std::max(0, tenth - span); near <= tenth + span; ++near) {
      const auto [known, is_new] = known_.try_emplace(near);
      if (is_new) known->second = At(near * kTenth + kTenth / 2);
      if (known->second && (!least || known->second < least)) least = known->second;
    }
    return least;
  }

  // How many they may cost in all: what would leave the least goodput.
  double MostRefused() {
    if (most_) return *most_;
    double& most = most_.emplace(0);
    for (int tenth = 0; tenth < evidence_.fleet.Periods(kTenth); ++tenth) {
      const std::optional<double> fit = Near(tenth);
      if (!fit) continue;
      for (const summary::Region& region : evidence_.summary.regions())
        most += static_cast<double>(region.requests(tenth)) * (1 - kLeastGoodput * *fit);
    }
    return most;
  }

 private:
  std::optional<double> At(Duration time) const {
    const auto strikes = [&](const Event& event) { return event.IsFault() && event.ActiveAt(time); };
    if (std::ranges::none_of(evidence_.scenario.events, strikes)) return std::nullopt;
    const SecondMarket market = SecondMarket::OfMoment(evidence_, time);
    if (!market.Overloaded()) return std::nullopt;
    return market.BaselinesThatFit(1) / market.RequestsInReach();
  }

  const Evidence& evidence_;
  std::map<int, std::optional<double>> known_;  // by tenth
  std::optional<double> most_;
};

class Causes {
 public:
  Causes(const Scenario& scenario, Scores seconds, BriefOverloads& brief_overloads)
      : scenario_(scenario), seconds_(seconds), brief_overloads_(brief_overloads) {}

  Cause Of(const Refusals& refusals) {
    const bool by_fleet = ByFleet(static_cast<int>(refusals.reason()));
    const Cause otherwise = refusals.client_stalled() ? kClientStall : kNoCause;
    if (!by_fleet && !ByClient(static_cast<int>(refusals.reason()))) return otherwise;
    if (Near(refusals, [&](const ScoredSecond& second) { return second.stranded[refusals.crowd()]; }))
      return kNoWay;
    if (by_fleet && Near(refusals, [](const ScoredSecond& second) { return second.overloaded; }))
      return kOverload;
    // Outside the second after a fault, a shortage that lasts less than a second is no excuse by itself.
    if (refusals.fault() < 0 && !scenario_.excuse_outages) return otherwise;
    if (refusals.cut_off()) return kNoWay;
    if (by_fleet && brief_overloads_.Near(static_cast<int>(refusals.tenth()))) return kBriefOverload;
    if (refusals.fault() < 0) return otherwise;
    const Event& fault = scenario_.events[refusals.fault()];
    if (fault.IsPressure()) return kPressure;
    return fault.loss < 1 ? kPacketLoss : kFault;
  }

 private:
  // Whether their own second is such, or the one before or after. Nobody can see a cut coming, so overload
  // that one causes reaches back only a deadline.
  bool Near(const Refusals& refusals, absl::FunctionRef<bool(const ScoredSecond&)> is_such) const {
    const size_t own = refusals.tenth() / kTenths;
    if (is_such(seconds_[own]) || (own > 0 && is_such(seconds_[own - 1]))) return true;
    if (own + 1 == seconds_.size()) return false;
    const ScoredSecond& next = seconds_[own + 1];
    const bool by_cut = next.overloaded && (next.changing || seconds_[own].changing);
    return is_such(next) && (!by_cut || refusals.spans_seconds());
  }

  const Scenario& scenario_;
  Scores seconds_;
  BriefOverloads& brief_overloads_;
};

// Each refusal, under its cause.
struct Tally {
  ByCause refused{};
  std::map<uint32_t, double> by_reason;
  std::map<std::pair<int, int>, ByCause> by_origin_tenth;
};

Tally Count(const Evidence& evidence, Causes causes, BriefOverloads& brief_overloads, Charges& charges,
            Findings& findings) {
  std::vector<Refusals> in_order(evidence.summary.refusals().begin(), evidence.summary.refusals().end());
  std::ranges::stable_sort(in_order, {}, &Refusals::tenth);
  Tally tally;
  for (const Refusals& refusals : in_order) {
    Cause cause = causes.Of(refusals);
    const auto count = static_cast<double>(refusals.count());
    // What fits in a brief overload is worked out for hosts that have all their processor time.
    if (cause == kBriefOverload && refusals.fault() >= 0 &&
        evidence.scenario.events[refusals.fault()].IsPressure() &&
        charges.Explains(evidence.scenario.events[refusals.fault()], refusals) &&
        tally.refused[kBriefOverload] + count > brief_overloads.MostRefused())
      cause = kPressure;
    const int origin = evidence.fleet.OriginOfCrowd(static_cast<int>(refusals.crowd()));
    tally.refused[cause] += count;
    tally.by_reason[refusals.reason()] += count;
    tally.by_origin_tenth[{origin, refusals.tenth()}][cause] += count;
    if (cause >= kFault && cause <= kPressure) charges.Add(refusals);
    const auto describe = [&] {
      return At(
          absl::StrFormat("%d of %s's users got %s", refusals.count(), evidence.scenario.regions[origin].name,
                          std::string(kReasonNames[refusals.reason()])),
          refusals.tenth() * kTenth);
    };
    findings.Offend(std::string("refused_") + kCauseNames[cause], describe, refusals.count());
  }
  return tally;
}

// Those of the run's last second that nothing excuses. The run is then too short to show their harm.
double RefusedAtTheEnd(const Evidence& evidence, const Tally& tally, const Charges& charges) {
  const int from = std::max(0, evidence.fleet.Periods(kTenth) - kTenths);
  double refused = charges.ExcessFrom(from);
  for (const auto& [key, by_cause] : tally.by_origin_tenth)
    refused += key.second >= from ? by_cause[kNoCause] : 0;
  return refused;
}

// An outage is put down to the cause of most of its refusals. Those under a second apart are listed as one.
void NoteOutages(const Evidence& evidence, const Tally& tally, Findings& findings) {
  struct Outage {
    int origin;
    int from;
    int to;
    Cause cause;
  };
  std::vector<Outage> outages;
  std::map<int, Cause> cause_by_tenth;
  for (const auto& [key, refused] : tally.by_origin_tenth) {
    const auto [origin, tenth] = key;
    const auto requests = static_cast<double>(evidence.summary.regions(origin).requests(tenth));
    if (std::reduce(refused.begin(), refused.end()) < kOutageShare * requests) continue;
    const auto cause = static_cast<Cause>(std::ranges::max_element(refused) - refused.begin());
    cause_by_tenth[tenth] = std::max(cause_by_tenth[tenth], cause);
    if (outages.empty() || outages.back().origin != origin || outages.back().cause != cause ||
        outages.back().to + kTenths <= tenth) {
      outages.push_back({origin, tenth, tenth, cause});
    }
    outages.back().to = tenth + 1;
  }
  for (const Outage& outage : outages) {
    findings.Outage(absl::StrFormat(
        "%s from %.1f to %.1f s, %s", evidence.scenario.regions[outage.origin].name,
        Seconds(outage.from * kTenth), Seconds(outage.to * kTenth), kCauseNames[outage.cause]));
  }
  std::map<Cause, int> tenths;
  for (const auto& [tenth, cause] : cause_by_tenth) ++tenths[cause];
  findings.Note("outage_s", Seconds(std::ssize(cause_by_tenth) * kTenth));
  for (const auto& [cause, count] : tenths)
    findings.Note(std::string("outage_s_") + kCauseNames[cause], Seconds(count * kTenth));
}

}  // namespace

void CheckRefusals(const Evidence& evidence, Scores seconds, double requests, Findings& findings) {
  BriefOverloads brief_overloads(evidence);
  Charges charges(evidence, requests);
  const Tally tally = Count(evidence, Causes(evidence.scenario, seconds, brief_overloads), brief_overloads,
                            charges, findings);
  findings.Note("refused", std::reduce(tally.refused.begin(), tally.refused.end()));
  for (const Cause cause : {kOverload, kNoWay, kFault, kPacketLoss, kPressure}) {
    if (tally.refused[cause] > 0)
      findings.Note(std::string("refused_") + kCauseNames[cause], tally.refused[cause]);
  }
  if (tally.refused[kBriefOverload] > 0)
    findings.AtMost("refused_in_brief_overload", brief_overloads.MostRefused());
  findings.AtMost("refused_by_client_stall", kMostByClientStall * requests);
  findings.AtMost("refused_without_cause");
  charges.Check(findings);
  if (const double refused = RefusedAtTheEnd(evidence, tally, charges); refused > 0)
    findings.Note("refused_at_the_end", refused);
  for (const auto& [reason, count] : tally.by_reason)
    findings.Note("refused_as_" + std::string(kReasonNames[reason]), count);
  NoteOutages(evidence, tally, findings);
}

}  // namespace tariff::lab::check
