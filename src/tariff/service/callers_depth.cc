#include "tariff/service/callers_depth.h"

#include <algorithm>
#include <vector>

#include "absl/strings/ascii.h"
#include "absl/strings/escaping.h"
#include "absl/strings/match.h"
#include "absl/strings/str_cat.h"
#include "absl/strings/str_join.h"
#include "absl/strings/str_replace.h"
#include "absl/strings/str_split.h"
#include "absl/strings/strip.h"
#include "tariff/service/json_field.h"

namespace tariff::service {
namespace {

absl::string_view Absl(std::string_view text) { return {text.data(), text.size()}; }

std::string Decoded(absl::string_view text) {
  std::string decoded;
  for (size_t at = 0; at < text.size(); ++at) {
    const bool escape = text[at] == '%' && at + 2 < text.size() && absl::ascii_isxdigit(text[at + 1]) &&
                        absl::ascii_isxdigit(text[at + 2]);
    const char plain = text[at] == '+' ? ' ' : text[at];
    decoded += escape ? absl::HexStringToBytes(text.substr(at + 1, 2))[0] : plain;
    at += escape ? 2 : 0;
  }
  return decoded;
}

// PHP drops leading spaces, ends a name at a NUL, and reads a lone '[' as '_'. Like Express and Rails, it
// takes `depth[]` and `depth[0]` for parts of `depth`. Express does so with `[depth]` too.
bool Sets(absl::string_view pair, std::string_view name) {
  const std::string decoded = Decoded(pair.substr(0, pair.find('=')));
  std::string_view key = std::string_view(decoded).substr(0, decoded.find('\0'));
  key.remove_prefix(std::min(key.find_first_not_of(" \t["), key.size()));
  return MayBeTakenFor(key, name) || MayBeTakenFor(key.substr(0, key.find_first_of("[]")), name);
}

bool HasPart(std::string_view multipart, std::string_view name) {
  bool in_disposition = false;
  for (const absl::string_view line : absl::StrSplit(Absl(multipart), '\n')) {
    const bool folded = absl::StartsWith(line, " ") || absl::StartsWith(line, "\t");
    in_disposition =
        (folded && in_disposition) ||
        absl::StartsWithIgnoreCase(absl::StripLeadingAsciiWhitespace(line), "content-disposition");
    if (!in_disposition) continue;
    for (const absl::string_view parameter : absl::StrSplit(line, absl::ByAnyChar(":;"))) {
      const std::vector<absl::string_view> words =
          absl::StrSplit(parameter, absl::ByAnyChar("=\"' \t\r"), absl::SkipEmpty());
      if (words.size() >= 2 && absl::EqualsIgnoreCase(words[0], "name") && Sets(words[1], name)) return true;
    }
  }
  return false;
}

}  // namespace

bool MayBeTakenFor(std::string_view spelled, std::string_view name) {
  const auto fold = [](char letter) {
    return letter == '-' || letter == '.' || letter == ' ' || letter == '[' ? '_'
                                                                            : absl::ascii_tolower(letter);
  };
  return std::ranges::equal(spelled, name, {}, fold, fold);
}

std::string FormWithout(std::string_view form, std::string_view name) {
  std::string kept;
  absl::string_view separator;
  for (const absl::string_view pair : absl::StrSplit(Absl(form), '&')) {
    if (Sets(pair, name)) continue;
    // Older frameworks also split at ';'. To the others, its escape means the same.
    for (const absl::string_view piece : absl::StrSplit(pair, ';')) {
      if (piece.data() != pair.data()) separator = Sets(piece, name) ? "%3B" : ";";
      absl::StrAppend(&kept, separator, piece);
    }
    separator = "&";
  }
  return kept;
}

std::vector<std::string> ValuesInForm(std::string_view form, std::string_view name) {
  std::vector<std::string> values;
  for (const absl::string_view pair : absl::StrSplit(Absl(form), absl::ByAnyChar("&;"))) {
    const size_t equals = pair.find('=');
    if (Sets(pair, name)) values.push_back(equals == pair.npos ? "" : Decoded(pair.substr(equals + 1)));
  }
  return values;
}

std::string CookiesWithout(std::string_view cookies, std::string_view name) {
  const auto is_other = [name](absl::string_view cookie) { return !Sets(cookie, name); };
  return absl::StrJoin(absl::StrSplit(Absl(cookies), ';', is_other), ";");
}

absl::StatusOr<std::string> BodyWithout(const HttpHead& head, std::string_view body, std::string_view name) {
  const auto has_type = [&](absl::string_view type) {
    return std::ranges::any_of(head.fields, [&](const HttpHead::Field& field) {
      return MayBeTakenFor(field.name, "content-type") && absl::StartsWithIgnoreCase(Absl(field.value), type);
    });
  };
  const auto conflict = [&] {
    return absl::InvalidArgumentError(absl::StrCat("the body has a form's field '", Absl(name),
                                                   "', which is for Tariff to set; leave it out"));
  };
  if (has_type("multipart/") && HasPart(body, name)) return conflict();
  if (!has_type("application/x-www-form-urlencoded")) return std::string(body);
  std::string kept = FormWithout(body, name);
  // Other text comes under a form's type too, as curl's JSON does, and must not be cut.
  const bool is_form = std::ranges::all_of(
      body, [](char letter) { return letter != '{' && letter != '"' && letter != '<' && letter != '\0'; });
  if (kept == body || is_form) return kept;
  if (!IsWholeJson(body)) return conflict();
  // JSON has these only in strings, where their escapes mean the same, and split no form.
  std::string escaped = absl::StrReplaceAll(Absl(body), {{"&", "\\u0026"}, {";", "\\u003b"}});
  if (Sets(escaped, name)) return conflict();
  return escaped;
}

}  // namespace tariff::service
