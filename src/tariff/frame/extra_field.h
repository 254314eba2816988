#pragma once

#include <google/protobuf/unknown_field_set.h>

#include <cstdint>

#include "tariff/v1/ranking.pb.h"

namespace tariff::frame {

// A `uint64` field that only Tariff's own programs exchange, and that the message's .proto file does not
// declare. It is encoded and copied like a declared one, and 0 if absent.
template <class Message, int kNumber>
struct ExtraField {
  static uint64_t Get(const Message& message) {
    const google::protobuf::UnknownFieldSet& fields = Message::GetReflection()->GetUnknownFields(message);
    for (int index = 0; index < fields.field_count(); ++index) {
      const google::protobuf::UnknownField& field = fields.field(index);
      if (field.number() == kNumber && field.type() == google::protobuf::UnknownField::TYPE_VARINT)
        return field.varint();
    }
    return 0;
  }
  // For a message that does not have the field yet.
  static void Add(Message& message, uint64_t value) {
    if (value != 0) Message::GetReflection()->MutableUnknownFields(&message)->AddVarint(kNumber, value);
  }
};

// In reply to a ping: the bytes by which this stream's messages may pass the limit, for the library's fields.
using EnvelopeRoom = ExtraField<v1::Pulse, 1101>;
// A bit for each depth that the host has, and that the ranker said this request cannot have.
using ExcludedDepths = ExtraField<v1::Measured, 1100>;

}  // namespace tariff::frame
