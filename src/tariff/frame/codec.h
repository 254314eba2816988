#pragma once

#include <span>
#include <string>
#include <string_view>

#include "absl/functional/function_ref.h"
#include "absl/status/statusor.h"
#include "tariff/frame/types.h"

// Frames to and from the bodies that links carry. `Frame` is any struct of types.h that has a kType. Nothing
// here allocates, but for an error, a tail or a list that few frames have.
namespace tariff::frame {

// Names the lists of layout.h. Only two ends with the same number exchange frames.
inline constexpr uint32_t kLayout = 1;

// The size of the body. InvalidArgument, with the field's name, if a section is over its limit or a text is
// not UTF-8. So whatever is written will also parse.
template <class Frame>
absl::StatusOr<size_t> Measure(const Frame& frame);

// `body` has the size that Measure gave, and `frame` has not changed since. Durations beyond 35 minutes
// either way are cut to that.
template <class Frame>
void Write(const Frame& frame, std::span<char> body);

// A call's body ends with its payload. This is all that comes before, if Measure gave `size`.
std::string WriteUpToPayload(Call call, size_t size);

// `frame` then views `body`. Its time does not depend on the size of lists or payloads. InvalidArgument, with
// the cause, unless `body` is exactly one frame; `frame` must then not be used. Numbers are unchecked.
template <class Frame>
absl::Status Parse(std::string_view body, Frame& frame);

// Parses a body of this type, and shows it to `use`. Unimplemented if no frame has that type.
absl::Status ParseAny(uint8_t type, std::string_view body, absl::FunctionRef<void(Any)> use);

// For kept.h: how many bytes a frame, a request or an answer views, and a copy of those that it then views.
template <class Part>
size_t ViewedBytes(Part& part);
template <class Part>
void CopyViews(Part& part, char* into);

}  // namespace tariff::frame
