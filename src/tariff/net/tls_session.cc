#include "tariff/net/tls_session.h"

#include <openssl/err.h>
#include <openssl/ssl.h>

#include <vector>

#include "absl/strings/str_cat.h"

namespace tariff {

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
      static_cast<TlsSession*>(BIO_get_data(bio))->wire_.append(from, size);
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

TlsSession::TlsSession(const Tls& tls, End end, std::string_view protocol, std::string& wire)
    : ssl_(SSL_new(tls.context())), wire_(wire) {
  BIO* bio = BIO_new(Method());
  BIO_set_data(bio, this);
  BIO_set_init(bio, 1);
  SSL_set_bio(ssl_, bio, bio);
  if (end == End::kListener) {
    SSL_set_accept_state(ssl_);
    return;
  }
  SSL_set_connect_state(ssl_);
  if (protocol.empty()) return;
  std::vector<unsigned char> offer(protocol.begin(), protocol.end());
  offer.insert(offer.begin(), static_cast<unsigned char>(protocol.size()));
  SSL_set_alpn_protos(ssl_, offer.data(), offer.size());
}

TlsSession::~TlsSession() { SSL_free(ssl_); }

absl::StatusOr<bool> TlsSession::Handshake() {
  ERR_clear_error();
  const int result = SSL_do_handshake(ssl_);
  if (result == 1) return true;
  if (absl::Status failure = Failure(result); !failure.ok()) return failure;
  return false;
}

std::optional<Credential> TlsSession::Peer() const { return CredentialOf(SSL_get0_peer_certificate(ssl_)); }

absl::StatusOr<std::string_view> TlsSession::Decrypt(std::span<char> buffer) {
  if (input_.empty() && SSL_pending(ssl_) == 0) return std::string_view();
  size_t size = 0;
  const int result = SSL_read_ex(ssl_, buffer.data(), buffer.size(), &size);
  if (result == 1) return std::string_view(buffer.data(), size);
  if (absl::Status failure = Failure(result); !failure.ok()) return failure;
  return std::string_view();
}

absl::Status TlsSession::Encrypt(std::string_view plaintext) {
  size_t written = 0;
  const int result = SSL_write_ex(ssl_, plaintext.data(), plaintext.size(), &written);
  return result == 1 ? absl::OkStatus() : absl::UnavailableError("TLS: " + TakeTlsError());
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
