#pragma once

#include <CLI/App.hpp>
#include <filesystem>

#include "fennel/hardware.h"

namespace fennel {

// All of `hardware` but its lanes, and the file of its conditions.
void AddHardwareFlags(CLI::App& command, Hardware& hardware, std::filesystem::path& world,
                      const std::string& group);

}  // namespace fennel
