#include "tariff/net/tls.h"

#include <openssl/err.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <shared_mutex>
#include <system_error>

#include "absl/strings/str_cat.h"
#include "absl/time/clock.h"
#include "tariff/net/chain.h"
#include "tariff/net/errands.h"
#include "tariff/net/log.h"
#include "tariff/net/loop.h"
#include "tariff/net/revocation.h"
#include "tariff/net/tls_session.h"

namespace tariff {
namespace {

constexpr Duration kLookPeriod = std::chrono::seconds(1);
constexpr Duration kWarningPeriod = std::chrono::hours(1);
constexpr absl::Duration kNotice = absl::Hours(14 * 24);
// Sessions that a listener can resume, and for how long after their last use.
constexpr int kMaxSessions = 4096;
constexpr int kSessionSeconds = 24 * 3600;

// In the order of Credential::Kind.
constexpr std::array<std::string_view, 6> kKindNames = {"client",      "host",     "router",
                                                        "coordinator", "operator", "team"};

// Checks the context's own chain as a peer with the same authority would, and returns when it ends.
absl::StatusOr<int64_t> CheckOwnChain(SSL_CTX* context) {
  STACK_OF(X509)* intermediates = nullptr;
  SSL_CTX_get0_chain_certs(context, &intermediates);
  return CheckChain(context, SSL_CTX_get0_certificate(context), intermediates);
}

absl::Status Unusable(const std::string& file, absl::string_view why) {
  return absl::InvalidArgumentError(absl::StrCat(file, ": ", why));
}

absl::Status Trust(const std::string& authority_file, SSL_CTX* context) {
  if (authority_file.empty()) return absl::OkStatus();
  if (SSL_CTX_load_verify_file(context, authority_file.c_str()) != 1)
    return Unusable(authority_file, TakeTlsError());
  // The authority may itself be an intermediate one.
  X509_STORE_set_flags(SSL_CTX_get_cert_store(context), X509_V_FLAG_PARTIAL_CHAIN);
  return HeedRevocations(authority_file, SSL_CTX_get_cert_store(context));
}

bool CopyKey(SSL_CTX* from, SSL_CTX* to) {
  STACK_OF(X509)* intermediates = nullptr;
  SSL_CTX_get0_chain_certs(from, &intermediates);
  return SSL_CTX_use_cert_and_key(to, SSL_CTX_get0_certificate(from), SSL_CTX_get0_privatekey(from),
                                  intermediates, 1) == 1;
}

// OpenSSL frees its tables as the process exits, which must wait for a thread that is reading credentials.
std::shared_timed_mutex& UntilExit() {
  static std::shared_timed_mutex* const mutex = [] {
    std::atexit(
        [] { std::ignore = UntilExit().try_lock_until(std::chrono::system_clock::now() + kLookPeriod); });
    return new std::shared_timed_mutex;
  }();
  return *mutex;
}

void Configure(SSL_CTX* context) {
  SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION);
  SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256:TLS_CHACHA20_POLY1305_SHA256");
  // For the callers that TlsSession lets use TLS 1.2.
  SSL_CTX_set_cipher_list(context, "ECDHE+AESGCM:ECDHE+CHACHA20");
  SSL_CTX_set_options(context, SSL_OP_NO_RENEGOTIATION);
  SSL_CTX_set_verify(context, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  // Peers already have the authority's certificate, and decoding one is most of a handshake's cost.
  SSL_CTX_set_mode(context, SSL_MODE_NO_AUTO_CHAIN | SSL_MODE_RELEASE_BUFFERS);
  // For the same reason a ticket only names a session that the listener keeps, and holds no certificate.
  SSL_CTX_set_options(context, SSL_OP_NO_TICKET);
  SSL_CTX_set_num_tickets(context, 1);
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_BOTH);
  SSL_CTX_sess_set_cache_size(context, kMaxSessions);
  SSL_CTX_set_timeout(context, kSessionSeconds);
  static constexpr std::array<unsigned char, 6> kPurpose = {'t', 'a', 'r', 'i', 'f', 'f'};
  SSL_CTX_set_session_id_context(context, kPurpose.data(), kPurpose.size());
  TlsSession::SetCallbacks(context);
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

Tls::Tls(const std::filesystem::path& folder, std::string_view name, std::string_view authority)
    : name_(name),
      authority_file_(authority.empty() ? "" : folder / (std::string(authority) + ".crt")),
      certificate_file_(folder / (name_ + ".crt")),
      key_file_(folder / (name_ + ".key")) {}

absl::StatusOr<TlsPtr> Tls::Load(const std::filesystem::path& folder, std::string_view name,
                                 std::string_view authority) {
  TlsPtr tls(new Tls(folder, name, authority));
  const absl::Status status = tls->Read();
  if (!status.ok())
    return absl::InvalidArgumentError(absl::StrCat(status.message(), " (`tariff certs` makes credentials)"));
  tls->looked_at_ = Now();
  tls->WarnOfEnd(tls->looked_at_);
  return tls;
}

absl::StatusOr<TlsPtr> Tls::Anonymous(const std::filesystem::path& folder, std::string_view authority) {
  TlsPtr tls(new Tls(folder, "", authority));
  if (absl::Status status = tls->Read(); !status.ok()) return status;
  return tls;
}

absl::Status Tls::Read(SSL_CTX* keep) {
  std::string fingerprint = Fingerprint();
  Context context(SSL_CTX_new(TLS_method()), SSL_CTX_free);
  // A key with a passphrase must fail, not ask the terminal.
  SSL_CTX_set_default_passwd_cb(context.get(), [](char*, int, int, void*) { return -1; });
  if (absl::Status trusted = Trust(authority_file_, context.get()); !trusted.ok()) return trusted;
  if (name_.empty()) {
    // It has no key.
  } else if (keep != nullptr) {
    if (!CopyKey(keep, context.get())) return Unusable(key_file_, TakeTlsError());
  } else if (SSL_CTX_use_certificate_chain_file(context.get(), certificate_file_.c_str()) != 1) {
    return Unusable(certificate_file_, TakeTlsError());
  } else if (SSL_CTX_use_PrivateKey_file(context.get(), key_file_.c_str(), SSL_FILETYPE_PEM) != 1 ||
             SSL_CTX_check_private_key(context.get()) != 1) {
    return Unusable(key_file_, TakeTlsError());
  }
  const absl::StatusOr<int64_t> end = name_.empty() ? INT64_MAX : CheckOwnChain(context.get());
  if (!end.ok()) return Unusable(certificate_file_, end.status().message());
  if (check_) {
    const absl::Status fits =
        check_(CredentialOf(SSL_CTX_get0_certificate(context.get())).value_or(Credential()));
    if (!fits.ok()) return absl::FailedPreconditionError(fits.message());
  }
  Configure(context.get());
  const std::lock_guard lock(mutex_);
  context_ = std::move(context);
  fingerprint_ = std::move(fingerprint);
  expires_at_ = *end;
  tickets_.clear();
  return absl::OkStatus();
}

std::string Tls::Fingerprint() const {
  std::string fingerprint;
  for (const std::string* path : {&authority_file_, &certificate_file_, &key_file_}) {
    struct stat file {};
    stat(path->c_str(), &file);
    absl::StrAppend(&fingerprint, file.st_ino, " ", file.st_size, " ", file.st_ctim.tv_sec, " ",
                    file.st_ctim.tv_nsec, " ");
  }
  absl::StrAppend(&fingerprint, UnwrittenIn(authority_file_).size());
  return fingerprint;
}

bool Tls::TakeTurn(Time now) {
  const std::lock_guard lock(mutex_);
  if (looking_ || now < looked_at_ + kLookPeriod) return false;
  looked_at_ = now;
  return looking_ = true;
}

void Tls::Refresh(Time now) {
  if (TakeTurn(now)) Look(now);
}

void Tls::RefreshAside(Time now) {
  if (!TakeTurn(now)) return;
  RunErrand([self = shared_from_this(), now, &exit = UntilExit()]() mutable {
    const std::shared_lock lock(exit);
    std::exchange(self, nullptr)->Look(now);
    OPENSSL_thread_stop();
  });
}

void Tls::Look(Time now) {
  if (Fingerprint() != fingerprint_) {
    const absl::Status status = Read();
    status.ok() ? Inform("took up the renewed " + (name_.empty() ? authority_file_ : certificate_file_))
                : WarnRarely(absl::StrCat("keeping the credentials in use: ", status.message()));
    // A key that waits for a restart must not hold up revocations.
    if (absl::IsFailedPrecondition(status)) Read(context().get()).IgnoreError();
  }
  WarnOfEnd(now);
  const std::lock_guard lock(mutex_);
  looking_ = false;
}

void Tls::WarnOfEnd(Time now) {
  const absl::Time end = absl::FromUnixSeconds(expires_at_);
  if (end > absl::Now() + kNotice || now < warned_at_ + kWarningPeriod) return;
  warned_at_ = now;
  WarnRarely(absl::StrCat(certificate_file_, ": the certificate or its authority's expires at ",
                          absl::FormatTime("%F %T UTC", end, absl::UTCTimeZone()),
                          "; renewed files are taken up without a restart"));
}

Tls::Context Tls::context() const {
  const std::lock_guard lock(mutex_);
  return context_;
}

std::optional<Credential> Tls::own() const { return CredentialOf(SSL_CTX_get0_certificate(context().get())); }

void Tls::KeepTicket(const std::string& address, const SSL_CTX* issued_under, Ticket ticket) {
  const std::lock_guard lock(mutex_);
  if (issued_under == context_.get()) tickets_[address] = std::move(ticket);
}

Tls::Ticket Tls::TicketFor(const std::string& address) const {
  const std::lock_guard lock(mutex_);
  const auto found = tickets_.find(address);
  // A copy, because OpenSSL marks the one that it uses as spent, and attempts overlap.
  return found == tickets_.end() ? nullptr : Ticket(SSL_SESSION_dup(found->second.get()), SSL_SESSION_free);
}

std::optional<Credential> CredentialOf(const X509* certificate) {
  if (certificate == nullptr) return std::nullopt;
  const auto* kind = std::ranges::find(kKindNames, SubjectField(certificate, NID_organizationalUnitName));
  if (kind == kKindNames.end()) return std::nullopt;
  return Credential{static_cast<Credential::Kind>(kind - kKindNames.begin()),
                    SubjectField(certificate, NID_commonName)};
}

}  // namespace tariff
