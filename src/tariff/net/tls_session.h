#pragma once

#include <openssl/bio.h>

#include <memory>
#include <span>
#include <string>
#include <string_view>

#include "absl/status/statusor.h"
#include "tariff/net/byte_queue.h"
#include "tariff/net/tls.h"

namespace tariff {

// One end of a TLS connection, without the socket: records come from a view and go to a queue.
class TlsSession {
 public:
  // RFC 8446, section 5.5, allows 2^24.5 records under one AES-GCM key.
  static constexpr uint64_t kRecordsPerKey = 1 << 23;
  static constexpr size_t kRecordBytes = 16 << 10;

  struct Options {
    // The HOST:PORT that was dialled; empty at a listener.
    std::string dialled{};
    // The application protocol that this end speaks, if it has a name.
    std::string protocol{};
    uint64_t records_per_key = kRecordsPerKey;
    // As in StreamOptions.
    bool any_peer = false;
  };

  // Appends records to `wire`, which outlives the session.
  TlsSession(TlsPtr tls, Options options, ByteQueue& wire);
  TlsSession(const TlsSession&) = delete;
  TlsSession& operator=(const TlsSession&) = delete;
  ~TlsSession();

  // From now on records go there.
  void WriteTo(ByteQueue& wire) { wire_ = &wire; }
  // `records` must stay valid until Handshake() says no or Decrypt() gives nothing.
  void Feed(std::string_view records) { input_ = records; }
  // Goes as far as the input allows, and says whether the handshake is complete.
  absl::StatusOr<bool> Handshake();
  std::optional<Credential> Peer() const;
  // After the handshake: fails once the peer's certificate has ended, or the authority's file no longer
  // allows it. It costs nothing until either may be so.
  absl::Status CheckPeer();
  // The next plaintext, in `buffer`; empty when more input is needed. OutOfRange if the peer has closed.
  absl::StatusOr<std::string_view> Decrypt(std::span<char> buffer);
  // Between two records: removes up to `most` bytes of input that are no part of TLS.
  std::string_view Skip(size_t most) {
    const std::string_view first = input_.substr(0, most);
    input_.remove_prefix(first.size());
    return first;
  }
  absl::Status Encrypt(std::string_view plaintext);

  // Whether Decrypt() last lacked the rest of a record.
  bool mid_record() const { return SSL_want_read(ssl_); }
  bool resumed() const { return SSL_session_reused(ssl_) == 1; }
  // Every context needs this once.
  static void SetCallbacks(SSL_CTX* context);

 private:
  static const BIO_METHOD* Method();
  // Why a call did not succeed; OK if it only needs more input.
  absl::Status Failure(int result);
  // Has both ends change their keys before either has sealed too many records.
  void CountRecords(size_t records);

  const TlsPtr tls_;
  const Options options_;
  // Under which the peer was last checked, and when its chain ends, in Unix seconds.
  Tls::Context trust_;
  int64_t peer_ends_at_ = 0;
  SSL* const ssl_;
  std::string_view input_;
  ByteQueue* wire_;
  uint64_t records_ = 0;
  bool failed_ = false;
};

}  // namespace tariff
