#pragma once

#include <deque>
#include <functional>
#include <string>
#include <utility>

#include "tariff/net/http_server.h"
#include "tariff/net/loop.h"
#include "tariff/wire/status.pb.h"

namespace tariff {

// Serves the read-only page at /, the status at /status.json, and the last two minutes at /history.json.
// It samples once a second, so that viewers add no surveys of the fleet. It must outlive the loop's run.
class LivePage {
 public:
  using Source = std::function<wire::FleetStatus(Time now)>;

  LivePage(Loop& loop, HttpServer& http, Source source);

 private:
  void Sample(Time now);

  Source source_;
  std::string latest_ = "{}";
  // Oldest first, as JSON, with only what the charts draw.
  std::deque<std::pair<Time, std::string>> history_;
  Timer timer_;
};

}  // namespace tariff
