#include "tariff/net/grpc_encoding.h"

#include <zlib.h>

#include <algorithm>
#include <memory>

#include "absl/strings/str_cat.h"

namespace tariff {

GrpcEncoding ParseGrpcEncoding(std::string_view name) {
  if (name.empty() || name == "identity") return GrpcEncoding::kIdentity;
  return name == "gzip" || name == "deflate" ? GrpcEncoding::kZlib : GrpcEncoding::kUnknown;
}

absl::StatusOr<std::string> Decompress(GrpcEncoding encoding, std::string_view message, size_t max_bytes) {
  if (encoding == GrpcEncoding::kIdentity)
    return absl::InternalError("a compressed message has no grpc-encoding");
  if (encoding == GrpcEncoding::kUnknown) {
    return absl::UnimplementedError("grpc-encoding must be one of " + std::string(kGrpcEncodings));
  }
  constexpr int kEitherHeader = 32;
  z_stream stream{.next_in = reinterpret_cast<Bytef*>(const_cast<char*>(message.data())),
                  .avail_in = static_cast<uInt>(message.size())};
  int state = inflateInit2(&stream, MAX_WBITS + kEitherHeader);
  const std::unique_ptr<z_stream, decltype(&inflateEnd)> owner(&stream, inflateEnd);
  std::string plain;
  while (state == Z_OK && stream.total_out <= max_bytes) {
    plain.resize(std::min(2 * (stream.total_out + message.size()), max_bytes + 1));
    stream.next_out = reinterpret_cast<Bytef*>(&plain[stream.total_out]);
    stream.avail_out = plain.size() - stream.total_out;
    state = inflate(&stream, Z_NO_FLUSH);
  }
  if (stream.total_out > max_bytes) {
    return absl::ResourceExhaustedError(
        absl::StrCat("a message is over the limit of ", max_bytes, " once decompressed"));
  }
  if (state != Z_STREAM_END || stream.avail_in > 0)
    return absl::InternalError("a message does not decompress");
  plain.resize(stream.total_out);
  return plain;
}

}  // namespace tariff
