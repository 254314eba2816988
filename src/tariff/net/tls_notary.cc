#include "tariff/net/tls_notary.h"

#include <openssl/err.h>
#include <openssl/rand.h>

#include <algorithm>
#include <array>
#include <cstdlib>

#include "absl/strings/str_cat.h"
#include "tariff/net/chain.h"
#include "tariff/net/log.h"

namespace tariff {
namespace {

// What TLS allows for a chain.
constexpr size_t kMostSignerBytes = SSL_MAX_CERT_LIST_DEFAULT;
constexpr size_t kMostSigners = 64;

using Hashing = std::unique_ptr<EVP_MD_CTX, decltype(&EVP_MD_CTX_free)>;

const unsigned char* BytesOf(const std::string& text) {
  return reinterpret_cast<const unsigned char*>(text.data());
}

void AppendDer(const X509* certificate, std::string& out) {
  unsigned char* bytes = nullptr;
  const int size = i2d_X509(certificate, &bytes);
  out.append(bytes, bytes + std::max(size, 0));
  OPENSSL_free(bytes);
}

// Those in the certificate's file, and those on its way to a root that only the authorities' file has.
void AppendIntermediates(SSL_CTX* context, std::string& out) {
  STACK_OF(X509)* given = nullptr;
  SSL_CTX_get0_chain_certs(context, &given);
  const std::unique_ptr<X509_STORE_CTX, decltype(&X509_STORE_CTX_free)> search(X509_STORE_CTX_new(),
                                                                               X509_STORE_CTX_free);
  X509_STORE_CTX_init(search.get(), SSL_CTX_get_cert_store(context), SSL_CTX_get0_certificate(context),
                      given);
  // It would stop at the first that is trusted here. If it finds no root, it keeps what it has found.
  X509_VERIFY_PARAM_clear_flags(X509_STORE_CTX_get0_param(search.get()), X509_V_FLAG_PARTIAL_CHAIN);
  X509_verify_cert(search.get());
  ERR_clear_error();
  const auto free_list = [](STACK_OF(X509) * list) { sk_X509_free(list); };
  const std::unique_ptr<STACK_OF(X509), decltype(free_list)> all(sk_X509_new_null());
  X509_add_certs(all.get(), given, X509_ADD_FLAG_DEFAULT);
  STACK_OF(X509)* found = X509_STORE_CTX_get0_chain(search.get());
  for (int index = 1; index < sk_X509_num(found); ++index)
    X509_add_cert(all.get(), sk_X509_value(found, index), X509_ADD_FLAG_NO_DUP | X509_ADD_FLAG_NO_SS);
  for (int index = 0; index < sk_X509_num(all.get()); ++index)
    AppendDer(sk_X509_value(all.get(), index), out);
}

absl::StatusOr<std::shared_ptr<X509>> CoordinatorIn(const std::string& signer, SSL_CTX* trust) {
  const auto free_all = [](STACK_OF(X509) * all) { sk_X509_pop_free(all, X509_free); };
  const std::unique_ptr<STACK_OF(X509), decltype(free_all)> chain(sk_X509_new_null());
  const unsigned char* const end = BytesOf(signer) + signer.size();
  for (const unsigned char* at = BytesOf(signer); at != end;) {
    X509* next = d2i_X509(nullptr, &at, end - at);
    if (next == nullptr) return absl::InvalidArgumentError("it is malformed");
    sk_X509_push(chain.get(), next);
  }
  const std::shared_ptr<X509> first(sk_X509_shift(chain.get()), X509_free);
  if (CredentialOf(first.get()).value_or(Credential{}).kind != Credential::Kind::kCoordinator)
    return absl::InvalidArgumentError("it is not a coordinator's");
  const absl::StatusOr<int64_t> trusted =
      CheckChain(trust, first.get(), chain.get(), X509_V_FLAG_NO_CHECK_TIME);
  if (!trusted.ok()) return trusted.status();
  return first;
}

}  // namespace

const std::string& TlsNotary::Signer() {
  const Tls::Context current = tls_->context();
  if (std::exchange(signing_, current) == current) return signer_;
  signer_.clear();
  AppendDer(SSL_CTX_get0_certificate(current.get()), signer_);
  AppendIntermediates(current.get(), signer_);
  return signer_;
}

// Each type of key has its own digest: SHA-256 for ECDSA and RSA.
std::string TlsNotary::Sign(const std::string& statement) {
  EVP_PKEY* key = SSL_CTX_get0_privatekey(signing_.get());
  const Hashing hashing(EVP_MD_CTX_new(), EVP_MD_CTX_free);
  size_t size = EVP_PKEY_get_size(key);
  std::string signature(size, 0);
  const bool made = EVP_DigestSignInit(hashing.get(), nullptr, nullptr, nullptr, key) == 1 &&
                    EVP_DigestSign(hashing.get(), reinterpret_cast<unsigned char*>(signature.data()), &size,
                                   BytesOf(statement), statement.size()) == 1;
  if (!made) WarnRarely("cannot sign a version: " + TakeTlsError());
  signature.resize(made ? size : 0);
  return signature;
}

std::string TlsNotary::Secret() {
  static const auto secret = [] {
    std::array<unsigned char, 32> bytes{};
    // No handshake could be made either.
    if (RAND_priv_bytes(bytes.data(), bytes.size()) != 1) std::abort();
    return bytes;
  }();
  return {secret.begin(), secret.end()};
}

const absl::StatusOr<TlsNotary::Certificate>& TlsNotary::Trusted(const std::string& signer) {
  const Tls::Context current = tls_->context();
  if (std::exchange(checking_, current) != current) signers_.clear();
  if (const auto known = signers_.find(signer); known != signers_.end()) return known->second;
  if (signers_.size() >= kMostSigners) signers_.clear();
  // One that is too long is known as none.
  const std::string kept = signer.size() <= kMostSignerBytes ? signer : "";
  const auto& trusted = signers_[kept] = CoordinatorIn(kept, current.get());
  ERR_clear_error();
  return trusted;
}

absl::StatusOr<int64_t> TlsNotary::Issued(const std::string& signer) {
  const absl::StatusOr<Certificate>& certificate = Trusted(signer);
  if (!certificate.ok()) return certificate.status();
  return std::max<int64_t>(UnixSeconds(X509_get0_notBefore(certificate->get())), 1);
}

absl::Status TlsNotary::Verify(const std::string& signer, const std::string& statement,
                               const std::string& signature) {
  const absl::StatusOr<Certificate>& certificate = Trusted(signer);
  if (!certificate.ok()) {
    return absl::UnauthenticatedError(
        absl::StrCat("its signer has a bad certificate: ", certificate.status().message()));
  }
  const Hashing hashing(EVP_MD_CTX_new(), EVP_MD_CTX_free);
  EVP_PKEY* key = X509_get0_pubkey(certificate->get());
  if (EVP_DigestVerifyInit(hashing.get(), nullptr, nullptr, nullptr, key) == 1 &&
      EVP_DigestVerify(hashing.get(), BytesOf(signature), signature.size(), BytesOf(statement),
                       statement.size()) == 1)
    return absl::OkStatus();
  ERR_clear_error();
  return absl::UnauthenticatedError("it is not what was signed");
}

}  // namespace tariff
