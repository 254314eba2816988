#pragma once

#include <sys/uio.h>

#include <cstddef>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <utility>

namespace tariff {

// Bytes that wait to be sent. They lie in pieces, so none is ever moved, and an empty queue holds no memory.
class ByteQueue {
 public:
  ByteQueue() = default;
  ByteQueue(ByteQueue&& other) noexcept { Swap(other); }
  ByteQueue& operator=(ByteQueue other) noexcept {
    Swap(other);
    return *this;
  }
  ~ByteQueue() { Drop(size_); }

  void Append(std::string_view bytes);
  // The same without a copy.
  void Adopt(std::shared_ptr<const std::string> bytes);
  // Adds this many bytes in one piece, for the caller to fill in.
  std::span<char> Extend(size_t bytes) {
    if (bytes == 0) return {};
    if (last_ == nullptr || last_->capacity - last_->end < bytes) MakeRoom(bytes);
    size_ += bytes;
    // An adopted piece is always full.
    return {reinterpret_cast<char*>(last_ + 1) + std::exchange(last_->end, last_->end + bytes), bytes};
  }
  // Points `pieces` at the first bytes, and returns how many of them it used.
  size_t Peek(std::span<iovec> pieces) const;
  void Drop(size_t bytes);
  // Moves the first bytes out, and returns how many.
  size_t Take(std::span<char> into);

  size_t size() const { return size_; }
  // A piece is freed only once all of it has gone.
  size_t held() const { return size_ + (first_ != nullptr ? first_->begin : 0); }
  bool empty() const { return size_ == 0; }

 private:
  // Its bytes follow it in the same allocation, unless they were adopted. Those from `begin` to `end` wait,
  // and there are some.
  struct Piece {
    char* bytes() { return adopted ? const_cast<char*>(adopted->data()) : reinterpret_cast<char*>(this + 1); }

    Piece* next = nullptr;
    size_t begin = 0;
    size_t end = 0;
    size_t capacity = 0;
    std::shared_ptr<const std::string> adopted{};
  };

  Piece& AddPiece(size_t capacity);
  void MakeRoom(size_t bytes);
  void Swap(ByteQueue& other);

  // It owns them all.
  Piece* first_ = nullptr;
  Piece* last_ = nullptr;
  size_t size_ = 0;
  // The most that Take has found waiting since a piece was last added.
  size_t last_burst_ = 0;
};

}  // namespace tariff
