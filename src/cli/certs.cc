#include <CLI/CLI.hpp>
#include <iostream>

#include "absl/strings/str_cat.h"
#include "absl/strings/str_join.h"
#include "cli/commands.h"
#include "tariff/disk/files.h"
#include "tariff/net/certificates.h"
#include "tariff/net/revocation.h"
#include "tariff/node/server/renewals.h"

namespace tariff::cli {
namespace {

constexpr size_t kMostListed = 20;

absl::Status Make(const std::string& folder, const CertificateOptions& options) {
  absl::StatusOr<std::vector<std::string>> made = MakeCertificates(folder, options);
  // A run that failed may have made some.
  absl::Status done = made.status();
  done.Update(server::NoteKeys(folder));
  if (!done.ok()) return done;
  // A server's drafts come and go there.
  if (done = SyncTree(folder); !done.ok() && !absl::IsNotFound(done)) return done;
  if (const size_t count = made->size(); count > kMostListed) {
    made->resize(kMostListed);
    made->back() = absl::StrCat("and ", count - kMostListed + 1, " more");
  }
  std::cout << folder << ": made " << (made->empty() ? "nothing new" : absl::StrJoin(*made, ", ")) << '\n';
  if (std::ranges::count(*made, "host") > 0)
    std::cout << "host.key is good for every host's name; --host-keys gives each host its own\n";
  return absl::OkStatus();
}

absl::Status RevokeAll(const std::string& folder, const std::vector<std::string>& files) {
  for (const std::string& file : files) {
    if (absl::Status revoked = Revoke(folder, file); !revoked.ok()) return revoked;
    std::cout << "revoked " << file << ", on each node that gets the new " << folder << "/ca.crt\n";
  }
  return absl::OkStatus();
}

}  // namespace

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
  command
      .add_option(
          "--host-keys", options->host_keys,
          "Ranking hosts that each get a credential of their own, such as east/gen2/rank-a,east/gen2/0-99")
      ->type_name("RANGE,...")
      ->delimiter(',')
      ->allow_extra_args(false);
  command
      .add_option("--teams", options->teams,
                  "People whose credential may change only one product, such as ads/ann")
      ->type_name("PRODUCT/NAME,...")
      ->delimiter(',')
      ->allow_extra_args(false);
  const auto revoked = std::make_shared<std::vector<std::string>>();
  command.add_option("--revoke", *revoked, "Make nothing, and list this certificate in ca.crt as revoked")
      ->type_name("FILE")
      ->allow_extra_args(false)
      ->excludes("--hosts", "--operators", "--callers", "--host-keys", "--teams");
  OnRun(command, [=] { return revoked->empty() ? Make(*folder, *options) : RevokeAll(*folder, *revoked); });
}

}  // namespace tariff::cli
