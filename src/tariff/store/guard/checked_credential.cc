#include "tariff/store/guard/checked_credential.h"

#include <fcntl.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>
#include <spdlog/spdlog.h>
#include <sys/mman.h>
#include <unistd.h>

#include <set>

#include "absl/strings/str_cat.h"
#include "absl/strings/str_join.h"
#include "tariff/net/address.h"
#include "tariff/net/chain.h"
#include "tariff/store/guard/child.h"

namespace tariff::store {
namespace {

int MakeFile() {
  const Descriptor file(memfd_create("credential", MFD_CLOEXEC));
  return fcntl(file.get(), F_DUPFD_CLOEXEC, Child::kLockDescriptor + 1);
}

std::string PathOf(const Descriptor& file) { return absl::StrCat("/proc/self/fd/", file.get()); }

// It is never empty meanwhile.
bool Rewrite(const Descriptor& file, const std::string& text) {
  return pwrite(file.get(), text.data(), text.size(), 0) == std::ssize(text) &&
         ftruncate(file.get(), std::ssize(text)) == 0;
}

std::string Pem(const std::function<void(BIO*)>& write) {
  const std::unique_ptr<BIO, decltype(&BIO_free)> out(BIO_new(BIO_s_mem()), BIO_free);
  write(out.get());
  char* text = nullptr;
  const auto size = static_cast<size_t>(BIO_get_mem_data(out.get(), &text));
  return {text, size};
}

std::string IdentityOf(SSL_CTX* context) {
  return Pem([&](BIO* out) {
    PEM_write_bio_PrivateKey(out, SSL_CTX_get0_privatekey(context), nullptr, nullptr, 0, nullptr, nullptr);
    PEM_write_bio_X509(out, SSL_CTX_get0_certificate(context));
    STACK_OF(X509)* chain = nullptr;
    SSL_CTX_get0_chain_certs(context, &chain);
    for (int link = 0; link < sk_X509_num(chain); ++link) PEM_write_bio_X509(out, sk_X509_value(chain, link));
  });
}

// The same text for the same authorities.
std::string AuthoritiesOf(SSL_CTX* context) {
  STACK_OF(X509)* all = X509_STORE_get1_all_certs(SSL_CTX_get_cert_store(context));
  std::set<std::string> texts;
  for (int index = 0; index < sk_X509_num(all); ++index)
    texts.insert(Pem([&](BIO* out) { PEM_write_bio_X509(out, sk_X509_value(all, index)); }));
  sk_X509_pop_free(all, X509_free);
  return absl::StrJoin(texts, "");
}

// etcd's members would refuse each other, and say so only at a level that is not shown.
absl::Status CheckFitsPeers(X509* certificate) {
  if (const std::string name = SubjectField(certificate, NID_commonName); name != kMemberName) {
    return absl::InvalidArgumentError(absl::StrCat(
        "store.crt has the CN \"", name, "\", which must be \"", kMemberName,
        "\": members tell each other from clients by it. Put host names among its alternative names"));
  }
  if (X509_check_purpose(certificate, X509_PURPOSE_SSL_CLIENT, 0) != 1)
    return absl::InvalidArgumentError("store.crt must allow clientAuth, since members dial each other");
  return absl::OkStatus();
}

}  // namespace

CheckedCredential::CheckedCredential(TlsPtr source, std::string host, bool has_peers)
    : source_(std::move(source)),
      host_(std::move(host)),
      has_peers_(has_peers),
      identity_(MakeFile()),
      authority_(MakeFile()) {}

absl::StatusOr<std::unique_ptr<CheckedCredential>> CheckedCredential::Make(TlsPtr source,
                                                                           const std::string& member,
                                                                           bool has_peers) {
  const absl::StatusOr<HostPort> address = ParseAddress(member);
  if (!address.ok()) return address.status();
  std::unique_ptr<CheckedCredential> credential(
      new CheckedCredential(std::move(source), address->host, has_peers));
  if (absl::Status taken = credential->TakeUp(); !taken.ok()) return taken;
  return credential;
}

void CheckedCredential::Refresh(Time now) {
  source_->Refresh(now);
  if (source_->context() == seen_) return;
  if (const absl::Status taken = TakeUp(); !taken.ok())
    spdlog::error("keeping the credentials in use: {}", std::string(taken.message()));
}

absl::Status CheckedCredential::TakeUp() {
  seen_ = source_->context();
  X509* certificate = SSL_CTX_get0_certificate(seen_.get());
  if (X509_check_ip_asc(certificate, host_.c_str(), 0) != 1 &&
      X509_check_host(certificate, host_.data(), host_.size(), 0, nullptr) != 1) {
    return absl::InvalidArgumentError("store.crt does not name " + host_ +
                                      "; make it again with `tariff certs --hosts`");
  }
  if (X509_check_purpose(certificate, X509_PURPOSE_SSL_SERVER, 0) != 1)
    return absl::InvalidArgumentError("store.crt must allow serverAuth");
  if (absl::Status fits = has_peers_ ? CheckFitsPeers(certificate) : absl::OkStatus(); !fits.ok())
    return fits;
  authorities_ = AuthoritiesOf(seen_.get());
  expires_at_ = source_->expires_at();
  if (Rewrite(identity_, IdentityOf(seen_.get())) && Rewrite(authority_, authorities_))
    return absl::OkStatus();
  return absl::ErrnoToStatus(errno, "cannot keep the credentials in memory");
}

std::string CheckedCredential::identity_file() const { return PathOf(identity_); }
std::string CheckedCredential::authority_file() const { return PathOf(authority_); }

}  // namespace tariff::store
