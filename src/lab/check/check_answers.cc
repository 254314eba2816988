// Answers are what they claim to be, and the hosts' grants account for them.
#include <algorithm>
#include <numeric>
#include <tuple>

#include "absl/container/flat_hash_map.h"
#include "absl/strings/str_format.h"
#include "lab/check/findings.h"

namespace tariff::lab::check {
namespace {

constexpr int64_t kClockToleranceUs = kClockTolerance.count();
// Shares of the answers, and of the lane time in any ten seconds.
constexpr double kMostMisstated = 0.005;
constexpr double kMostRunTwice = 0.05;

std::string Describe(const Evidence& evidence, int row) {
  const summary::Replies& replies = evidence.summary.tied_replies();
  const std::string host = replies.host(row) < 0 ? "" : " on " + evidence.fleet.HostName(replies.host(row));
  return At(absl::StrFormat("request %d%s, due", replies.request_id(row), host), Duration(replies.sent(row)));
}

// What its answer's host granted to a request, in lane-microseconds.
struct Granted {
  double while_open = 0;
  double baseline = 0;
  double optional = 0;
  int rows = 0;
};

// By grant: its request's row, or -1.
std::vector<int> TieGrants(const Evidence& evidence, Findings& findings) {
  const summary::Replies& replies = evidence.summary.tied_replies();
  absl::flat_hash_map<uint64_t, int> row_of(replies.request_id_size());
  for (int row = 0; row < replies.request_id_size(); ++row) {
    if (row_of.emplace(replies.request_id(row), row).second) continue;
    findings.Offend("repeated_request_ids", [&] { return Describe(evidence, row); });
  }
  findings.AtMost("repeated_request_ids");
  std::vector<int> rows;
  for (const uint64_t request_id : evidence.summary.tied_grants().request_id()) {
    const auto found = row_of.find(request_id);
    rows.push_back(found == row_of.end() ? -1 : found->second);
  }
  return rows;
}

std::vector<Granted> SumGrants(const Summary& summary, const std::vector<int>& rows) {
  const summary::Replies& replies = summary.tied_replies();
  const summary::Grants& grants = summary.tied_grants();
  std::vector<Granted> sums(replies.request_id_size());
  for (int grant = 0; grant < grants.request_id_size(); ++grant) {
    const int row = rows[grant];
    if (row < 0 || replies.host(row) != int64_t{grants.host(grant)}) continue;
    const int64_t since_sent = grants.start(grant) - replies.sent(row);
    const int64_t duration = grants.duration(grant);
    if (since_sent >= -kClockToleranceUs &&
        since_sent + duration <= replies.latency(row) + kClockToleranceUs) {
      sums[row].while_open += static_cast<double>(duration);
    }
    (grants.is_optional(grant) ? sums[row].optional : sums[row].baseline) += static_cast<double>(duration);
    ++sums[row].rows;
  }
  return sums;
}

void CheckGrants(const Evidence& evidence, const std::vector<int>& rows, Findings& findings) {
  const summary::Replies& replies = evidence.summary.tied_replies();
  const std::vector<Granted> sums = SumGrants(evidence.summary, rows);
  double answers = 0;
  for (int row = 0; row < replies.request_id_size(); ++row) {
    if (replies.host(row) < 0) continue;
    ++answers;
    const auto describe = [&] { return Describe(evidence, row); };
    const Granted& granted = sums[row];
    const double least = replies.least_work(row) + replies.least_calls(row);
    if (granted.while_open < LeastCover(least)) {
      const bool mistimed = granted.baseline + granted.optional >= LeastCover(least);
      findings.Offend("answers_not_covered_by_grants", [&] {
        return describe() +
               (mistimed ? ": it was not open when its work ran, or the machines' clocks differ" : "");
      });
    }
    if (granted.baseline > replies.most_baseline_work(row) ||
        granted.optional < LeastCover(replies.least_optional_work(row))) {
      findings.Offend("optional_work_called_baseline", describe);
    }
    // A request pays for a call in proportion to its items, so it pays too little for one that is overfull.
    // That part is small, and so only rounding is allowed for.
    if (replies.least_calls(row) > 0 && granted.baseline + granted.optional + granted.rows + 2 < least) {
      findings.Offend("answers_in_overfull_calls", describe);
    }
  }
  findings.Note("answers_tied_to_grants", answers);
  findings.AtMost("answers_not_covered_by_grants");
  findings.AtMost("optional_work_called_baseline", kMostMisstated * answers);
  findings.AtMost("answers_in_overfull_calls", kMostMisstated * answers);
  findings.AtMost("work_shorter_than_a_call", kMostMisstated * findings.Audited("answers"));
}

// A request's own host is the one that answered, or else the first that was seen to work on it.
void NoteWorkRunTwice(const Evidence& evidence, const std::vector<int>& rows, Findings& findings) {
  const summary::Grants& grants = evidence.summary.tied_grants();
  const auto& answered_by = evidence.summary.tied_replies().host();
  std::vector<int> own_host(answered_by.begin(), answered_by.end());
  const int seconds = evidence.fleet.Periods(kSecond);
  std::vector<double> all(seconds);
  std::vector<double> twice(seconds);
  for (int grant = 0; grant < grants.request_id_size(); ++grant) {
    if (rows[grant] < 0) continue;
    const auto host = static_cast<int>(grants.host(grant));
    if (own_host[rows[grant]] < 0) own_host[rows[grant]] = host;
    const int64_t second = std::clamp<int64_t>(Duration(grants.start(grant)) / kSecond, 0, seconds - 1);
    all[second] += static_cast<double>(grants.duration(grant));
    if (own_host[rows[grant]] != host) twice[second] += static_cast<double>(grants.duration(grant));
  }
  const int span = std::min(seconds, kStretch);
  double worst = 0;
  for (int first = 0; first + span <= seconds; ++first) {
    const auto sum = [&](const auto& series) {
      return std::reduce(series.begin() + first, series.begin() + first + span);
    };
    worst = std::max(worst, sum(twice) / std::max(sum(all), 1.0));
  }
  findings.Target("work_run_twice_10s", worst, worst <= kMostRunTwice);
}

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
        findings.Offend("answers_with_reverted_version", [&, at = row] { return Describe(evidence, at); });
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
  const std::vector<int> rows = TieGrants(evidence, findings);
  CheckGrants(evidence, rows, findings);
  NoteWorkRunTwice(evidence, rows, findings);
  findings.Note("wasted_compute",
                1 - findings.Audited("needed_us") / std::max(findings.Audited("granted_us"), 1.0));
  CheckSettings(evidence, findings);
  CheckOrder(evidence, findings);
  findings.Note("hosts_with_ledger", findings.Audited("hosts_with_ledger"));
  findings.Note("hosts_without_ledger", findings.Audited("hosts_without_ledger"));
  findings.AtMost("host_version_reversions");
}

}  // namespace tariff::lab::check
