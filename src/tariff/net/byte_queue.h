#pragma once

#include <sys/uio.h>

#include <list>
#include <span>
#include <string>
#include <string_view>

namespace tariff {

// Bytes that wait to be sent. They lie in pieces, so none is ever moved, and an empty queue holds no memory.
class ByteQueue {
 public:
  void Append(std::string_view bytes);
  // Takes a large string as it is.
  void Adopt(std::string&& bytes);
  // Points `pieces` at the first bytes, and returns how many of them it used.
  size_t Peek(std::span<iovec> pieces) const;
  void Drop(size_t bytes);
  // Moves the first bytes out, and returns how many.
  size_t Take(std::span<char> into);

  size_t size() const { return size_; }
  bool empty() const { return size_ == 0; }

 private:
  std::list<std::string> pieces_;
  // Of the first piece.
  size_t dropped_ = 0;
  size_t size_ = 0;
};

}  // namespace tariff
