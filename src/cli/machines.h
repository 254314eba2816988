#pragma once

#include <string>
#include <vector>

namespace tariff::cli {

// What the servers wait for, as the one whose folder is TARIFF_DATA hears it. Empty without such a server.
std::vector<std::string> ServersWaits();

}  // namespace tariff::cli
