#include "tariff/frame/codec.h"

#include <algorithm>
#include <cstring>
#include <utility>

#include "absl/strings/str_cat.h"
#include "tariff/economy/utf8.h"
#include "tariff/frame/layout.h"

namespace tariff::frame {
namespace {

// The type in which a number travels.
template <class T>
struct Wire {
  using Type = T;
  static constexpr Type From(T value) { return value; }
  static constexpr T To(Type value) { return value; }
};
template <>
struct Wire<bool> {
  using Type = uint8_t;
  static constexpr Type From(bool value) { return value ? 1 : 0; }
  static constexpr bool To(Type value) { return value != 0; }
};
template <>
struct Wire<Duration> {
  using Type = int32_t;
  static constexpr Type From(Duration value) {
    return static_cast<Type>(std::clamp<int64_t>(value.count(), INT32_MIN, INT32_MAX));
  }
  static constexpr Duration To(Type value) { return Duration(value); }
};
template <>
struct Wire<v1::Refusal::Reason> {
  using Type = uint8_t;
  static constexpr Type From(v1::Refusal::Reason value) { return static_cast<Type>(value); }
  static constexpr v1::Refusal::Reason To(Type value) { return static_cast<v1::Refusal::Reason>(value); }
};

// The narrowest type for a section's count.
template <size_t kMost>
using Count = std::conditional_t<kMost <= UINT8_MAX, uint8_t,
                                 std::conditional_t<kMost <= UINT16_MAX, uint16_t, uint32_t>>;

struct Rule {
  const char* name;
  size_t unit = 1;
  bool is_text = false;
};

// Reduces the kinds of field in layout.h to four, which each pass over a frame handles:
//
//   Number(value)                  in the head, at an offset that is known when compiling
//   Section<most>(rule, bytes)     a count in the head, and its bytes behind the head
//   Tail(name, rare)               a section that holds a protocol buffer
//   Nested(part)                   a head and sections of its own, among the sections
//
// A pass that fills the frame gets references that it assigns to.
template <class Pass>
class Walk {
 public:
  void Fixed(auto&... values) { (One(values), ...); }

  template <size_t kMost>
  void Text(const char* name, auto& text) {
    Chars<kMost>({.name = name, .is_text = true}, text);
  }

  template <size_t kMost>
  void Bytes(const char* name, auto& bytes) {
    Chars<kMost>({.name = name}, bytes);
  }

  template <size_t kMost, class Numbers>
  void List(const char* name, Numbers& list) {
    const Rule rule{.name = name, .unit = sizeof(list[0])};
    if constexpr (requires { list.bytes(); }) {
      std::string_view bytes = list.bytes();
      pass().template Section<kMost>(rule, bytes);
      if constexpr (!std::is_const_v<Numbers>) list = Numbers::Over(bytes);
    } else {
      std::string_view bytes(reinterpret_cast<const char*>(list.data()), list.size() * rule.unit);
      pass().template Section<kMost>(rule, bytes);
      if constexpr (!std::is_const_v<Numbers>) {
        if (list.empty() && bytes.empty()) return;
        list.resize(bytes.size() / rule.unit);
        bytes.copy(reinterpret_cast<char*>(list.data()), bytes.size());
      }
    }
  }

  void Owner(const Bulk& /*bulk*/) {}
  void Owner(Bulk& bulk) { bulk.reset(); }

  template <class T>
  void Part(T& part) {
    bool present = part.has_value();
    pass().Number(present);
    if constexpr (!std::is_const_v<T>) {
      if (present != part.has_value()) present ? void(part.emplace()) : part.reset();
    }
    if (part) pass().Nested(*part);
  }

 private:
  Pass& pass() { return static_cast<Pass&>(*this); }

  template <size_t kMost, class View>
  void Chars(Rule rule, View& chars) {
    const auto section = [&](auto& view) { pass().template Section<kMost>(rule, view); };
    if constexpr (Is<View, std::string_view>) {
      section(chars);
    } else {
      Optional(chars, section);
    }
  }

  template <class T>
  void One(T& value) {
    if constexpr (requires { value.has_value(); }) {
      Optional(value, [this](auto& held) { pass().Number(held); });
    } else {
      pass().Number(value);
    }
  }

  // An absent value keeps its place, so that offsets stay fixed.
  template <class T>
  void Optional(T& optional, auto visit) {
    bool present = optional.has_value();
    auto value = optional.value_or(typename T::value_type{});
    pass().Number(present);
    visit(value);
    if constexpr (!std::is_const_v<T>) optional = present ? T(value) : T();
  }
};

struct HeadSize : Walk<HeadSize> {
  template <class T>
  void Number(const T& /*value*/) {
    bytes += sizeof(typename Wire<T>::Type);
  }
  template <size_t kMost>
  void Section(Rule /*rule*/, std::string_view /*view*/) {
    bytes += sizeof(Count<kMost>);
  }
  void Tail(const char* /*name*/, const auto& /*rare*/) { bytes += sizeof(Count<kMaxBytes>); }
  void Nested(const auto& /*part*/) {}

  size_t bytes = 0;
};

// It depends only on the type, so the compiler makes a constant of it.
size_t HeadBytes(const auto& part) {
  HeadSize size;
  Fields(part, size);
  return size.bytes;
}

// These keep the first thing that is wrong with a frame. They take no pass, whose fields can then stay in
// registers.
[[gnu::cold, gnu::noinline]] void Note(absl::Status& fault, const char* name, const char* what) {
  if (fault.ok()) fault = absl::InvalidArgumentError(absl::StrCat("the ", name, " ", what));
}

[[gnu::cold, gnu::noinline]] void NoteExcess(absl::Status& fault, const char* name, size_t unit, size_t count,
                                             size_t most) {
  const char* units = unit == 1 ? " bytes" : " entries";
  Note(fault, name, absl::StrCat("has ", count, units, ", and the limit is ", most).c_str());
}

void CheckText(absl::Status& fault, Rule rule, std::string_view bytes) {
  if (rule.is_text && !IsUtf8(bytes)) Note(fault, rule.name, "is not UTF-8");
}

struct Measurer : Walk<Measurer> {
  explicit Measurer(absl::Status& first_fault) : fault(first_fault) {}

  void Number(const auto& /*value*/) {}
  template <size_t kMost>
  void Section(Rule rule, std::string_view view) {
    if (view.empty()) return;
    if (view.size() > kMost * rule.unit)
      NoteExcess(fault, rule.name, rule.unit, view.size() / rule.unit, kMost);
    CheckText(fault, rule, view);
    bytes += view.size();
  }
  void Tail(const char* name, const auto& rare) {
    const size_t size = rare ? rare->ByteSizeLong() : 0;
    if (size > kMaxBytes) NoteExcess(fault, name, 1, size, kMaxBytes);
    bytes += size;
  }
  void Nested(const auto& part) {
    bytes += HeadBytes(part);
    Fields(part, *this);
  }

  size_t bytes = 0;
  absl::Status& fault;
};

struct Writer : Walk<Writer> {
  template <class T>
  void Number(const T& value) {
    const auto wire = Wire<T>::From(value);
    std::memcpy(head, &wire, sizeof wire);
    head += sizeof wire;
  }
  template <size_t kMost>
  void Section(Rule rule, std::string_view view) {
    Number(static_cast<Count<kMost>>(view.size() / rule.unit));
    rest += view.copy(rest, view.size());
  }
  void Tail(const char* /*name*/, const auto& rare) {
    const int size = rare ? rare->GetCachedSize() : 0;
    Number(static_cast<Count<kMaxBytes>>(size));
    if (size > 0) rare->SerializeWithCachedSizesToArray(reinterpret_cast<uint8_t*>(rest));
    rest += size;
  }
  void Nested(const auto& part) {
    char* const outer = std::exchange(head, rest);
    rest += HeadBytes(part);
    Fields(part, *this);
    head = outer;
  }

  char* head = nullptr;
  char* rest = nullptr;
};

template <class Message>
[[gnu::noinline]] bool ParseTail(std::string_view bytes, Rare<Message>& rare) {
  rare.reset();
  return bytes.empty() || rare.Edit().ParseFromArray(bytes.data(), static_cast<int>(bytes.size()));
}

struct Reader : Walk<Reader> {
  Reader(std::string_view body, absl::Status& first_fault) : rest(body), fault(first_fault) {}

  template <class T>
  void Number(T& value) {
    typename Wire<T>::Type wire;
    std::memcpy(static_cast<void*>(&wire), head, sizeof wire);
    head += sizeof wire;
    value = Wire<T>::To(wire);
  }
  template <size_t kMost>
  void Section(Rule rule, std::string_view& view) {
    Count<kMost> units = 0;
    Number(units);
    view = {rest.data(), 0};
    if (units == 0) return;
    if (units > kMost) return NoteExcess(fault, rule.name, rule.unit, units, kMost);
    const size_t size = units * rule.unit;
    if (size > rest.size()) return Note(fault, rule.name, "passes the frame's end");
    view = {rest.data(), size};
    CheckText(fault, rule, view);
    rest.remove_prefix(size);
  }
  void Tail(const char* name, auto& rare) {
    std::string_view bytes;
    Section<kMaxBytes>({name}, bytes);
    if ((rare || !bytes.empty()) && !ParseTail(bytes, rare)) Note(fault, name, "cannot be parsed");
  }
  void Nested(auto& part) {
    const size_t head_bytes = HeadBytes(part);
    if (rest.size() < head_bytes) return Note(fault, "frame", "is cut short");
    const char* const outer = std::exchange(head, rest.data());
    rest.remove_prefix(head_bytes);
    Fields(part, *this);
    head = outer;
  }

  const char* head = nullptr;
  std::string_view rest;
  absl::Status& fault;
};

// Shows `visit` each of a frame's views that its bulk does not hold. It may assign to them.
template <class Visit>
struct Views {
  void Fixed(const auto&... /*values*/) {}
  template <size_t kMost>
  void Text(const char* name, auto& text) {
    Bytes<kMost>(name, text);
  }
  template <size_t kMost, class View>
  void Bytes(const char* name, View& bytes) {
    if constexpr (Is<View, std::string_view>) {
      if (!bytes.empty() && (bulk == nullptr || !bulk->Holds(bytes))) visit(bytes);
    } else if (bytes) {
      Bytes<kMost>(name, *bytes);
    }
  }
  template <size_t kMost, class Numbers>
  void List(const char* /*name*/, Numbers& list) {
    if constexpr (requires { list.bytes(); }) {
      std::string_view bytes = list.bytes();
      visit(bytes);
      list = Numbers::Over(bytes);
    }
  }
  void Tail(const char* /*name*/, const auto& /*rare*/) {}
  void Part(auto& part) {
    if (part) Fields(*part, *this);
  }

  void Owner(const Bulk& owner) { bulk = &owner; }

  Visit visit;
  const Bulk* bulk = nullptr;
};

template <class Visit>
void ForEachView(auto& frame, Visit visit) {
  Views<Visit> views{visit};
  Fields(frame, views);
}

}  // namespace

// Flattened, each is straight-line code with fixed offsets.

template <class Frame>
[[gnu::flatten]] absl::StatusOr<size_t> Measure(const Frame& frame) {
  absl::Status fault;
  Measurer measurer(fault);
  measurer.Nested(frame);
  if (!fault.ok()) return fault;
  return measurer.bytes;
}

template <class Frame>
[[gnu::flatten]] void Write(const Frame& frame, std::span<char> body) {
  Writer writer;
  writer.rest = body.data();
  writer.Nested(frame);
}

template <class Frame>
[[gnu::flatten]] absl::Status Parse(std::string_view body, Frame& frame) {
  absl::Status fault;
  Reader reader(body, fault);
  reader.Nested(frame);
  if (!reader.rest.empty()) Note(fault, "frame", "has bytes after its last field");
  if constexpr (requires { frame.outcome; }) {
    const Outcome& outcome = frame.outcome;
    if (outcome.answer.has_value() + outcome.refusal.has_value() + outcome.error.has_value() > 1)
      Note(fault, "frame", "has two outcomes");
  }
  return fault;
}

template <class Part>
[[gnu::flatten]] size_t ViewedBytes(Part& part) {
  size_t bytes = 0;
  ForEachView(part, [&](std::string_view view) { bytes += view.size(); });
  return bytes;
}

template <class Part>
[[gnu::flatten]] void CopyViews(Part& part, char* into) {
  ForEachView(part, [&](std::string_view& view) {
    view = {into, view.copy(into, view.size())};
    into += view.size();
  });
}

// NOLINTBEGIN(bugprone-macro-parentheses): the argument is a type.
#define TARIFF_PART(Part)             \
  template size_t ViewedBytes(Part&); \
  template void CopyViews(Part&, char*)
#define TARIFF_FRAME(Frame)                              \
  template absl::StatusOr<size_t> Measure(const Frame&); \
  template void Write(const Frame&, std::span<char>);    \
  template absl::Status Parse(std::string_view, Frame&); \
  TARIFF_PART(Frame)
// NOLINTEND(bugprone-macro-parentheses)
TARIFF_FRAME(Call);
TARIFF_FRAME(Response);
TARIFF_FRAME(Work);
TARIFF_FRAME(Reply);
TARIFF_FRAME(Cancel);
TARIFF_PART(Request);
TARIFF_PART(Answer);
TARIFF_PART(Outcome);

std::string WriteUpToPayload(Call call, size_t size) {
  const auto count = static_cast<Count<kMaxBytes>>(std::exchange(call.request.payload, {}).size());
  std::string start(size - count, 0);
  Write(call, start);
  // The last section's count ends the head.
  std::memcpy(&start[HeadBytes(call) - sizeof count], &count, sizeof count);
  return start;
}

absl::Status ParseAny(uint8_t type, std::string_view body, absl::FunctionRef<void(Any)> use) {
  const auto parse = [&]<class Frame>(std::type_identity<Frame> /*type*/) {
    Frame frame;
    absl::Status parsed = Parse(body, frame);
    if (parsed.ok()) use(&frame);
    return parsed;
  };
  switch (static_cast<Type>(type)) {
    case Type::kCall:
      return parse(std::type_identity<Call>());
    case Type::kResponse:
      return parse(std::type_identity<Response>());
    case Type::kWork:
      return parse(std::type_identity<Work>());
    case Type::kReply:
      return parse(std::type_identity<Reply>());
    case Type::kCancel:
      return parse(std::type_identity<Cancel>());
  }
  return absl::UnimplementedError(absl::StrCat("unknown frame type ", int{type}));
}

}  // namespace tariff::frame
