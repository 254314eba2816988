// `tariff model`
#include <CLI/CLI.hpp>

#include "absl/strings/str_cat.h"
#include "cli/commands.h"
#include "cli/operating.h"
#include "tariff/admin/learning_text.h"

namespace tariff::cli {
namespace {

using Number = std::shared_ptr<std::optional<uint32_t>>;

// A product that has been removed may have left some.
absl::StatusOr<wire::Models> StoredModels(const Operator& fleet, const std::string& product) {
  absl::StatusOr<wire::Models> stored = fleet.Models(product);
  if (!stored.ok() || !stored->models().empty()) return stored;
  if (absl::Status known = CheckProductExists(fleet, product); !known.ok()) return known;
  return stored;
}

// The newest if there is no number. 0 is no model.
absl::StatusOr<wire::Model> Find(const Operator& fleet, const std::string& product,
                                 std::optional<uint32_t> number) {
  const absl::StatusOr<wire::Models> stored = StoredModels(fleet, product);
  if (!stored.ok()) return stored.status();
  for (const wire::Model& model : stored->models()) {
    if (!number || model.number() == *number || model.origin() == *number) return model;
  }
  if (number.value_or(0) == 0) return wire::Model();
  return absl::InvalidArgumentError(
      absl::StrCat("the store holds no model ", *number, "; `tariff model list` shows those that it does"));
}

void AddList(CLI::App& model) {
  CLI::App& command = *model.add_subcommand("list", "List the stored models, newest first, with their tests");
  Printer print = AddJsonFlag(command);
  OnRun(command, [print = std::move(print), product = AddProductFlag(command),
                  connect = AddFleetFlags(command)] {
    const absl::StatusOr<Operator> fleet = connect();
    const absl::StatusOr<wire::Models> stored = fleet.ok() ? StoredModels(*fleet, *product) : fleet.status();
    if (stored.ok()) print(*stored, FormatModels(*stored));
    return stored.status();
  });
}

void AddShow(CLI::App& model, const Number& number) {
  CLI::App& command =
      *model.add_subcommand("show", "Show what a model reads and expects; --json has its weights");
  command.add_option("number", *number, "The model in force by default")->transform(Decimal());
  Printer print = AddJsonFlag(command);
  OnRun(command, [number, print = std::move(print), product = AddProductFlag(command),
                  connect = AddFleetFlags(command)] {
    const absl::StatusOr<Operator> fleet = connect();
    const absl::StatusOr<wire::Model> found = fleet.ok() ? Find(*fleet, *product, *number) : fleet.status();
    if (found.ok()) print(*found, found->origin() == 0 ? "No model.\n" : FormatModel(*found));
    return found.status();
  });
}

void OnFreeze(CLI::App& command, const Number& number) {
  OnChange(command,
           [number, product = AddProductFlag(command)](
               const Operator& fleet, const wire::State&) -> absl::StatusOr<wire::ChangeRequest> {
             const absl::StatusOr<wire::Model> found = Find(fleet, *product, *number);
             if (!found.ok()) return found.status();
             wire::ChangeRequest request;
             request.set_product(*product);
             request.mutable_freeze()->set_model(found->origin());
             return request;
           });
}

void AddFreezing(CLI::App& model, const Number& number) {
  OnFreeze(*model.add_subcommand("freeze", "Keep the model in force, and stop exploring"), number);
  CLI::App& rollback = *model.add_subcommand("rollback", "Go back to an earlier model, and freeze there");
  rollback.add_option("number", *number, "From `tariff model list`, or 0 for no model")
      ->required()
      ->transform(Decimal());
  OnFreeze(rollback, number);
  CLI::App& thaw = *model.add_subcommand("thaw", "Take up better models again");
  OnChange(thaw, [product = AddProductFlag(thaw)](const Operator&, const wire::State&) {
    wire::ChangeRequest request;
    request.set_product(*product);
    request.mutable_freeze();
    return request;
  });
}

}  // namespace

void AddModel(CLI::App& app) {
  CLI::App& model =
      *app.add_subcommand("model", "Inspect, freeze and roll back the learned model")->require_subcommand(1);
  const auto number = std::make_shared<std::optional<uint32_t>>();
  AddList(model);
  AddShow(model, number);
  AddFreezing(model, number);
}

}  // namespace tariff::cli
