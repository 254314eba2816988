// The checks that need a whole run's summary, a file for each family.
#pragma once

#include <span>
#include <string>

#include "lab/check/verdict.h"

namespace tariff::lab::check {

// Of a run's requests.
inline constexpr double kMostByClientStall = 1e-3;
// Of the baselines that fit.
inline constexpr double kLeastGoodput = 0.9;

class Findings {
 public:
  // The arguments outlive it.
  Findings(const Summary& summary, Verdict& verdict) : summary_(summary), verdict_(verdict) {}

  // What the audits counted, or the peak that they saw.
  double Audited(const std::string& name) const;
  // Keeps the first offender under `name`, and counts them all in Audited(name).
  void Offend(const std::string& name, absl::FunctionRef<std::string()> describe, uint64_t count = 1) {
    check::Offend(late_, name, describe, count);
  }
  void Peak(const std::string& name, double value, absl::FunctionRef<std::string()> describe) {
    check::Peak(late_, name, value, describe);
  }

  void Note(const std::string& name, std::optional<double> figure);
  void Outage(std::string description) { verdict_.outages.push_back(std::move(description)); }
  void Promise(const std::string& name, double figure, bool kept);
  void Target(const std::string& name, double figure, bool met);
  // The promise that Audited(name) is at most `most`.
  void AtMost(const std::string& name, double most = 0) {
    Promise(name, Audited(name), Audited(name) <= most);
  }

 private:
  const Summary& summary_;
  Summary late_;
  Verdict& verdict_;
};

using Scores = std::span<const ScoredSecond>;

// Over the seconds given; nothing if none of them was scored.
std::optional<double> ShareOfOptimum(Scores seconds);
// The first second whose quality counts.
int FirstScored(const Scenario& scenario);

void CheckQuality(const Evidence& evidence, Scores seconds, Findings& findings);
void CheckService(const Evidence& evidence, Scores seconds, Findings& findings);
void CheckRefusals(const Evidence& evidence, Scores seconds, double requests, Findings& findings);
void CheckAnswers(const Evidence& evidence, Findings& findings);
void CheckGrants(const Evidence& evidence, Findings& findings);
void CheckHistory(const Evidence& evidence, Findings& findings);
void CheckSpend(const Evidence& evidence, Scores seconds, Findings& findings);

}  // namespace tariff::lab::check
