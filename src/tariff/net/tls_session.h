#pragma once

#include <openssl/bio.h>

#include <memory>
#include <span>
#include <string>
#include <string_view>

#include "absl/status/statusor.h"
#include "tariff/net/tls.h"

namespace tariff {

// One end of a TLS connection, without the socket: records come from a view and go to a string.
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
  std::optional<Credential> Peer() const;
  // The next plaintext, in `buffer`; empty when more input is needed. OutOfRange if the peer has closed.
  absl::StatusOr<std::string_view> Decrypt(std::span<char> buffer);
  absl::Status Encrypt(std::string_view plaintext);

 private:
  static const BIO_METHOD* Method();
  // Why a call did not succeed; OK if it only needs more input.
  absl::Status Failure(int result);

  SSL* ssl_;
  std::string_view input_;
  std::string& wire_;
};

}  // namespace tariff
