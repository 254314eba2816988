#pragma once

#include <openssl/ssl.h>

#include <atomic>
#include <filesystem>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <string_view>

#include "absl/container/flat_hash_map.h"
#include "absl/status/statusor.h"
#include "tariff/mesh/role.h"

namespace tariff {

// The word for a kind, in certificates and in their files' names.
std::string_view KindName(Credential::Kind kind);

// Why OpenSSL's last call on this thread failed.
std::string TakeTlsError();

// One credential, and the authority that its peers' must come from. TLS 1.3, or 1.2 from callers, with both
// ends verified. It follows its files: connections made after they are renewed use the new ones. Any thread
// may use it.
class Tls : public std::enable_shared_from_this<Tls> {
 public:
  using Context = std::shared_ptr<SSL_CTX>;
  using Ticket = std::shared_ptr<SSL_SESSION>;

  // Reads AUTHORITY.crt, NAME.crt and NAME.key, and checks that they fit together and are in date. NAME.crt
  // may go on with the intermediate authorities.
  static absl::StatusOr<std::shared_ptr<Tls>> Load(const std::filesystem::path& folder, std::string_view name,
                                                   std::string_view authority = "ca");
  // For a dialler that has no credential. Without an `authority` it can verify nobody either.
  static absl::StatusOr<std::shared_ptr<Tls>> Anonymous(const std::filesystem::path& folder,
                                                        std::string_view authority);

  // Takes up renewed files, and warns if the end is near. It looks at most once a second. Files that do not
  // fit together, as in the middle of a renewal, change nothing.
  void Refresh(Time now);
  // The same on a thread of its own, since a file system may stall. Until then the old ones stay in use.
  void RefreshAside(Time now);
  // A renewed key that fails `check` is left aside, and only the authority's file is taken up. Call this
  // before any refresh.
  void Require(std::function<absl::Status(const Credential&)> check) { check_ = std::move(check); }
  Context context() const;
  std::optional<Credential> own() const;
  // When the first certificate of its chain ends, in Unix seconds.
  int64_t expires_at() const { return expires_at_; }
  const std::string& name() const { return name_; }

  // The latest ticket from each address that was dialled, with which the next handshake needs no
  // certificates.
  void KeepTicket(const std::string& address, const SSL_CTX* issued_under, Ticket ticket);
  Ticket TicketFor(const std::string& address) const;

 private:
  Tls(const std::filesystem::path& folder, std::string_view name, std::string_view authority);
  // With `keep`, it takes the key and its certificates from that, and not from their files.
  absl::Status Read(SSL_CTX* keep = nullptr);
  // Changes whenever one of the files does.
  std::string Fingerprint() const;
  // Whether this thread is to look now, which no other does until Look returns.
  bool TakeTurn(Time now);
  void Look(Time now);
  void WarnOfEnd(Time now);

  const std::string name_;
  const std::string authority_file_;
  const std::string certificate_file_;
  const std::string key_file_;
  std::function<absl::Status(const Credential&)> check_;
  std::atomic<int64_t> expires_at_ = 0;
  // These two belong to the thread that is looking.
  std::string fingerprint_;
  Time warned_at_ = kLongAgo;
  // Never held while a file is touched.
  mutable std::mutex mutex_;
  Context context_;
  bool looking_ = false;
  Time looked_at_ = kLongAgo;
  absl::flat_hash_map<std::string, Ticket> tickets_;
};

using TlsPtr = std::shared_ptr<Tls>;

// The subject's OU is the kind, and its CN the name.
std::optional<Credential> CredentialOf(const X509* certificate);

}  // namespace tariff
