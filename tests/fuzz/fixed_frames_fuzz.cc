// The parser of fixed frames, and what the two ends of the request path make of them.

#include <cstdlib>

#include "tariff/frame/codec.h"
#include "tariff/frame/kept.h"
#include "tariff/frame/public_api.h"

namespace tariff::frame {
namespace {

template <class Frame>
std::string Bytes(const Frame& frame) {
  std::string body(Measure(frame).value(), 0);
  Write(frame, body);
  return body;
}

// A router must be able to keep what it has parsed, and pass it on unchanged.
template <class Frame>
void PassOn(std::string_view body) {
  Frame frame;
  if (!Parse(body, frame).ok()) return;
  const std::string sent = Bytes(frame);
  const Kept<Frame> kept(std::move(frame));
  Frame next;
  if (Bytes<Frame>(kept) != sent || !Parse(sent, next).ok() || Bytes(next) != sent) std::abort();
  if constexpr (requires { next.request; }) {
    v1::RankRequest request;
    Fill(next.request, request).IgnoreError();
  } else if constexpr (requires { next.outcome; }) {
    if (!next.outcome.answer) return;
    v1::Answer answer;
    Fill(*next.outcome.answer, answer);
    if (!answer.ParseFromString(answer.SerializeAsString())) std::abort();
  }
}

template <class... Frames>
void PassOnAsEach(std::string_view body) {
  (PassOn<Frames>(body), ...);
}

}  // namespace
}  // namespace tariff::frame

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace tariff::frame;
  const google::protobuf::LogSilencer quiet;
  PassOnAsEach<Call, Response, Work, Reply, Cancel>({reinterpret_cast<const char*>(data), size});
  return 0;
}
