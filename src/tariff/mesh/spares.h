#pragma once

#include <memory>
#include <string_view>

#include "tariff/wire/link.pb.h"

namespace tariff {

// The parts of used messages are kept for the thread's next ones, with the room in their lists and strings.
// That saves a router most of its allocations. A thread keeps about two megabytes at most.

// Each is empty.
std::unique_ptr<wire::Work> SpareWork();
std::unique_ptr<v1::RankRequest> SpareRequest();

// Takes any work, request or answer out of `message`.
void Recycle(wire::Message& message);

// As ParseFromArray, of an empty `message`.
bool ParseIntoSpares(std::string_view bytes, wire::Message& message);

}  // namespace tariff
