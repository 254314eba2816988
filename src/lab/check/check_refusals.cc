// Gives every refusal and every outage a cause, and holds each cause to its limit.
#include <algorithm>
#include <array>
#include <map>
#include <numeric>

#include "absl/strings/str_format.h"
#include "lab/check/findings.h"
#include "lab/check/request_audit.h"
#include "lab/check/second_market.h"

namespace tariff::lab::check {
namespace {

using summary::Refusals;

// Of a run's requests.
constexpr double kMostByOneFault = 1e-4;
// Of the requests that would be lost if each were one packet, sent once.
constexpr double kMostByPacketLoss = 0.1;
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
    double most = 0;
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
  std::map<int, double> by_fault;  // those of kFault, kPacketLoss and kPressure
  std::map<std::pair<int, int>, ByCause> by_origin_tenth;
};

Tally Count(const Evidence& evidence, Causes causes, Findings& findings) {
  Tally tally;
  for (const Refusals& refusals : evidence.summary.refusals()) {
    const Cause cause = causes.Of(refusals);
    const auto count = static_cast<double>(refusals.count());
    const int origin = evidence.fleet.OriginOfCrowd(static_cast<int>(refusals.crowd()));
    tally.refused[cause] += count;
    tally.by_reason[refusals.reason()] += count;
    tally.by_origin_tenth[{origin, refusals.tenth()}][cause] += count;
    if (cause >= kFault && cause <= kPressure) tally.by_fault[refusals.fault()] += count;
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

// Those of the users whose region the fault is in, or of all, from a deadline before it to a second after.
// With `served` a second, only those beyond that.
double RequestsAround(const Evidence& evidence, const Event& fault, double served = 0) {
  const Scenario& scenario = evidence.scenario;
  const Duration end = std::min(fault.end, scenario.duration - kSecond) + kSecond;
  double requests = 0;
  for (Duration at = fault.at - scenario.deadline; at < end; at += kTenth) {
    double rate = 0;
    for (int origin = 0; origin < scenario.region_count(); ++origin)
      rate += fault.region.value_or(origin) == origin ? scenario.regions[origin].RateAt(Seconds(at)) : 0;
    requests += std::max(0.0, rate - served) * Seconds(kTenth);
  }
  return requests;
}

// What a fault that goes on striking may cost, beyond what any fault may.
double MostRefused(const Evidence& evidence, const Event& fault) {
  if (fault.kind == Event::Kind::kSqueeze)
    return RequestsAround(evidence, fault, kLeastAnswersACore * fault.cores);
  const double share =
      fault.kind == Event::Kind::kStall ? fault.stalls.share : kMostByPacketLoss * fault.loss;
  return share * RequestsAround(evidence, fault);
}

void CheckFaults(const Evidence& evidence, const Tally& tally, double requests, Findings& findings) {
  const double by_any = kMostByOneFault * requests;
  for (const auto& [index, refused] : tally.by_fault) {
    const Event& fault = evidence.scenario.events[index];
    const auto describe = [&, event = index] { return At(absl::StrFormat("event %d", event), fault.at); };
    if (fault.IsPressure() || fault.loss < 1) {
      findings.Peak(fault.IsPressure() ? "refused_by_worst_pressure" : "refused_by_worst_loss",
                    refused / (by_any + MostRefused(evidence, fault)), describe);
    } else {
      findings.Peak("refused_by_worst_fault", refused, describe);
    }
  }
  findings.AtMost("refused_by_worst_fault", by_any);
  findings.AtMost("refused_by_worst_loss", 1);
  findings.AtMost("refused_by_worst_pressure", 1);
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
  const Tally tally = Count(evidence, Causes(evidence.scenario, seconds, brief_overloads), findings);
  findings.Note("refused", std::reduce(tally.refused.begin(), tally.refused.end()));
  for (const Cause cause : {kOverload, kNoWay, kFault, kPacketLoss, kPressure}) {
    if (tally.refused[cause] > 0)
      findings.Note(std::string("refused_") + kCauseNames[cause], tally.refused[cause]);
  }
  if (tally.refused[kBriefOverload] > 0)
    findings.AtMost("refused_in_brief_overload", brief_overloads.MostRefused());
  findings.AtMost("refused_by_client_stall", kMostByClientStall * requests);
  findings.AtMost("refused_without_cause");
  CheckFaults(evidence, tally, requests, findings);
  for (const auto& [reason, count] : tally.by_reason)
    findings.Note("refused_as_" + std::string(kReasonNames[reason]), count);
  NoteOutages(evidence, tally, findings);
}

}  // namespace tariff::lab::check
