#pragma once

#include <span>
#include <string>
#include <string_view>

#include "absl/status/statusor.h"
#include "tariff/frame/types.h"

// Frames to and from the bodies that links carry. `Frame` is any struct of types.h that has a kType. Nothing
// here allocates, but to report an error or to grow a `storage`.
namespace tariff::frame {

// The size of the body. InvalidArgument, with the field's name, if a section is over its limit or a text is
// not UTF-8. So whatever is written will also parse.
template <class Frame>
absl::StatusOr<size_t> Measure(const Frame& frame);

// `body` has the size that Measure gave. Durations beyond 35 minutes either way are cut to that.
template <class Frame>
void Write(const Frame& frame, std::span<char> body);

// `frame` then views `body`. Its time does not depend on the size of lists or payloads. InvalidArgument, with
// the cause, unless `body` is exactly one frame; `frame` must then not be used. Numbers and tails are
// unchecked.
template <class Frame>
absl::Status Parse(std::string_view body, Frame& frame);

// Copies what `frame` views into `storage`, and has it view that. For a frame that must outlast its read
// buffer: a slot that keeps its `storage` soon needs no more memory. No view may already be of `storage`.
template <class Frame>
void Keep(Frame& frame, std::string& storage);

}  // namespace tariff::frame
