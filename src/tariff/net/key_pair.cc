#include "tariff/net/key_pair.h"

#include <openssl/pem.h>

namespace tariff {
namespace {

using File = std::unique_ptr<FILE, int (*)(FILE*)>;

File Open(const std::filesystem::path& path) { return {fopen(path.c_str(), "re"), fclose}; }

std::shared_ptr<X509> ReadNext(const File& file) {
  return {file ? PEM_read_X509(file.get(), nullptr, nullptr, nullptr) : nullptr, X509_free};
}

}  // namespace

std::shared_ptr<X509> LoadCertificate(const std::filesystem::path& path) { return ReadNext(Open(path)); }

KeyPair LoadKeyPair(const std::filesystem::path& stem) {
  const std::string path = stem.string() + ".crt";
  const File certificates = Open(path);
  const File key_file = Open(stem.string() + ".key");
  const std::shared_ptr<EVP_PKEY> key(
      key_file ? PEM_read_PrivateKey(key_file.get(), nullptr, nullptr, nullptr) : nullptr, EVP_PKEY_free);
  while (const std::shared_ptr<X509> certificate = key ? ReadNext(certificates) : nullptr) {
    if (EVP_PKEY_eq(X509_get0_pubkey(certificate.get()), key.get()) == 1) return {certificate, key};
  }
  return {LoadCertificate(path), nullptr};
}

}  // namespace tariff
