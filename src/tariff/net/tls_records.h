#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "absl/status/statusor.h"

struct nettle_aead;

namespace tariff {

// The records of a TLS 1.3 connection whose handshake is complete (RFC 8446, sections 4.6, 5 and 7.3). The
// ciphers are Nettle's, because OpenSSL's own way to them touches four times as many pages.
class TlsRecords {
 public:
  enum class Cipher { kAes128Gcm, kChaCha20Poly1305 };
  // A traffic secret. Both ciphers' suites hash with SHA-256.
  using Secret = std::array<uint8_t, 32>;

  static constexpr size_t kMostPlaintext = 16 << 10;
  using Buffer = std::array<char, kMostPlaintext + 256>;

  struct Limits {
    // In one record. A peer may ask for less.
    size_t plaintext = kMostPlaintext;
    // After this many records it changes its key, as section 5.5 asks.
    uint64_t records_a_key = 1 << 24;
  };

  // Neither secret has been used yet.
  TlsRecords(Cipher cipher, const Secret& own, const Secret& peers, Limits limits);

  void Seal(std::string_view plaintext, std::string& wire);
  // Consumes `input` up to the next plaintext, which it puts in `buffer`; empty once all is consumed.
  // OutOfRange if the peer has closed. After any error it must not be called again.
  absl::StatusOr<std::string_view> Open(std::string_view& input, Buffer& buffer);

 private:
  // One direction's key, and its count of records.
  class Key {
   public:
    Key(const nettle_aead& aead, const Secret& secret, bool seals);
    Key(const Key&) = delete;
    Key& operator=(const Key&) = delete;
    ~Key();

    // Encrypts or decrypts the next record's `text` into `out`, which may be the same, and writes its tag.
    void Apply(std::string_view header, std::string_view text, char* out, char* tag);
    void Update();
    uint64_t records() const { return records_; }

   private:
    void Derive();

    const nettle_aead& aead_;
    const bool seals_;
    Secret secret_;
    std::array<uint8_t, 12> iv_{};
    uint64_t records_ = 0;
    std::vector<std::max_align_t> context_;
  };

  void SealRecord(uint8_t type, std::string_view content, std::string& wire);
  // Empty unless the record holds the application's data.
  absl::StatusOr<std::string_view> OpenRecord(std::string_view record, Buffer& buffer);
  absl::Status OnHandshake(std::string_view bytes);

  const Limits limits_;
  Key own_;
  Key peers_;
  bool update_asked_ = false;
  // The start of a record, and of a handshake message, whose rest has yet to come.
  std::string partial_;
  std::string handshake_;
};

}  // namespace tariff
