#pragma once

#include <openssl/types.h>

#include <filesystem>
#include <memory>

namespace tariff {

struct KeyPair {
  std::shared_ptr<X509> certificate;
  std::shared_ptr<EVP_PKEY> key;
};

// The file's first; null if it cannot be read.
std::shared_ptr<X509> LoadCertificate(const std::filesystem::path& path);
// STEM.key, and its certificate in STEM.crt, which may hold several. Without such a pair, the key is null and
// the certificate the file's first.
KeyPair LoadKeyPair(const std::filesystem::path& stem);

}  // namespace tariff
