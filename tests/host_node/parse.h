#pragma once

#include <google/protobuf/text_format.h>
#include <gtest/gtest.h>

namespace tariff {

template <class Message>
Message Parse(const std::string& text) {
  Message message;
  EXPECT_TRUE(google::protobuf::TextFormat::ParseFromString(text, &message));
  return message;
}

}  // namespace tariff
