#pragma once

#include <algorithm>
#include <memory>
#include <optional>
#include <vector>

#include "tariff/frame/kept.h"
#include "tariff/mesh/prefetch.h"

namespace tariff {

// A reply with an answer, kept for copies of its request that may yet come. Few do, so keeping is what must
// be cheap: a plain answer is a few numbers, and bytes in a buffer that the next answer reuses.
class KeptAnswer {
 public:
  // A larger answer has memory of its own. Its payload is shared if it has a `bulk`.
  static constexpr size_t kMostReusedBytes = 4096;

  bool empty() const { return form_ == Form::kNone; }
  // A reply without an answer leaves it empty.
  void Keep(const frame::Reply& reply);
  void Clear() {
    form_ = Form::kNone;
    whole_.reset();
  }
  // Frees the buffer too.
  void Release() { *this = {}; }
  // The answer's lists and texts, which is nearly all that it holds.
  size_t size() const { return empty() ? 0 : size_; }
  // Starts to bring the buffer into the cache.
  void Prefetch() const {
    if (!bytes_.empty()) tariff::Prefetch(bytes_.data(), std::min(bytes_.size(), kPrefetchedBytes));
  }
  // Views this. The caller fills in the host, the load, and what concerns one copy.
  frame::Reply Recall() const;

 private:
  static constexpr size_t kPrefetchedBytes = 256;
  enum class Form : uint8_t { kNone, kPlain, kWhole };

  Form form_ = Form::kNone;
  bool has_nothing_ = false;
  uint16_t depth_ = 0;
  // How many bytes of each list and text follow each other in `bytes_`.
  uint16_t items_ = 0;
  uint16_t scores_ = 0;
  uint16_t name_ = 0;
  uint16_t payload_ = 0;
  uint32_t size_ = 0;
  Price price_;
  std::optional<float> quality_;
  Version version_{};
  std::optional<Duration> lane_time_;
  std::vector<char> bytes_;
  std::unique_ptr<frame::Kept<frame::Reply>> whole_;
};

}  // namespace tariff
