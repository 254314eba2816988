// `tariff cap`
#include <CLI/CLI.hpp>

#include "absl/time/clock.h"
#include "cli/commands.h"
#include "cli/operating.h"
#include "tariff/admin/power_caps.h"
#include "tariff/node/flags.h"

namespace tariff::cli {
namespace {

struct Flags {
  std::string name;
  std::string region;
  double amount = 0;
  bool in_lanes = false;
  bool in_kw = false;
  std::optional<absl::Time> from;
  std::optional<absl::Time> until;
  std::optional<absl::Duration> length;
};

CLI::Option* AddTime(CLI::App& command, const std::string& flag, std::optional<absl::Time>& time,
                     const std::string& help) {
  const auto read = [flag, &time](const std::string& text) {
    const bool parsed = absl::ParseTime(absl::RFC3339_sec, text, &time.emplace(), nullptr);
    if (!parsed || *time <= absl::UnixEpoch())
      throw CLI::ValidationError(flag, "must be a time with its zone, such as 2030-07-01T16:00:00-05:00");
  };
  return command.add_option_function<std::string>(flag, read, help)->type_name("TIME");
}

void AddSet(CLI::App& family, const std::shared_ptr<Flags>& flags) {
  CLI::App& set = *family.add_subcommand("set", "Add a cap, or replace the one of that name");
  set.add_option("name", flags->name, "Its name")->required()->check(NameText());
  set.add_option("share", flags->amount, "Of what all its hosts could spend: above 0 and at most 1")
      ->required();
  CLI::Option* lanes = set.add_flag("--lanes", flags->in_lanes,
                                    "The number is not a share, but how many lanes may be kept busy");
  set.add_flag("--kw", flags->in_kw,
               "Or how many kilowatts busy lanes may draw; the classes must state `watts`")
      ->excludes(lanes);
  set.add_option("--region", flags->region, "Cap this region, and not the fleet")->check(NameText());
  AddTime(set, "--from", flags->from, "When it begins; by default now");
  CLI::Option* until = AddTime(set, "--until", flags->until, "When it ends; by default never");
  const auto read_length = [flags](const std::string& text) {
    if (!absl::ParseDuration(text, &flags->length.emplace()) || *flags->length < absl::Seconds(1))
      throw CLI::ValidationError("--for", "must be a second or more, such as 90s, 45m or 2h30m");
  };
  set.add_option_function<std::string>("--for", read_length, "Or how long it lasts")
      ->type_name("LENGTH")
      ->excludes(until);
  set.footer("Example: tariff cap set heatwave 0.7 --region east --for 4h --wait");
  OnChange(set, [flags](const Operator& /*fleet*/, const wire::State& /*current*/) {
    wire::ChangeRequest request;
    wire::Policy::PowerCap& cap = *request.mutable_set_cap();
    cap.set_name(flags->name);
    cap.set_region(flags->region);
    flags->in_lanes ? cap.set_lanes(flags->amount) : cap.set_share(flags->amount);
    if (flags->in_kw) cap.set_kw(flags->amount);
    if (flags->length)
      request.set_cap_seconds(absl::ToInt64Seconds(absl::Ceil(*flags->length, absl::Seconds(1))));
    if (flags->from) cap.set_start(absl::ToUnixSeconds(*flags->from));
    if (flags->until) cap.set_end(absl::ToUnixSeconds(*flags->until));
    return request;
  });
}

}  // namespace

void AddCaps(CLI::App& app) {
  CLI::App& family = *app.add_subcommand("cap", "Set, list and remove named power caps; the tightest binds")
                          ->require_subcommand(1);
  const auto flags = std::make_shared<Flags>();
  AddSet(family, flags);
  CLI::App& remove = *family.add_subcommand("remove", "End a cap now, or call it off");
  remove.add_option("name", flags->name, "Its name")->required()->check(NameText());
  OnChange(remove, [flags](const Operator& /*fleet*/, const wire::State& /*current*/) {
    wire::ChangeRequest request;
    request.set_remove_cap(flags->name);
    return request;
  });
  CLI::App& list = *family.add_subcommand("list", "Show the caps that have begun or wait to");
  OnRun(list, [print = AddJsonFlag(list), connect = AddFleetFlags(list)] {
    const absl::StatusOr<Operator> fleet = connect();
    const absl::StatusOr<wire::State> state = fleet.ok() ? fleet->Read() : fleet.status();
    if (!state.ok()) return state.status();
    wire::Policy caps;
    *caps.mutable_power_caps() = state->policy().power_caps();
    print(caps, FormatPowerCaps(state->policy()));
    return absl::OkStatus();
  });
}

}  // namespace tariff::cli
