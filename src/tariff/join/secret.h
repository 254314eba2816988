#pragma once

#include <filesystem>
#include <string>
#include <string_view>

#include "absl/status/statusor.h"
#include "tariff/join/registry.h"

namespace tariff::join {

// What lets a machine join, written as tariff-KIND-AUTHORITY-KEY.
struct Secret {
  Machine::Kind kind = Machine::HOST;
  // The SHA-256 of the authority's certificate, by which the machine knows the fleet.
  std::string authority;
  // By which the fleet knows that the machine may join.
  std::string key;

  std::string Text() const;
  // No error quotes the text.
  static absl::StatusOr<Secret> Parse(std::string_view text);
  // From the file, or from TARIFF_SECRET if none is named.
  static absl::StatusOr<Secret> Read(const std::filesystem::path& file);
};

// These three give 256 bits in hexadecimal.
std::string Sha256(std::string_view bytes);
std::string Hmac(std::string_view key, std::string_view purpose);
absl::StatusOr<std::string> DrawKey();
bool IsKey(std::string_view text);

// In a time that does not tell where they differ.
bool SameKey(std::string_view a, std::string_view b);

}  // namespace tariff::join
