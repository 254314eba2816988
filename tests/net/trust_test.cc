#include <openssl/pem.h>
#include <future>

#include <fstream>

#include "net/harness.h"
#include "tariff/disk/files.h"
#include "tariff/net/frame_link.h"
#include "tariff/net/key_pair.h"
#include "tariff/net/revocation.h"

namespace tariff {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

// A router, and links to it.
class TrustTest : public NetTest {
 protected:
  void Listen(const fs::path& folder) {
    listener_ =
        ListenForFrames(router_.board, "127.0.0.1:0", {Tls::Load(folder, "router").value(), {Kind::kHost}})
            .value();
  }

  std::unique_ptr<RawPeer> Dial(const TlsPtr& tls) {
    const size_t before = router_.opened.size();
    auto peer = std::make_unique<RawPeer>(loop_, listener_->address(), StreamOptions{tls, {Kind::kRouter}});
    EXPECT_TRUE(RunUntil([&] { return peer->ended || router_.opened.size() > before; }));
    return peer;
  }

  // Whether it ends before a link has had the time to be checked twice.
  bool Ends(const RawPeer& peer) {
    const Time limit = Now() + std::chrono::seconds(10);
    RunUntil([&] { return peer.ended || Now() > limit; });
    return peer.ended.has_value();
  }

  // Another `host` of the same authority.
  TlsPtr SecondHost() const {
    fs::create_directory(folder_ / "second");
    for (const char* file : {"ca.crt", "ca.key"}) fs::copy(folder_ / file, folder_ / "second");
    EXPECT_TRUE(MakeCertificates(folder_ / "second").ok());
    return Tls::Load(folder_ / "second", "host").value();
  }

  // The folder's credential from a folder of its own, which nothing that follows changes.
  TlsPtr Stolen(const std::string& name) const {
    fs::create_directory(folder_ / "stolen");
    for (const std::string& file : {std::string("ca.crt"), name + ".crt", name + ".key"})
      fs::copy(folder_ / file, folder_ / "stolen");
    return Tls::Load(folder_ / "stolen", name).value();
  }

  void EndSoon(const std::string& name) const {
    const KeyPair pair = LoadKeyPair(folder_ / name);
    X509_gmtime_adj(X509_getm_notAfter(pair.certificate.get()), 5);
    X509_sign(pair.certificate.get(), LoadKeyPair(folder_ / "ca").key.get(), EVP_sha256());
    const std::shared_ptr<FILE> file(fopen((folder_ / (name + ".crt")).c_str(), "we"), fclose);
    PEM_write_X509(file.get(), pair.certificate.get());
  }

  End router_{loop_, nullptr};
  std::unique_ptr<Listener> listener_;
};

TEST_F(TrustTest, RevokingEndsThatKeysLinksAndKeepsItOut) {
  Listen(folder_);
  const TlsPtr stolen = Stolen("host");
  const auto thief = Dial(stolen), honest = Dial(SecondHost());
  ASSERT_EQ(router_.opened.size(), 2);
  ASSERT_TRUE(Revoke(folder_, folder_ / "host.crt").ok());
  ASSERT_TRUE(Revoke(folder_, folder_ / "client.crt").ok());
  EXPECT_TRUE(Ends(*thief));
  EXPECT_THAT(Dial(stolen)->ended, testing::Optional(HasSubstr("revoked")));
  EXPECT_THAT(Tls::Load(folder_, "client").status().ToString(), HasSubstr("revoked"));
  EXPECT_FALSE(honest->ended);
}

TEST_F(TrustTest, RevocationsThatAreMadeAtOnceAllHold) {
  const std::vector<std::string> roles = {"host", "client", "router", "coordinator", "operator"};
  std::vector<std::future<absl::Status>> commands;
  commands.reserve(roles.size());
  for (const std::string& role : roles)
    commands.push_back(
        std::async(std::launch::async, [&, role] { return Revoke(folder_, folder_ / (role + ".crt")); }));
  for (auto& command : commands) EXPECT_EQ(command.get(), absl::OkStatus());
  for (const std::string& role : roles)
    EXPECT_THAT(Tls::Load(folder_, role).status().ToString(), HasSubstr("revoked")) << role;
}

TEST_F(TrustTest, ADiallerEndsItsLinkToARevokedKey) {
  Stolen("router");
  Listen(folder_ / "stolen");
  const auto host = Dial(As("host"));
  ASSERT_TRUE(Revoke(folder_, folder_ / "router.crt").ok());
  ASSERT_TRUE(Ends(*host));
  EXPECT_THAT(host->ended, testing::Optional(HasSubstr("revoked")));
}

TEST_F(TrustTest, ARevocationLeavesNoPemBlockButCertificates) {
  ASSERT_TRUE(Revoke(folder_, folder_ / "host.crt").ok());
  EXPECT_THAT(ReadFile(folder_ / "ca.crt").value(), testing::Not(HasSubstr("CRL-----")));
  EXPECT_THAT(Tls::Load(folder_, "host").status().ToString(), HasSubstr("certificate revoked"));
}

TEST_F(TrustTest, AListInPemHoldsBeforeAndAfterItIsRewritten) {
  const std::string authority = ReadFile(folder_ / "ca.crt").value();
  ASSERT_TRUE(Revoke(folder_, folder_ / "host.crt").ok());
  const std::string revoked = ReadFile(folder_ / "ca.crt").value();
  std::ofstream(folder_ / "ca.crt") << authority << "-----BEGIN X509 CRL-----\n"
                                    << revoked.substr(revoked.rfind(' ') + 1) << "-----END X509 CRL-----\n";
  EXPECT_THAT(Tls::Load(folder_, "host").status().ToString(), HasSubstr("certificate revoked"));
  ASSERT_TRUE(Revoke(folder_, folder_ / "client.crt").ok());
  EXPECT_THAT(ReadFile(folder_ / "ca.crt").value(), testing::StartsWith(revoked));
  EXPECT_THAT(Tls::Load(folder_, "host").status().ToString(), HasSubstr("certificate revoked"));
  EXPECT_TRUE(Tls::Load(folder_, "router").ok());
}

TEST_F(TrustTest, ARevocationThatIsCutShortIsNotSkipped) {
  ASSERT_TRUE(Revoke(folder_, folder_ / "host.crt").ok());
  fs::resize_file(folder_ / "ca.crt", fs::file_size(folder_ / "ca.crt") - 21);
  EXPECT_THAT(Tls::Load(folder_, "host").status().ToString(), HasSubstr("a revocation is damaged"));
}

TEST_F(TrustTest, OnlyACredentialOfTheFleetsAuthorityIsRevoked) {
  for (const char* file : {"ca.crt", "store.crt"})
    EXPECT_THAT(Revoke(folder_, folder_ / file).ToString(), HasSubstr("can only be replaced"));
  EXPECT_THAT(Revoke(folder_, folder_ / "host.key").ToString(), HasSubstr("no certificate"));
  fs::remove(folder_ / "ca.key");
  EXPECT_THAT(Revoke(folder_, folder_ / "host.crt").ToString(), HasSubstr("takes"));
}

TEST_F(TrustTest, DroppingAnAuthorityEndsItsLinksAndNoOthers) {
  const fs::path fresh = folder_ / "new";
  ASSERT_TRUE(MakeCertificates(fresh).ok());
  fs::copy(fresh / "ca.crt", fresh / "alone.crt");
  std::ofstream(folder_ / "ca.crt", std::ios::app) << std::ifstream(fresh / "ca.crt").rdbuf();
  fs::copy(folder_ / "ca.crt", fresh, fs::copy_options::overwrite_existing);
  Listen(fresh);
  const auto old = Dial(As("host")), renewed = Dial(As("new/host"));
  ASSERT_EQ(router_.opened.size(), 2);
  fs::rename(fresh / "alone.crt", fresh / "ca.crt");
  EXPECT_TRUE(Ends(*old));
  const Time checked = Now() + std::chrono::seconds(3);
  RunUntil([&] { return Now() > checked; });
  EXPECT_FALSE(renewed->ended);
}

TEST_F(TrustTest, ALinkEndsWithItsCertificate) {
  Listen(folder_);
  EndSoon("host");
  const auto host = Dial(As("host"));
  ASSERT_EQ(router_.opened.size(), 1);
  EXPECT_TRUE(RunUntil([&] { return host->ended.has_value(); }));
}

}  // namespace
}  // namespace tariff
