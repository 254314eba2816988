#include <gtest/gtest.h>

#include <memory>

#include "tariff/net/tls.h"

namespace tariff {
namespace {

// The name of an operator whose certificate has these bytes as its CN, in this ASN.1 type.
std::optional<std::string> NameOf(int type, const std::string& bytes) {
  const std::unique_ptr<X509, decltype(&X509_free)> certificate(X509_new(), X509_free);
  const auto add = [&](int field, int as, const std::string& value) {
    EXPECT_EQ(X509_NAME_add_entry_by_NID(X509_get_subject_name(certificate.get()), field, as,
                                         reinterpret_cast<const unsigned char*>(value.data()),
                                         static_cast<int>(value.size()), -1, 0),
              1);
  };
  add(NID_organizationalUnitName, V_ASN1_PRINTABLESTRING, "operator");
  add(NID_commonName, type, bytes);
  const std::optional<Credential> credential = CredentialOf(certificate.get());
  return credential ? std::optional(credential->name) : std::nullopt;
}

TEST(Subject, IsUtf8HoweverTheCertificateWritesIt) {
  EXPECT_EQ(NameOf(V_ASN1_UTF8STRING, "Zoë"), "Zoë");
  EXPECT_EQ(NameOf(V_ASN1_T61STRING, "Zo\xEB"), "Zoë");
  EXPECT_EQ(NameOf(V_ASN1_BMPSTRING, std::string("\0Z\0o\0\xEB", 6)), "Zoë");
}

TEST(Subject, KeepsTheLongestNameThatX509AllowsAndCutsALongerOneAtALetter) {
  std::string name;
  for (int letter = 0; letter < 64; ++letter) name += "語";
  EXPECT_EQ(NameOf(V_ASN1_UTF8STRING, name), name);
  const std::string longer = name + name;
  EXPECT_EQ(NameOf(V_ASN1_UTF8STRING, longer), longer.substr(0, 255));
}

}  // namespace
}  // namespace tariff
