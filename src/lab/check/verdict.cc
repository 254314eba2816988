#include "lab/check/verdict.h"

#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>

#include "absl/strings/str_format.h"
#include "lab/check/findings.h"

namespace tariff::lab::check {
namespace {

template <class Map>
typename Map::mapped_type Lookup(const Map& map, const std::string& name) {
  const auto found = map.find(name);
  return found == map.end() ? typename Map::mapped_type{} : found->second;
}

nlohmann::ordered_json Rounded(std::optional<double> figure) {
  if (!figure) return nullptr;
  if (*figure == std::round(*figure) && std::abs(*figure) < 1e15) return static_cast<int64_t>(*figure);
  return std::round(*figure * 1e4) / 1e4;
}

}  // namespace

double Findings::Audited(const std::string& name) const {
  const uint64_t count = Lookup(summary_.counts(), name) + Lookup(late_.counts(), name);
  return static_cast<double>(count) + std::max(Lookup(summary_.peaks(), name), Lookup(late_.peaks(), name));
}

void Findings::Note(const std::string& name, std::optional<double> figure) {
  verdict_.findings.push_back({name, figure, ""});
}

void Findings::Promise(const std::string& name, double figure, bool kept) {
  Note(name, figure);
  if (kept) return;
  verdict_.broken.push_back(name);
  verdict_.findings.back().example =
      Lookup((late_.examples().contains(name) ? late_ : summary_).examples(), name);
}

void Findings::Target(const std::string& name, double figure, bool met) {
  Note(name, figure);
  if (!met) verdict_.missed.push_back(name);
}

std::optional<double> Verdict::Figure(std::string_view name) const {
  const auto found = std::ranges::find(findings, name, &Finding::name);
  return found == findings.end() ? std::nullopt : found->figure;
}

absl::StatusOr<Verdict> Judge(const Scenario& scenario, const Summary& summary) {
  if (summary.parts() != summary.machines()) {
    return absl::FailedPreconditionError(absl::StrFormat(
        "the run had %d machines, but there are summaries of %d", summary.machines(), summary.parts()));
  }
  const Evidence evidence(scenario, summary);
  Verdict verdict;
  verdict.seconds = ScoreSeconds(evidence);
  Findings findings(summary, verdict);
  CheckQuality(evidence, verdict.seconds, findings);
  CheckService(evidence, verdict.seconds, findings);
  CheckAnswers(evidence, findings);
  CheckHistory(evidence, findings);
  CheckSpend(evidence, verdict.seconds, findings);
  findings.AtMost("malformed_rows");
  return verdict;
}

bool AddsUp(std::string_view figure) {
  if (figure.starts_with("refused_by_worst")) return false;
  return figure.starts_with("refused") || figure.starts_with("outage_s") || figure == "requests" ||
         figure == "late" || figure == "lost";
}

std::string ToJson(const Verdict& verdict) {
  nlohmann::ordered_json json;
  for (const Verdict::Finding& finding : verdict.findings) json[finding.name] = Rounded(finding.figure);
  if (!verdict.outages.empty()) json["outages"] = verdict.outages;
  json["missed"] = verdict.missed;
  json["broken"] = verdict.broken;
  for (const Verdict::Finding& finding : verdict.findings) {
    if (!finding.example.empty()) json["examples"][finding.name] = finding.example;
  }
  return json.dump(-1, ' ', false, nlohmann::ordered_json::error_handler_t::replace);
}

}  // namespace tariff::lab::check
