#include "tariff/frame/public_api.h"

#include <google/protobuf/util/message_differencer.h>
#include <gtest/gtest.h>

#include <set>

namespace tariff::frame {
namespace {

using google::protobuf::FieldDescriptor;
using google::protobuf::Message;

// Sets the field to something but its default. A message is only made present.
void Set(Message& message, const FieldDescriptor& field) {
  const google::protobuf::Reflection& by = *message.GetReflection();
  const bool list = field.is_repeated();
  switch (field.cpp_type()) {
    case FieldDescriptor::CPPTYPE_UINT64:
      return list ? by.AddUInt64(&message, &field, 1ULL << 63) : by.SetUInt64(&message, &field, 1ULL << 63);
    case FieldDescriptor::CPPTYPE_FLOAT:
      return list ? by.AddFloat(&message, &field, 0.1F) : by.SetFloat(&message, &field, 0.1F);
    case FieldDescriptor::CPPTYPE_DOUBLE:
      return list ? by.AddDouble(&message, &field, 0.1) : by.SetDouble(&message, &field, 0.1);
    case FieldDescriptor::CPPTYPE_UINT32:
      return by.SetUInt32(&message, &field, 7);
    case FieldDescriptor::CPPTYPE_BOOL:
      return by.SetBool(&message, &field, true);
    case FieldDescriptor::CPPTYPE_STRING:
      return by.SetString(&message, &field, field.name());
    case FieldDescriptor::CPPTYPE_MESSAGE:
      by.MutableMessage(&message, &field);
      return;
    default:
      FAIL() << field.name() << " is of a type that this test cannot set";
  }
}

// `again` may hold an earlier message.
template <class Public>
void ExpectUnchanged(const Public& message, Public& again) {
  std::string scratch = "stale";
  if constexpr (std::is_same_v<Public, v1::Answer>) {
    Fill(ViewOf(message), again);
  } else {
    ASSERT_EQ(Fill(ViewOf(message, scratch), again), absl::OkStatus());
  }
  EXPECT_TRUE(google::protobuf::util::MessageDifferencer::Equals(message, again))
      << message.ShortDebugString() << " became " << again.ShortDebugString();
}

// So a field that is added to the API fails here, until it has a place in the frames.
template <class Public>
void ExpectEachFieldSurvives(const std::set<std::string>& but) {
  Public all;
  Public again;
  for (int index = 0; index < Public::descriptor()->field_count(); ++index) {
    const FieldDescriptor& field = *Public::descriptor()->field(index);
    if (but.contains(field.name())) continue;
    Public one;
    Set(one, field);
    Set(all, field);
    ExpectUnchanged(all, again);
    ExpectUnchanged(one, again);
  }
}

TEST(PublicApi, EachFieldOfAnAnswerSurvives) { ExpectEachFieldSurvives<v1::Answer>({}); }

TEST(PublicApi, EachFieldOfARequestSurvivesButThoseOfItsStreamAndAttempt) {
  ExpectEachFieldSurvives<v1::RankRequest>({"time_left_us", "report", "tag", "provisional", "sent_us", "ping",
                                            "margin_us", "grace_us", "may_bounce", "duplicate",
                                            "refused_before", "casualties", "copy_key", "cancel", "place",
                                            "own_refusals"});
}

TEST(PublicApi, AnEstimateAndCandidatesShareTheScratch) {
  v1::RankRequest request;
  (*request.mutable_estimate()->mutable_quality())["deep"] = 0.5;
  for (uint64_t id = 0; id < 1000; ++id) request.mutable_candidates()->add_ids(id);
  v1::RankRequest again;
  ExpectUnchanged(request, again);
  EXPECT_EQ(Fill(Request{.candidates = "\xFF"}, again).message(), "the candidates cannot be parsed");
}

TEST(PublicApi, ARouterAddsToATailButCannotAddItems) {
  v1::Answer host;
  host.add_items(4);
  host.mutable_explanation()->set_host_ms(1);
  Answer view = ViewOf(host);
  view.tail.Edit().add_items(5);
  view.tail.Edit().mutable_explanation()->set_gateway_ms(2);
  v1::Answer answer;
  Fill(view, answer);
  EXPECT_EQ(answer.ShortDebugString(), "items: 4 explanation { gateway_ms: 2 host_ms: 1 }");
}

}  // namespace
}  // namespace tariff::frame
