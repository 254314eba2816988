#include "tariff/live/live_page.h"

#include <array>

#include "absl/strings/str_cat.h"
#include "absl/strings/str_join.h"
#include "tariff/admin/response.h"

namespace tariff {
namespace {

constexpr Duration kSpan = std::chrono::seconds(120);

struct Asset {
  std::string_view name;
  std::string_view text;
};

constexpr std::array kAssets = {
#include "live_assets.inc"
};

const char* ContentType(std::string_view name) {
  if (name.ends_with(".html")) return "text/html; charset=utf-8";
  return name.ends_with(".css") ? "text/css; charset=utf-8" : "text/javascript; charset=utf-8";
}

std::string ChartedPart(const wire::FleetStatus& status) {
  wire::FleetStatus part;
  if (status.has_spend()) part.set_spend(status.spend());
  part.set_spend_predates_change(status.spend_predates_change());
  part.set_budget(status.budget());
  part.set_deadline_ms(status.deadline_ms());
  part.mutable_change()->set_version(status.change().version());
  part.set_sampled_s(status.sampled_s());
  if (status.has_traffic()) *part.mutable_traffic() = status.traffic();
  for (const auto& region : status.regions()) {
    wire::FleetStatus::Region& line = *part.add_regions();
    line.set_name(region.name());
    line.set_budget(region.budget());
    line.set_unknown_hosts(region.unknown_hosts());
    line.set_silent_gateways(region.silent_gateways());
    if (region.has_spend()) line.set_spend(region.spend());
    if (region.has_cell_price()) line.set_cell_price(region.cell_price());
  }
  return ToJson(part);
}

}  // namespace

LivePage::LivePage(Loop& loop, HttpServer& http, Source source)
    : source_(std::move(source)), timer_(loop, [this](Time now) { Sample(now); }) {
  for (const Asset& asset : kAssets) {
    const std::string path = asset.name == "index.html" ? "/" : "/" + std::string(asset.name);
    http.Get(path, [&asset](Time) {
      return HttpServer::Page{ContentType(asset.name), std::string(asset.text)};
    });
  }
  http.Get("/status.json", [this](Time) { return HttpServer::Page{"application/json", latest_}; });
  http.Get("/history.json", [this](Time) {
    const auto add_json = [](std::string* out, const auto& sample) { *out += sample.second; };
    return HttpServer::Page{"application/json",
                            absl::StrCat("[", absl::StrJoin(history_, ",", add_json), "]")};
  });
  timer_.Set(Now());
}

void LivePage::Sample(Time now) {
  timer_.Set(now + std::chrono::seconds(1));
  wire::FleetStatus status = source_(now);
  status.set_sampled_s(Seconds(now.time_since_epoch()));
  latest_ = ToJson(status);
  if (status.version() == 0) return;
  history_.emplace_back(now, ChartedPart(status));
  while (now - history_.front().first >= kSpan) history_.pop_front();
}

}  // namespace tariff
