#include "tariff/mesh/spares.h"

#include <gtest/gtest.h>

#include <functional>
#include <random>
#include <thread>

namespace tariff {
namespace {

wire::Message AnyMessage(std::mt19937& random) {
  const auto maybe = [&] { return random() % 2 == 0; };
  wire::Message message;
  if (maybe()) {
    wire::Work& work = *message.mutable_work();
    if (maybe()) work.add_gain(1);
    if (maybe()) work.set_tenant("surface/feed");
    if (maybe()) work.mutable_study()->set_measure(true);
    if (maybe()) work.mutable_request();
    if (maybe()) work.mutable_request()->set_payload(std::string(random() % 2000, 'x'));
    if (maybe()) work.mutable_request()->set_value(2);
    return message;
  }
  wire::Reply& reply = *message.mutable_reply();
  if (maybe()) reply.set_id(random());
  if (maybe()) reply.mutable_refusal();
  if (maybe()) reply.mutable_answer()->add_items(random());
  if (maybe()) reply.mutable_answer()->set_depth(maybe() ? "deep" : "");
  return message;
}

TEST(Spares, ParseAsNewMessagesDoWhateverTheyHeldBefore) {
  std::mt19937 random(1);
  for (int round = 0; round < 20'000; ++round) {
    std::string bytes = AnyMessage(random).SerializeAsString();
    if (random() % 8 == 0) bytes += AnyMessage(random).SerializeAsString();
    if (random() % 8 == 0) bytes[random() % bytes.size()] = static_cast<char>(random() % 128);
    wire::Message plain;
    wire::Message spare;
    const bool parses = plain.ParseFromString(bytes);
    ASSERT_EQ(ParseIntoSpares(bytes, spare), parses);
    ASSERT_TRUE(!parses || spare.SerializeAsString() == plain.SerializeAsString()) << plain.DebugString();
    Recycle(spare);
  }
}

TEST(Spares, KeepTheRoomOfSmallPartsOnly) {
  for (const size_t bytes : {100, 100'000}) {
    wire::Message message;
    message.set_allocated_call(SpareRequest().release());
    message.mutable_call()->set_payload(std::string(bytes, 'x'));
    Recycle(message);
    const std::unique_ptr<v1::RankRequest> spare = SpareRequest();
    EXPECT_EQ(spare->ByteSizeLong(), 0);
    EXPECT_EQ(spare->payload().capacity() >= bytes, bytes == 100);
  }
}

TEST(Spares, MayBeAskedForAfterTheirThreadHasFreedThem) {
  static const auto use = [] {
    wire::Message message;
    message.set_allocated_call(SpareRequest().release());
    message.mutable_call()->add_features(1);
    Recycle(message);
  };
  struct Last {
    ~Last() {
      use();
      EXPECT_EQ(SpareRequest()->features().Capacity(), 0);
    }
  };
  std::thread([] {
    thread_local const Last last;
    use();
  }).join();
}

// By reflection, so that a field which is added later is tried too.
template <class Part>
void ExpectNoFieldToKeepMuchRoom(const std::function<Part*(wire::Message&)>& part_of,
                                 const std::function<size_t()>& spare_bytes) {
  using Field = google::protobuf::FieldDescriptor;
  for (int index = 0; index < Part::descriptor()->field_count(); ++index) {
    const Field* field = Part::descriptor()->field(index);
    wire::Message message;
    Part* part = part_of(message);
    const google::protobuf::Reflection& fields = *Part::GetReflection();
    if (field->cpp_type() == Field::CPPTYPE_STRING) fields.SetString(part, field, std::string(400'000, 'x'));
    for (int item = 0; field->is_repeated() && item < 100'000; ++item) {
      if (field->cpp_type() == Field::CPPTYPE_FLOAT) fields.AddFloat(part, field, 0);
      if (field->cpp_type() == Field::CPPTYPE_DOUBLE) fields.AddDouble(part, field, 0);
      if (field->cpp_type() == Field::CPPTYPE_UINT64) fields.AddUInt64(part, field, 0);
    }
    Recycle(message);
    EXPECT_LT(spare_bytes(), 100'000U) << field->full_name();
  }
}

TEST(Spares, KeepNoLongFieldOfAnyKind) {
  ExpectNoFieldToKeepMuchRoom<v1::RankRequest>(&wire::Message::mutable_call,
                                               [] { return SpareRequest()->SpaceUsedLong(); });
  ExpectNoFieldToKeepMuchRoom<wire::Work>(&wire::Message::mutable_work,
                                          [] { return SpareWork()->SpaceUsedLong(); });
}

}  // namespace
}  // namespace tariff
