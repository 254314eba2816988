#include "tariff/net/tls_session.h"

#include <openssl/err.h>
#include <openssl/ssl.h>

#include "absl/strings/str_cat.h"
#include "tariff/net/address.h"
#include "tariff/net/chain.h"
#include "tariff/net/loop.h"

namespace tariff {
namespace {

Tls::Context Freshest(Tls& tls) {
  tls.RefreshAside(Now());
  return tls.context();
}

// A list of one, as ALPN writes it.
std::basic_string<unsigned char> ProtocolList(std::string_view protocol) {
  return static_cast<unsigned char>(protocol.size()) +
         std::basic_string<unsigned char>(protocol.begin(), protocol.end());
}

// Stock proxies offer only TLS 1.2 upstream. Links between nodes speak neither of these protocols.
bool IsForCallers(std::string_view protocol) { return protocol == "h2" || protocol == "http/1.1"; }

}  // namespace

// OpenSSL's memory BIO would copy every byte once more each way.
const BIO_METHOD* TlsSession::Method() {
  static const BIO_METHOD* const method = [] {
    BIO_METHOD* made = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "tariff");
    BIO_meth_set_read_ex(made, [](BIO* bio, char* into, size_t most, size_t* count) {
      std::string_view& input = static_cast<TlsSession*>(BIO_get_data(bio))->input_;
      *count = input.copy(into, most);
      input.remove_prefix(*count);
      BIO_clear_retry_flags(bio);
      if (*count == 0) BIO_set_retry_read(bio);
      return *count > 0 ? 1 : 0;
    });
    BIO_meth_set_write_ex(made, [](BIO* bio, const char* from, size_t size, size_t* count) {
      static_cast<TlsSession*>(BIO_get_data(bio))->wire_->Append({from, size});
      *count = size;
      return 1;
    });
    BIO_meth_set_ctrl(made, [](BIO*, int command, long, void*) {  // NOLINT(google-runtime-int)
      return command == BIO_CTRL_FLUSH ? 1L : 0L;
    });
    return made;
  }();
  return method;
}

void TlsSession::SetCallbacks(SSL_CTX* context) {
  const auto select = [](SSL* ssl, const unsigned char** chosen, unsigned char* chosen_size,
                         const unsigned char* offered, unsigned offered_size, void* /*unused*/) {
    const std::string& protocol = static_cast<TlsSession*>(SSL_get_app_data(ssl))->options_.protocol;
    if (protocol.empty()) return SSL_TLSEXT_ERR_NOACK;
    const auto own = ProtocolList(protocol);
    // The match points into the first list, which must outlive this call.
    const int outcome = SSL_select_next_proto(const_cast<unsigned char**>(chosen), chosen_size, offered,
                                              offered_size, own.data(), own.size());
    return outcome == OPENSSL_NPN_NEGOTIATED ? SSL_TLSEXT_ERR_OK : SSL_TLSEXT_ERR_NOACK;
  };
  SSL_CTX_set_alpn_select_cb(context, select, nullptr);
  SSL_CTX_sess_set_new_cb(context, [](SSL* ssl, SSL_SESSION* session) {
    const TlsSession& self = *static_cast<TlsSession*>(SSL_get_app_data(ssl));
    if (!self.options_.dialled.empty() && !self.options_.any_peer) {
      self.tls_->KeepTicket(self.options_.dialled, SSL_get_SSL_CTX(ssl),
                            {SSL_SESSION_dup(session), SSL_SESSION_free});
    }
    return 0;
  });
}

TlsSession::TlsSession(TlsPtr tls, Options options, ByteQueue& wire)
    : tls_(std::move(tls)),
      options_(std::move(options)),
      trust_(Freshest(*tls_)),
      ssl_(SSL_new(trust_.get())),
      wire_(&wire) {
  BIO* bio = BIO_new(Method());
  BIO_set_data(bio, this);
  BIO_set_init(bio, 1);
  SSL_set_bio(ssl_, bio, bio);
  SSL_set_app_data(ssl_, this);
  if (options_.any_peer) {
    SSL_set_verify(ssl_, SSL_VERIFY_NONE, nullptr);
    // Such a session must never be resumed as one that was verified.
    SSL_set_num_tickets(ssl_, 0);
  }
  if (options_.dialled.empty()) {
    if (IsForCallers(options_.protocol)) SSL_set_min_proto_version(ssl_, TLS1_2_VERSION);
    SSL_set_accept_state(ssl_);
    return;
  }
  SSL_set_connect_state(ssl_);
  if (const Tls::Ticket ticket = tls_->TicketFor(options_.dialled)) SSL_set_session(ssl_, ticket.get());
  // A proxy that passes TLS through routes by this name.
  if (const auto target = ParseAddress(options_.dialled); target.ok() && !IsIpAddress(target->host)) {
    SSL_set_tlsext_host_name(ssl_, target->host.c_str());
  }
  if (options_.protocol.empty()) return;
  const auto offer = ProtocolList(options_.protocol);
  SSL_set_alpn_protos(ssl_, offer.data(), offer.size());
}

TlsSession::~TlsSession() {
  // OpenSSL forgets a session that ends without a goodbye, and those are the ones that are dialled again.
  if (!failed_) SSL_set_shutdown(ssl_, SSL_SENT_SHUTDOWN | SSL_RECEIVED_SHUTDOWN);
  SSL_free(ssl_);
}

absl::StatusOr<bool> TlsSession::Handshake() {
  ERR_clear_error();
  const int result = SSL_do_handshake(ssl_);
  if (result != 1) {
    if (absl::Status failure = Failure(result); !failure.ok()) return failure;
    return false;
  }
  // A resumed handshake checks no dates, so tickets would keep a certificate or its authority alive for ever.
  if (!resumed()) peer_ends_at_ = EndOf(SSL_get0_verified_chain(ssl_));
  if (absl::Status trusted = CheckPeer(); !trusted.ok()) return trusted;
  return true;
}

absl::Status TlsSession::CheckPeer() {
  if (options_.any_peer) return absl::OkStatus();
  Tls::Context current = tls_->context();
  if (current == trust_ && time(nullptr) < peer_ends_at_) return absl::OkStatus();
  const absl::StatusOr<int64_t> end =
      CheckChain(current.get(), SSL_get0_peer_certificate(ssl_), SSL_get_peer_cert_chain(ssl_));
  failed_ = !end.ok();
  if (failed_) return absl::UnavailableError(absl::StrCat("bad certificate: ", end.status().message()));
  trust_ = std::move(current);
  peer_ends_at_ = *end;
  return absl::OkStatus();
}

std::optional<Credential> TlsSession::Peer() const { return CredentialOf(SSL_get0_peer_certificate(ssl_)); }

absl::StatusOr<std::string_view> TlsSession::Decrypt(std::span<char> buffer) {
  if (input_.empty() && SSL_pending(ssl_) == 0) return std::string_view();
  size_t size = 0;
  const int result = SSL_read_ex(ssl_, buffer.data(), buffer.size(), &size);
  if (result == 1) {
    CountRecords(1);
    return std::string_view(buffer.data(), size);
  }
  if (absl::Status failure = Failure(result); !failure.ok()) return failure;
  return std::string_view();
}

absl::Status TlsSession::Encrypt(std::string_view plaintext) {
  CountRecords(1 + plaintext.size() / kRecordBytes);
  size_t written = 0;
  const int result = SSL_write_ex(ssl_, plaintext.data(), plaintext.size(), &written);
  return result == 1 ? absl::OkStatus() : absl::UnavailableError("TLS: " + TakeTlsError());
}

void TlsSession::CountRecords(size_t records) {
  records_ += records;
  // TLS 1.2 has no way to.
  if (records_ < options_.records_per_key || SSL_version(ssl_) < TLS1_3_VERSION) return;
  // The request leaves with the next record.
  if (SSL_key_update(ssl_, SSL_KEY_UPDATE_REQUESTED) == 1) records_ = 0;
}

absl::Status TlsSession::Failure(int result) {
  // Asked first, because SSL_get_error would also blame errors that the user's code left on this thread.
  if (SSL_want_read(ssl_) && BIO_should_read(SSL_get_rbio(ssl_))) return absl::OkStatus();
  if (SSL_get_error(ssl_, result) == SSL_ERROR_ZERO_RETURN) return absl::OutOfRangeError("");
  const std::string error = TakeTlsError();
  const auto verdict = SSL_get_verify_result(ssl_);
  if (verdict == X509_V_OK) return absl::UnavailableError("TLS: " + error);
  return absl::UnavailableError(absl::StrCat("bad certificate: ", X509_verify_cert_error_string(verdict)));
}

}  // namespace tariff
