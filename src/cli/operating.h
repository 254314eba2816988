#pragma once

#include <google/protobuf/message.h>

#include <CLI/App.hpp>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "tariff/node/operator.h"

namespace tariff::cli {

// Adds --json. The result prints `message` if that was given, and otherwise `text`.
using Printer = std::function<void(const google::protobuf::Message& message, const std::string& text)>;
Printer AddJsonFlag(CLI::App& command);

struct FleetFlags {
  std::vector<std::string> coordinators;
  std::string certs;
  std::string name;
  std::string bind;
  double timeout_s = 10;
};

absl::StatusOr<Operator> Connect(const FleetFlags& flags);

// Adds the flags that say how to reach the coordinators. The result may be called once they are parsed.
using Connector = std::function<absl::StatusOr<Operator>()>;
Connector AddFleetFlags(CLI::App& command);

// Makes `command` one that changes the policy, with the flags that all those share.
using ChangeMaker =
    std::function<absl::StatusOr<wire::ChangeRequest>(const Operator& fleet, const wire::State& current)>;
void OnChange(CLI::App& command, ChangeMaker make);

// The change that applies the fleet's file, or a product's.
absl::StatusOr<wire::ChangeRequest> MakeApply(const std::string& file, bool exact);

// Adds --product. The result is empty unless that is given.
std::shared_ptr<const std::string> AddProductFlag(
    CLI::App& command, const std::string& help = "Of this product, and not of `default`");

// For `transform`. CLI11 would take an empty word for an absent number, and 010 for 8.
CLI::Validator Decimal();

// Accepts a number of seconds. CLI::Range lets NaN through.
CLI::Validator SecondsRange();

// For a query that has found nothing: fails if that is because its `--product` is misspelt.
absl::Status CheckProductExists(const Operator& fleet, const std::string& product);

}  // namespace tariff::cli
