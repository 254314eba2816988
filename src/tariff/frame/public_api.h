#pragma once

#include <string>

#include "absl/status/status.h"
#include "tariff/frame/types.h"

// Frames to and from the messages of the public API, at the two ends of the request path. A view holds while
// its message and `scratch` are unchanged. `scratch` takes the parts that travel serialized.
namespace tariff::frame {

// Leaves out the fields that concern the stream or one attempt.
Request ViewOf(const v1::RankRequest& request, std::string& scratch);
Ranking ViewOf(const v1::Answer& answer, std::string& scratch);

// These reuse the message's memory, and clear all that it held. They fail if a serialized part is damaged.
absl::Status Fill(const Request& view, v1::RankRequest& request);
absl::Status Fill(const Ranking& view, v1::Answer& answer);

}  // namespace tariff::frame
