#pragma once

#include <array>
#include <memory>
#include <utility>

#include "tariff/frame/codec.h"

namespace tariff::frame {

// A frame, request or answer that outlasts the bytes which it was read from. What it views lies within it if
// that is no more than `kInline` bytes, and in one allocation otherwise.
template <class Part, size_t kInline = 192>
class Kept : public Part {
 public:
  Kept() {}  // NOLINT(modernize-use-equals-default): that would let `inline_` be zeroed
  explicit Kept(Part part) { Keep(std::move(part)); }
  Kept(const Kept&) = delete;
  Kept& operator=(const Kept&) = delete;
  ~Kept() = default;

  // `part` views nothing of this one.
  void Keep(Part&& part) {
    Part::operator=(std::move(part));
    Own();
  }
  void Keep(const Part& part) {
    Part::operator=(part);
    Own();
  }
  // After its views have been assigned one by one, none of them to this one's bytes. A view that is assigned
  // later must last by itself.
  void Own() {
    const size_t size = ViewedBytes<Part>(*this);
    large_ = size > kInline ? std::make_unique_for_overwrite<char[]>(size) : nullptr;  // NOLINT(*-c-arrays)
    CopyViews<Part>(*this, large_ ? large_.get() : inline_.data());
  }

 private:
  std::unique_ptr<char[]> large_;  // NOLINT(*-c-arrays)
  std::array<char, kInline> inline_;
};

}  // namespace tariff::frame
