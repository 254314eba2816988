#include "tariff/net/frames.h"

#include <zlib.h>

#include <random>

#include "net/harness.h"
#include "tariff/net/byte_queue.h"
#include "tariff/net/grpc_encoding.h"
#include "tariff/net/grpc_headers.h"

namespace tariff {
namespace {

TEST(Frames, AreFoundHoweverTheBytesAreSplit) {
  for (unsigned seed = 0; seed < 200; ++seed) {
    std::mt19937 random(seed);
    std::vector<std::pair<uint8_t, std::string>> sent, found;
    std::string bytes;
    for (int count = 0; count < 20; ++count) {
      sent.emplace_back(random(), std::string(random() % 3 * (random() % 50), static_cast<char>(random())));
      AppendFrame(bytes, sent.back().first, sent.back().second);
    }
    Deframer deframer(98);
    const auto keep = [&](uint8_t type, std::string_view body) {
      found.emplace_back(type, body);
      return true;
    };
    for (size_t at = 0, size = 0; at < bytes.size(); at += size) {
      size = random() % (2 + seed);
      ASSERT_TRUE(deframer.Feed(std::string_view(bytes).substr(at, size), keep).ok());
    }
    EXPECT_EQ(found, sent) << seed;
    EXPECT_EQ(deframer.held(), 0);
  }
}

TEST(Frames, AnOversizedOneIsRefusedByItsHeader) {
  Deframer deframer(100);
  const auto none = [](uint8_t, std::string_view) { return false; };
  EXPECT_TRUE(deframer.Feed(std::string("\0\0\0\0", 4), none).ok());
  EXPECT_EQ(deframer.Feed("\x65", none).message(), "a message of 101 bytes is over the limit of 100");
}

TEST(ByteQueue, GivesBackWhatWasPutInHoweverItIsTaken) {
  std::mt19937 random(1);
  ByteQueue queue;
  std::string expected;
  for (int step = 0; step < 3000; ++step) {
    std::string bytes(random() % (random() % 4 == 0 ? 40'000 : 50), static_cast<char>(step));
    if (random() % 2 == 0) {
      expected += bytes;
      random() % 2 == 0 ? queue.Append(bytes)
                        : static_cast<void>(std::ranges::copy(bytes, queue.Extend(bytes.size()).begin()));
    } else {
      bytes.resize(queue.Take(bytes));
      ASSERT_TRUE(expected.starts_with(bytes)) << step;
      expected.erase(0, bytes.size());
    }
    ASSERT_EQ(queue.size(), expected.size());
    std::array<iovec, 1> first{};
    ASSERT_EQ(queue.Peek(first), expected.empty() ? 0 : 1);
    ASSERT_TRUE(
        expected.starts_with(std::string_view(static_cast<char*>(first[0].iov_base), first[0].iov_len)));
  }
}

TEST(GrpcEncoding, DecompressesUpToTheLimitAndNamesEachFault) {
  const std::string plain(5000, 'x');
  std::string packed(100, 0);
  uLongf size = packed.size();
  compress(reinterpret_cast<Bytef*>(packed.data()), &size, reinterpret_cast<const Bytef*>(plain.data()),
           plain.size());
  packed.resize(size);
  const GrpcEncoding deflate = ParseGrpcEncoding("deflate");
  EXPECT_EQ(Decompress(deflate, packed, 5000).value(), plain);
  EXPECT_TRUE(absl::IsResourceExhausted(Decompress(deflate, packed, 4999).status()));
  for (const std::string& bad : {packed.substr(0, size - 1), packed + "x", std::string()}) {
    EXPECT_TRUE(absl::IsInternal(Decompress(deflate, bad, 5000).status()));
  }
  EXPECT_TRUE(absl::IsInternal(Decompress(ParseGrpcEncoding(""), packed, 5000).status()));
  EXPECT_TRUE(absl::IsUnimplemented(Decompress(ParseGrpcEncoding("snappy"), packed, 5000).status()));
}

TEST(GrpcHeaders, Timeouts) {
  EXPECT_EQ(ParseGrpcTimeout("180m"), 180ms);
  EXPECT_EQ(ParseGrpcTimeout("99999999H"), std::chrono::hours(99999999));
  EXPECT_EQ(ParseGrpcTimeout("2000n"), Duration(2));
  for (const char* bad : {"", "m", "-1m", "1", "1x", "1.5S", "100000000u"})
    EXPECT_FALSE(ParseGrpcTimeout(bad)) << bad;
  for (const Duration timeout : {Duration(1), Duration(99'999'999), FromSeconds(4000)}) {
    EXPECT_EQ(ParseGrpcTimeout(FormatGrpcTimeout(timeout)), timeout);
  }
}

TEST(GrpcHeaders, AnyMessageSurvives) {
  const absl::Status status = absl::InvalidArgumentError(" 100% \r\n caf\xc3\xa9 %41 ");
  EXPECT_EQ(ParseGrpcStatus("3", FormatGrpcMessage(status)), status);
  EXPECT_EQ(ParseGrpcStatus("77", "50%"), absl::UnknownError("50%"));
}

TEST(Address, Parses) {
  for (const char* good : {"a.example:1", "10.0.0.1:65535", "[::1]:80"}) {
    EXPECT_EQ(FormatAddress(ParseAddress(good).value()), good);
  }
  for (const char* bad : {"", "a", ":1", "a:", "a:65536", "a:-1", "::1:80", "http://a:1"}) {
    EXPECT_FALSE(ParseAddress(bad).ok()) << bad;
  }
  for (const char* near : {"localhost:1", "127.3.2.1:1", "[::1]:1"}) EXPECT_TRUE(IsLoopback(near)) << near;
  for (const char* far : {"0.0.0.0:1", "[::]:1", "127.example:1"}) EXPECT_FALSE(IsLoopback(far)) << far;
}

}  // namespace
}  // namespace tariff
