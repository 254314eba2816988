#pragma once

#include <string>

#include "absl/status/status.h"
#include "tariff/frame/types.h"

// Frames to and from the messages of the public API, at the two ends of the request path. A view holds while
// its message and `scratch` are unchanged. `scratch` takes the parts that travel serialized.
namespace tariff::frame {

// Leaves out the fields that concern the stream or one attempt. The candidates may be unparsed, as
// ParseAroundCandidates leaves them.
Request ViewOf(const v1::RankRequest& request, std::string& scratch);
Answer ViewOf(const v1::Answer& answer);
// Of a request that is neither a ping nor a report, and of a response to one.
Call CallOf(const v1::RankRequest& request, std::string& scratch);
Response ResponseOf(const v1::RankResponse& response);
// The same, but a large payload moves from the message to the frame's bulk, so that it need not be copied.
Call TakeCall(v1::RankRequest& request, std::string& scratch);
Response TakeResponse(v1::RankResponse& response);

// These reuse the message's memory, and clear all that it held. The first fails if a serialized part is
// damaged.
absl::Status Fill(const Request& view, v1::RankRequest& request);
// The same without the serialized parts, and quicker, for a message that nothing else has written to.
void Refill(const Request& view, v1::RankRequest& request);
void Fill(const Answer& view, v1::Answer& answer);
void Fill(const Refusal& view, v1::Refusal& refusal);
void Fill(const Response& view, v1::RankResponse& response);

}  // namespace tariff::frame
