#include "tariff/admin/health.h"

#include <algorithm>
#include <set>
#include <utility>

#include "absl/strings/str_cat.h"
#include "absl/strings/str_format.h"
#include "tariff/admin/figures.h"

namespace tariff {
namespace {

using Status = wire::FleetStatus;

// The share at which TariffRefusing pages.
constexpr double kRefusing = 0.01;

// Each region and product that refuses over this share of its requests, with its own share.
std::string RefusingOver(double least, const Status& status) {
  std::vector<std::string> parts;
  const auto add = [&](const auto& part, const char* relation) {
    const double refusals = part.traffic().refusals();
    const double all = part.traffic().answers() + refusals;
    if (refusals > least * all)
      parts.push_back(absl::StrFormat("%.3g%% %s %s", 100 * refusals / all, relation, part.name()));
  };
  for (const Status::Region& region : status.regions()) add(region, "in");
  if (status.products_size() > 1) {
    for (const Status::Product& product : status.products()) add(product, "of");
  }
  return parts.empty() ? "" : "requests are refused: " + figures::FirstFew(parts);
}

std::string Misplaced(const Status& status) {
  std::vector<std::string> products;
  for (const Status::Product& product : status.products()) {
    if (product.unserved()) products.push_back(product.name());
  }
  if (!products.empty()) return "no live host has the baseline of " + figures::FirstFew(products);
  if (status.useless_hosts().empty()) return "";
  return "no product's baseline is on " +
         figures::FirstFew({status.useless_hosts().begin(), status.useless_hosts().end()});
}

// Clauses that go on from what callers get, or nothing.
std::string MissingNodes(const Status& status) {
  std::vector<std::string> short_of_hosts;
  for (const Status::Region& region : status.regions()) {
    if (!region.too_few_hosts()) continue;
    short_of_hosts.push_back(absl::StrCat(region.live_hosts(), " of ", region.hosts(),
                                          short_of_hosts.empty() ? " hosts run in " : " in ", region.name()));
  }
  std::string text = short_of_hosts.empty() ? "" : ", and only " + figures::FirstFew(short_of_hosts);
  if (const uint32_t ejected = status.ejected_host_count(); ejected > 0)
    absl::StrAppend(&text, ", and ", ejected, ejected == 1 ? " host is" : " hosts are", " ejected");
  const uint32_t laggards = status.laggard_count();
  if (laggards == 0) return text;
  std::set<std::string> regions;
  for (const Status::Laggard& laggard : status.laggards()) {
    if (!laggard.region().empty()) regions.insert(laggard.region());
  }
  absl::StrAppend(&text, ", and ", laggards, laggards == 1 ? " node is" : " nodes are", " silent or behind");
  if (!regions.empty()) text += " in " + figures::FirstFew({regions.begin(), regions.end()});
  return text;
}

std::string WithoutStandby(const Status& status) {
  std::vector<std::string> regions;
  for (const Status::Region& region : status.regions()) {
    if (region.live_matchers() == 1) regions.push_back(region.name());
  }
  return regions.empty() ? "" : "; no standby matcher runs in " + figures::FirstFew(regions);
}

std::pair<Status::Health, std::string> JudgeTraffic(std::span<const RegionSurvey> surveys,
                                                    const Status& status) {
  if (std::ranges::none_of(surveys, &RegionSurvey::live_gateways))
    return {Status::UNHEARD, "no gateway reports, so callers may be getting nothing"};
  const Status::Traffic& traffic = status.traffic();
  const auto has_a_way = [](const RegionSurvey& it) { return it.live_gateways > it.gateways_without_hosts; };
  if (traffic.answers() == 0 && std::ranges::none_of(surveys, has_a_way))
    return {Status::DOWN, "no gateway reaches a host that serves"};
  if (traffic.answers() == 0 && traffic.refusals() > 0) return {Status::DOWN, "every request is refused"};
  if (std::string many = RefusingOver(kRefusing, status); !many.empty()) return {Status::REFUSING, many};
  if (std::string few = RefusingOver(0, status); !few.empty()) return {Status::IMPAIRED, few};
  if (traffic.answers() == 0 && traffic.errors() > 0) return {Status::IMPAIRED, "every request is malformed"};
  if (traffic.answers() > 0) return {Status::SERVING, "requests are answered"};
  return {Status::IDLE, "no requests come"};
}

}  // namespace

void JudgeHealth(std::span<const RegionSurvey> surveys, Status& status) {
  auto [health, detail] = JudgeTraffic(surveys, status);
  std::string faults = MissingNodes(status);
  if (const std::string misplaced = Misplaced(status); !misplaced.empty()) faults += "; " + misplaced;
  // A region that has only ever had one matcher is as its operator wants it.
  const bool lost_standby = std::ranges::any_of(
      surveys, [](const RegionSurvey& region) { return region.had_standby && region.live_matchers == 1; });
  if ((lost_standby || !faults.empty()) && (health == Status::SERVING || health == Status::IDLE))
    health = Status::IMPAIRED;
  detail += faults + WithoutStandby(status);
  if (health != Status::UNHEARD && std::ranges::any_of(surveys, &RegionSurvey::silent_gateways))
    detail += " (silent gateways are left out)";
  status.set_health(health);
  status.set_health_detail(std::move(detail));
}

}  // namespace tariff
