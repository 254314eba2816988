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

// Reduces the kinds of field in layout.h to two, which each pass over a frame handles:
//
//   Number(value)                  in the head, at an offset that is known when compiling
//   Section<most>(rule, bytes)     a count in the head, and its bytes behind the head
//
// A pass that changes the frame gets references that it may assign to.
template <class Pass>
class Walk {
 public:
  constexpr void Fixed(auto&... values) { (One(values), ...); }

  template <size_t kMost>
  constexpr void Text(const char* name, auto& text) {
    pass().template Section<kMost>({.name = name, .is_text = true}, text);
  }

  template <size_t kMost, class View>
  constexpr void Bytes(const char* name, View& bytes) {
    const auto section = [&](auto& view) { pass().template Section<kMost>({.name = name}, view); };
    if constexpr (Is<View, std::string_view>) {
      section(bytes);
    } else {
      Optional(bytes, section);
    }
  }

  template <size_t kMost, class View>
  constexpr void List(const char* name, View& list) {
    std::string_view bytes = list.bytes();
    pass().template Section<kMost>({.name = name, .unit = sizeof(list[0])}, bytes);
    if constexpr (!std::is_const_v<View>) list = View::Over(bytes);
  }

 private:
  constexpr Pass& pass() { return static_cast<Pass&>(*this); }

  template <class T>
  constexpr void One(T& value) {
    if constexpr (requires { value.has_value(); }) {
      Optional(value, [this](auto& held) { pass().Number(held); });
    } else {
      pass().Number(value);
    }
  }

  // An absent value keeps its place, so that offsets stay fixed.
  template <class T>
  constexpr void Optional(T& optional, auto visit) {
    bool present = optional.has_value();
    auto value = optional.value_or(typename T::value_type{});
    pass().Number(present);
    visit(value);
    if constexpr (!std::is_const_v<T>) optional = present ? T(value) : T();
  }
};

struct HeadSize : Walk<HeadSize> {
  template <class T>
  constexpr void Number(const T& /*value*/) {
    bytes += sizeof(typename Wire<T>::Type);
  }
  template <size_t kMost>
  constexpr void Section(Rule /*rule*/, std::string_view /*view*/) {
    bytes += sizeof(Count<kMost>);
  }

  size_t bytes = 0;
};

template <class Frame>
constexpr size_t kHeadBytes = [] {
  const Frame frame;
  HeadSize size;
  Fields(frame, size);
  return size.bytes;
}();

// The first thing that is wrong with a frame. Its text is made only then.
struct Fault {
  [[gnu::cold, gnu::noinline]] absl::Status Describe() const {
    return absl::InvalidArgumentError(most == 0 ? absl::StrCat("the ", rule.name, " ", what)
                                                : absl::StrCat("the ", rule.name, " has ", count,
                                                               rule.unit == 1 ? " bytes" : " entries",
                                                               ", and the limit is ", most));
  }
  // Returns whether the section is sound.
  template <size_t kMost>
  bool Check(Rule checked, size_t units, std::string_view bytes) {
    if (units > kMost) return Note({.rule = checked, .count = units, .most = kMost});
    if (bytes.size() != units * checked.unit)
      return Note({.rule = checked, .what = "passes the frame's end"});
    return !checked.is_text || IsUtf8(bytes) || Note({.rule = checked, .what = "is not UTF-8"});
  }
  bool Note(const Fault& fault) {
    if (rule.name == nullptr) *this = fault;
    return false;
  }

  Rule rule{nullptr};
  const char* what = "";
  size_t count = 0;
  size_t most = 0;
};

struct Measurer : Walk<Measurer> {
  void Number(const auto& /*value*/) {}
  template <size_t kMost>
  void Section(Rule rule, std::string_view view) {
    fault.Check<kMost>(rule, view.size() / rule.unit, view);
    bytes += view.size();
  }

  size_t bytes = 0;
  Fault fault;
};

struct Writer : Walk<Writer> {
  Writer(char* body, size_t head_bytes) : head(body), rest(body + head_bytes) {}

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

  char* head;
  char* rest;
};

struct Reader : Walk<Reader> {
  Reader(std::string_view body, size_t head_bytes) : head(body.data()), rest(body.substr(head_bytes)) {}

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
    view = rest.substr(0, units * rule.unit);
    if (!fault.Check<kMost>(rule, units, view)) view = {};
    rest.remove_prefix(view.size());
  }

  const char* head;
  std::string_view rest;
  Fault fault;
};

struct SectionSize : Walk<SectionSize> {
  void Number(const auto& /*value*/) {}
  template <size_t kMost>
  void Section(Rule /*rule*/, std::string_view view) {
    bytes += view.size();
  }

  size_t bytes = 0;
};

struct Keeper : Walk<Keeper> {
  explicit Keeper(char* storage) : next(storage) {}

  void Number(const auto& /*value*/) {}
  template <size_t kMost>
  void Section(Rule /*rule*/, std::string_view& view) {
    view = {next, view.copy(next, view.size())};
    next += view.size();
  }

  char* next;
};

}  // namespace

// Flattened, each is straight-line code with fixed offsets.

template <class Frame>
[[gnu::flatten]] absl::StatusOr<size_t> Measure(const Frame& frame) {
  Measurer measurer;
  Fields(frame, measurer);
  if (measurer.fault.rule.name != nullptr) return measurer.fault.Describe();
  return kHeadBytes<Frame> + measurer.bytes;
}

template <class Frame>
[[gnu::flatten]] void Write(const Frame& frame, std::span<char> body) {
  Writer writer(body.data(), kHeadBytes<Frame>);
  Fields(frame, writer);
}

template <class Frame>
[[gnu::flatten]] absl::Status Parse(std::string_view body, Frame& frame) {
  if (body.size() < kHeadBytes<Frame>) return Fault{.rule = {"frame"}, .what = "is cut short"}.Describe();
  Reader reader(body, kHeadBytes<Frame>);
  Fields(frame, reader);
  if (!reader.rest.empty()) reader.fault.Note({.rule = {"frame"}, .what = "has bytes after its last field"});
  return reader.fault.rule.name == nullptr ? absl::OkStatus() : reader.fault.Describe();
}

template <class Frame>
[[gnu::flatten]] void Keep(Frame& frame, std::string& storage) {
  SectionSize size;
  Fields(std::as_const(frame), size);
  // A small string lies within its object, and would leave the views behind when that is moved.
  if (storage.size() < size.bytes) storage.resize(std::max(size.bytes, sizeof(std::string)));
  Keeper keeper(storage.data());
  Fields(frame, keeper);
}

// NOLINTBEGIN(bugprone-macro-parentheses): the argument is a type.
#define TARIFF_FRAME(Frame)                              \
  template absl::StatusOr<size_t> Measure(const Frame&); \
  template void Write(const Frame&, std::span<char>);    \
  template absl::Status Parse(std::string_view, Frame&); \
  template void Keep(Frame&, std::string&)
// NOLINTEND(bugprone-macro-parentheses)
TARIFF_FRAME(Call);
TARIFF_FRAME(Work);
TARIFF_FRAME(Cancel);
TARIFF_FRAME(Answer);
TARIFF_FRAME(Refusal);
TARIFF_FRAME(Error);
TARIFF_FRAME(Ack);
TARIFF_FRAME(HostLoad);

}  // namespace tariff::frame
