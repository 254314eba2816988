#include "tariff/mesh/spares.h"

#include <google/protobuf/wire_format_lite.h>

#include <vector>

#include "tariff/mesh/prefetch.h"

namespace tariff {
namespace {

using google::protobuf::internal::WireFormatLite;

// As many as a busy router ends in one turn.
constexpr size_t kMostSpares = 512;
// Of a spare's lists and strings together. A part with more is freed.
constexpr size_t kMostRoomBytes = 1 << 10;

template <class... Numbers>
size_t Room(const google::protobuf::RepeatedField<Numbers>&... lists) {
  return ((lists.Capacity() * sizeof(Numbers)) + ...);
}

template <class Part>
bool HasUnknowns(const Part& part) {
  static const google::protobuf::Reflection* const reflection = Part::GetReflection();
  return !reflection->GetUnknownFields(part).empty();
}

size_t Room(const wire::Work& work) {
  return Room(work.gain(), work.item_cost_us(), work.warm_chance(), work.later_worth()) +
         work.payload_key().capacity() + work.tenant().capacity();
}
size_t Room(const v1::RankRequest& request) {
  return Room(request.features()) + request.surface().capacity() + request.payload().capacity() +
         request.product().capacity() + request.traceparent().capacity();
}
size_t Room(const v1::Answer& answer) {
  size_t bytes = Room(answer.items(), answer.scores());
  for (const std::string* text : {&answer.depth(), &answer.host(), &answer.first_host(), &answer.payload(),
                                  &answer.shadow_depth(), &answer.receipt(), &answer.warning()})
    bytes += text->capacity();
  return bytes;
}

void PrefetchRoom(const wire::Work& work) {
  Prefetch(work.gain().data(), Room(work.gain()));
  Prefetch(work.item_cost_us().data(), 1);
}
void PrefetchRoom(const v1::RankRequest& request) {
  Prefetch(request.surface());
  Prefetch(request.features().data(), 1);
}
void PrefetchRoom(const v1::Answer& /*answer*/) {}

template <class Part>
class Spares {
 public:
  ~Spares() { gone_ = true; }

  // A spare may have left the cache, so the next one's room is fetched, and the one after that itself.
  static std::unique_ptr<Part> Take() {
    if (gone_ || Parts().empty()) return std::make_unique<Part>();
    auto& parts = Parts();
    std::unique_ptr<Part> part = std::move(parts.back());
    parts.pop_back();
    if (parts.size() >= 2) {
      PrefetchRoom(*parts.back());
      Prefetch(*parts[parts.size() - 2]);
    }
    return part;
  }

  static void Keep(Part* released) {
    std::unique_ptr<Part> part(released);
    if (!part || gone_ || Parts().size() == kMostSpares || Room(*part) > kMostRoomBytes || HasUnknowns(*part))
      return;
    Parts().emplace_back(std::move(part))->Clear();
  }

 private:
  static std::vector<std::unique_ptr<Part>>& Parts() {
    thread_local Spares spares;
    return spares.parts_;
  }

  // A client that is a static object ends its requests after its thread's spares have been freed.
  static inline thread_local bool gone_ = false;
  std::vector<std::unique_ptr<Part>> parts_;
};

bool BeginsWith(std::string_view bytes, int field) {
  return bytes.starts_with(
      static_cast<char>(WireFormatLite::MakeTag(field, WireFormatLite::WIRETYPE_LENGTH_DELIMITED)));
}

bool Merge(std::string_view bytes, wire::Message& message) {
  return message.ParseFrom<wire::Message::kMerge>(google::protobuf::StringPiece(bytes.data(), bytes.size()));
}

}  // namespace

std::unique_ptr<wire::Work> SpareWork() { return Spares<wire::Work>::Take(); }
std::unique_ptr<v1::RankRequest> SpareRequest() { return Spares<v1::RankRequest>::Take(); }

void Recycle(wire::Message& message) {
  if (message.has_work()) {
    Spares<v1::RankRequest>::Keep(message.mutable_work()->release_request());
    Spares<wire::Work>::Keep(message.release_work());
  } else if (message.has_call()) {
    Spares<v1::RankRequest>::Keep(message.release_call());
  } else if (message.has_reply()) {
    Spares<v1::Answer>::Keep(message.mutable_reply()->release_answer());
  } else if (message.has_response()) {
    Spares<v1::Answer>::Keep(message.mutable_response()->release_answer());
  }
}

// A spare that stays empty would pass for a part that was sent, so such a message is parsed afresh.
bool ParseIntoSpares(std::string_view bytes, wire::Message& message) {
  if (BeginsWith(bytes, wire::Message::kWorkFieldNumber)) {
    message.set_allocated_work(SpareWork().release());
    message.mutable_work()->set_allocated_request(SpareRequest().release());
    if (!Merge(bytes, message)) return false;
    const v1::RankRequest& request = message.work().request();
    if (request.value() != 0 || request.ByteSizeLong() > 0) return true;
  } else if (BeginsWith(bytes, wire::Message::kReplyFieldNumber)) {
    message.mutable_reply()->set_allocated_answer(Spares<v1::Answer>::Take().release());
    if (!Merge(bytes, message)) return false;
    if (!message.reply().has_answer() || !message.reply().answer().depth().empty()) return true;
  }
  Recycle(message);
  return message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()));
}

}  // namespace tariff
