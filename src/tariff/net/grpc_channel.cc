#include "tariff/net/grpc_channel.h"

#include "tariff/net/grpc_connection.h"

namespace tariff {

class GrpcChannel::Unary final : public GrpcCall {
 public:
  Unary(GrpcChannel& channel, Time deadline, Done done)
      : channel_alive_(channel.alive_), done_(std::move(done)), timeout_(channel.loop_, [this](Time now) {
          Cancel();
          Complete(now, absl::DeadlineExceededError("no response in time"));
        }) {
    if (deadline != kNever) timeout_.Set(deadline);
  }

 private:
  void OnMessage(Time /*now*/, std::string_view message) override {
    response_ = ++responses_ == 1 ? absl::StatusOr<std::string>(std::string(message))
                                  : absl::UnimplementedError("the call had more than one response");
  }

  void OnGoAway() override { sent_away_ = true; }

  void OnEnd(Time now, const absl::Status& status) override {
    if (sent_away_ && absl::IsUnavailable(status) && status != RefusedCall())
      return Complete(now, CutOffCall());
    Complete(now, status.ok() ? std::move(response_) : status);
  }

  void Complete(Time now, absl::StatusOr<std::string> result) {
    timeout_.Cancel();
    if (done_ && !channel_alive_.expired()) std::exchange(done_, nullptr)(now, std::move(result));
  }

  std::weak_ptr<bool> channel_alive_;
  Done done_;
  bool sent_away_ = false;
  size_t responses_ = 0;
  Timer timeout_;
  absl::StatusOr<std::string> response_ = absl::UnimplementedError("the call ended without a response");
};

GrpcChannel::GrpcChannel(Loop& loop, std::string address, StreamOptions options)
    : loop_(loop), address_(std::move(address)), options_(std::move(options)) {}

GrpcChannel::~GrpcChannel() = default;

void GrpcChannel::Call(std::string_view method, const google::protobuf::MessageLite& request, Time deadline,
                       Done done) {
  const auto call = std::make_shared<Unary>(*this, deadline, std::move(done));
  Open(method, call, deadline);
  call->Write(request);
  call->Finish();
}

void GrpcChannel::Open(std::string_view method, const std::shared_ptr<GrpcCall>& call, Time deadline) {
  // A connection that was told to go away is kept for the calls that it still carries.
  if (!Usable()) {
    std::erase_if(connections_, [](const auto& connection) { return connection->idle(); });
    connections_.push_back(GrpcConnection::Dial(loop_, address_, options_));
    retired_ = false;
  }
  connections_.back()->Call(method, deadline, call);
}

bool GrpcChannel::Usable() const {
  return !retired_ && !connections_.empty() && connections_.back()->Usable();
}

bool GrpcChannel::Broken() const { return !connections_.empty() && connections_.back()->Broken(); }

}  // namespace tariff
