#include "tariff/net/http_message.h"

#include <algorithm>
#include <array>
#include <boost/beast/http/basic_parser.hpp>
#include <boost/beast/http/rfc7230.hpp>
#include <boost/beast/http/status.hpp>
#include <variant>

#include "absl/container/inlined_vector.h"
#include "absl/strings/ascii.h"
#include "absl/strings/str_cat.h"

namespace tariff {
namespace {

namespace http = boost::beast::http;
using Error = boost::beast::error_code;
using Text = boost::beast::string_view;

constexpr std::string_view kEndOfHead = "\r\n\r\n";
constexpr size_t kEndOfStatus = std::string_view("HTTP/1.1 200").size();
constexpr size_t kMaxPendingBytes = 4 << 10;
// Thousands of connections may be idle.
constexpr size_t kKeptBytes = 2 << 10;
constexpr size_t kMaxFields = 256;

std::string_view View(Text text) { return {text.data(), text.size()}; }

// RFC 9110, section 7.6.1, and those that each hop writes anew.
bool IsHopByHop(http::field field) {
  using enum http::field;
  constexpr std::array kOwn = {connection, proxy_connection, keep_alive, te,   transfer_encoding,
                               trailer,    upgrade,          expect,     host, content_length};
  return std::ranges::find(kOwn, field) != kOwn.end();
}

// Parses one message. Its head must be given whole, and outlive `head`'s views.
template <bool kIsRequest>
class Parser final : public http::basic_parser<kIsRequest> {
 public:
  Parser(HttpHead& head, bool bodiless) : head_(head) {
    this->header_limit(kMaxHttpHeadBytes);
    this->body_limit(UINT64_MAX);
    this->skip(bodiless);
  }

  // Returns how much it took.
  absl::StatusOr<size_t> Put(std::string_view bytes, std::string* body) {
    input_ = bytes;
    body_ = body;
    Error error;
    this->eager(body != nullptr);
    const size_t taken = this->put(boost::asio::const_buffer(bytes.data(), bytes.size()), error);
    if (!fault_.ok()) return fault_;
    if (error && error != http::error::need_more)
      return absl::InvalidArgumentError("malformed HTTP/1 message: " + error.message());
    return taken;
  }

 private:
  void on_request_impl(http::verb /*verb*/, Text method, Text target, int version,
                       Error& /*error*/) override {
    head_.method = View(method);
    head_.target = View(target);
    head_.http10 = version == 10;
  }
  void on_response_impl(int status, Text reason, int version, Error& /*error*/) override {
    head_.status = status;
    head_.reason = View(reason);
    head_.http10 = version == 10;
  }

  void on_field_impl(http::field field, Text name, Text value, Error& /*error*/) override {
    // Trailers are dropped.
    if (body_ != nullptr) return;
    // Beast joins the lines of a folded value in a buffer of its own.
    const std::less<> before;
    if (!value.empty() && (before(value.data(), input_.data()) || before(&input_.back(), value.data())))
      return fault_.Update(absl::InvalidArgumentError("a header is folded over several lines"));
    if (++fields_ > kMaxFields)
      return fault_.Update(absl::OutOfRangeError(absl::StrCat("there are over ", kMaxFields, " headers")));
    // Beast would take the body of an unknown coding for the next request.
    if (field == http::field::transfer_encoding && !IsNamed(View(value), "chunked"))
      fault_.Update(absl::UnimplementedError("the only Transfer-Encoding that is taken is chunked"));
    if (field == http::field::expect) head_.expects_continue = IsNamed(View(value), "100-continue");
    if (field == http::field::host) ++head_.hosts;
    if (field == http::field::connection) options_.push_back(value);
    if (!IsHopByHop(field)) head_.fields.push_back({View(name), View(value)});
  }

  void on_header_impl(Error& /*error*/) override {
    for (const Text options : options_) {
      for (const Text option : http::token_list(options)) {
        std::erase_if(head_.fields, [&](const HttpHead::Field& field) {
          return boost::beast::iequals(option, Text(field.name.data(), field.name.size()));
        });
      }
    }
    head_.chunked = this->chunked();
    // RFC 9112, section 6.1: an earlier hop may have framed it otherwise.
    head_.keep_alive = this->keep_alive() && !(head_.http10 && head_.chunked);
    if (const auto length = this->content_length()) head_.content_length = *length;
    head_.body_bytes = this->is_done() ? 0 : head_.content_length;
  }

  size_t on_body_impl(Text bytes, Error& /*error*/) override {
    body_->append(bytes.data(), bytes.size());
    return bytes.size();
  }
  size_t on_chunk_body_impl(uint64_t /*left*/, Text bytes, Error& error) override {
    return on_body_impl(bytes, error);
  }
  void on_body_init_impl(const boost::optional<uint64_t>& /*length*/, Error& /*error*/) override {}
  void on_chunk_header_impl(uint64_t /*size*/, Text /*extensions*/, Error& /*error*/) override {}
  void on_finish_impl(Error& /*error*/) override {}

  HttpHead& head_;
  std::string_view input_;
  // Null while the head is read.
  std::string* body_ = nullptr;
  size_t fields_ = 0;
  // The values of Connection, which name further fields of this hop.
  absl::InlinedVector<Text, 1> options_;
  absl::Status fault_;
};

}  // namespace

bool IsNamed(std::string_view field, std::string_view name) {
  return field.size() == name.size() &&
         std::ranges::equal(field, name, {}, [](char letter) { return absl::ascii_tolower(letter); });
}

std::optional<std::string_view> HttpHead::Find(std::string_view name) const {
  for (const Field& field : fields) {
    if (IsNamed(field.name, name)) return field.value;
  }
  return std::nullopt;
}

void AppendField(std::string_view name, std::string_view value, std::string& out) {
  out.append(name).append(": ").append(value).append("\r\n");
}

void AppendStatusLine(int status, std::string_view reason, std::string& out) {
  absl::StrAppend(&out, "HTTP/1.1 ", status, " ");
  out.append(reason).append("\r\n");
}

void AppendLengthLeftOut(const HttpHead& response, bool to_head, std::string& out) {
  if (response.content_length && response.status != 204 && (to_head || response.status == 304))
    absl::StrAppend(&out, "Content-Length: ", *response.content_length, "\r\n");
}

std::string LastResponse(int status, std::string_view content_type, std::string_view body) {
  std::string out;
  AppendStatusLine(status, ReasonOf(status), out);
  AppendField("Content-Type", content_type, out);
  absl::StrAppend(
      &out, "Content-Length: ", body.size(),
      "\r\nCache-Control: no-store\r\nX-Content-Type-Options: nosniff\r\nConnection: close\r\n\r\n");
  return out.append(body);
}

std::string_view ReasonOf(int status) { return View(http::obsolete_reason(http::int_to_status(status))); }

int HttpStatusOf(const absl::Status& error) {
  if (absl::IsOutOfRange(error)) return 431;
  if (absl::IsResourceExhausted(error)) return 413;
  return absl::IsUnimplemented(error) ? 501 : 400;
}

class HttpReader::Parsers {
 public:
  Parsers(Kind kind, HttpHead& head) : kind_(kind), parser_(std::in_place_index<0>, head, false) {}

  void Restart(HttpHead& head, bool bodiless) {
    bodiless_ = bodiless;
    if (kind_ == Kind::kRequests) {
      parser_.emplace<0>(head, bodiless);
    } else {
      parser_.emplace<1>(head, bodiless);
    }
  }
  absl::StatusOr<size_t> Put(std::string_view bytes, std::string* body) {
    return std::visit([&](auto& parser) { return parser.Put(bytes, body); }, parser_);
  }
  bool done() const {
    return std::visit([](auto& parser) { return parser.is_done(); }, parser_);
  }
  bool ends_at_close() const {
    return std::visit([](auto& parser) { return parser.is_header_done() && parser.need_eof(); }, parser_);
  }
  Kind kind() const { return kind_; }
  bool bodiless() const { return bodiless_; }

 private:
  const Kind kind_;
  std::variant<Parser<true>, Parser<false>> parser_;
  bool bodiless_ = false;
};

HttpReader::HttpReader(Kind kind) : parsers_(std::make_unique<Parsers>(kind, head_)) { Reset(); }
HttpReader::~HttpReader() = default;

void HttpReader::Reset(bool bodiless) {
  text_.clear();
  pending_.clear();
  head_.fields.clear();
  if (text_.capacity() + pending_.capacity() > kKeptBytes) {
    text_.shrink_to_fit();
    pending_.shrink_to_fit();
    head_.fields.shrink_to_fit();
  }
  head_ = {.fields = std::move(head_.fields)};
  parsers_->Restart(head_, bodiless);
}

absl::StatusOr<bool> HttpReader::ReadHead(std::string_view& bytes) {
  // RFC 9112, section 2.2: some clients add a line to a body.
  if (text_.empty()) bytes.remove_prefix(std::min(bytes.find_first_not_of("\r\n"), bytes.size()));
  if (bytes.empty()) return false;
  const size_t had = text_.size();
  // Only what may be the head is copied.
  const size_t within = bytes.substr(0, kMaxHttpHeadBytes).find(kEndOfHead);
  text_.append(
      bytes.substr(0, within == bytes.npos ? kMaxHttpHeadBytes + 1 - had : within + kEndOfHead.size()));
  const size_t end = had == 0 ? within : text_.find(kEndOfHead, had - std::min(had, kEndOfHead.size() - 1));
  if (end != text_.npos) text_.resize(end + kEndOfHead.size());
  if (text_.size() > kMaxHttpHeadBytes)
    return absl::OutOfRangeError(
        absl::StrCat("the first line and headers are over ", kMaxHttpHeadBytes, " bytes"));
  bytes.remove_prefix(text_.size() - had);
  // Beast demands the space before a reason, which some servers leave out with the reason.
  if (parsers_->kind() == Kind::kResponses && text_.size() > kEndOfStatus && text_[kEndOfStatus] == '\r')
    text_.insert(kEndOfStatus, 1, ' ');
  if (end == text_.npos && had > 0) return false;
  // A first piece is parsed too, so that another protocol fails at once.
  if (const absl::StatusOr<size_t> taken = parsers_->Put(text_, nullptr); !taken.ok()) return taken.status();
  if (end != text_.npos) return true;
  head_ = {};
  parsers_->Restart(head_, parsers_->bodiless());
  return false;
}

absl::StatusOr<bool> HttpReader::ReadBody(std::string_view& bytes, std::string& body, size_t most) {
  if (!bytes.empty() && !parsers_->done()) {
    const size_t had = pending_.size();
    const std::string_view input = had == 0 ? bytes : pending_.append(bytes);
    const absl::StatusOr<size_t> taken = parsers_->Put(input, &body);
    if (!taken.ok()) return taken.status();
    if (parsers_->done()) {
      bytes.remove_prefix(*taken - had);
    } else {
      pending_ = std::string(input.substr(*taken));
      bytes = {};
    }
  }
  if (!parsers_->done() && pending_.size() > kMaxPendingBytes)
    return absl::InvalidArgumentError("a chunk's first line, or the trailers, are too long");
  if (body.size() > most)
    return absl::ResourceExhaustedError(absl::StrCat("the message is over ", most, " bytes"));
  return parsers_->done();
}

bool HttpReader::EndsAtClose() const { return parsers_->ends_at_close(); }

absl::StatusOr<std::string_view> HttpReader::Unpack(std::string_view packed) {
  Reset();
  const absl::StatusOr<bool> whole = ReadHead(packed);
  if (!whole.ok()) return absl::InvalidArgumentError(whole.status().message());
  if (!*whole) return absl::InvalidArgumentError("it is no HTTP/1 message");
  return packed;
}

}  // namespace tariff
