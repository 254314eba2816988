#include "tariff/net/payload_cipher.h"

#include <openssl/evp.h>
#include <openssl/rand.h>

#include <array>
#include <memory>

namespace tariff {
namespace {

constexpr size_t kKeyBytes = 16;
constexpr size_t kTagBytes = 16;
// No key is used twice, so one nonce serves all.
constexpr std::array<unsigned char, 12> kNonce{};

unsigned char* Bytes(std::string_view text) {
  return reinterpret_cast<unsigned char*>(const_cast<char*>(text.data()));
}

// Returns the context, to be finished, or null.
EVP_CIPHER_CTX* Apply(bool encrypt, std::string_view key, std::initializer_list<std::string_view> from,
                      std::string& into) {
  // Looking the cipher up takes longer than a few kilobytes do.
  thread_local const std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> context = [] {
    EVP_CIPHER_CTX* made = EVP_CIPHER_CTX_new();
    if (made != nullptr) EVP_CipherInit_ex2(made, EVP_aes_128_gcm(), nullptr, nullptr, 1, nullptr);
    return std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)>(made, EVP_CIPHER_CTX_free);
  }();
  bool ok = context && EVP_CipherInit_ex2(context.get(), nullptr, Bytes(key), kNonce.data(), encrypt ? 1 : 0,
                                          nullptr) == 1;
  unsigned char* next = Bytes(into);
  for (const std::string_view part : from) {
    int size = 0;
    ok = ok && (part.empty() || EVP_CipherUpdate(context.get(), next, &size, Bytes(part),
                                                 static_cast<int>(part.size())) == 1);
    next += size;
  }
  return ok ? context.get() : nullptr;
}

bool Finish(EVP_CIPHER_CTX* context) {
  unsigned char nothing = 0;
  int size = 0;
  return EVP_CipherFinal_ex(context, &nothing, &size) == 1;
}

bool PassTag(EVP_CIPHER_CTX* context, int command, std::string_view key) {
  return EVP_CIPHER_CTX_ctrl(context, command, kTagBytes, Bytes(key.substr(kKeyBytes))) == 1;
}

}  // namespace

std::string EncryptPayload(std::string_view payload, std::string_view candidates, std::string& encrypted) {
  std::string key(kKeyBytes + kTagBytes, 0);
  encrypted.resize(payload.size() + candidates.size());
  EVP_CIPHER_CTX* context = RAND_priv_bytes(Bytes(key), kKeyBytes) == 1
                                ? Apply(true, key, {payload, candidates}, encrypted)
                                : nullptr;
  if (context != nullptr && Finish(context) && PassTag(context, EVP_CTRL_AEAD_GET_TAG, key)) return key;
  encrypted.clear();
  return "";
}

bool DecryptPayload(std::string& bytes, std::string_view key) {
  if (key.size() != kKeyBytes + kTagBytes) return false;
  EVP_CIPHER_CTX* context = Apply(false, key, {bytes}, bytes);
  return context != nullptr && PassTag(context, EVP_CTRL_AEAD_SET_TAG, key) && Finish(context);
}

}  // namespace tariff
