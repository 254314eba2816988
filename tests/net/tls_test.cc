// Our records against OpenSSL's own, with no socket between.

#include <openssl/ssl.h>

#include <random>

#include "net/harness.h"
#include "tariff/net/tls_session.h"

namespace tariff {
namespace {

using testing::HasSubstr;

std::string Noise(size_t size) {
  std::mt19937 random(size);
  std::string bytes(size, 0);
  for (char& byte : bytes) byte = static_cast<char>(random() % 3 == 0 ? 0 : random());
  return bytes;
}

// The suite that OpenSSL's end allows, and whether ours dials.
class TlsTest : public NetTest, public testing::WithParamInterface<std::tuple<const char*, bool>> {
 protected:
  TlsTest() {
    SSL_CTX_set_keylog_callback(their_tls_->context(), nullptr);
    SSL_set_bio(theirs(), BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
    SSL_set_ciphersuites(theirs(), std::get<0>(GetParam()));
    we_dial() ? SSL_set_accept_state(theirs()) : SSL_set_connect_state(theirs());
  }

  static bool we_dial() { return std::get<1>(GetParam()); }
  SSL* theirs() const { return theirs_.get(); }

  void Shake() {
    for (bool done = false; !done;) {
      SSL_do_handshake(theirs());
      fed_ = TheirOutput();
      ours_.Feed(fed_);
      done = ours_.Handshake().value();
      Pass();
    }
    ASSERT_EQ(SSL_do_handshake(theirs()), 1);
  }

  void Pass() {
    BIO_write(SSL_get_rbio(theirs()), wire_.data(), static_cast<int>(wire_.size()));
    wire_.clear();
  }

  std::string TheirOutput() const {
    std::string bytes(BIO_ctrl_pending(SSL_get_wbio(theirs())), 0);
    BIO_read(SSL_get_wbio(theirs()), bytes.data(), static_cast<int>(bytes.size()));
    return bytes;
  }

  std::string TheySeal(const std::string& text) const {
    SSL_write(theirs(), text.data(), static_cast<int>(text.size()));
    return TheirOutput();
  }

  std::string TheyOpen(const std::string& text) {
    ours_.Encrypt(text);
    Pass();
    std::string heard;
    std::array<char, 4096> buffer{};
    for (size_t size = 0; SSL_read_ex(theirs(), buffer.data(), buffer.size(), &size) == 1;) {
      heard.append(buffer.data(), size);
    }
    return heard;
  }

  absl::StatusOr<std::string> WeOpen(std::string_view records, size_t piece = 1 << 20) {
    std::string heard;
    TlsRecords::Buffer buffer;
    for (size_t at = 0; at < records.size(); at += piece) {
      ours_.Feed(records.substr(at, piece));
      for (bool more = true; more;) {
        const absl::StatusOr<std::string_view> text = ours_.Decrypt(buffer);
        if (!text.ok()) return text.status();
        heard += *text;
        more = !text->empty();
      }
    }
    return heard;
  }

  const TlsPtr our_tls_ = As("router");
  const TlsPtr their_tls_ = As("coordinator");
  const std::unique_ptr<SSL, decltype(&SSL_free)> theirs_{SSL_new(their_tls_->context()), SSL_free};
  std::string wire_;
  std::string fed_;
  TlsSession ours_{*our_tls_, we_dial() ? TlsSession::End::kDialler : TlsSession::End::kListener, "", wire_};
};

TEST_P(TlsTest, CarriesAnySizeInAnyPieces) {
  Shake();
  EXPECT_EQ(ours_.peer()->kind, Kind::kCoordinator);
  for (const size_t size : {1, 15, 16, 17, 300, 16383, 16384, 16385, 70'000}) {
    const std::string text = Noise(size);
    EXPECT_EQ(TheyOpen(text), text);
    for (const size_t piece : {1, 7, 5000, 1 << 20}) EXPECT_EQ(WeOpen(TheySeal(text), piece).value(), text);
  }
  for (int record = 0; record < 600; ++record) ASSERT_EQ(TheyOpen("ab") + *WeOpen(TheySeal("cd")), "abcd");
}

TEST_P(TlsTest, SkipsPaddingAndTickets) {
  SSL_set_block_padding(theirs(), 512);
  SSL_set_num_tickets(theirs(), 2);
  Shake();
  const std::string records = TheySeal("a");
  EXPECT_GT(records.size(), we_dial() ? 1500 : 500);
  EXPECT_EQ(WeOpen(records, 100).value(), "a");
}

TEST_P(TlsTest, KeepsToTheRecordSizeThatADiallerAsksFor) {
  SSL_set_tlsext_max_fragment_length(theirs(), TLSEXT_max_fragment_length_512);
  Shake();
  EXPECT_EQ(TheyOpen(Noise(5000)), Noise(5000));
}

TEST_P(TlsTest, FollowsKeyUpdatesAndAnswersThoseThatAsk) {
  Shake();
  for (const int asks : {SSL_KEY_UPDATE_NOT_REQUESTED, SSL_KEY_UPDATE_REQUESTED, SSL_KEY_UPDATE_REQUESTED}) {
    ASSERT_EQ(SSL_key_update(theirs(), asks), 1);
    EXPECT_EQ(WeOpen(TheySeal("new")).value(), "new");
    ours_.Encrypt("a");
    EXPECT_EQ(wire_.size(), asks == SSL_KEY_UPDATE_REQUESTED ? 50 : 23);
    EXPECT_EQ(TheyOpen("b"), "ab");
  }
}

TEST_P(TlsTest, KnowsAPoliteClose) {
  Shake();
  SSL_shutdown(theirs());
  EXPECT_TRUE(absl::IsOutOfRange(WeOpen(TheirOutput()).status()));
}

TEST_P(TlsTest, NamesAnAlert) {
  Shake();
  ours_.Encrypt("a");
  wire_.back() ^= 1;
  EXPECT_EQ(TheyOpen(""), "");
  EXPECT_THAT(WeOpen(TheirOutput()).status().ToString(), HasSubstr("alert bad record mac"));
}

INSTANTIATE_TEST_SUITE_P(, TlsTest,
                         testing::Combine(testing::Values("TLS_AES_128_GCM_SHA256",
                                                          "TLS_CHACHA20_POLY1305_SHA256"),
                                          testing::Bool()));

constexpr TlsRecords::Secret kOne{1};
constexpr TlsRecords::Secret kOther{2};

// What a new receiver takes from these bytes before it ends or needs more.
std::string Taken(TlsRecords::Cipher cipher, std::string_view bytes) {
  TlsRecords receiver(cipher, kOther, kOne, {});
  TlsRecords::Buffer buffer;
  std::string heard;
  for (auto text = receiver.Open(bytes, buffer); text.ok() && !text->empty();
       text = receiver.Open(bytes, buffer)) {
    heard += *text;
  }
  return heard;
}

TEST(TlsRecordsTest, TakesNothingThatWasChangedRepeatedOrReordered) {
  for (const auto cipher : {TlsRecords::Cipher::kAes128Gcm, TlsRecords::Cipher::kChaCha20Poly1305}) {
    TlsRecords sender(cipher, kOne, kOther, {});
    std::string first;
    std::string second;
    sender.Seal("first", first);
    sender.Seal("second", second);
    EXPECT_EQ(Taken(cipher, first + second), "firstsecond");
    EXPECT_EQ(Taken(cipher, first + first), "first");
    EXPECT_EQ(Taken(cipher, second + first), "");
    for (size_t bit = 0; bit < 8 * first.size(); ++bit) {
      std::string changed = first + second;
      changed[bit / 8] = static_cast<char>(changed[bit / 8] ^ 1 << bit % 8);
      EXPECT_EQ(Taken(cipher, changed), "") << bit;
    }
  }
}

TEST(TlsRecordsTest, RefusesTooLongARecordByItsHeader) {
  TlsRecords receiver(TlsRecords::Cipher::kAes128Gcm, kOther, kOne, {});
  TlsRecords::Buffer buffer;
  std::string_view header = "\x17\3\3\x41\1";
  EXPECT_THAT(receiver.Open(header, buffer).status().ToString(), HasSubstr("too long"));
}

TEST(TlsRecordsTest, ChangesItsKeyInTime) {
  TlsRecords sender(TlsRecords::Cipher::kAes128Gcm, kOne, kOther, {.plaintext = 1, .records_a_key = 4});
  std::string wire;
  sender.Seal("0123456789", wire);
  EXPECT_EQ(wire.size(), 10 * 23 + 2 * 27);
  EXPECT_EQ(Taken(TlsRecords::Cipher::kAes128Gcm, wire), "0123456789");
}

}  // namespace
}  // namespace tariff
