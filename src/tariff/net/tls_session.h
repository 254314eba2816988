#pragma once

#include <openssl/bio.h>

#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "absl/status/statusor.h"
#include "tariff/net/tls.h"
#include "tariff/net/tls_records.h"

namespace tariff {

// One end of a TLS connection, without the socket: records come from a view and go to a string. OpenSSL
// does the handshake, and then hands its secrets to TlsRecords.
class TlsSession {
 public:
  enum class End { kDialler, kListener };

  // Appends records to `wire`, which outlives the session. `protocol` may be empty.
  TlsSession(const Tls& tls, End end, std::string_view protocol, std::string& wire);
  TlsSession(const TlsSession&) = delete;
  TlsSession& operator=(const TlsSession&) = delete;
  ~TlsSession();

  // `records` must stay valid until Handshake() says no or Decrypt() gives nothing.
  void Feed(std::string_view records) { input_ = records; }
  // Goes as far as the input allows, and says whether the handshake is complete.
  absl::StatusOr<bool> Handshake();

  // The rest is for after the handshake.

  const std::optional<Credential>& peer() const { return peer_; }
  // The next plaintext, in `buffer`; empty when more input is needed. OutOfRange if the peer has closed.
  absl::StatusOr<std::string_view> Decrypt(TlsRecords::Buffer& buffer) {
    return records_->Open(input_, buffer);
  }
  void Encrypt(std::string_view plaintext) { records_->Seal(plaintext, wire_); }

  // The key log callback of every context that sessions are made from.
  static void NoteSecret(const SSL* ssl, const char* line);

 private:
  static const BIO_METHOD* Method();
  // Why the handshake did not succeed; OK if it only needs more input.
  absl::Status Failure(int result);
  absl::Status TakeOver();

  // These three last as long as the handshake.
  SSL* ssl_;
  std::optional<TlsRecords::Secret> own_secret_;
  std::optional<TlsRecords::Secret> peers_secret_;
  std::optional<Credential> peer_;
  std::optional<TlsRecords> records_;
  std::string_view input_;
  std::string& wire_;
};

}  // namespace tariff
