#include "tariff/frame/codec.h"

#include <gmock/gmock.h>

#include <algorithm>
#include <deque>
#include <vector>

#include "absl/strings/escaping.h"
#include "tariff/economy/random.h"
#include "tariff/frame/kept.h"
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
  void Text(const char* /*name*/, auto& text) {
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
  template <size_t kMost>
  void List(const char* /*name*/, auto& list) {
    list.resize(Count(kMost));
    for (float& number : list) Draw(number);
    Cover(list);
  }
  template <class Message>
  void Tail(const char* /*name*/, Rare<Message>& rare) {
    if (random_.Next() % 2 == 0) rare.Edit().set_warning(std::string(Count(100), 'w'));
    Cover(rare);
  }
  void Tail(const char* /*name*/, Rare<wire::WorkTail>& rare) {
    if (random_.Next() % 2 == 0) rare.Edit().mutable_resume()->add_items(random_.Next());
    Cover(rare);
  }
  void Owner(const Bulk& bulk) { Cover(bulk); }
  template <class T>
  void Part(std::optional<T>& part) {
    const size_t before = fields_;
    if (random_.Next() % 2 == 0) Fields(*(part = T()), *this);
    fields_ = before + 1;
  }

  template <class Frame>
  Frame Make() {
    Frame frame;
    Fields(frame, *this);
    if constexpr (requires { frame.outcome; }) {
      if (frame.outcome.answer) frame.outcome.refusal.reset();
      if (frame.outcome.answer || frame.outcome.refusal) frame.outcome.error.reset();
    }
    return frame;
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
using AllFrames = testing::Types<Call, Response, Work, Reply, Cancel>;
TYPED_TEST_SUITE(Frames, AllFrames);

TYPED_TEST(Frames, ParseBackToThemselvesAtAnyAlignment) {
  // One struct takes all, so nothing of an earlier frame may show.
  TypeParam parsed;
  for (uint64_t seed = 1; seed <= 300; ++seed) {
    Filler filler(seed);
    auto frame = filler.Make<TypeParam>();
    const std::string buffer = std::string(seed % 8, 'x') + Bytes(frame);
    ASSERT_EQ(Parse(std::string_view(buffer).substr(seed % 8), parsed), absl::OkStatus()) << seed;
    ASSERT_TRUE(parsed == frame) << seed;
  }
}

TYPED_TEST(Frames, AreRefusedIfCutShortOrLengthened) {
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    Filler filler(seed);
    auto frame = filler.Make<TypeParam>();
    const std::string body = Bytes(frame);
    for (size_t size = 0; size < body.size(); ++size) {
      // A copy, so that a sanitizer sees any read beyond it.
      const std::vector<char> cut(body.data(), body.data() + size);
      ASSERT_FALSE(Parse({cut.data(), size}, frame).ok()) << seed << " " << size;
    }
    EXPECT_THAT(std::string(Parse(body + "x", frame).message()), HasSubstr("bytes after its last field"));
  }
}

TYPED_TEST(Frames, ThatAreKeptOutlastTheirBytes) {
  Kept<TypeParam> kept;
  for (uint64_t seed = 1; seed <= 100; ++seed) {
    Filler filler(seed);
    auto frame = filler.Make<TypeParam>();
    std::string body = Bytes(frame);
    TypeParam parsed;
    ASSERT_TRUE(Parse(body, parsed).ok());
    kept.Keep(std::move(parsed));
    std::ranges::fill(body, 0);
    ASSERT_TRUE(kept == frame) << seed;
  }
}

TEST(Kept, SharesWhatItsBulkHolds) {
  std::string surface = "feed";
  Request request{.surface = surface, .bulk = MakeBulk(std::string(1000, 'p'))};
  request.payload = *request.bulk;
  const Kept<Request> kept(request);
  EXPECT_EQ(kept.payload.data(), request.payload.data());
  request = {};
  surface = "gone";
  EXPECT_EQ(kept.surface, "feed");
  EXPECT_EQ(kept.payload, std::string(1000, 'p'));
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
  ExpectAllMembersTravel<Handoff>();
  ExpectAllMembersTravel<Answer>();
  ExpectAllMembersTravel<Refusal>();
  ExpectAllMembersTravel<Outcome>();
  ExpectAllMembersTravel<HostLoad>();
  ExpectAllMembersTravel<Call, Attempt, Request>();
  ExpectAllMembersTravel<Response, Outcome>();
  ExpectAllMembersTravel<Work, Attempt, Bid, Entry, Terms, Request>();
  ExpectAllMembersTravel<Reply, Outcome>();
  ExpectAllMembersTravel<Cancel>();
}

TEST(Layout, IsAHeadOfLittleEndianNumbersAndThenTheSections) {
  const Refusal refusal{.reason = v1::Refusal::OVERLOADED, .gateway_cut_off = true, .region = "east"};
  const Response response{.tag = 0x0102,
                          .sent_at = Time(Duration(3)),
                          .product_deadline = Duration(-1),
                          .outcome = {.refusal = refusal}};
  EXPECT_EQ(absl::BytesToHexString(Bytes(response)),
            "0201000000000000"    // tag
            "0000000000000000"    // request_id
            "010300000000000000"  // sent_at
            "0000000000000000"    // received
            "ffffffff"            // product_deadline
            "00"                  // provisional
            "0001"                // no answer, and a refusal
            "0000000000"          // no error
            "0700000000"          // the refusal's reason and casualties
            "00000100"            // its four flags
            "0400"                // the region's size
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

TEST(Measure, FindsABadByteAtAnyPlaceOfAText) {
  for (size_t size = 1; size <= 33; ++size) {
    EXPECT_TRUE(Measure(Call{.request = {.surface = std::string(size, 'a')}}).ok()) << size;
    EXPECT_TRUE(Measure(Call{.request = {.surface = std::string(size, 'a') + "\xC3\xA9"}}).ok()) << size;
    for (size_t place = 0; place < size; ++place) {
      std::string text(size, 'a');
      text[place] = '\x80';
      EXPECT_FALSE(Measure(Call{.request = {.surface = text}}).ok()) << place << " of " << size;
    }
  }
}

TEST(Write, UpToACallsPayloadLeavesOnlyThat) {
  const std::string payload(70'000, 'p');
  const Call call{.attempt = {.id = 7},
                  .request = {.surface = "feed", .candidates = "some", .payload = payload}};
  std::string whole(Measure(call).value(), 0);
  Write(call, whole);
  EXPECT_TRUE(WriteUpToPayload(call, whole.size()) + payload == whole);
}

TEST(Parse, NamesWhatIsWrong) {
  Reply reply;
  reply.load.emplace().pace.assign(kMaxScorers, 1);
  std::string body = Bytes(reply);
  EXPECT_EQ(Parse(body.substr(0, body.size() - 1), reply).message(),
            "the list of paces passes the frame's end");
  ++body[body.find(static_cast<char>(kMaxScorers))];
  EXPECT_EQ(Parse(body + "four", reply).message(), "the list of paces has 13 entries, and the limit is 12");
  body = Bytes(Reply{.outcome = {.error = "é"}});
  body.back() = 'e';
  EXPECT_EQ(Parse(body, reply).message(), "the cause is not UTF-8");
  body = Bytes(Reply{.outcome = {.refusal = Refusal{}, .error = ""}});
  EXPECT_EQ(Parse(body, reply).message(), "the frame has two outcomes");
  Reply warned;
  warned.tail.Edit().set_warning("w");
  body = Bytes(warned);
  ++body[body.size() - 2];
  EXPECT_EQ(Parse(body, reply).message(), "the tail cannot be parsed");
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
