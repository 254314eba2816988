#pragma once

#include <cstddef>
#include <string_view>

#include "tariff/wire/link.pb.h"

// Routers pass an answer's items on without decoding them. A long list stays in the answer as an unknown
// field, which is written back as it came.
namespace tariff {

// Parses a reply that begins with such a list. Returns false, and leaves `message` empty, for anything else,
// and for what is malformed.
bool ParseAroundItems(std::string_view bytes, wire::Message& message);
// About what the items take, in either form.
size_t ItemBytes(const v1::Answer& answer);

}  // namespace tariff
