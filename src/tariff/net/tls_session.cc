#include "tariff/net/tls_session.h"

#include <openssl/err.h>
#include <openssl/ssl.h>

#include <utility>
#include <vector>

#include "absl/strings/str_cat.h"

namespace tariff {

// Unlike OpenSSL's memory BIO, it leaves what follows the handshake in the input.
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
  if (absl::Status status = result == 1 ? TakeOver() : Failure(result); !status.ok()) return status;
  return result == 1;
}

// A line is a label, the client's random number and a secret in hexadecimal, with spaces between.
void TlsSession::NoteSecret(const SSL* ssl, const char* line) {
  const std::string_view text(line);
  const bool servers = text.starts_with("SERVER_TRAFFIC_SECRET_0 ");
  if (!servers && !text.starts_with("CLIENT_TRAFFIC_SECRET_0 ")) return;
  auto& session = *static_cast<TlsSession*>(BIO_get_data(SSL_get_rbio(ssl)));
  auto& secret = servers == (SSL_is_server(ssl) == 1) ? session.own_secret_ : session.peers_secret_;
  size_t size = 0;
  secret.emplace();
  OPENSSL_hexstr2buf_ex(secret->data(), secret->size(), &size, line + text.rfind(' ') + 1, '\0');
  if (size != secret->size()) secret.reset();
}

// OpenSSL reads no further than the handshake's last record, and sends no ticket, so both secrets are unused.
absl::Status TlsSession::TakeOver() {
  if (!own_secret_ || !peers_secret_) return absl::UnavailableError("TLS: the handshake gave no secrets");
  const bool aes = SSL_CIPHER_get_id(SSL_get_current_cipher(ssl_)) == TLS1_3_CK_AES_128_GCM_SHA256;
  TlsRecords::Limits limits;
  const uint8_t asked = SSL_SESSION_get_max_fragment_length(SSL_get0_session(ssl_));
  if (asked >= TLSEXT_max_fragment_length_512 && asked <= TLSEXT_max_fragment_length_4096) {
    limits.plaintext = size_t{256} << asked;
  }
  records_.emplace(aes ? TlsRecords::Cipher::kAes128Gcm : TlsRecords::Cipher::kChaCha20Poly1305, *own_secret_,
                   *peers_secret_, limits);
  for (auto* secret : {&*own_secret_, &*peers_secret_}) OPENSSL_cleanse(secret->data(), secret->size());
  peer_ = CredentialOf(SSL_get0_peer_certificate(ssl_));
  SSL_free(std::exchange(ssl_, nullptr));
  return absl::OkStatus();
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
