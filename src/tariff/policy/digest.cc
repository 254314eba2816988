#include "tariff/policy/digest.h"

#include <endian.h>
#include <openssl/evp.h>
#include <openssl/sha.h>

#include <cstdint>
#include <cstdlib>
#include <memory>

namespace tariff {

std::string Digest(std::initializer_list<std::string_view> parts) {
  // To look it up takes longer than to hash a cell.
  static const EVP_MD* const sha256 = EVP_MD_fetch(nullptr, "SHA256", nullptr);
  const std::unique_ptr<EVP_MD_CTX, decltype(&EVP_MD_CTX_free)> hash(EVP_MD_CTX_new(), EVP_MD_CTX_free);
  // As when any other allocation fails.
  if (!hash || EVP_DigestInit_ex2(hash.get(), sha256, nullptr) != 1) std::abort();
  for (const std::string_view part : parts) {
    const uint32_t size = htole32(static_cast<uint32_t>(part.size()));
    EVP_DigestUpdate(hash.get(), &size, sizeof size);
    EVP_DigestUpdate(hash.get(), part.data(), part.size());
  }
  std::string digest(SHA256_DIGEST_LENGTH, 0);
  EVP_DigestFinal_ex(hash.get(), reinterpret_cast<unsigned char*>(digest.data()), nullptr);
  return digest;
}

}  // namespace tariff
