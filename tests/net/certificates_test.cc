#include <fstream>

#include "net/harness.h"

namespace tariff {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

class CertificatesTest : public NetTest {
 protected:
  std::string Read(const std::string& name) const {
    std::ifstream file(folder_ / name);
    return {std::istreambuf_iterator(file), {}};
  }
  std::string Failure(const CertificateOptions& options) const {
    return MakeCertificates(folder_, options).status().ToString();
  }
};

TEST_F(CertificatesTest, KeysArePrivate) {
  int keys = 0;
  for (const fs::directory_entry& file : fs::directory_iterator(folder_)) {
    if (file.path().extension() != ".key") continue;
    ++keys;
    EXPECT_EQ(file.status().permissions(), fs::perms::owner_read | fs::perms::owner_write) << file.path();
  }
  EXPECT_EQ(keys, 10);
}

TEST_F(CertificatesTest, HostsWithKeysOfTheirOwnGetNoSharedOne) {
  const fs::path fresh = folder_ / "fresh";
  const std::string longest = std::string(60, 'r') + "/" + std::string(60, 'c') + "/any";
  ASSERT_TRUE(MakeCertificates(fresh, {{}, {}, {}, {"east/gen2/9-10", longest}}).ok());
  for (const std::string& name : std::vector<std::string>{"east/gen2/9", "east/gen2/10", longest})
    EXPECT_EQ(Tls::Load(fresh, "host/" + name + "/host").value()->own()->name, name);
  EXPECT_THAT(MakeCertificates(fresh).value(), testing::IsEmpty());
  EXPECT_FALSE(fs::exists(fresh / "host.key"));
  for (const char* bad : {"east/gen2", "../gen2/0", "east/gen2/", "east/gen2/3-2", "east/gen2/0-999999"})
    EXPECT_THAT(Failure({{}, {}, {}, {bad}}), HasSubstr("REGION/CLASS")) << bad;
}

TEST_F(CertificatesTest, AHostThatIsAddedLeavesTheEarlierOnesNamed) {
  const fs::path fresh = folder_ / "fresh";
  ASSERT_TRUE(MakeCertificates(fresh, {{}, {"first.example"}}).ok());
  // As the error advises, for each certificate that lacks the new name.
  for (int tries = 0; tries < 10; ++tries) {
    const std::string advice(MakeCertificates(fresh, {{}, {"second.example"}}).status().message());
    if (advice.empty()) break;
    for (const char* ending : {".crt", ".key"})
      fs::remove(advice.substr(0, advice.find(".crt exists")) + ending);
  }
  EXPECT_EQ(MakeCertificates(fresh, {{}, {"first.example", "second.example"}}).status(), absl::OkStatus());
}

TEST_F(CertificatesTest, SignsAsTheAuthorityWhoseKeyItHas) {
  ASSERT_TRUE(MakeCertificates(folder_ / "old").ok());
  const std::string own = Read("ca.crt");
  std::ofstream(folder_ / "ca.crt") << Read("old/ca.crt");
  EXPECT_THAT(Failure({{"cy"}, {}}), HasSubstr("its certificate in ca.crt"));
  std::ofstream(folder_ / "ca.crt", std::ios::app) << own;
  EXPECT_EQ(Failure({{"cy"}, {}}), "OK");
  EXPECT_EQ(Tls::Load(folder_, "operator-cy").status(), absl::OkStatus());
}

TEST_F(CertificatesTest, AddsWhatIsMissingAndOverwritesNothing) {
  const std::string before = Read("ca.key") + Read("host.crt") + Read("operator-ann.key");
  EXPECT_THAT(MakeCertificates(folder_, {{"ann", "bo"}, {}}).value(), testing::ElementsAre("operator-bo"));
  EXPECT_TRUE(Tls::Load(folder_, "operator-bo").ok());
  fs::remove(folder_ / "operator-ann.crt");
  EXPECT_THAT(Failure({{"ann"}, {}}), HasSubstr("operator-ann.key: File exists"));
  EXPECT_EQ(Read("ca.key") + Read("host.crt") + Read("operator-ann.key"), before);
}

TEST_F(CertificatesTest, SaysWhyItCannot) {
  EXPECT_THAT(Failure({{}, {"new.example"}}), HasSubstr("does not name new.example"));
  EXPECT_THAT(Failure({{"../x"}, {}}), HasSubstr("a name has"));
  EXPECT_THAT(Failure({{}, {"a,IP:127.0.0.2"}}), HasSubstr("neither a host name"));
  fs::remove(folder_ / "ca.key");
  EXPECT_THAT(Failure({{"bo"}, {}}), HasSubstr("ca.key"));
  fs::remove(folder_ / "ca.crt");
  EXPECT_THAT(Failure({}), HasSubstr("ca.crt is missing"));
}

TEST_F(CertificatesTest, TheStoreHasAnAuthorityOfItsOwn) {
  EXPECT_THAT(Tls::Load(folder_, "store").status().ToString(), HasSubstr("issuer"));
  fs::copy_file(folder_ / "store-ca.crt", folder_ / "ca.crt", fs::copy_options::overwrite_existing);
  EXPECT_TRUE(Tls::Load(folder_, "store-client").ok());
  for (const char* name : {"client", "host", "router", "coordinator", "operator"}) {
    EXPECT_FALSE(Tls::Load(folder_, name).ok()) << name;
  }
}

TEST_F(CertificatesTest, LoadingNamesTheBadFile) {
  EXPECT_THAT(Tls::Load(folder_, "nobody").status().ToString(), HasSubstr("nobody.crt: No such file"));
  fs::copy_file(folder_ / "client.key", folder_ / "host.key", fs::copy_options::overwrite_existing);
  EXPECT_THAT(Tls::Load(folder_, "host").status().ToString(), HasSubstr("host.key: key values mismatch"));
}

TEST_F(CertificatesTest, FilesSavedOnWindowsLoad) {
  for (const char* name : {"ca.crt", "host.crt", "host.key"}) {
    std::string text = "\xEF\xBB\xBF";
    for (const char byte : Read(name)) text += byte == '\n' ? "\r\n" : std::string(1, byte);
    std::ofstream(folder_ / name) << text << "\r\n";
  }
  EXPECT_EQ(Tls::Load(folder_, "host").status(), absl::OkStatus());
}

}  // namespace
}  // namespace tariff
