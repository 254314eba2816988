#pragma once

#include <string>

#include "tariff/net/local_users.h"

namespace tariff {

// Who listens at an address on this machine, by the kernel's account.
struct Listening {
  // Differs for a socket that has taken the address over. Sockets that share a port have the key of one.
  uint64_t key = 0;
  // OK if that is root, this process's user or a trusted one. A Unix socket's folder guards it instead.
  // Unavailable if nobody listens.
  absl::Status trusted;
};

// `address` is HOST:PORT on loopback, or unix:PATH. It may block on the user database, if a group is trusted.
Listening WhoListens(const std::string& address, const LocalUsers& trusted);

}  // namespace tariff
