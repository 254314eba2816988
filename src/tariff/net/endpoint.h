#pragma once

#include <asio/ip/tcp.hpp>
#include <functional>
#include <vector>

#include "absl/status/statusor.h"
#include "tariff/net/address.h"
#include "tariff/net/loop.h"

namespace tariff {

using Endpoint = asio::ip::tcp::endpoint;
using Endpoints = absl::StatusOr<std::vector<Endpoint>>;

// Whether a name server says what HOST:PORT stands for.
bool NeedsLookUp(std::string_view address);

// All that HOST:PORT stands for, at least one, and IPv4 first. It blocks if the host is a name.
Endpoints Resolve(std::string_view address);

// `done` runs later on the loop, unless `wanted` has expired. Each name is an errand of its own,
// so a name server that is silent about one holds up no other.
void ResolveLater(Loop& loop, const std::string& address, const std::weak_ptr<void>& wanted,
                  std::function<void(const Endpoints&)> done);

void SetSocketOption(int socket, int level, int option, int value);
// The text of errno.
std::string LastError();

}  // namespace tariff
