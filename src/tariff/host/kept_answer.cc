#include "tariff/host/kept_answer.h"

#include <cstring>
#include <string_view>
#include <utility>

namespace tariff {

void KeptAnswer::Keep(const frame::Reply& reply) {
  if (!reply.outcome.answer) return Clear();
  const frame::Answer& answer = *reply.outcome.answer;
  const size_t size = answer.items.bytes().size() + answer.scores.bytes().size() + answer.depth.size() +
                      answer.payload.size();
  size_ = static_cast<uint32_t>(size + (answer.tail ? answer.tail->ByteSizeLong() : 0));
  if (reply.tail || answer.tail || !reply.warm_cost.empty() || size > kMostReusedBytes) {
    form_ = Form::kWhole;
    whole_ = std::make_unique<frame::Kept<frame::Reply>>(reply);
    return;
  }
  whole_.reset();
  form_ = Form::kPlain;
  has_nothing_ = reply.empty;
  depth_ = static_cast<uint16_t>(reply.depth);
  price_ = answer.price;
  quality_ = answer.quality;
  version_ = answer.version;
  lane_time_ = reply.lane_time;
  if (bytes_.size() < size) bytes_.resize(size);
  auto next = [at = bytes_.data()](std::string_view part) mutable {
    if (!part.empty()) std::memcpy(std::exchange(at, at + part.size()), part.data(), part.size());
    return static_cast<uint16_t>(part.size());
  };
  items_ = next(answer.items.bytes());
  scores_ = next(answer.scores.bytes());
  name_ = next(answer.depth);
  payload_ = next(answer.payload);
}

frame::Reply KeptAnswer::Recall() const {
  if (form_ == Form::kWhole) return *whole_;
  auto next = [at = bytes_.data()](size_t size) mutable {
    return std::string_view(std::exchange(at, at + size), size);
  };
  frame::Reply reply{.lane_time = lane_time_, .empty = has_nothing_, .depth = depth_};
  frame::Answer& answer = reply.outcome.answer.emplace();
  answer.version = version_;
  answer.price = price_;
  answer.quality = quality_;
  answer.items = frame::Packed<uint64_t>::Over(next(items_));
  answer.scores = frame::Packed<float>::Over(next(scores_));
  answer.depth = next(name_);
  answer.payload = next(payload_);
  return reply;
}

}  // namespace tariff
