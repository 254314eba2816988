#include "tariff/node/daemons/matcher.h"

#include <spdlog/spdlog.h>

#include "tariff/node/daemons/decision_log.h"
#include "tariff/node/machine.h"

namespace tariff {
namespace {

// At most a line a second, since the log is written on the request path.
void LogShadow(const Decision& decision, Time& logged_at) {
  const v1::Answer& answer = decision.answer;
  if (answer.shadow_depth().empty() || Now() < logged_at + std::chrono::seconds(1)) return;
  logged_at = Now();
  spdlog::info("shadow mode: request {} got {}, and Tariff would have chosen {}",
               decision.work.request.request_id, answer.depth(), answer.shadow_depth());
}

}  // namespace

absl::StatusOr<OpenedMatcher> OpenMatcher(Node& node, Switchboard& board, MatcherOptions options) {
  auto listener = node.ListenOn(board, options.listen, {Credential::Kind::kHost, Credential::Kind::kRouter});
  if (!listener.ok()) return listener.status();
  OpenedMatcher opened;
  opened.listener = *std::move(listener);
  if (options.decisions.empty()) {
    options.role.on_decision = [logged_at = kLongAgo](const Decision& decision) mutable {
      LogShadow(decision, logged_at);
    };
  } else {
    const auto log = DecisionLog::Open(options.decisions, options.decisions_mb << 20);
    if (!log.ok()) return log.status();
    options.role.on_decision = [log = *log](const Decision& decision) { log->Write(decision); };
    opened.collect = [log = *log](MetricSink& sink) {
      sink.Counter("tariff_decisions_dropped_total", "Sampled decisions that the disk was too slow for.",
                   static_cast<double>(log->dropped()));
    };
  }
  if (options.role.advertise.empty()) options.role.advertise = ReachableAddress(options.listen);
  if (options.role.name.empty() && !options.seated) options.role.name = options.role.advertise;
  options.role.seed = node.seed();
  opened.address = options.role.advertise;
  opened.role = options.make(std::move(options.role), board);
  return opened;
}

absl::Status RunMatcher(Node& node, MatcherOptions options) {
  const absl::StatusOr<OpenedMatcher> opened = OpenMatcher(node, node.network(), std::move(options));
  if (!opened.ok()) return opened.status();
  node.collect = opened->collect;
  node.Run(*opened->role);
  return absl::OkStatus();
}

}  // namespace tariff
