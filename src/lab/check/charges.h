#pragma once

#include <vector>

#include "lab/check/findings.h"

namespace tariff::lab::check {

// Charges refusals to the faults and shortages that may have caused them, and holds each event to its limit.
// A refusal is charged once. It goes to its likeliest event while that has room, and then to others that
// struck the same request. So the verdict does not depend on which of them began last.
class Charges {
 public:
  // `evidence` outlives it. `requests` are the run's.
  Charges(const Evidence& evidence, double requests);

  // Whether the event struck all of those requests.
  bool Explains(const Event& event, const summary::Refusals& refusals) const;
  // They must name an event, and come in order of time.
  void Add(const summary::Refusals& refusals);
  // Those that fitted no limit, from this tenth of a second on.
  double ExcessFrom(int tenth) const;
  void Check(Findings& findings) const;

 private:
  struct Account {
    void Charge(double count);

    double limit = 0;
    double charged = 0;
    // A squeeze also has a leaky bucket, so that a long one cannot save up for an outage.
    double burst = 0;
    double level = 0;
    double peak = 0;
  };

  // How many requests a second the event strikes at that time, and how many refusals it excuses.
  double StruckRate(const Event& event, Duration time) const;
  double ExcusedRate(const Event& event, Duration time) const;
  // Whether it is in the users' own region, or in the only one that they can reach.
  bool Strikes(const Event& event, int origin, Duration time) const;
  void LeakUntil(int tenth);

  const Evidence& evidence_;
  const Scenario& scenario_;
  double by_any_;
  std::vector<Account> accounts_;  // by event
  std::vector<double> excess_;     // by tenth, up to the latest
};

}  // namespace tariff::lab::check
