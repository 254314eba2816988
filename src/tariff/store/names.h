#pragma once

#include <optional>
#include <string>

#include "tariff/net/endpoint.h"

namespace tariff::store {

// What a host's name last stood for, with any port. It never blocks. Names are looked up again as errands,
// and while that fails the last addresses stay in use. Nothing until the first look-up has ended. Any thread
// may call it.
std::optional<Endpoints> LastAddresses(const std::string& host);

}  // namespace tariff::store
