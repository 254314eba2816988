#include "lab/check/charges.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "absl/strings/str_format.h"
#include "lab/check/request_audit.h"

namespace tariff::lab::check {
namespace {

// Of a run's requests.
constexpr double kMostByOneFault = 1e-4;
// Of the requests that would be lost if each were one packet, sent once.
constexpr double kMostByPacketLoss = 0.1;

}  // namespace

Charges::Charges(const Evidence& evidence, double requests)
    : evidence_(evidence), scenario_(evidence.scenario), by_any_(kMostByOneFault * requests) {
  for (const Event& event : scenario_.events) {
    Account& account = accounts_.emplace_back(Account{.limit = by_any_, .burst = by_any_});
    if (!GoesOnStriking(event)) continue;
    const Duration end = std::min(event.end, scenario_.duration - kSecond) + kSecond;
    const Duration margin = scenario_.deadline + kSecond;
    for (Duration at = event.at - scenario_.deadline; at < end; at += kTenth) {
      const double excused = ExcusedRate(event, at);
      account.limit += excused * Seconds(kTenth);
      // So a fleet may answer nothing for the margin at most, however few answers it owes.
      const double slack = std::min(excused, StruckRate(event, at) - excused) * Seconds(margin);
      account.burst = std::max(account.burst, by_any_ + slack + excused * Seconds(kTenth));
    }
    if (event.kind != Event::Kind::kSqueeze) account.burst = account.limit;
  }
}

bool Charges::Strikes(const Event& event, int origin, Duration time) const {
  if (event.region.value_or(origin) == origin) return true;
  const std::vector<Reach::Pool>& pools = evidence_.outages.reach().At(time).pools;
  bool reached = false;
  for (int pool = 0; pool < std::ssize(pools); ++pool) {
    if (pools[pool].round_trip[origin] >= scenario_.deadline) continue;
    if (evidence_.fleet.RegionOf(pool) != event.region) return false;
    reached = true;
  }
  return reached;
}

double Charges::StruckRate(const Event& event, Duration time) const {
  double rate = 0;
  for (int origin = 0; origin < scenario_.region_count(); ++origin)
    rate += Strikes(event, origin, time) ? scenario_.regions[origin].RateAt(Seconds(time)) : 0;
  return rate;
}

double Charges::ExcusedRate(const Event& event, Duration time) const {
  const double rate = StruckRate(event, time);
  return event.IsPressure() ? ExcusedByPressure(scenario_, event, rate)
                            : kMostByPacketLoss * event.loss * rate;
}

bool Charges::Explains(const Event& event, const summary::Refusals& refusals) const {
  const auto crowd = static_cast<int>(refusals.crowd());
  const Duration from = refusals.tenth() * kTenth;
  const auto explains = [&](Duration sent) {
    return MayExplain(scenario_, event, static_cast<int>(refusals.reason()), sent,
                      evidence_.fleet.DeadlineOfCrowd(crowd));
  };
  if (!explains(from) || !explains(from + kTenth - Duration(1))) return false;
  // One that the requests did not meet must not lend its wide limit to a fault.
  return !GoesOnStriking(event) || event.region == static_cast<int>(refusals.region()) ||
         Strikes(event, evidence_.fleet.OriginOfCrowd(crowd), from);
}

void Charges::LeakUntil(int tenth) {
  for (; std::ssize(excess_) <= tenth; excess_.push_back(0)) {
    const Duration time = std::ssize(excess_) * kTenth;
    for (size_t index = 0; index < accounts_.size(); ++index) {
      double& level = accounts_[index].level;
      if (level > 0 && scenario_.events[index].kind == Event::Kind::kSqueeze)
        level = std::max(0.0, level - ExcusedRate(scenario_.events[index], time) * Seconds(kTenth));
    }
  }
}

void Charges::Account::Charge(double count) {
  charged += count;
  level += count;
  peak = std::max(peak, level);
}

void Charges::Add(const summary::Refusals& refusals) {
  auto count = static_cast<double>(refusals.count());
  LeakUntil(static_cast<int>(refusals.tenth()));
  const auto fill = [&](Account& account) {
    const double room = std::min(account.limit - account.charged, account.burst - account.level);
    const double fits = std::clamp(std::floor(room), 0.0, count);
    account.Charge(fits);
    count -= fits;
  };
  Account& likeliest = accounts_[refusals.fault()];
  fill(likeliest);
  for (size_t index = 0; index < accounts_.size() && count > 0; ++index) {
    if (Explains(scenario_.events[index], refusals)) fill(accounts_[index]);
  }
  likeliest.Charge(count);
  excess_.back() += count;
}

double Charges::ExcessFrom(int tenth) const {
  return std::reduce(excess_.begin() + std::min<int64_t>(tenth, std::ssize(excess_)), excess_.end());
}

void Charges::Check(Findings& findings) const {
  for (size_t index = 0; index < accounts_.size(); ++index) {
    const Event& event = scenario_.events[index];
    const Account& account = accounts_[index];
    if (account.charged == 0) continue;
    const auto describe = [&] { return At(absl::StrFormat("event %d", index), event.at); };
    if (GoesOnStriking(event)) {
      findings.Peak(event.IsPressure() ? "refused_by_worst_pressure" : "refused_by_worst_loss",
                    std::max(account.charged / account.limit, account.peak / account.burst), describe);
    } else {
      findings.Peak("refused_by_worst_fault", account.charged, describe);
    }
  }
  findings.AtMost("refused_by_worst_fault", by_any_);
  findings.AtMost("refused_by_worst_loss", 1);
  findings.AtMost("refused_by_worst_pressure", 1);
}

}  // namespace tariff::lab::check
