#include "tariff/net/operator_call.h"

#include "absl/strings/match.h"
#include "absl/strings/str_cat.h"
#include "absl/strings/str_join.h"
#include "tariff/net/endpoint.h"
#include "tariff/net/frame_link.h"
#include "tariff/net/frames.h"

namespace tariff {
namespace {

// How long an attempt has to itself before the next one joins it.
constexpr Duration kHeadStart = std::chrono::milliseconds(300);

// In TLS 1.3 the dialler's handshake is over before the other end judges its certificate, so that alert ends
// the link later.
bool RefusesCertificate(const std::string& failure) {
  return absl::StrContains(failure, "alert") &&
         (absl::StrContains(failure, "certificate") || absl::StrContains(failure, "unknown ca"));
}

class Race {
 public:
  Race(const OperatorCall& call, const wire::Message& request) : call_(call), request_(request) {}

  absl::StatusOr<wire::Message> Run(std::string* used) {
    timeout_.Set(Now() + call_.timeout);
    DialNext();
    loop_.Run();
    if (used != nullptr && winner_ != nullptr) *used = winner_->address;
    if (reply_) return *std::move(reply_);
    if (winner_ != nullptr && RefusesCertificate(winner_->failure))
      return absl::UnauthenticatedError(winner_->address + " refuses this certificate: " + winner_->failure);
    if (winner_ != nullptr) return absl::DeadlineExceededError(winner_->address + ": " + winner_->failure);
    std::vector<std::string> failures;
    failures.reserve(attempts_.size());
    for (const auto& attempt : attempts_) failures.push_back(attempt->address + ": " + attempt->failure);
    return absl::UnavailableError(
        absl::StrCat("no coordinator answers (", absl::StrJoin(failures, "; "), ")"));
  }

 private:
  struct Attempt final : Stream::Handler {
    Attempt(Race& owner, std::string target) : race(owner), address(std::move(target)) {}

    void OnReady(Time /*now*/, const Credential& /*peer*/) override {
      race.winner_ = this;
      race.next_.Cancel();
      for (const auto& other : race.attempts_) {
        if (other.get() != this) other->stream.reset();
      }
      AppendFrame(stream->Output(), kMessageFrame, race.request_);
    }

    void OnBytes(Time now, std::string_view bytes) override {
      const absl::Status status = deframer.Feed(bytes, [&](uint8_t type, std::string_view body) {
        wire::Message reply;
        if (type == kMessageFrame && reply.ParseFromString(std::string(body))) race.reply_ = std::move(reply);
        OnEnd(now, "malformed reply");
        return false;
      });
      if (!status.ok()) OnEnd(now, std::string(status.message()));
    }

    void OnEnd(Time /*now*/, std::string_view why) override {
      failure = why.empty() ? "closed without a reply" : why;
      stream.reset();
      race.winner_ == this ? race.loop_.Stop() : race.DialNext();
    }

    Race& race;
    const std::string address;
    std::unique_ptr<Stream> stream;
    Deframer deframer{kMaxFrameBytes};
    std::string failure = "no reply in time";
  };

  void DialNext() {
    if (attempts_.size() == targets_.size()) {
      if (std::ranges::none_of(attempts_, [](const auto& one) { return one->stream != nullptr; }))
        loop_.Stop();
      return;
    }
    Attempt& attempt = *attempts_.emplace_back(std::make_unique<Attempt>(*this, targets_[attempts_.size()]));
    if (attempts_.size() <= call_.coordinators.size()) AddTurnsOf(attempt.address);
    attempt.stream =
        Stream::Dial(loop_, attempt.address,
                     {.tls = call_.tls, .peers = {Credential::Kind::kCoordinator}, .bind = call_.bind});
    attempt.stream->Start(attempt);
    next_.Set(Now() + kHeadStart);
  }

  // Each dial of a name starts with another of its addresses.
  void AddTurnsOf(const std::string& address) {
    ResolveLater(loop_, address, alive_, [this, address](const Endpoints& found) {
      if (!found.ok() || !NeedsLookUp(address) || winner_ != nullptr) return;
      targets_.insert(targets_.end(), found->size() - 1, address);
      if (found->size() > 1) next_.Set(Now() + kHeadStart);
    });
  }

  const OperatorCall& call_;
  const wire::Message& request_;
  std::vector<std::string> targets_ = call_.coordinators;
  Loop loop_;
  Timer timeout_{loop_, [this](Time) { loop_.Stop(); }};
  Timer next_{loop_, [this](Time) { DialNext(); }};
  std::vector<std::unique_ptr<Attempt>> attempts_;
  Attempt* winner_ = nullptr;
  std::optional<wire::Message> reply_;
  const std::shared_ptr<bool> alive_ = std::make_shared<bool>();
};

}  // namespace

absl::StatusOr<wire::Message> CallCoordinator(const OperatorCall& call, const wire::Message& request,
                                              std::string* used) {
  return Race(call, request).Run(used);
}

}  // namespace tariff
