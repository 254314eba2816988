// The commands that change one setting of the policy.
#include <CLI/CLI.hpp>
#include <chrono>
#include <iostream>
#include <memory>
#include <thread>

#include "absl/strings/numbers.h"
#include "cli/commands.h"
#include "cli/operating.h"
#include "tariff/admin/gone_hosts.h"
#include "tariff/admin/nodes.h"
#include "tariff/admin/product_change.h"
#include "tariff/economy/catalog.h"
#include "tariff/node/flags.h"
#include "tariff/policy/products.h"

namespace tariff::cli {
namespace {

using Request = wire::ChangeRequest;

// Every command's flags. One command runs, and it reads only its own.
struct Flags {
  bool in_lanes = false;
  bool in_kw = false;
  std::string region;
  std::string hardware;
  std::string depth;
  std::string product;
  std::vector<std::string> names;
  double number = 0;
  bool shadow = false;
  bool gone = false;
};

CLI::App& AddChange(CLI::App& parent, const std::string& name, const std::string& help,
                    std::function<void(Request&)> fill) {
  CLI::App& command = *parent.add_subcommand(name, help);
  OnChange(command, [fill = std::move(fill)](const Operator& /*fleet*/, const wire::State& /*current*/) {
    Request request;
    fill(request);
    return request;
  });
  return command;
}

// An unset shell variable must not widen a change to the whole fleet.
CLI::Option* AddName(CLI::App& command, const std::string& flag, std::string& name, const std::string& help) {
  return command.add_option(flag, name, help)->type_name("NAME")->check([](const std::string& text) {
    return text.empty() ? "must not be empty" : "";
  });
}

void AddBudget(CLI::App& app, const std::shared_ptr<Flags>& flags) {
  CLI::App& budget =
      AddChange(app, "budget", "Set the fleet's budget, or one region's", [flags](Request& request) {
        request.mutable_budget()->set_region(flags->region);
        flags->in_lanes ? request.mutable_budget()->set_lanes(flags->number)
                        : request.mutable_budget()->set_share(flags->number);
        if (flags->in_kw) request.mutable_budget()->set_kw(flags->number);
      });
  budget.add_option("share", flags->number, "Of what all its hosts could spend: above 0 and at most 1")
      ->required()
      ->check([](const std::string& text) -> std::string {
        if (double share = 0; absl::SimpleAtod(text, &share)) return "";
        return "'" + text + "' is not a number above 0 and at most 1; for a half, give 0.5";
      });
  CLI::Option* lanes = budget.add_flag("--lanes", flags->in_lanes,
                                       "The number is not a share, but how many lanes may be kept busy");
  budget
      .add_flag("--kw", flags->in_kw,
                "Or how many kilowatts busy lanes may draw; the classes must state `watts`")
      ->excludes(lanes);
  AddName(budget, "--region", flags->region, "Set this region's budget");
  budget.footer("Example: tariff budget 0.6 --region east --wait");
}

void AddPrice(CLI::App& app, const std::shared_ptr<Flags>& flags) {
  CLI::App& price = *app.add_subcommand("price", "Set and clear price floors")->require_subcommand(1);
  const auto fill = [flags](Request& request) {
    request.mutable_floor()->set_region(flags->region);
    request.mutable_floor()->set_hardware(flags->hardware);
    request.mutable_floor()->set_price(flags->number);
  };
  CLI::App& set = AddChange(price, "set", "Buy no optional step that is worth less than this", fill);
  set.add_option("price", flags->number, "Worth per millisecond of lane time")
      ->required()
      ->check(CLI::Number);
  set.footer(
      "The highest floor that covers a host counts.\nExample: tariff price set 0.02 --region east --class "
      "gen1");
  CLI::App& clear =
      AddChange(price, "clear", "Remove the floor that was set with the same --region and --class", fill);
  for (CLI::App* command : {&set, &clear}) {
    AddName(*command, "--region", flags->region, "Only in this region");
    AddName(*command, "--class", flags->hardware, "Only on this hardware class");
  }
}

absl::StatusOr<std::vector<std::string>> WatchForGoneHosts(const Operator& fleet,
                                                           const wire::State& current) {
  GoneHosts gone(current);
  const auto until = std::chrono::steady_clock::now() + GoneHosts::kWatch;
  for (bool last = false; !last && !gone.drains().empty();) {
    last = std::chrono::steady_clock::now() >= until;
    const absl::StatusOr<wire::FleetStatus> status = fleet.Status("", /*with_nodes=*/true);
    if (!status.ok()) return status.status();
    gone.See(*status);
    if (!last && !gone.drains().empty()) std::this_thread::sleep_for(GoneHosts::kWatch / 16);
  }
  for (const std::string& region : gone.unheard()) {
    std::cerr << "tariff: warning: the drains in " << region
              << " stay, since not all its matchers are heard; "
              << "try again later, retire a lost matcher, or name the hosts\n";
  }
  return gone.drains();
}

void AddDrains(CLI::App& app, const std::shared_ptr<Flags>& flags) {
  CLI::App& drain =
      AddChange(app, "drain", "Move traffic off hosts, matchers or regions", [flags](Request& request) {
        request.mutable_drain()->mutable_names()->Add(flags->names.begin(), flags->names.end());
      });
  drain.footer("Example: tariff drain east/gen1/3 west --wait");
  const char* names = "Regions, hosts as REGION/CLASS/NAME, and matchers by their --cell label";
  drain.add_option("names", flags->names, names)->required();

  CLI::App& undrain = *app.add_subcommand("undrain", "Let traffic back onto hosts, matchers or regions");
  undrain.add_option("names", flags->names, names);
  undrain.add_flag("--gone", flags->gone, "Also the hosts that `tariff status --hosts` no longer lists");
  undrain.parse_complete_callback([flags] {
    if (flags->names.empty() && !flags->gone) throw CLI::RequiredError("names");
  });
  OnChange(undrain, [flags](const Operator& fleet, const wire::State& current) -> absl::StatusOr<Request> {
    Request request;
    auto& ended = *request.mutable_undrain()->mutable_names();
    ended.Add(flags->names.begin(), flags->names.end());
    if (flags->gone) {
      const absl::StatusOr<std::vector<std::string>> gone = WatchForGoneHosts(fleet, current);
      if (!gone.ok()) return gone.status();
      ended.Add(gone->begin(), gone->end());
    }
    if (absl::Status named = CheckUndrain(current, request); !named.ok()) return named;
    return request;
  });
}

void AddRetire(CLI::App& app, const std::shared_ptr<Flags>& flags) {
  CLI::App& retire = AddChange(
      app, "retire", "Free the budget that lost regions or matchers hold", [flags](Request& request) {
        request.mutable_retire()->mutable_names()->Add(flags->names.begin(), flags->names.end());
      });
  retire.add_option("names", flags->names, "Regions, and matchers as `tariff status --hosts` names them")
      ->required()
      ->check(Utf8Text());
  retire.footer(
      "They must have stopped. One that is only cut off would go on spending what is given to "
      "others.\nExample: tariff retire west");
}

void AddPins(CLI::App& app, const std::shared_ptr<Flags>& flags) {
  CLI::App& pin =
      *app.add_subcommand("pin", "Serve every request at one depth, as far as budgets and deadlines allow");
  AddName(pin, "depth", flags->depth, "The baseline by default");
  pin.add_flag("--shadow", flags->shadow,
               "Also work out, and log a sample of, what Tariff would have chosen");
  const std::string help = "Of this product, and not of `default`; '*' is all of them";
  OnChange(pin, [flags, product = AddProductFlag(pin, help)](const Operator& /*fleet*/,
                                                             const wire::State& /*current*/) {
    Request request;
    request.set_product(*product);
    request.mutable_pin()->set_depth(flags->depth.empty() ? kEach : flags->depth);
    request.mutable_pin()->set_shadow(flags->shadow);
    return request;
  });
  CLI::App& unpin =
      *app.add_subcommand("unpin", "End a pin or shadow mode, so that prices choose depths again");
  OnChange(unpin, [product = AddProductFlag(unpin, help)](const Operator& /*fleet*/,
                                                          const wire::State& /*current*/) {
    Request request;
    request.set_product(*product);
    request.mutable_pin();
    return request;
  });
}

void AddProduct(CLI::App& app, const std::shared_ptr<Flags>& flags) {
  CLI::App& product = *app.add_subcommand("product", "Remove a product; `policy apply` adds and changes them")
                           ->require_subcommand(1);
  CLI::App& remove = AddChange(product, "remove", "Remove a product, with its weight and its share",
                               [flags](Request& request) {
                                 request.set_product(flags->product);
                                 request.mutable_remove_product();
                               });
  AddName(remove, "name", flags->product, "Its requests get an error from then on")
      ->required()
      ->check(Utf8Text());
}

}  // namespace

void AddOverrides(CLI::App& app) {
  const auto flags = std::make_shared<Flags>();
  AddBudget(app, flags);
  AddPrice(app, flags);
  AddDrains(app, flags);
  AddRetire(app, flags);
  AddPins(app, flags);
  AddProduct(app, flags);
}

}  // namespace tariff::cli
