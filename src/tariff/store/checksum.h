#pragma once

#include <cstdint>
#include <string_view>

namespace tariff::store {

// CRC-32C, continued from the sum of the bytes before.
uint32_t Checksum(std::string_view bytes, uint32_t before = 0);

}  // namespace tariff::store
