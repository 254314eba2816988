#pragma once

#include <functional>
#include <string>

#include "tariff/net/http_server.h"

namespace tariff {

// /live and /ready, for a kubelet or a load balancer. They need no certificate, so they say nothing else.
class ProbePages {
 public:
  ProbePages(Loop& loop, std::function<bool()> ready) : http_(loop) {
    const auto page = [](bool ok) { return HttpServer::Page{"text/plain", ok ? "yes\n" : "no\n", ok}; };
    http_.Get("/live", [=](Time /*now*/) { return page(true); });
    http_.Get("/ready", [=, ready = std::move(ready)](Time /*now*/) { return page(ready()); });
  }

  // Does nothing if `address` is empty.
  absl::Status Listen(const std::string& address) {
    return address.empty() ? absl::OkStatus() : http_.Listen(address, {}, {.for_anyone = true});
  }

 private:
  HttpServer http_;
};

}  // namespace tariff
