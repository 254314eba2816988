#include "tariff/net/tls_records.h"

#include <nettle/hmac.h>
#include <nettle/memops.h>
#include <nettle/nettle-meta.h>
#include <openssl/ssl.h>

#include <algorithm>
#include <cstring>

#include "absl/strings/str_cat.h"

namespace tariff {
namespace {

using std::string_view_literals::operator""sv;

constexpr size_t kHeaderBytes = 5;
constexpr size_t kTagBytes = 16;
constexpr size_t kMessageHeaderBytes = 4;
// Only a session ticket is long.
constexpr size_t kLongestMessage = 1 << 17;

// Types of record.
constexpr uint8_t kAlert = 21;
constexpr uint8_t kHandshake = 22;
constexpr uint8_t kData = 23;

// Handshake messages.
constexpr char kSessionTicket = 4;
constexpr std::string_view kKeyUpdate = "\x18\0\0\1\0"sv;
constexpr std::string_view kKeyUpdateAskingForOne = "\x18\0\0\1\1"sv;

const uint8_t* Bytes(const char* text) { return reinterpret_cast<const uint8_t*>(text); }
uint8_t* Bytes(char* text) { return reinterpret_cast<uint8_t*>(text); }

size_t BigEndian(std::string_view bytes) {
  size_t number = 0;
  for (const char byte : bytes) number = number << 8 | static_cast<uint8_t>(byte);
  return number;
}

// The size of the record that starts here, or of the header while that is incomplete.
size_t RecordSize(std::string_view bytes) {
  return kHeaderBytes + (bytes.size() < kHeaderBytes ? 0 : BigEndian(bytes.substr(3, 2)));
}

// HKDF-Expand-Label with no context, for at most one hash of output. `out` may be `secret`.
void Expand(const TlsRecords::Secret& secret, std::string_view label, std::span<uint8_t> out) {
  const std::string name = "tls13 " + std::string(label);
  const std::string info = std::string{0, static_cast<char>(out.size()), static_cast<char>(name.size())} +
                           name + std::string{0, 1};
  hmac_sha256_ctx hmac{};
  hmac_sha256_set_key(&hmac, secret.size(), secret.data());
  hmac_sha256_update(&hmac, info.size(), Bytes(info.data()));
  hmac_sha256_digest(&hmac, out.size(), out.data());
  explicit_bzero(&hmac, sizeof hmac);
}

const nettle_aead& AeadOf(TlsRecords::Cipher cipher) {
  return cipher == TlsRecords::Cipher::kAes128Gcm ? nettle_gcm_aes128 : nettle_chacha_poly1305;
}

absl::Status Broken(std::string_view why) { return absl::UnavailableError("TLS: " + std::string(why)); }

// Any alert ends the connection.
absl::Status StatusOfAlert(std::string_view alert) {
  if (alert.size() != 2) return Broken("a malformed alert");
  if (alert[1] == SSL_AD_CLOSE_NOTIFY) return absl::OutOfRangeError("");
  return Broken(absl::StrCat("alert ", SSL_alert_desc_string_long(static_cast<uint8_t>(alert[1]))));
}

}  // namespace

TlsRecords::Key::Key(const nettle_aead& aead, const Secret& secret, bool seals)
    : aead_(aead),
      seals_(seals),
      secret_(secret),
      context_(aead.context_size / sizeof(std::max_align_t) + 1) {
  Derive();
}

TlsRecords::Key::~Key() {
  explicit_bzero(secret_.data(), secret_.size());
  explicit_bzero(context_.data(), aead_.context_size);
}

void TlsRecords::Key::Derive() {
  Secret key{};
  Expand(secret_, "key", std::span(key).first(aead_.key_size));
  (seals_ ? aead_.set_encrypt_key : aead_.set_decrypt_key)(context_.data(), key.data());
  explicit_bzero(key.data(), key.size());
  Expand(secret_, "iv", iv_);
  records_ = 0;
}

void TlsRecords::Key::Update() {
  Expand(secret_, "traffic upd", secret_);
  Derive();
}

void TlsRecords::Key::Apply(std::string_view header, std::string_view text, char* out, char* tag) {
  std::array nonce = iv_;
  for (size_t byte = 0; byte < sizeof records_; ++byte)
    nonce[nonce.size() - 1 - byte] ^= records_ >> 8 * byte;
  ++records_;
  aead_.set_nonce(context_.data(), nonce.data());
  aead_.update(context_.data(), header.size(), Bytes(header.data()));
  (seals_ ? aead_.encrypt : aead_.decrypt)(context_.data(), text.size(), Bytes(out), Bytes(text.data()));
  aead_.digest(context_.data(), kTagBytes, Bytes(tag));
}

TlsRecords::TlsRecords(Cipher cipher, const Secret& own, const Secret& peers, Limits limits)
    : limits_(limits), own_(AeadOf(cipher), own, true), peers_(AeadOf(cipher), peers, false) {}

void TlsRecords::Seal(std::string_view plaintext, std::string& wire) {
  while (!plaintext.empty()) {
    if (std::exchange(update_asked_, false) || own_.records() >= limits_.records_a_key) {
      SealRecord(kHandshake, kKeyUpdate, wire);
      own_.Update();
    }
    const std::string_view content = plaintext.substr(0, limits_.plaintext);
    SealRecord(kData, content, wire);
    plaintext.remove_prefix(content.size());
  }
}

void TlsRecords::SealRecord(uint8_t type, std::string_view content, std::string& wire) {
  const size_t text_size = content.size() + 1;
  const size_t body_size = text_size + kTagBytes;
  const std::array<char, kHeaderBytes> header = {kData, 3, 3, static_cast<char>(body_size >> 8),
                                                 static_cast<char>(body_size)};
  wire.resize(wire.size() + kHeaderBytes + body_size);
  char* const text = std::ranges::copy(header, &wire[wire.size() - body_size - kHeaderBytes]).out;
  text[content.copy(text, content.size())] = static_cast<char>(type);
  own_.Apply({header.data(), header.size()}, {text, text_size}, text, text + text_size);
}

absl::StatusOr<std::string_view> TlsRecords::Open(std::string_view& input, Buffer& buffer) {
  for (;;) {
    const std::string_view start = partial_.empty() ? input : partial_;
    const size_t size = RecordSize(start);
    if (size > kHeaderBytes + buffer.size()) return Broken("a record is too long");
    if (start.size() >= size) {
      absl::StatusOr<std::string_view> plaintext = OpenRecord(start.substr(0, size), buffer);
      if (partial_.empty()) input.remove_prefix(size);
      partial_.clear();
      if (!plaintext.ok() || !plaintext->empty()) return plaintext;
    } else if (input.empty()) {
      return std::string_view();
    } else {
      const std::string_view piece = input.substr(0, size - partial_.size());
      partial_.append(piece);
      input.remove_prefix(piece.size());
    }
  }
}

absl::StatusOr<std::string_view> TlsRecords::OpenRecord(std::string_view record, Buffer& buffer) {
  if (record[0] != kData || record.size() <= kHeaderBytes + kTagBytes) return Broken("an unexpected record");
  const size_t size = record.size() - kHeaderBytes - kTagBytes;
  std::array<char, kTagBytes> tag{};
  peers_.Apply(record.substr(0, kHeaderBytes), record.substr(kHeaderBytes, size), buffer.data(), tag.data());
  if (memeql_sec(tag.data(), &record[kHeaderBytes + size], kTagBytes) == 0) {
    return Broken("a record failed its check");
  }
  // The content, its type, and any zeros as padding.
  const std::string_view text(buffer.data(), size);
  const size_t type_at = text.find_last_not_of('\0');
  if (type_at > kMostPlaintext) return Broken("a record has no type, or is too long");
  const std::string_view content = text.substr(0, type_at);
  if (text[type_at] == kAlert) return StatusOfAlert(content);
  if (text[type_at] == kData && handshake_.empty()) return content;
  if (text[type_at] != kHandshake || content.empty()) return Broken("an unexpected record");
  if (absl::Status status = OnHandshake(content); !status.ok()) return status;
  return std::string_view();
}

absl::Status TlsRecords::OnHandshake(std::string_view bytes) {
  handshake_.append(bytes);
  while (handshake_.size() >= kMessageHeaderBytes) {
    const size_t size = kMessageHeaderBytes + BigEndian(std::string_view(handshake_).substr(1, 3));
    if (size > kLongestMessage) return Broken("a handshake message is too long");
    if (handshake_.size() < size) break;
    // Nothing may follow an update under the old key. Sessions are never resumed, so tickets are dropped.
    if (handshake_ == kKeyUpdate || handshake_ == kKeyUpdateAskingForOne) {
      update_asked_ = update_asked_ || handshake_ == kKeyUpdateAskingForOne;
      peers_.Update();
    } else if (handshake_[0] != kSessionTicket) {
      return Broken("an unexpected handshake message");
    }
    handshake_.erase(0, size);
  }
  return absl::OkStatus();
}

}  // namespace tariff
