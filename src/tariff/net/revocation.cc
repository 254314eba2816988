#include "tariff/net/revocation.h"

#include <fcntl.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>
#include <sys/file.h>

#include <map>
#include <memory>
#include <mutex>
#include <set>

#include "absl/strings/escaping.h"
#include "absl/strings/str_cat.h"
#include "absl/strings/str_join.h"
#include "absl/strings/str_split.h"
#include "absl/strings/strip.h"
#include "tariff/disk/descriptor.h"
#include "tariff/disk/files.h"
#include "tariff/net/key_pair.h"
#include "tariff/net/tls.h"

namespace tariff {
namespace {

using List = std::unique_ptr<X509_CRL, decltype(&X509_CRL_free)>;

// The list follows, as DER in base64.
constexpr const char* kLinePrefix = "# tariff-revoked: ";

struct Unwritten {
  std::mutex mutex;
  std::map<std::filesystem::path, std::set<std::string>> lines;
};

// Never freed, since other threads read credentials until the process ends.
Unwritten& AllUnwritten() {
  static auto* const all = new Unwritten;
  return *all;
}

// Empty if it cannot be made.
std::string LineOf(const X509_CRL* list) {
  unsigned char* bytes = nullptr;
  const int size = i2d_X509_CRL(list, &bytes);
  if (size <= 0) return "";
  const std::string encoded(bytes, bytes + size);
  OPENSSL_free(bytes);
  return absl::StrCat(kLinePrefix, absl::Base64Escape(encoded), "\n");
}

std::string HexOf(const ASN1_INTEGER* serial) {
  const unsigned char* bytes = ASN1_STRING_get0_data(serial);
  return absl::BytesToHexString(std::string(bytes, bytes + ASN1_STRING_length(serial)));
}

List ParseList(absl::string_view base64) {
  std::string encoded;
  if (!absl::Base64Unescape(base64, &encoded)) encoded.clear();
  const auto* bytes = reinterpret_cast<const unsigned char*>(encoded.data());
  return {d2i_X509_CRL(nullptr, &bytes, std::ssize(encoded)), X509_CRL_free};
}

// Lists of other authorities stay as they are, since other software may need them.
std::string WithListsAsLines(const std::string& file, EVP_PKEY* key) {
  std::string kept;
  size_t block = 0;
  for (const absl::string_view line : absl::StrSplit(absl::StripSuffix(file, "\n"), '\n')) {
    if (absl::StartsWith(line, "-----BEGIN ")) block = kept.size();
    absl::StrAppend(&kept, line, "\n");
    if (!absl::StartsWith(line, "-----END " PEM_STRING_X509_CRL)) continue;
    const std::unique_ptr<BIO, decltype(&BIO_free)> text(BIO_new_mem_buf(&kept[block], -1), BIO_free);
    const List list(PEM_read_bio_X509_CRL(text.get(), nullptr, nullptr, nullptr), X509_CRL_free);
    const std::string same = list && X509_CRL_verify(list.get(), key) == 1 ? LineOf(list.get()) : "";
    if (!same.empty()) kept.replace(block, std::string::npos, same);
  }
  return kept;
}

// As a line; empty if it cannot be made. The list has the issuer and the end of `certificate`.
std::string ListOf(ASN1_INTEGER* serial, X509* certificate, EVP_PKEY* key) {
  const List list(X509_CRL_new(), X509_CRL_free);
  const std::unique_ptr<ASN1_TIME, decltype(&ASN1_TIME_free)> now(X509_gmtime_adj(nullptr, 0),
                                                                  ASN1_TIME_free);
  X509_REVOKED* entry = X509_REVOKED_new();
  X509_REVOKED_set_serialNumber(entry, serial);
  X509_REVOKED_set_revocationDate(entry, now.get());
  X509_CRL_add0_revoked(list.get(), entry);
  X509_CRL_set_version(list.get(), X509_CRL_VERSION_2);
  X509_CRL_set_issuer_name(list.get(), X509_get_issuer_name(certificate));
  X509_CRL_set1_lastUpdate(list.get(), now.get());
  X509_CRL_set1_nextUpdate(list.get(), X509_get0_notAfter(certificate));
  return X509_CRL_sign(list.get(), key, EVP_sha256()) > 0 ? LineOf(list.get()) : "";
}

// OpenSSL calls it for each certificate of a chain. Its own check wants a current list from every authority,
// and an authority whose key usage allows lists.
int RefuseRevoked(int valid, X509_STORE_CTX* check) {
  if (valid != 1) return valid;
  X509* certificate = X509_STORE_CTX_get_current_cert(check);
  STACK_OF(X509_CRL)* lists = X509_STORE_CTX_get1_crls(check, X509_get_issuer_name(certificate));
  bool revoked = false;
  for (int index = 0; index < sk_X509_CRL_num(lists); ++index) {
    X509_REVOKED* entry = nullptr;
    revoked = revoked || X509_CRL_get0_by_cert(sk_X509_CRL_value(lists, index), &entry, certificate) == 1;
  }
  sk_X509_CRL_pop_free(lists, X509_CRL_free);
  if (revoked) X509_STORE_CTX_set_error(check, X509_V_ERR_CERT_REVOKED);
  return revoked ? 0 : 1;
}

}  // namespace

absl::Status Revoke(const std::filesystem::path& folder, const std::filesystem::path& certificate) {
  const std::shared_ptr<X509> revoked = LoadCertificate(certificate);
  if (!revoked)
    return absl::InvalidArgumentError(certificate.string() + ": no certificate can be read there");
  const std::string authority = folder / "ca";
  const std::shared_ptr<EVP_PKEY> key = LoadKeyPair(authority).key;
  if (!key) return absl::FailedPreconditionError(absl::StrCat("revoking takes ", authority, ".key"));
  if (X509_verify(revoked.get(), key.get()) != 1 || X509_self_signed(revoked.get(), 1) == 1) {
    return absl::InvalidArgumentError(
        absl::StrCat(certificate.string(), " is no credential that ", authority,
                     ".key signed; an authority, and a key of the store, can only be replaced"));
  }
  const std::string list = ListOf(X509_get_serialNumber(revoked.get()), revoked.get(), key.get());
  if (list.empty()) return absl::InternalError("cannot make a revocation list: " + TakeTlsError());
  const absl::StatusOr<Descriptor> turn = LockRevocations(folder);
  if (!turn.ok()) return turn.status();
  const absl::StatusOr<std::string> before = ReadFile(authority + ".crt");
  if (!before.ok()) return before.status();
  const std::string lists = WithListsAsLines(*before, key.get());
  const bool listed = SerialsRevokedIn(lists).contains(HexOf(X509_get0_serialNumber(revoked.get())));
  return WriteDurably(authority + ".crt", listed ? lists : lists + list);
}

std::string SerialOf(const std::string& certificate) {
  const std::unique_ptr<BIO, decltype(&BIO_free)> text(BIO_new_mem_buf(certificate.c_str(), -1), BIO_free);
  const std::unique_ptr<X509, decltype(&X509_free)> read(
      PEM_read_bio_X509(text.get(), nullptr, nullptr, nullptr), X509_free);
  return read ? HexOf(X509_get0_serialNumber(read.get())) : "";
}

absl::StatusOr<std::string> RevocationOf(const std::filesystem::path& folder, const std::string& serial) {
  const KeyPair authority = LoadKeyPair(folder / "ca");
  const std::unique_ptr<ASN1_INTEGER, decltype(&ASN1_INTEGER_free)> number(
      s2i_ASN1_INTEGER(nullptr, ("0x" + serial).c_str()), ASN1_INTEGER_free);
  std::string list =
      number && authority.key ? ListOf(number.get(), authority.certificate.get(), authority.key.get()) : "";
  if (list.empty()) return absl::InternalError("cannot make a revocation list: " + TakeTlsError());
  return list;
}

std::vector<std::string> RevocationsIn(const std::string& text) {
  std::vector<std::string> lines;
  for (absl::string_view line : absl::StrSplit(text, '\n')) {
    if (absl::ConsumePrefix(&line, kLinePrefix) && ParseList(line))
      lines.push_back(absl::StrCat(kLinePrefix, line, "\n"));
  }
  return lines;
}

std::string WithoutRevocations(const std::string& text) {
  std::string rest;
  for (const absl::string_view line : absl::StrSplit(absl::StripSuffix(text, "\n"), '\n')) {
    if (!absl::StartsWith(line, kLinePrefix)) absl::StrAppend(&rest, line, "\n");
  }
  return rest;
}

std::set<std::string> SerialsRevokedIn(const std::string& text) {
  std::set<std::string> serials;
  for (absl::string_view line : absl::StrSplit(text, '\n')) {
    if (!absl::ConsumePrefix(&line, kLinePrefix)) continue;
    const List list = ParseList(line);
    const STACK_OF(X509_REVOKED)* entries = list ? X509_CRL_get_REVOKED(list.get()) : nullptr;
    for (int index = 0; index < sk_X509_REVOKED_num(entries); ++index)
      serials.insert(HexOf(X509_REVOKED_get0_serialNumber(sk_X509_REVOKED_value(entries, index))));
  }
  return serials;
}

absl::StatusOr<Descriptor> LockRevocations(const std::filesystem::path& folder) {
  Descriptor turn(open(folder.c_str(), O_RDONLY | O_CLOEXEC));
  if (turn && flock(turn.get(), LOCK_EX) == 0) return turn;
  return absl::ErrnoToStatus(errno, "cannot lock " + folder.string());
}

void KeepUnwritten(const std::filesystem::path& file, const std::vector<std::string>& lines) {
  const std::lock_guard lock(AllUnwritten().mutex);
  for (const std::string& line : lines) AllUnwritten().lines[file].insert(line);
}

std::string UnwrittenIn(const std::filesystem::path& file) {
  const std::lock_guard lock(AllUnwritten().mutex);
  const auto found = AllUnwritten().lines.find(file);
  return found == AllUnwritten().lines.end() ? "" : absl::StrJoin(found->second, "");
}

absl::Status HeedRevocations(const std::filesystem::path& file, X509_STORE* trusted) {
  const absl::StatusOr<std::string> text = ReadFile(file);
  if (!text.ok()) return text.status();
  for (absl::string_view line : absl::StrSplit(UnwrittenIn(file) + *text, '\n')) {
    if (!absl::ConsumePrefix(&line, kLinePrefix)) continue;
    const List list = ParseList(line);
    if (!list || X509_STORE_add_crl(trusted, list.get()) != 1)
      return absl::InvalidArgumentError(
          absl::StrCat(file.string(), ": a revocation is damaged: ", TakeTlsError()));
  }
  X509_STORE_set_verify_cb(trusted, RefuseRevoked);
  return absl::OkStatus();
}

}  // namespace tariff
