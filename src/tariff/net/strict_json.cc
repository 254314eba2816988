#include "tariff/net/strict_json.h"

#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>
#include <vector>

#include "absl/strings/ascii.h"
#include "absl/strings/str_cat.h"

namespace tariff {
namespace {

using google::protobuf::Descriptor;
using Field = google::protobuf::FieldDescriptor;
using Json = nlohmann::json;

// From here on, a double cannot hold every integer.
constexpr double kInexact = 0x1p53;

bool IsReal(const Field& field) {
  return field.cpp_type() == Field::CPPTYPE_DOUBLE || field.cpp_type() == Field::CPPTYPE_FLOAT;
}

bool IsNumeric(const Field& field) {
  return field.cpp_type() != Field::CPPTYPE_STRING && field.cpp_type() != Field::CPPTYPE_BOOL &&
         field.cpp_type() != Field::CPPTYPE_MESSAGE;
}

bool SpellsNumber(const std::string& text, const Field& field) {
  if (text.empty()) return false;
  if (std::ranges::all_of(text, absl::ascii_isdigit)) return true;
  if (text == "NaN" || text == "Infinity" || text == "-Infinity") return IsReal(field);
  return (text[0] == '-' || absl::ascii_isdigit(text[0])) && absl::ascii_isdigit(text.back()) &&
         Json::accept(text);
}

const Field* FieldNamed(const Descriptor& type, const std::string& name) {
  for (int index = 0; index < type.field_count(); ++index) {
    if (type.field(index)->name() == name || type.field(index)->json_name() == name) return type.field(index);
  }
  return nullptr;
}

class Checker final : public nlohmann::json_sax<Json> {
 public:
  explicit Checker(const Descriptor& type) : type_(type) {}

  const absl::Status& fault() const { return fault_; }

  // A field's null stands for its default. An element has none.
  bool null() override { return (!open_.empty() && !open_.back().holds_elements()) || Unfit("null"); }
  bool boolean(bool /*value*/) override { return Is(Field::CPPTYPE_BOOL) || Unfit("true or false"); }
  bool number_integer(number_integer_t /*value*/) override { return Number(); }
  bool number_unsigned(number_unsigned_t /*value*/) override { return Number(); }
  bool number_float(number_float_t value, const string_t& text) override {
    return Number() &&
           (IsReal(*Single()) || std::abs(value) < kInexact ||
            Fail(absl::StrCat(Path(), " would round ", text, "; write an integer in digits alone")));
  }
  bool string(string_t& text) override {
    if (Is(Field::CPPTYPE_STRING) || Is(Field::CPPTYPE_ENUM)) return true;
    return (Single() != nullptr && IsNumeric(*Single()) && SpellsNumber(text, *Single())) ||
           Unfit("that text");
  }
  bool binary(binary_t& /*value*/) override { return Unfit("binary"); }

  bool start_object(size_t /*size*/) override {
    if (open_.empty() || Is(Field::CPPTYPE_MESSAGE)) {
      open_.push_back({.message = open_.empty() ? &type_ : Single()->message_type()});
    } else if (!open_.back().holds_elements() && open_.back().field->is_map()) {
      open_.push_back({.field = open_.back().field->message_type()->map_value()});
    } else {
      return Unfit("an object");
    }
    return true;
  }
  bool key(string_t& name) override {
    Open& object = open_.back();
    object.key = name;
    if (object.holds_elements()) return true;
    object.field = FieldNamed(*object.message, name);
    if (object.field == nullptr) return Fail(absl::StrCat("there is no field ", Path()));
    if (std::ranges::count(object.given, object.field) > 0) return Fail(Path() + " is given twice");
    object.given.push_back(object.field);
    return true;
  }
  bool start_array(size_t /*size*/) override {
    if (open_.empty() || Single() != nullptr || open_.back().field->is_map()) return Unfit("a list");
    open_.push_back({.field = open_.back().field, .key = "[]"});
    return true;
  }
  bool end_object() override { return Close(); }
  bool end_array() override { return Close(); }

  bool parse_error(size_t position, const std::string& /*token*/, const Json::exception& /*error*/) override {
    return Fail(absl::StrCat("it is no JSON, or has a number out of range, from byte ", position, " on"));
  }

 private:
  // A message, a map or a list.
  struct Open {
    bool holds_elements() const { return message == nullptr; }

    const Descriptor* message = nullptr;
    // Whose value or element comes next.
    const Field* field = nullptr;
    std::string key{};
    std::vector<const Field*> given{};
  };

  // The field of the next value, unless that must be a whole list, map or request.
  const Field* Single() const {
    const bool single =
        !open_.empty() && (open_.back().holds_elements() || !open_.back().field->is_repeated());
    return single ? open_.back().field : nullptr;
  }
  bool Is(Field::CppType type) const { return Single() != nullptr && Single()->cpp_type() == type; }
  bool Number() { return (Single() != nullptr && IsNumeric(*Single())) || Unfit("a number"); }
  bool Close() {
    open_.pop_back();
    return true;
  }

  std::string Path() const {
    std::string path;
    for (const Open& open : open_)
      absl::StrAppend(&path, path.empty() || open.key == "[]" ? "" : ".", open.key);
    return open_.empty() ? "it" : path;
  }
  bool Unfit(const char* what) { return Fail(absl::StrCat(Path(), " cannot be ", what)); }
  bool Fail(const std::string& why) {
    fault_ = absl::InvalidArgumentError(why);
    return false;
  }

  const Descriptor& type_;
  std::vector<Open> open_;
  absl::Status fault_;
};

}  // namespace

absl::Status CheckProtoJson(std::string_view json, const Descriptor& type) {
  Checker checker(type);
  Json::sax_parse(json, &checker);
  return checker.fault();
}

}  // namespace tariff
