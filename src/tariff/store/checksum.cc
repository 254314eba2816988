#include "tariff/store/checksum.h"

#include <boost/crc.hpp>

namespace tariff::store {

uint32_t Checksum(std::string_view bytes, uint32_t before) {
  // Boost takes the starting remainder with its bits in the opposite order.
  uint32_t remainder = 0;
  for (int bit = 0; bit < 32; ++bit) remainder |= ((~before >> bit) & 1U) << (31 - bit);
  boost::crc_optimal<32, 0x1EDC6F41, 0xFFFFFFFF, 0xFFFFFFFF, true, true> sum(remainder);
  sum.process_bytes(bytes.data(), bytes.size());
  return sum.checksum();
}

}  // namespace tariff::store
