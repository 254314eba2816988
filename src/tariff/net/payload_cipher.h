#pragma once

#include <string>
#include <string_view>

namespace tariff {

// A large payload is encrypted once, at its gateway, and decrypted once, at its host. In between it travels
// beside TLS, and its key inside. The cipher is AES-128-GCM, under a random key that encrypts nothing else.

// Returns the key, with the tag that authenticates `encrypted`, which holds both. If OpenSSL fails, both are
// empty.
std::string EncryptPayload(std::string_view payload, std::string_view candidates, std::string& encrypted);
// In place. False, with `bytes` spoilt, unless they and `key` are as they were made.
[[nodiscard]] bool DecryptPayload(std::string& bytes, std::string_view key);

}  // namespace tariff
