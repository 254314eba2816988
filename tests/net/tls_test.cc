#include <openssl/pem.h>
#include <sys/stat.h>

#include <fstream>
#include <thread>

#include "absl/strings/str_cat.h"
#include "net/harness.h"
#include "tariff/net/tls_session.h"

namespace tariff {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

// Both ends of a connection, without sockets.
struct Pair {
  Pair(const TlsPtr& dialler_tls, const TlsPtr& listener_tls, uint64_t records_per_key = UINT64_MAX)
      : dialler(dialler_tls, {"router:1", "", records_per_key}, to_listener),
        listener(listener_tls, {}, to_dialler) {
    for (int flight = 0; flight < 3; ++flight) {
      Read(dialler, to_dialler);
      if (status.ok()) Read(listener, to_listener);
    }
  }

  std::string Read(TlsSession& end, ByteQueue& queue) {
    std::string records(queue.size(), 0), plaintext;
    queue.Take(records);
    end.Feed(records);
    const absl::StatusOr<bool> done = end.Handshake();
    status.Update(done.status());
    std::array<char, TlsSession::kRecordBytes> buffer{};
    for (bool more = done.value_or(false); more;) {
      const absl::StatusOr<std::string_view> piece = end.Decrypt(buffer);
      status.Update(piece.status());
      plaintext += piece.value_or("");
      more = !piece.value_or("").empty();
    }
    return plaintext;
  }

  ByteQueue to_listener, to_dialler;
  TlsSession dialler, listener;
  absl::Status status;
};

class TlsTest : public NetTest {
 protected:
  static double DaysLeft(const TlsPtr& tls) {
    return static_cast<double>(tls->expires_at() - time(nullptr)) / 86400;
  }
};

TEST_F(TlsTest, AChainIsAcceptedAndEndsWithItsFirstCertificateToEnd) {
  Issue("ca", "", 90, true);
  Issue("issuer", "ca", 20, true);
  for (const std::string name : {"router", "host"}) {
    Issue(name, "issuer", 30);
    EXPECT_THAT(Tls::Load(folder_, name).status().ToString(), HasSubstr("issuer"));
    Append(name + ".crt", "issuer.crt");
  }
  EXPECT_NEAR(DaysLeft(As("router")), 20, 0.1);
  EXPECT_EQ(Pair(As("host"), As("router")).status, absl::OkStatus());
  EXPECT_EQ(Pair(Tls::Load(folder_, "host", "issuer").value(), As("router")).status, absl::OkStatus());
}

TEST_F(TlsTest, RenewedFilesAreTakenUpOnceTheyFitTogether) {
  const TlsPtr host = As("host"), router = As("router");
  const Pair before(host, router);
  fs::copy_file(folder_ / "client.key", folder_ / "host.key", fs::copy_options::overwrite_existing);
  host->Refresh(Now() + FromSeconds(10));
  EXPECT_EQ(Pair(host, router).listener.Peer()->name, "host");
  Issue("host", "ca", 7);
  host->Refresh(Now() + FromSeconds(20));
  EXPECT_NEAR(DaysLeft(host), 7, 0.1);
  EXPECT_EQ(Pair(host, router).listener.Peer()->name, "7");
}

TEST_F(TlsTest, ADiallerResumesEvenAfterAnAttemptThatItGaveUp) {
  const TlsPtr host = As("host"), router = As("router");
  EXPECT_FALSE(Pair(host, router).dialler.resumed());
  for (int again = 0; again < 3; ++again) {
    ByteQueue lost;
    EXPECT_FALSE(TlsSession(host, {"router:1"}, lost).Handshake().value());
    const Pair pair(host, router);
    EXPECT_TRUE(pair.status.ok() && pair.dialler.resumed() && pair.listener.resumed());
    EXPECT_EQ(pair.listener.Peer()->kind, Kind::kHost);
    EXPECT_EQ(pair.dialler.Peer()->kind, Kind::kRouter);
  }
  const Pair restarted(host, As("router"));
  EXPECT_TRUE(restarted.status.ok() && !restarted.dialler.resumed());
}

TEST_F(TlsTest, ATicketDoesNotOutliveItsCertificate) {
  const TlsPtr host = As("host"), router = As("router");
  const std::shared_ptr<FILE> file(fopen((folder_ / "ca.key").c_str(), "re"), fclose);
  const std::shared_ptr<EVP_PKEY> key(PEM_read_PrivateKey(file.get(), nullptr, nullptr, nullptr),
                                      EVP_PKEY_free);
  X509* certificate = SSL_CTX_get0_certificate(host->context().get());
  X509_gmtime_adj(X509_getm_notAfter(certificate), 2);
  X509_sign(certificate, key.get(), EVP_sha256());
  const bool in_time = Pair(host, router).status.ok();
  std::this_thread::sleep_for(2100ms);
  // The first is resumed, unless the machine stalled above.
  for (int attempt = 0; attempt < 2; ++attempt) {
    const Pair pair(host, router);
    EXPECT_THAT(pair.status.ToString(), HasSubstr("expired"));
    EXPECT_EQ(pair.listener.resumed(), in_time && attempt == 0);
  }
}

TEST_F(TlsTest, ATicketDoesNotOutliveItsAuthority) {
  for (const bool dialler_checks : {false, true}) {
    const TlsPtr host = As("host"), router = As("router");
    ASSERT_TRUE(Pair(host, router).status.ok());
    ASSERT_TRUE(Pair(host, router).listener.resumed());
    X509_STORE* trusted = SSL_CTX_get_cert_store((dialler_checks ? host : router)->context().get());
    X509* authority = X509_OBJECT_get0_X509(sk_X509_OBJECT_value(X509_STORE_get0_objects(trusted), 0));
    X509_gmtime_adj(X509_getm_notAfter(authority), -1);
    EXPECT_THAT(Pair(host, router).status.ToString(), HasSubstr("expired"));
  }
}

TEST_F(TlsTest, AFileThatStallsHoldsUpNoHandshake) {
  const TlsPtr host = As("host"), router = As("router");
  const fs::path authority = folder_ / "ca.crt";
  fs::remove(authority);
  ASSERT_EQ(mkfifo(authority.c_str(), 0600), 0);
  std::this_thread::sleep_for(1100ms);
  EXPECT_TRUE(Pair(host, router).status.ok());
  // Each opening lets those that wait to read it go on.
  while (host.use_count() + router.use_count() > 2) const std::fstream released(authority);
}

TEST_F(TlsTest, BothEndsChangeTheirKeysOnALongLink) {
  Pair pair(As("host"), As("router"), 10);
  // Whether a byte takes more than one record, which only a KeyUpdate explains.
  const auto updates = [&](TlsSession& from, ByteQueue& wire, TlsSession& to) {
    EXPECT_TRUE(from.Encrypt("x").ok());
    const bool longer = wire.size() > 23;
    EXPECT_EQ(pair.Read(to, wire), "x");
    return longer ? 1 : 0;
  };
  int by_dialler = 0;
  int by_listener = 0;
  for (int exchange = 0; exchange < 52; ++exchange) {
    by_dialler += updates(pair.dialler, pair.to_listener, pair.listener);
    by_listener += updates(pair.listener, pair.to_dialler, pair.dialler);
  }
  EXPECT_EQ(by_dialler, 10);
  EXPECT_EQ(by_listener, 10);
  EXPECT_EQ(pair.status, absl::OkStatus());
}

}  // namespace
}  // namespace tariff
