#include "tariff/node/flags.h"

#include <toml++/toml.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <array>
#include <set>
#include <sstream>

#include "absl/strings/str_cat.h"
#include "absl/strings/str_join.h"
#include "absl/strings/str_replace.h"
#include "tariff/disk/files.h"
#include "tariff/economy/utf8.h"
#include "tariff/policy/validate.h"

namespace tariff {
namespace {

// Keys that may stand before the first table, for every role that has the flag.
constexpr std::array<std::string_view, 5> kSharedKeys = {"certs", "region", "coordinators", "bind",
                                                         "log-level"};
constexpr std::array<std::string_view, 7> kRoles = {"coordinator", "relay", "matcher", "gateway",
                                                    "router",      "host",  "proxy"};

[[noreturn]] void Reject(const std::string& file, const toml::source_region& place, const std::string& why) {
  const std::string line = place.begin.line > 0 ? absl::StrCat(":", place.begin.line) : "";
  throw CLI::ValidationError(absl::StrCat(file, line, ": ", why));
}

std::string FlagOf(std::string_view key) { return absl::StrReplaceAll(std::string(key), {{"_", "-"}}); }

std::string Text(const toml::node& value) {
  if (!value.is_value())
    throw CLI::ValidationError("a setting is text, a number, true, false or a list of those");
  if (value.is_string()) return value.as_string()->get();
  std::ostringstream text;
  value.visit([&](const auto& scalar) { text << scalar; });
  return text.str();
}

// Does nothing to a flag that is already set.
void Apply(const std::string& file, std::string_view key, const toml::node& value, CLI::Option& option) {
  if (!option.empty()) return;
  try {
    if (const toml::array* list = value.as_array()) {
      for (const toml::node& item : *list) option.add_result(Text(item));
    } else {
      // A switch may have a second name that means the opposite.
      const bool is_switch = option.get_items_expected_max() == 0;
      option.add_result(is_switch ? option.get_flag_value(FlagOf(key), Text(value)) : Text(value));
    }
    if (!option.empty()) option.run_callback();
  } catch (const CLI::Error& error) {
    Reject(file, value.source(), error.what());
  }
}

// CLI11 reads files only for the top command, and its reader is not TOML's.
void ReadConfig(CLI::App& command, const std::string& role, const std::string& file) {
  const absl::StatusOr<std::string> text = ReadFile(file);
  if (!text.ok()) throw CLI::ValidationError(std::string(text.status().message()));
  toml::table root;
  try {
    root = toml::parse(*text);
  } catch (const toml::parse_error& error) {
    Reject(file, error.source(), std::string(error.description()));
  }
  const auto find = [&](std::string_view key) {
    const std::string flag = "--" + FlagOf(key);
    return flag == "--config" || flag == "--help" ? nullptr : command.get_option_no_throw(flag);
  };
  if (const toml::table* own = root[role].as_table()) {
    std::set<const CLI::Option*> given;
    for (const auto& [key, value] : *own) {
      CLI::Option* option = find(key.str());
      if (option == nullptr)
        Reject(file, key.source(), absl::StrCat("a ", role, " has no setting ", key.data()));
      if (!given.insert(option).second)
        Reject(file, key.source(), absl::StrCat(key.data(), " is also set under another spelling"));
      Apply(file, key.str(), value, *option);
    }
  }
  for (const auto& [key, value] : root) {
    if (value.is_table() && (key == role || std::ranges::count(kRoles, key.str()) > 0)) continue;
    if (value.is_table() || value.is_array_of_tables()) {
      Reject(file, key.source(),
             absl::StrCat(key.data(), " is no role's table; the tables are [",
                          absl::StrJoin(kRoles, "], [", absl::StreamFormatter()), "]"));
    }
    if (std::ranges::count(kSharedKeys, key.str()) == 0) {
      Reject(file, key.source(),
             absl::StrCat(key.data(), " is not shared by all roles; put it under [", role, "]"));
    }
    if (CLI::Option* option = find(key.str())) Apply(file, key.str(), value, *option);
  }
}

CLI::Validator Address() {
  return {[](const std::string& text) { return std::string(ParseAddress(text).status().message()); }, ""};
}

}  // namespace

CLI::Validator Utf8Text() {
  return {[](const std::string& text) { return std::string(IsUtf8(text) ? "" : "the text is not UTF-8"); },
          ""};
}

CLI::Validator NameText() {
  const auto check = [](const std::string& text) {
    return IsName(text)
               ? ""
               : absl::StrCat("a name is 1 to ", kMaxNameLength,
                              " letters, digits, '_', '-' or '.', and starts with a letter or digit");
  };
  return {check, ""};
}

void AddNodeFlags(CLI::App& command, const std::string& role, NodeOptions& options) {
  command
      .add_option_function<std::string>(
          "--config", [&command, role](const std::string& file) { ReadConfig(command, role, file); },
          "TOML file whose [" + role + "] table sets any of these flags")
      ->type_name("FILE");
  command.add_option("--certs", options.certs, "Folder of credentials, from `tariff certs`")
      ->type_name("DIR")
      ->required();
  command.add_option("--bind", options.bind, "Source address of outbound connections")->type_name("IP");
  AddAddress(command, "--http", options.http, "Where to serve /metrics; beyond loopback, with mutual TLS");
  AddProbesFlag(command, options.probes);
  command
      .add_option("--local-users", options.local_users,
                  "Who may use its plaintext ports, besides root and its own user")
      ->type_name("USER,...")
      ->delimiter(',');
  command.add_option("--local-group", options.local_group, "A group whose members may use them too")
      ->type_name("GROUP");
  command.add_option("--log-level", options.log_level, "Least severe lines to log")
      ->check(CLI::IsMember({"debug", "info", "warn", "error", "off"}))
      ->capture_default_str();
  command.add_option("--seed", options.seed, "Seed of random choices; fresh by default");
}

CLI::Option* AddAddress(CLI::App& command, const std::string& flag, std::string& address,
                        const std::string& help) {
  return command.add_option(flag, address, help)
      ->type_name("HOST:PORT")
      ->check(Address())
      ->capture_default_str();
}

CLI::Option* AddAddresses(CLI::App& command, const std::string& flag, std::vector<std::string>& addresses,
                          const std::string& help) {
  return command.add_option(flag, addresses, help)
      ->type_name("HOST:PORT,...")
      ->delimiter(',')
      ->check(Address());
}

void AddProbesFlag(CLI::App& command, std::string& address) {
  AddAddress(command, "--probes", address, "Where to serve /live and /ready, to anyone");
}

CLI::Option* AddJoinFlags(CLI::App& command, join::JoinOptions& options) {
  const std::string group = "In a fleet of `tariff server`";
  CLI::Option* join = command.add_option("--join", options.server, "Any server of the fleet to join")
                          ->type_name("HOST[:PORT]")
                          ->group(group);
  command
      .add_option("--secret-file", options.secret_file,
                  "A copy of that server's secret, or set TARIFF_SECRET; needed only at first")
      ->type_name("FILE")
      ->needs(join)
      ->group(group);
  command.add_flag("--replace", options.replace, "Take the place of one of this name whose folder is lost")
      ->needs(join)
      ->group(group);
  command.add_option("--data", options.data, "Its folder; by default systemd's or the user's state folder")
      ->type_name("DIR")
      ->group(group);
  return join;
}

void AddBatchFlag(CLI::App& command, NodeOptions& options) {
  command
      .add_option("--batch-us", options.batch_us,
                  "When busy, how long input may wait to share a wake-up; by default it follows the load")
      ->check(CLI::Range(0, 4000));
}

void AddMemoryFlag(CLI::App& command, size_t& memory_mb) {
  command
      .add_option("--memory-mb", memory_mb, "The most memory that callers' connections and calls can take")
      ->check(CLI::Range(16, 1'000'000))
      ->capture_default_str();
}

}  // namespace tariff
