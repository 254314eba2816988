#include "tariff/service/json_field.h"

#include <algorithm>
#include <cmath>
#include <iterator>
#include <nlohmann/json.hpp>

#include "absl/strings/ascii.h"
#include "absl/strings/match.h"
#include "absl/strings/numbers.h"
#include "absl/strings/str_cat.h"
#include "absl/strings/str_join.h"

namespace tariff::service {
namespace {

using Json = nlohmann::json;

// `text` begins with a digit. Unlike SimpleAtod, JSON allows no leading zero, and no point without a
// fraction.
bool IsNumberBeyondADouble(absl::string_view text) {
  double number = 0;
  if (!absl::SimpleAtod(text, &number) || !std::isinf(number)) return false;
  const size_t point = text.find('.');
  return !(text[0] == '0' && absl::ascii_isdigit(text[1])) &&
         (point == text.npos || (point + 1 < text.size() && absl::ascii_isdigit(text[point + 1])));
}

// The parser rejects half of a surrogate pair, and a number beyond a double, though both are JSON. It only
// has to skip them, so it reads a copy in which others of the same length stand for them.
std::string WithTameValues(std::string_view json) {
  std::string tame(json);
  bool in_text = false;
  for (size_t at = 0; at < tame.size(); ++at) {
    if (tame[at] == '"') {
      in_text = !in_text;
    } else if (in_text && tame[at] == '\\') {
      if (++at + 1 < tame.size() && tame[at] == 'u' && absl::ascii_tolower(tame[at + 1]) == 'd')
        tame[at + 1] = 'a';
    } else if (!in_text && absl::ascii_isdigit(tame[at])) {
      const size_t size = std::min(tame.find_first_not_of("0123456789.eE+-", at), tame.size()) - at;
      if (IsNumberBeyondADouble({&tame[at], size})) tame.replace(at, size, "0." + std::string(size - 2, '0'));
      at += size - 1;
    }
  }
  return tame;
}

// The parser tells its listener no positions, so this shows how far it has read.
struct Cursor {
  using iterator_category = std::input_iterator_tag;
  using value_type = char;
  using difference_type = ptrdiff_t;
  using pointer = const char*;
  using reference = const char&;

  reference operator*() const { return text[*read]; }
  Cursor& operator++() {
    ++*read;
    return *this;
  }
  bool operator==(const Cursor& other) const { return *read == *other.read; }

  const char* text;
  size_t* read;
};

class Cutter final : public nlohmann::json_sax<Json> {
 public:
  Cutter(std::string_view json, std::span<const std::string> path) : json_(json), path_(path) {}

  absl::StatusOr<std::vector<std::string>> Cut() {
    size_t size = json_.size();
    const std::string tame = WithTameValues(json_);
    if (!Json::sax_parse(Cursor{tame.data(), &read_}, Cursor{tame.data(), &size}, this)) return fault_;
    CopyUpTo(json_.size());
    return std::move(pieces_);
  }

  bool null() override { return Scalar(read_); }
  bool boolean(bool /*value*/) override { return Scalar(read_); }
  bool string(string_t& /*value*/) override { return Scalar(read_); }
  bool binary(binary_t& /*value*/) override { return Scalar(read_); }
  // The parser has read one letter past a number.
  bool number_integer(number_integer_t /*value*/) override { return Scalar(read_ - 1); }
  bool number_unsigned(number_unsigned_t /*value*/) override { return Scalar(read_ - 1); }
  bool number_float(number_float_t /*value*/, const string_t& /*text*/) override { return Scalar(read_ - 1); }

  bool start_array(size_t /*size*/) override {
    if (depth_++ == 0 || on_path_) return Misshapen();
    return true;
  }
  bool end_array() override {
    --depth_;
    return true;
  }

  bool start_object(size_t /*size*/) override {
    if (on_path_ && parents_.size() == path_.size()) return Misshapen();
    if (depth_++ == 0 || on_path_) parents_.emplace_back();
    on_path_ = false;
    return true;
  }
  bool key(string_t& name) override {
    if (depth_ != parents_.size()) return true;
    const std::string& wanted = path_[depth_ - 1];
    on_path_ = absl::EqualsIgnoreCase(name, wanted);
    Parent& parent = parents_.back();
    parent.has_keys = true;
    parent.has_child = parent.has_child || name == wanted;
    if (on_path_ && depth_ < path_.size()) parent.spelling = name;
    key_end_ = read_;
    return true;
  }
  bool end_object() override {
    if (depth_-- != parents_.size()) return true;
    const Parent parent = std::move(parents_.back());
    parents_.pop_back();
    if (parent.has_child) return true;
    if (!parent.spelling.empty()) {
      fault_ = absl::InvalidArgumentError(absl::StrCat("the body has '", parent.spelling,
                                                       "', but the depth goes in ", absl::StrJoin(path_, "."),
                                                       "; spell it that way"));
      return false;
    }
    CopyUpTo(read_ - 1);
    if (parent.has_keys) pieces_.back() += ',';
    Insert(path_.subspan(depth_));
    return true;
  }

  bool parse_error(size_t position, const std::string& /*token*/, const Json::exception& /*error*/) override {
    fault_ = absl::InvalidArgumentError(absl::StrCat("the body is not JSON, from byte ", position, " on"));
    return false;
  }

 private:
  // An open object on the path.
  struct Parent {
    bool has_keys = false;
    bool has_child = false;
    // Of a key that may be taken for the next object on the path.
    std::string spelling;
  };

  bool Scalar(size_t end) {
    if (depth_ == 0) return Misshapen();
    if (!std::exchange(on_path_, false)) return true;
    const size_t start = json_.find_first_not_of(": \t\r\n", key_end_);
    const auto rest = path_.subspan(depth_);
    if (!rest.empty() && json_.substr(start, end - start) != "null") return Misshapen();
    CopyUpTo(start);
    copied_ = end;
    if (!rest.empty()) pieces_.back() += '{';
    Insert(rest);
    if (!rest.empty()) pieces_.back() += '}';
    return true;
  }

  // Adds these keys, one inside the other, and the place for the value.
  void Insert(std::span<const std::string> keys) {
    if (!keys.empty()) absl::StrAppend(&pieces_.back(), "\"", absl::StrJoin(keys, "\":{\""), "\":");
    pieces_.emplace_back(keys.empty() ? 0 : keys.size() - 1, '}');
  }

  void CopyUpTo(size_t end) {
    pieces_.back().append(json_.substr(copied_, end - copied_));
    copied_ = end;
  }

  bool Misshapen() {
    fault_ =
        absl::InvalidArgumentError(absl::StrCat("the body must be a JSON object in which ",
                                                absl::StrJoin(path_, "."), " is absent, or a plain value"));
    return false;
  }

  const std::string_view json_;
  const std::span<const std::string> path_;
  std::vector<std::string> pieces_{1};
  size_t read_ = 0;
  size_t copied_ = 0;
  // Of open objects and arrays. The outermost of them are the `parents_`.
  size_t depth_ = 0;
  std::vector<Parent> parents_;
  // The next value is that of a key on the path, which ended there.
  bool on_path_ = false;
  size_t key_end_ = 0;
  absl::Status fault_;
};

}  // namespace

absl::StatusOr<std::vector<std::string>> CutAroundField(std::string_view json,
                                                        std::span<const std::string> path) {
  return Cutter(json, path).Cut();
}

bool IsWholeJson(std::string_view text) {
  const size_t last = text.find_last_not_of(" \t\r\n");
  return last != text.npos && (text[last] == '}' || text[last] == ']') && Json::accept(WithTameValues(text));
}

bool IsCutShort(std::string_view json) try {
  const auto keep_nothing = [](int /*depth*/, Json::parse_event_t /*event*/, Json& /*value*/) {
    return false;
  };
  const Json nothing = Json::parse(WithTameValues(json), keep_nothing);
  return false;
} catch (const Json::parse_error& error) {
  return error.byte > json.size();
}

}  // namespace tariff::service
