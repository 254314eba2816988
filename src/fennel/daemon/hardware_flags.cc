#include "fennel/daemon/hardware_flags.h"

#include <CLI/CLI.hpp>

namespace fennel {

void AddHardwareFlags(CLI::App& command, Hardware& hardware, std::filesystem::path& world,
                      const std::string& group) {
  // CLI11's ranges let NaN through.
  const auto number = [](const std::string& text) {
    return std::isnan(std::strtod(text.c_str(), nullptr)) ? text + " is not a number" : "";
  };
  for (CLI::Option* option : {
           command
               .add_option("--speed", hardware.speed,
                           "Of light, medium, large and rerank, with commas between")
               ->delimiter(',')
               ->check(CLI::Range(kLeastSpeed, 1 / kLeastSpeed)),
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
  command.add_option("--world", world, "A file with a speed_factor, read again on SIGHUP")->group(group);
}

}  // namespace fennel
