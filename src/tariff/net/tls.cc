#include "tariff/net/tls.h"

#include <openssl/err.h>
#include <openssl/ssl.h>

#include <algorithm>
#include <array>
#include <system_error>

#include "absl/strings/str_cat.h"

namespace tariff {
namespace {

// In the order of Credential::Kind.
constexpr std::array<std::string_view, 5> kKindNames = {"client", "host", "router", "coordinator",
                                                        "operator"};

std::string SubjectField(const X509* certificate, int field) {
  std::array<char, 128> text{};
  X509_NAME_get_text_by_NID(X509_get_subject_name(certificate), field, text.data(), text.size());
  return text.data();
}

// Stock gRPC clients insist that a server names HTTP/2 when they offer it.
int SelectProtocol(SSL* /*ssl*/, const unsigned char** chosen, unsigned char* chosen_size,
                   const unsigned char* offered, unsigned offered_size, void* /*unused*/) {
  static constexpr std::array<unsigned char, 3> kHttp2 = {2, 'h', '2'};
  // Browsers offer HTTP/1.1 as well, and the pages that they come for speak only that.
  static constexpr std::array<unsigned char, 9> kHttp1 = {8, 'h', 't', 't', 'p', '/', '1', '.', '1'};
  unsigned char* match = nullptr;
  const auto offers = [&](const auto& protocol) {
    return SSL_select_next_proto(&match, chosen_size, protocol.data(), protocol.size(), offered,
                                 offered_size) == OPENSSL_NPN_NEGOTIATED;
  };
  if (!offers(kHttp1) && !offers(kHttp2)) return SSL_TLSEXT_ERR_NOACK;
  *chosen = match;
  return SSL_TLSEXT_ERR_OK;
}

// Why the context's own certificate would be refused by peers that trust the same authority, or null.
const char* CheckOwnCertificate(SSL_CTX* context) {
  const std::unique_ptr<X509_STORE_CTX, decltype(&X509_STORE_CTX_free)> check(X509_STORE_CTX_new(),
                                                                              X509_STORE_CTX_free);
  X509_STORE_CTX_init(check.get(), SSL_CTX_get_cert_store(context), SSL_CTX_get0_certificate(context),
                      nullptr);
  if (X509_verify_cert(check.get()) == 1) return nullptr;
  return X509_verify_cert_error_string(X509_STORE_CTX_get_error(check.get()));
}

}  // namespace

std::string_view KindName(Credential::Kind kind) { return kKindNames.at(static_cast<size_t>(kind)); }

std::string TakeTlsError() {
  const auto error = ERR_get_error();
  ERR_clear_error();
  if (ERR_SYSTEM_ERROR(error)) return std::generic_category().message(ERR_GET_REASON(error));
  const char* reason = ERR_reason_error_string(error);
  return reason != nullptr ? reason : "unknown TLS error";
}

absl::StatusOr<TlsPtr> Tls::Load(const std::filesystem::path& folder, std::string_view name) {
  const std::string authority = folder / "ca.crt";
  const std::string certificate = folder / (std::string(name) + ".crt");
  const std::string key = folder / (std::string(name) + ".key");
  const auto unusable = [](const std::string& file, const std::string& why) {
    return absl::InvalidArgumentError(absl::StrCat(file, ": ", why, " (`tariff certs` makes credentials)"));
  };
  const std::shared_ptr<SSL_CTX> owner(SSL_CTX_new(TLS_method()), SSL_CTX_free);
  SSL_CTX* context = owner.get();
  if (SSL_CTX_load_verify_file(context, authority.c_str()) != 1) return unusable(authority, TakeTlsError());
  if (SSL_CTX_use_certificate_chain_file(context, certificate.c_str()) != 1) {
    return unusable(certificate, TakeTlsError());
  }
  if (SSL_CTX_use_PrivateKey_file(context, key.c_str(), SSL_FILETYPE_PEM) != 1) {
    return unusable(key, TakeTlsError());
  }
  if (const char* why = CheckOwnCertificate(context)) return unusable(certificate, why);

  SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION);
  SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256:TLS_CHACHA20_POLY1305_SHA256");
  SSL_CTX_set_verify(context, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  // Peers already have the authority's certificate, and decoding one is most of a handshake's cost.
  SSL_CTX_set_mode(context, SSL_MODE_NO_AUTO_CHAIN);
  SSL_CTX_set_num_tickets(context, 0);
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  SSL_CTX_set_alpn_select_cb(context, SelectProtocol, nullptr);
  return std::make_shared<const Tls>(owner);
}

std::optional<Credential> CredentialOf(const X509* certificate) {
  if (certificate == nullptr) return std::nullopt;
  const auto* kind = std::ranges::find(kKindNames, SubjectField(certificate, NID_organizationalUnitName));
  if (kind == kKindNames.end()) return std::nullopt;
  return Credential{static_cast<Credential::Kind>(kind - kKindNames.begin()),
                    SubjectField(certificate, NID_commonName)};
}

}  // namespace tariff
