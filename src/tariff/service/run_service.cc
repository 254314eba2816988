#include "tariff/service/run_service.h"

#include <CLI/CLI.hpp>

#include "tariff/node/host/host_process.h"
#include "tariff/service/service_lanes.h"
#include "tariff/service/service_ranker.h"

namespace tariff::service {

CLI::Option* AddServiceFlags(CLI::App& command, ServiceOptions& options) {
  CLI::Option* url =
      command
          .add_option("--service", options.url,
                      "In place of a ranker: an HTTP service, which takes --lanes calls at once")
          ->type_name("URL");
  const auto add = [&](const std::string& flag, auto& value, const std::string& type,
                       const std::string& help) {
    return command.add_option(flag, value, help)->type_name(type)->needs(url)->group("With --service");
  };
  add("--depth-query", options.depth_query, "NAME", "The query parameter that takes the depth");
  add("--depth-header", options.depth_header, "NAME", "Or the header that does");
  add("--depth-field", options.depth_field, "NAME", "Or the field of a JSON body, such as options.depth");
  add("--depth-values", options.depth_values, "ITEMS=VALUE,...",
      "What to send in place of each depth's items")
      ->delimiter(',');
  add("--health-path", options.health_path, "PATH",
      "The service is called only while a GET of this succeeds");
  return url;
}

absl::Status RunServiceHost(const HostOptions& host, const ServiceOptions& options, Duration patience) {
  const absl::StatusOr<Service> service = Service::From(options);
  if (!service.ok()) return service.status();
  absl::StatusOr<HostProcess> process = HostProcess::Make(host);
  if (!process.ok()) return process.status();
  ServiceRanker ranker(*service);
  ServiceLanes lanes(process->node().loop(), host.lanes, *service, process->node().local_users(), patience,
                     host.longest_hang);
  return process->Run(ranker, lanes);
}

}  // namespace tariff::service
