#include "fennel/daemon/hardware_flags.h"

#include <CLI/CLI.hpp>

namespace fennel {
namespace {

CLI::Option* AddProductFlag(CLI::App& command, Products& products) {
  using Stated = std::tuple<std::string, uint64_t, double, double, double, double>;
  const auto hold = [&products](const std::vector<Stated>& all) {
    for (const auto& [name, salt, light, medium, large, rerank] : all) {
      const Product& product = products[name] = {salt, {light, medium, large, rerank}};
      if (light == 0 ||
          !std::ranges::all_of(product.cost, [](double cost) { return cost >= 0 && cost <= 1e6; }))
        throw CLI::ValidationError("--holds", "a cost is from 0 to 1e6, and that of light is above 0");
    }
  };
  return command
      .add_option_function<std::vector<Stated>>(
          "--holds", hold,
          "PRODUCT,SALT,LIGHT,MEDIUM,LARGE,RERANK: holds that product, whose scorers take so many "
          "times as long (0 for one that it lacks). May be repeated")
      ->delimiter(',');
}

CLI::Option* AddCacheFlag(CLI::App& command, std::optional<CacheRule>& cache) {
  const auto keep = [&cache](const std::pair<double, double>& stated) {
    const auto [warm, keep_s] = stated;
    if (!(warm > 0 && warm < 1 && keep_s > 0 && keep_s <= 1e7))
      throw CLI::ValidationError("--cache", "WARM is between 0 and 1, and KEEP_S above 0 and at most 1e7");
    cache = {warm, tariff::FromSeconds(keep_s)};
  };
  return command
      .add_option_function<std::pair<double, double>>(
          "--cache", keep, "WARM,KEEP_S: a model takes WARM of its time for a user whom it served lately")
      ->delimiter(',');
}

}  // namespace

void AddHardwareFlags(CLI::App& command, Hardware& hardware, std::filesystem::path& world,
                      const std::string& group) {
  // CLI11's ranges let NaN through.
  const auto number = [](const std::string& text) {
    return std::isnan(std::strtod(text.c_str(), nullptr)) ? text + " is not a number" : "";
  };
  for (CLI::Option* option : {
           command
               .add_option("--speed", hardware.speed,
                           "Of light, medium, large and rerank, with commas between; 0 for one that it lacks")
               ->delimiter(',')
               ->check(CLI::Range(kLeastSpeed, 1 / kLeastSpeed) | CLI::Range(0.0, 0.0)),
           command.add_option("--cost-jitter", hardware.cost_jitter, "How far chance moves a scorer's time")
               ->check(CLI::Range(0.0, 1.0))
               ->capture_default_str(),
           command
               .add_option("--call-us", hardware.call_us, "What each call of a scorer takes beyond its items")
               ->check(CLI::Range(0.0, 1e6)),
           command
               .add_option("--batch-items", hardware.batch_items,
                           "The most items in a call that requests share")
               ->check(CLI::NonNegativeNumber),
       }) {
    option->check(number)->group(group);
  }
  AddProductFlag(command, hardware.products)->group(group);
  AddCacheFlag(command, hardware.cache)->group(group);
  command.add_flag("--handoffs", hardware.handoffs, "Lets a request change host between stages")
      ->group(group);
  command.add_option("--world", world, "A file with a speed_factor, read again on SIGHUP")->group(group);
}

}  // namespace fennel
