#include "tariff/net/byte_queue.h"

#include <algorithm>

namespace tariff {
namespace {

// Small additions share a piece up to this size.
constexpr size_t kPieceBytes = 16 << 10;

}  // namespace

void ByteQueue::Append(std::string_view bytes) {
  if (bytes.empty()) return;
  if (pieces_.empty() || pieces_.back().size() + bytes.size() > kPieceBytes) pieces_.emplace_back();
  pieces_.back().append(bytes);
  size_ += bytes.size();
}

void ByteQueue::Adopt(std::string&& bytes) {
  if (bytes.empty() || (!pieces_.empty() && bytes.size() < kPieceBytes)) return Append(bytes);
  size_ += bytes.size();
  pieces_.push_back(std::move(bytes));
}

size_t ByteQueue::Peek(std::span<iovec> pieces) const {
  size_t used = 0;
  for (auto piece = pieces_.begin(); piece != pieces_.end() && used < pieces.size(); ++piece) {
    const size_t from = used == 0 ? dropped_ : 0;
    pieces[used++] = {const_cast<char*>(piece->data()) + from, piece->size() - from};
  }
  return used;
}

void ByteQueue::Drop(size_t bytes) {
  size_ -= bytes;
  dropped_ += bytes;
  for (; !pieces_.empty() && dropped_ >= pieces_.front().size(); pieces_.pop_front()) {
    dropped_ -= pieces_.front().size();
  }
}

size_t ByteQueue::Take(std::span<char> into) {
  size_t taken = 0;
  while (taken < into.size() && !empty()) {
    const size_t copied = pieces_.front().copy(&into[taken], into.size() - taken, dropped_);
    Drop(copied);
    taken += copied;
  }
  return taken;
}

}  // namespace tariff
