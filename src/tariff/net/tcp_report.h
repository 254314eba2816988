#pragma once

#include <cstdint>
#include <optional>

#include "tariff/economy/units.h"

namespace tariff {

// What the kernel knows of one connection.
struct TcpReport {
  // Nothing if the socket is not TCP's.
  static std::optional<TcpReport> Of(int socket);

  Duration least_round_trip{};
  // Packets that were sent again, less those that the peer said it had already.
  int64_t lost = 0;
  // Packets of the peer that came before an earlier one.
  int64_t gaps = 0;
  // All that carried data, in either direction. It wraps at 32 bits.
  int64_t packets = 0;
  bool unacknowledged = false;
  // Whether the oldest packet has timed out, and is still unacknowledged.
  bool timed_out = false;
  Duration timeout{};
  Duration since_sent{};
  Duration since_heard{};
};

}  // namespace tariff
