#pragma once

#include "absl/functional/function_ref.h"
#include "tariff/frame/types.h"

// Frames to and from the protocol buffers that take their place for stock gRPC callers, between
// layouts, and beyond a frame's limits. Tests that talk to a whole role use those too.
namespace tariff::frame {

wire::Message ToMessage(AnyConst frame);
// Calls `use` with the frame that `message` stands for. False if it stands for none.
bool AsFrame(const wire::Message& message, absl::FunctionRef<void(Any)> use);

// These view the message, and `scratch`.
Work WorkOf(const wire::Work& work, std::string& scratch);
Reply ReplyOf(const wire::Reply& reply);

}  // namespace tariff::frame
