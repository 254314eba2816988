#pragma once

#include <cstdint>
#include <string>
#include <string_view>

// A stored version or model ends with a seal: protobuf field 31, with its number and its checksum. An earlier
// release may write none, or pass on the one that it read, as an unknown field.
namespace tariff::store {

inline constexpr int kSealField = 31;

// 20 of them, so that numbers sort.
std::string Digits(uint64_t number);

std::string Sealed(std::string bytes, uint64_t number);

enum class Seal { kIntact, kBroken, kAbsent };
// For a value that is stored under `number`. Another value's seal counts as none.
Seal SealOn(std::string_view value, uint64_t number);
// The bytes before the seal, of a value that has one.
std::string_view Unsealed(std::string_view value);
// Whether it has an intact seal, of whatever number.
bool IsSealed(std::string_view value);

}  // namespace tariff::store
