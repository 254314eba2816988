// `tariff rank` and `tariff explain`
#include <google/protobuf/util/json_util.h>

#include <CLI/CLI.hpp>
#include <memory>

#include "absl/strings/ascii.h"
#include "absl/strings/match.h"
#include "absl/strings/str_cat.h"
#include "cli/commands.h"
#include "cli/operating.h"
#include "tariff/admin/text.h"
#include "tariff/node/client.h"
#include "tariff/node/flags.h"

namespace tariff::cli {
namespace {

struct Flags {
  std::vector<std::string> gateways;
  std::string certs;
  bool tls = false;
  double timeout_s = 5;
  uint32_t deadline_ms = 60'000;
  uint64_t request_id = 1;
  uint64_t user_id = 1;
  uint64_t affinity_key = 0;
  std::string surface = "feed";
  std::shared_ptr<const std::string> product;
  double value = 1;
  std::vector<double> features;
  std::string more;
};

absl::StatusOr<v1::RankRequest> MakeRequest(const Flags& flags) {
  v1::RankRequest request;
  request.set_request_id(flags.request_id);
  request.set_user_id(flags.user_id);
  request.set_affinity_key(flags.affinity_key);
  request.set_surface(flags.surface);
  request.set_product(*flags.product);
  request.set_value(flags.value);
  request.mutable_features()->Add(flags.features.begin(), flags.features.end());
  if (flags.more.empty()) return request;
  v1::RankRequest more;
  if (const auto parsed = google::protobuf::util::JsonStringToMessage(flags.more, &more); !parsed.ok()) {
    return absl::InvalidArgumentError("--fields: " + parsed.message().ToString());
  }
  request.MergeFrom(more);
  return request;
}

absl::StatusOr<v1::RankResponse> Send(const Flags& flags, v1::RankRequest request) {
  if (flags.gateways.empty()) return absl::InvalidArgumentError("give --gateways, or set TARIFF_GATEWAYS");
  if (flags.tls && flags.certs.empty())
    return absl::InvalidArgumentError("--tls needs --certs, or TARIFF_CERTS");
  ClientOptions options;
  options.gateways = {flags.gateways};
  options.discover = false;
  if (flags.tls) options.certs = flags.certs;
  const absl::StatusOr<std::unique_ptr<Client>> client = Client::Make(options);
  if (!client.ok()) return client.status();
  if (!(*client)->AwaitServing(FromSeconds(flags.timeout_s))) {
    return absl::UnavailableError(
        absl::StrCat("no gateway takes requests: none runs there, or no host serves (see `tariff status`)",
                     flags.tls ? "" : ", or it needs --tls, or its --local-users leaves you out"));
  }
  return (*client)->Rank(std::move(request), FromMillis(flags.deadline_ms));
}

absl::Status Rank(const Flags& flags, bool explain, const Printer& print) {
  absl::StatusOr<v1::RankRequest> request = MakeRequest(flags);
  if (!request.ok()) return request.status();
  request->set_explain(explain);
  const absl::StatusOr<v1::RankResponse> response = Send(flags, *std::move(request));
  if (!response.ok()) return response.status();
  print(*response, response->has_answer() ? FormatAnswer(response->answer()) : "");
  if (response->has_answer() || response->has_reported()) return absl::OkStatus();
  if (!response->has_refusal()) {
    // Only the fleet knows whether its ranker wants features, and it does not know this command's flags.
    const bool lacks_features = flags.features.empty() && absl::StrContains(response->error(), "features");
    return absl::InvalidArgumentError(
        absl::StrCat(response->error(), lacks_features ? "; give them with --features" : ""));
  }
  const v1::Refusal& refusal = response->refusal();
  return absl::ResourceExhaustedError(
      absl::StrCat("refused", refusal.region().empty() ? "" : " by ", refusal.region(), ": ",
                   absl::AsciiStrToLower(v1::Refusal::Reason_Name(refusal.reason()))));
}

void AddRank(CLI::App& app, const std::string& name, const std::string& help) {
  CLI::App& command = *app.add_subcommand(name, help);
  const auto flags = std::make_shared<Flags>();
  command.add_option("--id", flags->request_id, "The request's id")->capture_default_str();
  command.add_option("--user", flags->user_id, "Who asks")->capture_default_str();
  command.add_option("--affinity-key", flags->affinity_key, "What hosts cache by, if not the user");
  flags->product = AddProductFlag(command, "Rank for this product, and not for `default`");
  command.add_option("--surface", flags->surface, "Where the answer is shown")->capture_default_str();
  command.add_option("--value", flags->value, "What one unit of quality is worth")->capture_default_str();
  command
      .add_option("--features", flags->features,
                  "The ranker's inputs; Fennel's are BREADTH,AMBIGUITY,HISTORY")
      ->delimiter(',');
  command
      .add_option("--fields", flags->more, "More fields of the RankRequest, such as an estimate or a payload")
      ->type_name("JSON");
  command.add_option("--deadline-ms", flags->deadline_ms, "Less time than the policy's deadline")
      ->check(CLI::Range(1, 60'000));
  Printer print = AddJsonFlag(command);
  const std::string group = "Reaching the fleet";
  AddAddresses(command, "--gateways", flags->gateways, "Gateways of one region")
      ->envname("TARIFF_GATEWAYS")
      ->group(group);
  command.add_flag("--tls", flags->tls, "Use mutual TLS, as gateways beyond loopback do")
      ->envname("TARIFF_TLS")
      ->group(group);
  command.add_option("--certs", flags->certs, "The folder with client.crt")
      ->envname("TARIFF_CERTS")
      ->type_name("DIR")
      ->group(group);
  command.add_option("--timeout", flags->timeout_s, "How long to try to connect")
      ->capture_default_str()
      ->check(SecondsRange())
      ->group(group);
  command.footer("Example: tariff " + name + " --value 2.5 --features 200,90,1");
  OnRun(command, [flags, explain = name == "explain", print = std::move(print)] {
    return Rank(*flags, explain, print);
  });
}

}  // namespace

void AddRankAndExplain(CLI::App& app) {
  AddRank(app, "rank", "Send one request and print its answer");
  AddRank(app, "explain", "Send one request and show its steps, their worth and cost, and why it stopped");
}

}  // namespace tariff::cli
