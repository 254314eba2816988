#include <CLI/CLI.hpp>
#include <iostream>

#include "absl/strings/str_join.h"
#include "cli/commands.h"
#include "tariff/net/certificates.h"

namespace tariff::cli {

void AddCerts(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("certs", "Make a fleet's credentials, keeping those that exist");
  const auto folder = std::make_shared<std::string>();
  const auto options = std::make_shared<CertificateOptions>();
  command.add_option("DIR", *folder, "Where they go")->required();
  command
      .add_option("--hosts", options->hosts, "Names and addresses of store members, gateways and live pages")
      ->type_name("HOST,...")
      ->delimiter(',')
      ->allow_extra_args(false);
  command.add_option("--operators", options->operators, "People who get a credential in their own name")
      ->type_name("NAME,...")
      ->delimiter(',')
      ->allow_extra_args(false);
  command
      .add_option("--callers", options->callers, "Services that get a client's credential in their own name")
      ->type_name("NAME,...")
      ->delimiter(',')
      ->allow_extra_args(false);
  OnRun(command, [=] {
    const absl::StatusOr<std::vector<std::string>> made = MakeCertificates(*folder, *options);
    if (made.ok())
      std::cout << *folder << ": made " << (made->empty() ? "nothing new" : absl::StrJoin(*made, ", "))
                << '\n';
    return made.status();
  });
}

}  // namespace tariff::cli
