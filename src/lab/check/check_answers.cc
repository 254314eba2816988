// Answers are what they claim to be.
#include <algorithm>
#include <tuple>

#include "absl/strings/str_format.h"
#include "lab/check/findings.h"
#include "lab/check/jobs.h"

namespace tariff::lab::check {
namespace {

// No answer has an older version than one that its host had given before the request was sent.
void CheckOrder(const Evidence& evidence, Findings& findings) {
  const summary::Replies& replies = evidence.summary.tied_replies();
  std::vector<std::vector<std::tuple<int64_t, bool, int>>> moments(evidence.fleet.hosts());
  for (int row = 0; row < replies.request_id_size(); ++row) {
    if (replies.host(row) < 0) continue;
    moments[replies.host(row)].emplace_back(replies.sent(row), false, row);
    moments[replies.host(row)].emplace_back(replies.sent(row) + replies.latency(row), true, row);
  }
  for (auto& of_host : moments) {
    std::ranges::sort(of_host);
    uint64_t seen = 0;
    for (const auto& [time, received, row] : of_host) {
      if (received) {
        seen = std::max(seen, replies.version(row));
      } else if (replies.version(row) < seen) {
        findings.Offend("answers_with_reverted_version",
                        [&, at = row] { return DescribeReply(evidence, at); });
      }
    }
  }
  findings.AtMost("answers_with_reverted_version");
}

// Once any answer of a second came too late, all of that second's that are like it are counted.
void CheckSettings(const Evidence& evidence, Findings& findings) {
  const auto offend = [&](const std::string& name, const summary::Answers& answers, const std::string& what) {
    const std::string& region = evidence.scenario.regions[answers.region()].name;
    findings.Offend(
        name, [&] { return At(what + " in " + region, Duration(answers.last_sent())); }, answers.count());
  };
  for (const summary::Answers& answers : evidence.summary.versions()) {
    const auto outdates = [&](const Settings::Change& change) {
      return answers.key() < change.version && Duration(answers.last_sent()) > change.in_force;
    };
    if (std::ranges::any_of(evidence.settings.ChangesIn(answers.region()), outdates)) {
      offend("answers_with_stale_version", answers, absl::StrFormat("version %d", answers.key()));
    }
  }
  for (const summary::Answers& answers : evidence.summary.depths()) {
    // They were received before the next policy event.
    Duration until = Duration::max();
    for (const Event& event : evidence.scenario.events) {
      if (event.kind == Event::Kind::kPolicy && event.at.count() > answers.received_after()) {
        until = std::min(until, event.at);
      }
    }
    const auto region = static_cast<int>(answers.region());
    if (!evidence.settings.Allowed(region, Duration(answers.last_sent()), until)[answers.key()]) {
      offend("answers_at_disabled_depth", answers, fennel::Depths()[answers.key()].name);
    }
  }
  findings.AtMost("answers_at_disabled_depth");
  findings.AtMost("answers_with_stale_version");
}

}  // namespace

void CheckAnswers(const Evidence& evidence, Findings& findings) {
  findings.Note("rankings_recomputed", findings.Audited("rankings_recomputed"));
  findings.AtMost("wrong_rankings_in_sample");
  findings.AtMost("answers_from_dead_hosts");
  findings.AtMost("answers_faster_than_round_trip");
  findings.AtMost("stages_on_hosts_without_the_model");
  if (evidence.scenario.handoffs) {
    findings.Note("handed_off",
                  findings.Audited("answers_handed_off") / std::max(findings.Audited("answers"), 1.0));
  } else {
    findings.AtMost("forbidden_handoffs");
  }
  CheckGrants(evidence, findings);
  CheckSettings(evidence, findings);
  CheckOrder(evidence, findings);
  findings.Note("hosts_with_ledger", findings.Audited("hosts_with_ledger"));
  findings.Note("hosts_without_ledger", findings.Audited("hosts_without_ledger"));
  findings.AtMost("host_version_reversions");
}

}  // namespace tariff::lab::check
