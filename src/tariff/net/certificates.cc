#include "tariff/net/certificates.h"

#include <fcntl.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>
#include <sys/stat.h>
#include <unistd.h>

#include <fstream>
#include <iterator>
#include <regex>
#include <set>

#include "absl/strings/str_cat.h"
#include "absl/strings/str_join.h"
#include "tariff/disk/descriptor.h"
#include "tariff/mesh/host_credential.h"
#include "tariff/net/address.h"
#include "tariff/net/key_pair.h"
#include "tariff/net/tls.h"

namespace tariff {
namespace {

namespace fs = std::filesystem;

constexpr int kValidDays = 3650;
constexpr const char* kHostsFile = "hosts";
constexpr const char* kHostKeysFolder = "host";

struct Subject {
  std::string file;
  std::string kind;
  std::string name;
  // The file of the authority that signs it; empty for an authority.
  std::string issuer;
  // Whether it may accept connections.
  bool serves = false;
};

using File = std::unique_ptr<FILE, int (*)(FILE*)>;

absl::StatusOr<std::vector<Subject>> Subjects(const fs::path& folder, const CertificateOptions& options) {
  std::vector<Subject> subjects = {{"ca", "authority", "fleet", ""},
                                   {"client", "client", "client", "ca"},
                                   {"host", "host", "host", "ca"},
                                   {"router", "router", "router", "ca", true},
                                   {"coordinator", "coordinator", "coordinator", "ca", true},
                                   {"operator", "operator", "operator", "ca"},
                                   {"store-ca", "authority", "store-authority", ""},
                                   {"store", "store", "store", "store-ca", true},
                                   {"store-client", "store", "store-client", "store-ca"}};
  for (const std::string& name : options.operators)
    subjects.push_back({"operator-" + name, "operator", name, "ca"});
  for (const std::string& name : options.callers)
    subjects.push_back({"client-" + name, "client", name, "ca"});
  for (const std::string& name : options.teams) subjects.push_back({OperatorFile(name), "team", name, "ca"});
  // A key for all hosts would undo their own.
  std::error_code ignored;
  if (!options.host_keys.empty() || fs::is_directory(folder / kHostKeysFolder, ignored))
    std::erase_if(subjects, [](const Subject& subject) { return subject.kind == "host"; });
  for (const std::string& range : options.host_keys) {
    const absl::StatusOr<std::vector<std::string>> names = CredentialNames(range);
    if (!names.ok()) return names.status();
    for (const std::string& name : *names)
      subjects.push_back({absl::StrCat(kHostKeysFolder, "/", name, "/host"), "host", name, "ca"});
  }
  return subjects;
}

absl::Status Check(const CertificateOptions& options) {
  const std::regex name("[A-Za-z0-9][A-Za-z0-9._@-]{0,62}");
  const std::regex host(R"((\*\.)?[A-Za-z0-9_][A-Za-z0-9._-]{0,250})");
  std::vector<std::string> names = options.operators;
  names.insert(names.end(), options.callers.begin(), options.callers.end());
  for (const std::string& one : names) {
    if (one.size() < 64 && std::regex_match(one, name)) continue;
    return absl::InvalidArgumentError(
        absl::StrCat("\"", one, "\": a name has up to 63 letters, digits, and the signs . _ @ -"));
  }
  // X.509 limits a common name to 64 letters.
  const std::regex member("[A-Za-z0-9][A-Za-z0-9._-]*/[A-Za-z0-9][A-Za-z0-9._@-]*");
  for (const std::string& one : options.teams) {
    if (one.size() <= 64 && std::regex_match(one, member)) continue;
    return absl::InvalidArgumentError(absl::StrCat(
        "\"", one, "\": a team's member is PRODUCT/NAME, such as ads/ann, in at most 64 letters"));
  }
  for (const std::string& one : options.hosts) {
    if (IsIpAddress(one) || (one.size() < 254 && std::regex_match(one, host))) continue;
    return absl::InvalidArgumentError(absl::StrCat("\"", one, "\" is neither a host name nor an IP address"));
  }
  return absl::OkStatus();
}

absl::StatusOr<KeyPair> Issue(const Subject& subject, const KeyPair* issuer,
                              const std::vector<std::string>& hosts) {
  const KeyPair made{{X509_new(), X509_free},
                     {EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", "P-256"), EVP_PKEY_free}};
  const KeyPair& signer = issuer != nullptr ? *issuer : made;
  X509* certificate = made.certificate.get();
  const std::unique_ptr<BIGNUM, decltype(&BN_free)> serial(BN_new(), BN_free);
  bool ok = made.key && BN_rand(serial.get(), 127, BN_RAND_TOP_ONE, BN_RAND_BOTTOM_ANY) == 1;
  BN_to_ASN1_INTEGER(serial.get(), X509_get_serialNumber(certificate));
  X509_set_version(certificate, X509_VERSION_3);
  // From yesterday, for machines whose clocks are behind.
  X509_time_adj_ex(X509_getm_notBefore(certificate), -1, 0, nullptr);
  X509_time_adj_ex(X509_getm_notAfter(certificate), kValidDays, 0, nullptr);
  // As plain strings, since a host's name may pass the 64 letters to which OpenSSL would hold it.
  for (const auto& [field, text] : {std::pair("O", "Tariff"), std::pair("OU", subject.kind.c_str()),
                                    std::pair("CN", subject.name.c_str())}) {
    ok = ok && X509_NAME_add_entry_by_txt(X509_get_subject_name(certificate), field, V_ASN1_UTF8STRING,
                                          reinterpret_cast<const unsigned char*>(text), -1, -1, 0) == 1;
  }
  ok = ok && X509_set_issuer_name(certificate, X509_get_subject_name(signer.certificate.get())) == 1 &&
       X509_set_pubkey(certificate, made.key.get()) == 1;

  X509V3_CTX context{};
  X509V3_set_ctx(&context, signer.certificate.get(), certificate, nullptr, nullptr, 0);
  const auto extend = [&](int extension, const std::string& value) {
    X509_EXTENSION* encoded = X509V3_EXT_conf_nid(nullptr, &context, extension, value.c_str());
    ok = ok && encoded != nullptr && X509_add_ext(certificate, encoded, -1) == 1;
    X509_EXTENSION_free(encoded);
  };
  extend(NID_subject_key_identifier, "hash");
  extend(NID_basic_constraints, issuer != nullptr ? "critical,CA:FALSE" : "critical,CA:TRUE,pathlen:0");
  extend(NID_key_usage, issuer != nullptr ? "critical,digitalSignature" : "critical,keyCertSign");
  if (issuer != nullptr) {
    extend(NID_authority_key_identifier, "keyid");
    extend(NID_ext_key_usage, subject.serves ? "serverAuth,clientAuth" : "clientAuth");
  }
  if (subject.serves) {
    std::string names = absl::StrCat("DNS:", subject.kind, ".tariff,DNS:localhost,IP:127.0.0.1,IP:::1");
    for (const std::string& host : hosts) absl::StrAppend(&names, IsIpAddress(host) ? ",IP:" : ",DNS:", host);
    extend(NID_subject_alt_name, names);
  }
  if (ok && X509_sign(certificate, signer.key.get(), EVP_sha256()) > 0) return made;
  return absl::InternalError(absl::StrCat("cannot make ", subject.file, ".crt: ", TakeTlsError()));
}

absl::Status Create(const fs::path& path, mode_t mode, const std::function<int(FILE*)>& write) {
  const int descriptor = open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, mode);
  const File file(descriptor < 0 ? nullptr : fdopen(descriptor, "w"), fclose);
  if (file && write(file.get()) == 1 && fflush(file.get()) == 0) return absl::OkStatus();
  absl::Status failure = absl::ErrnoToStatus(errno, "cannot write " + path.string());
  if (descriptor >= 0) unlink(path.c_str());
  return failure;
}

absl::Status Save(const fs::path& stem, const KeyPair& pair) {
  std::error_code told_by_create;
  fs::create_directories(stem.parent_path(), told_by_create);
  absl::Status status = Create(stem.string() + ".key", 0600, [&](FILE* file) {
    return PEM_write_PrivateKey(file, pair.key.get(), nullptr, nullptr, 0, nullptr, nullptr);
  });
  if (!status.ok()) return status;
  return Create(stem.string() + ".crt", 0644,
                [&](FILE* file) { return PEM_write_X509(file, pair.certificate.get()); });
}

// Root makes keys in the folder of a server that runs as another user, who must be able to read them. That
// user has the authority's key, and so gains nothing.
void GiveToOwnerOf(const fs::path& authority_key, const fs::path& folder, const fs::path& file) {
  struct stat owner {};
  if (stat(authority_key.c_str(), &owner) != 0 || owner.st_uid == geteuid()) return;
  Descriptor above(open(folder.c_str(), O_PATH | O_CLOEXEC));
  for (const fs::path& name : file) {
    above = Descriptor(openat(above.get(), name.c_str(), O_RDONLY | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC));
    if (!above || fchown(above.get(), owner.st_uid, owner.st_gid) != 0) return;
  }
}

absl::Status CheckCovers(const fs::path& stem, X509* certificate, const std::vector<std::string>& hosts) {
  for (const std::string& host : hosts) {
    if (X509_check_ip_asc(certificate, host.c_str(), 0) == 1 ||
        X509_check_host(certificate, host.data(), host.size(), 0, nullptr) == 1) {
      continue;
    }
    return absl::FailedPreconditionError(absl::StrCat(stem.string(), ".crt exists and does not name ", host,
                                                      "; move it and its key away to have them made again"));
  }
  return absl::OkStatus();
}

bool IsBuiltIn(const std::string& host) {
  return host == "localhost" || host == "127.0.0.1" || host == "0:0:0:0:0:0:0:1";
}

// Those that `--hosts` has named before. A folder of release 0.2.0 has them only in its certificates.
std::set<std::string> KnownHosts(const fs::path& folder, const std::vector<Subject>& subjects) {
  std::ifstream list(folder / kHostsFile);
  std::set<std::string> hosts{std::istream_iterator<std::string>(list), {}};
  for (const Subject& subject : subjects) {
    const KeyPair kept = subject.serves ? LoadKeyPair(folder / subject.file) : KeyPair{};
    if (!kept.certificate) continue;
    const std::unique_ptr<GENERAL_NAMES, decltype(&GENERAL_NAMES_free)> names(
        static_cast<GENERAL_NAMES*>(
            X509_get_ext_d2i(kept.certificate.get(), NID_subject_alt_name, nullptr, nullptr)),
        GENERAL_NAMES_free);
    STACK_OF(CONF_VALUE)* texts = i2v_GENERAL_NAMES(nullptr, names.get(), nullptr);
    for (int index = 0; index < sk_CONF_VALUE_num(texts); ++index) {
      const std::string host = sk_CONF_VALUE_value(texts, index)->value;
      if (host != subject.kind + ".tariff" && !IsBuiltIn(host) && Check({{}, {host}, {}}).ok())
        hosts.insert(host);
    }
    sk_CONF_VALUE_pop_free(texts, X509V3_conf_free);
  }
  return hosts;
}

// Says whether it had to be made.
absl::StatusOr<bool> Ensure(const fs::path& folder, const Subject& subject, const CertificateOptions& options,
                            const std::vector<std::string>& hosts) {
  const fs::path stem = folder / subject.file;
  if (const KeyPair kept = LoadKeyPair(stem); kept.certificate) {
    const absl::Status covers =
        subject.serves ? CheckCovers(stem, kept.certificate.get(), options.hosts) : absl::OkStatus();
    if (!covers.ok()) return covers;
    return false;
  }
  const KeyPair issuer = subject.issuer.empty() ? KeyPair{} : LoadKeyPair(folder / subject.issuer);
  if (!subject.issuer.empty() && (!issuer.certificate || !issuer.key)) {
    return absl::FailedPreconditionError(
        absl::StrCat("making ", subject.file, ".crt takes ", (folder / subject.issuer).string(),
                     ".key, and its certificate in ", subject.issuer, ".crt"));
  }
  const absl::StatusOr<KeyPair> pair = Issue(subject, subject.issuer.empty() ? nullptr : &issuer, hosts);
  if (!pair.ok()) return pair.status();
  if (absl::Status saved = Save(stem, *pair); !saved.ok()) return saved;
  for (const char* ending : {".key", ".crt"})
    GiveToOwnerOf(folder / (subject.issuer + ".key"), folder, subject.file + ending);
  return true;
}

}  // namespace

std::string OperatorFile(const std::string& name) {
  if (name.empty()) return "operator";
  return (name.find('/') == std::string::npos ? "operator-" : "team/") + name;
}

absl::StatusOr<std::vector<std::string>> MakeCertificates(const fs::path& folder,
                                                          const CertificateOptions& options) {
  if (absl::Status status = Check(options); !status.ok()) return status;
  const absl::StatusOr<std::vector<Subject>> wanted = Subjects(folder, options);
  if (!wanted.ok()) return wanted.status();
  std::error_code error;
  fs::create_directories(folder, error);
  if (error) return absl::InvalidArgumentError(absl::StrCat(folder.string(), ": ", error.message()));
  const std::vector<Subject>& subjects = *wanted;
  for (const Subject& subject : subjects) {
    const fs::path authority = folder / (subject.issuer + ".crt");
    if (!subject.issuer.empty() && fs::exists(folder / (subject.file + ".crt"), error) &&
        !fs::exists(authority, error)) {
      return absl::FailedPreconditionError(absl::StrCat(
          authority.string(), " is missing, and a new authority would not fit ", subject.file, ".crt"));
    }
  }
  // A renewed store.crt that no longer named the members would cost the store its quorum.
  std::set<std::string> known = KnownHosts(folder, subjects);
  known.insert(options.hosts.begin(), options.hosts.end());
  const std::vector<std::string> hosts(known.begin(), known.end());
  std::vector<std::string> made;
  for (const Subject& subject : subjects) {
    const absl::StatusOr<bool> is_new = Ensure(folder, subject, options, hosts);
    if (!is_new.ok()) return is_new.status();
    if (*is_new) made.push_back(subject.file);
  }
  if (made.empty() || hosts.empty()) return made;
  std::ofstream list(folder / kHostsFile, std::ios::app);
  if (!(list << absl::StrJoin(hosts, " ") << '\n').flush())
    return absl::ErrnoToStatus(errno, "cannot write " + (folder / kHostsFile).string());
  return made;
}

}  // namespace tariff
