#include "tariff/frame/codec.h"

#include <gmock/gmock.h>

#include <algorithm>
#include <deque>
#include <vector>

#include "absl/strings/escaping.h"
#include "tariff/economy/random.h"
#include "tariff/frame/layout.h"

namespace tariff::frame {
namespace {

using testing::HasSubstr;

template <class Frame>
std::string Bytes(const Frame& frame) {
  std::string body(Measure(frame).value(), 0);
  Write(frame, body);
  return body;
}

// Gives each field a random value, and counts them.
class Filler {
 public:
  explicit Filler(uint64_t seed) : random_(seed) {}

  void Fixed(auto&... values) { ((Draw(values), Cover(values)), ...); }
  template <size_t kMost>
  void Text(const char* /*name*/, std::string_view& text) {
    std::string& made = sections_.emplace_back();
    for (size_t count = Count(kMost / 2); count > 0; --count) made += random_.Next() % 2 == 0 ? "a" : "é";
    Cover(text = made);
  }
  template <size_t kMost, class View>
  void Bytes(const char* /*name*/, View& bytes) {
    bytes = random_.Next() % 4 == 0 ? View() : View(Noise(Count(kMost)));
    Cover(bytes);
  }
  template <size_t kMost, class T>
  void List(const char* /*name*/, Packed<T>& list) {
    Cover(list = Packed<T>::Over(Noise(Count(kMost) * sizeof(T))));
  }

  size_t fields() const { return fields_; }

 private:
  void Cover(const auto& /*field*/) { ++fields_; }
  size_t Count(size_t most) {
    return random_.Next() % 3 == 0 ? 0 : random_.Next() % (std::min<size_t>(most, 300) + 1);
  }
  std::string_view Noise(size_t size) {
    std::string& made = sections_.emplace_back(size, 0);
    std::ranges::generate(made, [this] { return static_cast<char>(random_.Next()); });
    return made;
  }

  template <class T>
  void Draw(T& value) {
    if constexpr (requires { value.has_value(); }) {
      random_.Next() % 2 == 0 ? value.reset() : Draw(value.emplace());
    } else if constexpr (requires { value.amount; }) {
      Draw(value.amount);
    } else if constexpr (std::is_same_v<T, Time>) {
      value = Time(Duration(random_.Next()));
    } else if constexpr (std::is_same_v<T, Duration>) {
      value = Duration(static_cast<int32_t>(random_.Next()));
    } else if constexpr (std::is_same_v<T, bool> || std::is_same_v<T, v1::Refusal::Reason>) {
      value = static_cast<T>(random_.Next() % (std::is_same_v<T, bool> ? 2 : 256));
    } else {
      value = static_cast<T>(random_.Next());
    }
  }

  Random random_;
  std::deque<std::string> sections_;
  size_t fields_ = 0;
};

template <class Frame>
class Frames : public testing::Test {};
using AllFrames = testing::Types<Call, Work, Cancel, Answer, Refusal, Error, Ack, HostLoad>;
TYPED_TEST_SUITE(Frames, AllFrames);

TYPED_TEST(Frames, ParseBackToThemselvesAtAnyAlignment) {
  // One struct takes all, so nothing of an earlier frame may show.
  TypeParam parsed;
  for (uint64_t seed = 1; seed <= 300; ++seed) {
    Filler filler(seed);
    TypeParam frame;
    Fields(frame, filler);
    const std::string buffer = std::string(seed % 8, 'x') + Bytes(frame);
    ASSERT_EQ(Parse(std::string_view(buffer).substr(seed % 8), parsed), absl::OkStatus()) << seed;
    ASSERT_TRUE(parsed == frame) << seed;
  }
}

TYPED_TEST(Frames, AreRefusedIfCutShortOrLengthened) {
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    Filler filler(seed);
    TypeParam frame;
    Fields(frame, filler);
    const std::string body = Bytes(frame);
    for (size_t size = 0; size < body.size(); ++size) {
      // A copy, so that a sanitizer sees any read beyond it.
      const std::vector<char> cut(body.data(), body.data() + size);
      ASSERT_FALSE(Parse({cut.data(), size}, frame).ok()) << seed << " " << size;
    }
    EXPECT_THAT(std::string(Parse(body + "x", frame).message()), HasSubstr("bytes after its last field"));
  }
}

TYPED_TEST(Frames, ThatAreKeptOutlastTheirBytesAndAMoveOfTheirStorage) {
  std::string storage;
  for (uint64_t seed = 1; seed <= 100; ++seed) {
    Filler filler(seed);
    TypeParam frame;
    Fields(frame, filler);
    std::string body = Bytes(frame);
    TypeParam kept;
    ASSERT_TRUE(Parse(body, kept).ok());
    Keep(kept, storage);
    std::ranges::fill(body, 0);
    std::string moved = std::exchange(storage, "overwritten....");
    ASSERT_TRUE(kept == frame) << seed;
    storage = std::move(moved);
  }
}

// Converts to any member, so that the most of them which make a `Part` count its members.
struct AnyMember {
  template <class T>
  operator T() const {
    return T();
  }  // NOLINT(google-explicit-constructor)
};
template <class Part, class... Members>
constexpr size_t MembersOf() {
  if constexpr (requires { Part{Members{}..., AnyMember{}}; })
    return MembersOf<Part, Members..., AnyMember>();
  return sizeof...(Members);
}

// `Parts` are its members that are structs themselves.
template <class Whole, class... Parts>
void ExpectAllMembersTravel() {
  const auto fields = [](auto part) {
    Filler filler(1);
    Fields(part, filler);
    return filler.fields();
  };
  EXPECT_EQ(fields(Whole()), ((fields(Parts()) - 1) + ... + MembersOf<Whole>())) << typeid(Whole).name();
}

TEST(Layout, LeavesOutNoMember) {
  ExpectAllMembersTravel<Request>();
  ExpectAllMembersTravel<Attempt>();
  ExpectAllMembersTravel<Bid>();
  ExpectAllMembersTravel<Entry>();
  ExpectAllMembersTravel<Terms>();
  ExpectAllMembersTravel<Reply>();
  ExpectAllMembersTravel<Ranking>();
  ExpectAllMembersTravel<Call, Attempt, Request>();
  ExpectAllMembersTravel<Work, Attempt, Bid, Entry, Terms, Request>();
  ExpectAllMembersTravel<Cancel>();
  ExpectAllMembersTravel<Answer, Reply, Ranking>();
  ExpectAllMembersTravel<Refusal, Reply>();
  ExpectAllMembersTravel<Error, Reply>();
  ExpectAllMembersTravel<Ack>();
  ExpectAllMembersTravel<HostLoad>();
}

TEST(Layout, IsAHeadOfLittleEndianNumbersAndThenTheSections) {
  const Refusal refusal{
      .reply = {.id = 0x0102, .sent_at = Time(Duration(3)), .queueing_delay = Duration(-1), .tail = "T"},
      .reason = v1::Refusal::OVERLOADED,
      .gateway_cut_off = true,
      .region = "east"};
  EXPECT_EQ(absl::BytesToHexString(Bytes(refusal)),
            "0201000000000000"  // id
            "0300000000000000"  // sent_at
            "ffffffff"          // queueing_delay
            "00000000"          // core_wait
            "0000000000"        // no lane_time
            "00"                // provisional
            "01000000"          // the tail's size
            "0700"              // reason, casualties
            "00000100"          // its four flags
            "0400"              // the region's size
            "54"
            "65617374");
}

TEST(Measure, NamesWhatWouldNotParse) {
  const std::vector<double> features(kMaxFeatures + 1);
  EXPECT_EQ(Measure(Call{.request = {.features = Packed<double>(features)}}).status().message(),
            "the list of features has 1025 entries, and the limit is 1024");
  const std::string name(kMaxNameBytes + 1, 'a');
  EXPECT_EQ(Measure(Call{.request = {.product = name}}).status().message(),
            "the product has 4097 bytes, and the limit is 4096");
  EXPECT_EQ(Measure(Call{.request = {.surface = "f\xE9\xE9"
                                                "d"}})
                .status()
                .message(),
            "the surface is not UTF-8");
}

TEST(Parse, NamesWhatIsWrong) {
  const std::vector<float> paces(kMaxScorers, 1);
  std::string body = Bytes(HostLoad{.pace = Packed<float>(paces)});
  HostLoad load;
  EXPECT_EQ(Parse(body.substr(0, body.size() - 1), load).message(),
            "the list of paces passes the frame's end");
  ++body[body.find(static_cast<char>(kMaxScorers))];
  EXPECT_EQ(Parse(body + "four", load).message(), "the list of paces has 13 entries, and the limit is 12");
  body = Bytes(Error{.cause = "é"});
  body.back() = 'e';
  Error error;
  EXPECT_EQ(Parse(body, error).message(), "the cause is not UTF-8");
}

TEST(Write, CutsALongDurationRatherThanWrapIt) {
  const std::string body = Bytes(Call{.attempt = {.time_left = Duration::max(), .margin = Duration::min()}});
  Call call;
  ASSERT_TRUE(Parse(body, call).ok());
  EXPECT_GT(call.attempt.time_left, std::chrono::minutes(35));
  EXPECT_LT(call.attempt.margin, -std::chrono::minutes(35));
}

}  // namespace
}  // namespace tariff::frame
