#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "absl/status/statusor.h"

// HTTP/1 messages, without I/O. Boost.Beast parses them.
//
// Between a gateway and a host, a message travels *packed* in a payload: its first line, its end-to-end
// fields, an empty line, and then its whole body. Whoever takes one parses it again and writes the framing
// anew, so no payload can add a field or a second message.
namespace tariff {

inline constexpr size_t kMaxHttpHeadBytes = 32 << 10;

// Whether a field has this name, which is in lower case.
bool IsNamed(std::string_view field, std::string_view name);

// A message's first line and fields. The views are of its reader's memory.
struct HttpHead {
  struct Field {
    std::string_view name;
    std::string_view value;
  };

  // The first end-to-end field of this name, which is in lower case.
  std::optional<std::string_view> Find(std::string_view name) const;

  std::string_view method;
  std::string_view target;
  int status = 0;
  std::string_view reason;
  // Only the end-to-end ones: none about the connection or the body's framing, and no Host.
  std::vector<Field> fields;
  // Unknown for a body that is chunked, or ends with the connection.
  std::optional<uint64_t> body_bytes;
  // As the message states it, even if it has no body.
  std::optional<uint64_t> content_length;
  // How many Host fields it has.
  int hosts = 0;
  bool chunked = false;
  bool http10 = false;
  bool keep_alive = false;
  bool expects_continue = false;
};

void AppendField(std::string_view name, std::string_view value, std::string& out);
void AppendStatusLine(int status, std::string_view reason, std::string& out);
// The Content-Length of a response to a HEAD, or of a 304, which frames nothing and so is end to end.
void AppendLengthLeftOut(const HttpHead& response, bool to_head, std::string& out);
// A whole response, after which the connection closes.
std::string LastResponse(int status, std::string_view content_type, std::string_view body);
// The last response to a peer that may not connect.
inline std::string Forbidden(const std::string& why) { return LastResponse(403, "text/plain", why + "\n"); }
// The standard words for a status.
std::string_view ReasonOf(int status);

// Reads the messages of one direction of a connection, one after another.
//
// Its errors: OutOfRange for too long a head, ResourceExhausted for too long a body, Unimplemented for a
// transfer coding other than chunked, and InvalidArgument for the rest. After one, only Reset may follow.
class HttpReader {
 public:
  enum class Kind { kRequests, kResponses };

  explicit HttpReader(Kind kind);
  ~HttpReader();

  // Begins the next message. The response to a HEAD request is `bodiless`.
  void Reset(bool bodiless = false);

  // Both take what they need from the front of `bytes`, and say whether their part is complete.
  absl::StatusOr<bool> ReadHead(std::string_view& bytes);
  // Appends to `body`, which may grow to `most` bytes.
  absl::StatusOr<bool> ReadBody(std::string_view& bytes, std::string& body, size_t most);
  // Whether the end of the connection would complete the message.
  bool EndsAtClose() const;

  // Reads the head of a packed message, and returns its body.
  absl::StatusOr<std::string_view> Unpack(std::string_view packed);

  // From when it is complete until Reset.
  const HttpHead& head() const { return head_; }
  // Also if its head is malformed.
  bool is_head_request() const { return text_.starts_with("HEAD "); }
  bool begun() const { return !text_.empty(); }

 private:
  class Parsers;

  const std::unique_ptr<Parsers> parsers_;
  std::string text_;
  // The unfinished line of a chunk's size, or the trailers.
  std::string pending_;
  HttpHead head_;
};

// The status that tells a caller of a reader's error.
int HttpStatusOf(const absl::Status& error);

}  // namespace tariff
