#include "cli/operating.h"

#include <CLI/CLI.hpp>
#include <iostream>
#include <memory>

#include "absl/strings/match.h"
#include "absl/strings/numbers.h"
#include "absl/strings/str_cat.h"
#include "cli/commands.h"
#include "tariff/admin/product_change.h"
#include "tariff/admin/response.h"
#include "tariff/net/certificates.h"
#include "tariff/node/flags.h"

namespace tariff::cli {

absl::StatusOr<Operator> Connect(const FleetFlags& flags) {
  if (flags.coordinators.empty())
    return absl::InvalidArgumentError("give --coordinators, or set TARIFF_COORDINATORS");
  if (flags.certs.empty()) return absl::InvalidArgumentError("give --certs, or set TARIFF_CERTS");
  const absl::StatusOr<TlsPtr> tls = Tls::Load(flags.certs, OperatorFile(flags.name));
  if (absl::StrContains(tls.status().message(), "certificate revoked"))
    return absl::PermissionDeniedError(tls.status().message());
  if (!tls.ok()) return absl::InvalidArgumentError(tls.status().message());
  // Coordinators would only hang up.
  const std::optional<Credential> own = (*tls)->own();
  if (!own || (own->kind != Credential::Kind::kOperator && own->kind != Credential::Kind::kTeam)) {
    return absl::PermissionDeniedError("the certificate is not an operator's");
  }
  return Operator({.coordinators = flags.coordinators,
                   .tls = *tls,
                   .bind = flags.bind,
                   .timeout = FromSeconds(flags.timeout_s)});
}

Printer AddJsonFlag(CLI::App& command) {
  const CLI::Option* json = command.add_flag("--json")->description("Print one line of JSON");
  return [json](const google::protobuf::Message& message, const std::string& text) {
    std::cout << (json->count() > 0 ? ToJson(message) + "\n" : text) << std::flush;
  };
}

absl::Status CheckProductExists(const Operator& fleet, const std::string& product) {
  if (product.empty()) return absl::OkStatus();
  const absl::StatusOr<wire::State> current = fleet.Read();
  return current.ok() ? FindProduct(current->policy(), product).status() : current.status();
}

std::shared_ptr<const std::string> AddProductFlag(CLI::App& command, const std::string& help) {
  auto product = std::make_shared<std::string>();
  // An unset shell variable must not turn a change to another product.
  command.add_option("--product", *product, help)
      ->type_name("NAME")
      ->check([](const std::string& text) { return text.empty() ? "must not be empty" : ""; })
      ->check(Utf8Text());
  return product;
}

CLI::Validator Decimal() {
  return {[](std::string& text) -> std::string {
            uint64_t number = 0;
            if (!absl::SimpleAtoi(text, &number)) return "'" + text + "' is not a whole number";
            text = absl::StrCat(number);
            return "";
          },
          ""};
}

CLI::Validator SecondsRange() {
  return {[](const std::string& text) -> std::string {
            double seconds = 0;
            const bool fits =
                CLI::detail::lexical_cast(text, seconds) && seconds >= 0.01 && seconds <= 86'400;
            return fits ? "" : "must be from 0.01 to 86400 seconds";
          },
          "SECONDS"};
}

Connector AddFleetFlags(CLI::App& command) {
  const auto flags = std::make_shared<FleetFlags>();
  const std::string group = "Reaching the fleet";
  AddAddresses(command, "--coordinators", flags->coordinators, "Any of the fleet's coordinators")
      ->envname("TARIFF_COORDINATORS")
      ->allow_extra_args(false)
      ->group(group);
  command.add_option("--certs", flags->certs, "The folder that `tariff certs` made")
      ->envname("TARIFF_CERTS")
      ->type_name("DIR")
      ->group(group);
  command
      .add_option("--as", flags->name, "Use operator-NAME.crt, or team/NAME.crt for a name such as ads/ann")
      ->envname("TARIFF_OPERATOR")
      ->type_name("NAME")
      ->group(group);
  command.add_option("--bind", flags->bind, "The source IP address")->type_name("IP")->group(group);
  command.add_option("--timeout", flags->timeout_s, "How long to keep trying")
      ->capture_default_str()
      ->check(SecondsRange())
      ->group(group);
  return [flags] { return Connect(*flags); };
}

}  // namespace tariff::cli
