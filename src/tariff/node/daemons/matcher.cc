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

absl::Status RunMatcher(Node& node, MatcherOptions options) {
  absl::Status listening = node.Listen(options.listen, {Credential::Kind::kHost, Credential::Kind::kRouter});
  if (!listening.ok()) return listening;
  if (options.decisions.empty()) {
    options.role.on_decision = [logged_at = kLongAgo](const Decision& decision) mutable {
      LogShadow(decision, logged_at);
    };
  } else {
    const auto log = DecisionLog::Open(options.decisions, options.decisions_mb << 20);
    if (!log.ok()) return log.status();
    options.role.on_decision = [log = *log](const Decision& decision) { log->Write(decision); };
    node.collect = [log = *log](MetricSink& sink) {
      sink.Counter("tariff_decisions_dropped_total", "Sampled decisions that the disk was too slow for.",
                   static_cast<double>(log->dropped()));
    };
  }
  if (options.role.advertise.empty()) options.role.advertise = ReachableAddress(options.listen);
  if (options.role.name.empty() && !options.seated) options.role.name = options.role.advertise;
  options.role.seed = node.seed();
  node.Run(*options.make(std::move(options.role), node.network()));
  return absl::OkStatus();
}

}  // namespace tariff
