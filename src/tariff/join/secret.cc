#include "tariff/join/secret.h"

#include <openssl/crypto.h>
#include <openssl/hmac.h>
#include <openssl/rand.h>
#include <openssl/sha.h>

#include <algorithm>
#include <array>
#include <cstdlib>
#include <vector>

#include "absl/strings/ascii.h"
#include "absl/strings/escaping.h"
#include "absl/strings/str_cat.h"
#include "absl/strings/str_split.h"
#include "tariff/disk/files.h"
#include "tariff/net/tls.h"

namespace tariff::join {
namespace {

using Bits = std::array<unsigned char, SHA256_DIGEST_LENGTH>;

constexpr size_t kMostFileBytes = 4096;

std::string Hex(const Bits& bits) { return absl::BytesToHexString(std::string(bits.begin(), bits.end())); }
const unsigned char* Bytes(std::string_view text) {
  return reinterpret_cast<const unsigned char*>(text.data());
}

}  // namespace

std::string Secret::Text() const { return absl::StrCat("tariff-", WordFor(kind), "-", authority, "-", key); }

absl::StatusOr<Secret> Secret::Parse(std::string_view text) {
  const std::vector<std::string> parts =
      absl::StrSplit(absl::StripAsciiWhitespace({text.data(), text.size()}), '-');
  for (const Machine::Kind kind : {Machine::HOST, Machine::SERVER}) {
    if (parts.size() == 4 && parts[0] == "tariff" && parts[1] == WordFor(kind) && IsKey(parts[2]) &&
        IsKey(parts[3])) {
      return Secret{kind, parts[2], parts[3]};
    }
  }
  return absl::InvalidArgumentError(
      "that is not a whole secret; copy host.secret or server.secret from a server's folder");
}

absl::StatusOr<Secret> Secret::Read(const std::filesystem::path& file) {
  if (file.empty()) {
    const char* text = secure_getenv("TARIFF_SECRET");
    if (text != nullptr) return Parse(text);
    return absl::InvalidArgumentError("to join takes a secret: give --secret-file, or set TARIFF_SECRET");
  }
  if (Parse(file.string()).ok())
    return absl::InvalidArgumentError("--secret-file takes a file, since other users can see a command line");
  const absl::StatusOr<std::string> text = ReadFile(file, kMostFileBytes);
  if (!text.ok()) return text.status();
  return Parse(*text);
}

std::string Sha256(std::string_view bytes) {
  Bits digest{};
  SHA256(Bytes(bytes), bytes.size(), digest.data());
  return Hex(digest);
}

std::string Hmac(std::string_view key, std::string_view purpose) {
  Bits digest{};
  // It fails only for lack of memory, and zeros must not pass for a key.
  if (HMAC(EVP_sha256(), key.data(), static_cast<int>(key.size()), Bytes(purpose), purpose.size(),
           digest.data(), nullptr) == nullptr) {
    return "";
  }
  return Hex(digest);
}

absl::StatusOr<std::string> DrawKey() {
  Bits key{};
  if (RAND_priv_bytes(key.data(), key.size()) == 1) return Hex(key);
  return absl::InternalError("cannot draw a key: " + TakeTlsError());
}

bool IsKey(std::string_view text) {
  return text.size() == 2 * sizeof(Bits) && std::ranges::all_of(text, absl::ascii_isxdigit);
}

bool SameKey(std::string_view a, std::string_view b) {
  return !a.empty() && a.size() == b.size() && CRYPTO_memcmp(a.data(), b.data(), a.size()) == 0;
}

}  // namespace tariff::join
