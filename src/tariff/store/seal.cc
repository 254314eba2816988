#include "tariff/store/seal.h"

#include "absl/strings/numbers.h"
#include "absl/strings/str_cat.h"
#include "tariff/store/checksum.h"

namespace tariff::store {
namespace {

constexpr std::string_view kTag = "\xFA\x01\x1C";
constexpr size_t kNumberSize = 20;
constexpr size_t kSumSize = 8;
constexpr size_t kSize = kTag.size() + kNumberSize + kSumSize;

std::string HeadOf(uint64_t number) { return std::string(kTag) + Digits(number); }
std::string SumOf(std::string_view bytes) {
  return absl::StrCat(absl::Hex(Checksum(bytes), absl::kZeroPad8));
}

}  // namespace

std::string Digits(uint64_t number) { return absl::StrCat(absl::Dec(number, absl::kZeroPad20)); }

std::string Sealed(std::string bytes, uint64_t number) {
  bytes += HeadOf(number) + SumOf(bytes);
  return bytes;
}

Seal SealOn(std::string_view value, uint64_t number) {
  if (value.size() < kSize) return Seal::kAbsent;
  const bool named = value.substr(value.size() - kSize).starts_with(HeadOf(number));
  const bool summed = value.ends_with(SumOf(Unsealed(value)));
  if (named != summed) return Seal::kBroken;
  return named ? Seal::kIntact : Seal::kAbsent;
}

std::string_view Unsealed(std::string_view value) { return value.substr(0, value.size() - kSize); }

bool IsSealed(std::string_view value) {
  uint64_t number = 0;
  return value.size() >= kSize &&
         absl::SimpleAtoi(std::string(value.substr(value.size() - kSize + kTag.size(), kNumberSize)),
                          &number) &&
         SealOn(value, number) == Seal::kIntact;
}

}  // namespace tariff::store
