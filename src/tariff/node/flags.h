#pragma once

#include <CLI/App.hpp>
#include <string>
#include <vector>

#include "tariff/join/options.h"
#include "tariff/node/node.h"

namespace tariff {

// Adds --config, --certs, --bind, --http, --log-level and --seed. Call it before adding other flags.
// The --config file is TOML: its table `role` may set any of the command's flags, and the command line wins.
void AddNodeFlags(CLI::App& command, const std::string& role, NodeOptions& options);
void AddProbesFlag(CLI::App& command, std::string& address);

// Adds --secret-file, --replace and --data, and returns --join.
CLI::Option* AddJoinFlags(CLI::App& command, join::JoinOptions& options);

// For routers, and for nodes that serve callers.
void AddBatchFlag(CLI::App& command, NodeOptions& options);
void AddMemoryFlag(CLI::App& command, size_t& memory_mb);

// For a flag whose value goes into messages or into the store.
CLI::Validator Utf8Text();
// For a name that a policy can hold.
CLI::Validator NameText();

// Adds a flag that takes HOST:PORT, or a list of them with commas between.
CLI::Option* AddAddress(CLI::App& command, const std::string& flag, std::string& address,
                        const std::string& help);
CLI::Option* AddAddresses(CLI::App& command, const std::string& flag, std::vector<std::string>& addresses,
                          const std::string& help);

}  // namespace tariff
