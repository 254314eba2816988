// The frame decoder, and all that parses a frame's body.

#include <cstdlib>

#include "tariff/net/coming_replies.h"
#include "tariff/net/frame_link.h"
#include "tariff/net/frames.h"
#include "tariff/net/grpc_headers.h"
#include "tariff/net/state_frames.h"

namespace {

// The frames in `bytes`, framed again, when the bytes arrive in pieces of this size.
std::string Reframe(std::string_view bytes, size_t piece) {
  std::string again;
  tariff::Deframer deframer(4096);
  const auto append = [&](uint8_t type, std::string_view body) {
    tariff::AppendFrame(again, type, body);
    return true;
  };
  for (size_t at = 0; at < bytes.size() && deframer.Feed(bytes.substr(at, piece), append).ok();) at += piece;
  return again;
}

struct Idle final : tariff::Role {
  void Start(tariff::Time /*now*/) override {}
  void OnOpen(tariff::Time /*now*/, tariff::LinkId /*link*/, const tariff::Credential& /*peer*/) override {}
  void OnClose(tariff::Time /*now*/, tariff::LinkId /*link*/) override {}
  void OnMessage(tariff::Time /*now*/, tariff::LinkId /*link*/,
                 tariff::wire::Message&& /*message*/) override {}
  void OnState(tariff::Time /*now*/, tariff::LinkId /*link*/, tariff::SnapshotPtr /*snapshot*/) override {}
  tariff::Time NextWake() const override { return tariff::kNever; }
  void OnWake(tariff::Time /*now*/) override {}
  bool Serving() const override { return true; }
  void Drain(tariff::Time /*now*/) override {}
  bool Drained() const override { return true; }
  void Collect(tariff::MetricSink& /*sink*/) const override {}
};

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const google::protobuf::LogSilencer quiet;
  const std::string_view bytes(reinterpret_cast<const char*>(data), size);
  const std::string whole = Reframe(bytes, size);
  if (!bytes.starts_with(whole) || Reframe(bytes, 1 + size % 11) != whole) std::abort();

  // A count of 0 would make a deframer look ahead no more.
  const Idle role;
  if (!whole.empty() &&
      (tariff::ExpectReplies(bytes, role) == 0 || tariff::ExpectResponses(bytes, role) == 0))
    std::abort();

  for (const uint8_t type : {tariff::kSliceFrame, tariff::kStateFrame}) {
    uint64_t cells = 0;
    tariff::StateFrames().Read(type, bytes, cells).IgnoreError();
  }
  tariff::ParseGrpcTimeout(bytes);
  const absl::Status status = tariff::ParseGrpcStatus("2", bytes.substr(0, 1000));
  if (tariff::ParseGrpcStatus("2", tariff::FormatGrpcMessage(status)) != status) std::abort();
  return 0;
}
