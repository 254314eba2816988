#include "tariff/net/roll.h"

#include <algorithm>
#include <random>

#include "absl/strings/str_cat.h"
#include "tariff/net/log.h"
#include "tariff/net/metrics.h"

namespace tariff {
namespace {

// Both must have spoken over this long. Less could be a predecessor's last words, read late.
constexpr Duration kOverlap = std::chrono::seconds(1);
constexpr Duration kRecent = std::chrono::seconds(5);
constexpr Duration kRemembered = std::chrono::seconds(60);

}  // namespace

uint64_t Roll::DrawInstance() {
  std::random_device device;
  return std::uniform_int_distribution<uint64_t>()(device);
}

std::shared_ptr<Roll::Process> Roll::Enter(Time now, const std::string& name, uint64_t instance,
                                           const std::string& address) {
  if (now > tidied_at_ + kRemembered) {
    tidied_at_ = now;
    for (auto& [any, processes] : by_name_) {
      std::erase_if(processes, [&](const auto& one) {
        return one.use_count() == 1 && now > one->last_heard + kRemembered;
      });
    }
    absl::erase_if(by_name_, [](const auto& entry) { return entry.second.empty(); });
  }
  auto& processes = by_name_[name];
  const auto known = std::ranges::find(processes, instance, &Process::instance);
  if (known != processes.end()) return *known;
  return processes.emplace_back(std::make_shared<Process>(Process{name, instance, address, now, now}));
}

std::optional<std::string> Roll::NamesakeOf(Time now, const Process& process) {
  if (process.name == own_name_ && process.instance != instance_ && now > process.first_heard + kOverlap) {
    OnNamesake(now, process.address);
  }
  for (const auto& other : by_name_[process.name]) {
    const Time both_until = std::min(process.last_heard, other->last_heard);
    if (other.get() != &process && now < both_until + kRecent &&
        both_until > std::max(process.first_heard, other->first_heard) + kOverlap) {
      if (process.expires_at) hosts_clashed_at_ = now;
      return other->address;
    }
  }
  return std::nullopt;
}

void Roll::OnNamesake(Time now, const std::string& address) {
  told_at_ = now;
  WarnRarely(absl::StrCat("another running node, at ", address, ", has the same identity as this one, ",
                          own_name_, ": give each a --number, --seat or --name of its own, or stop one"));
}

void Roll::Collect(Time now, MetricSink& sink) const {
  sink.Gauge("tariff_duplicate_identity", "1 if another node has run under this one's name within a minute.",
             now < told_at_ + kRemembered ? 1 : 0);
  sink.Gauge("tariff_duplicate_hosts",
             "1 if two hosts have linked to this node under one name within a minute.",
             now < hosts_clashed_at_ + kRemembered ? 1 : 0);
  std::optional<int64_t> first_end;
  for (const auto& [name, processes] : by_name_) {
    for (const auto& process : processes) {
      if (!process->expires_at || now > process->last_heard + kRecent) continue;
      first_end = std::min(first_end.value_or(INT64_MAX), *process->expires_at);
    }
  }
  if (first_end) CollectExpiry(sink, "host", *first_end);
}

}  // namespace tariff
