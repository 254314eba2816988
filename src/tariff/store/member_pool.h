#pragma once

#include <atomic>
#include <list>
#include <memory>
#include <vector>

#include "tariff/net/loop.h"
#include "tariff/store/etcd_api.h"
#include "tariff/store/key_prefix.h"

namespace tariff::store {

// When to probe a member again. A probe makes every member work, so they grow rare while nothing goes wrong:
// from twice a second after any member's trouble, to one in ten seconds.
Time NextProbe(Time probed_at, Time troubled_at);

// All members as one server that is there while any of them has a quorum. It is for one thread, but Wake()
// and Serves().
class MemberPool {
 public:
  static constexpr Duration kCallLimit = std::chrono::seconds(3);

  // A periodic question is repeated only once for being slow, since another follows anyway. So is a heavy
  // one, which would only get slower.
  enum Urgency { kAwaited, kPeriodic, kHeavy = kPeriodic };

  // Gives `on_state` each committed state that any member shows, in no order and many times over. Gives
  // `on_challenge` the nonces of backups in the same way, but may miss some.
  MemberPool(const StoreAccess& access, std::function<void(const std::string&)> on_state,
             std::function<void(uint64_t)> on_challenge);

  // Asks the member that is quickest, and another whenever the answer is slow or an error. The request
  // must be safe to repeat. The first answer that passes `check` wins. Only members that serve are asked, so
  // all that a member finds waiting when it comes back is one watch.
  template <class Request, class Response>
  void Ask(Method<Request, Response> method, Request request, std::type_identity_t<Rpc::Done<Response>> done,
           Urgency urgency = kAwaited,
           std::type_identity_t<absl::Status (*)(const Response&)> check = nullptr) {
    const auto question = std::make_shared<Question>();
    question->urgency = urgency;
    question->fail = done;
    prefix_.Add(request);
    question->send = [this, method, request = std::move(request), done, check](const QuestionPtr& self,
                                                                               int member) {
      rpc_.Start(
          members_[member].url, method, request, kCallLimit,
          [=, this](absl::StatusOr<Response> response) {
            if (response.ok()) prefix_.Remove(*response);
            if (response.ok() && check != nullptr && !self->settled) {
              if (absl::Status sound = check(*response); !sound.ok()) response = sound;
            }
            if (Settles(*self, member, response.status())) done(std::move(response));
          },
          /*require_leader=*/true);
    };
    Add(question);
  }

  bool guarded() const { return prefix_.empty(); }
  // For calls of other kinds. Their callbacks run inside Turn().
  Rpc& rpc() { return rpc_; }

  // Does what is due, and waits a short while for more.
  void Turn();
  void Wake() { rpc_.Wake(); }
  // The member at this place in the list answers, and has a leader.
  bool Serves(size_t member) const { return serves_[member]; }

 private:
  struct Member {
    std::string url;
    // Why its watch last ended.
    absl::Status trouble = absl::UnavailableError("no member answered");
    bool watched = false;
    bool missed_read = false;
    // Of a shared etcd: the last version that it has shown.
    Version polled{};
    Time watch_at = kLongAgo;
    bool probing = false;
    Time probed_at = kLongAgo;
    // Of the last probe, or worse if a call has been slow since.
    Duration latency{};
  };
  struct Question;
  using QuestionPtr = std::shared_ptr<Question>;
  struct Question {
    std::function<void(const QuestionPtr&, int member)> send;
    std::function<void(absl::Status)> fail;
    // Members, best first.
    std::vector<int> order;
    Urgency urgency = kAwaited;
    size_t tries = 0;
    int failures = 0;
    std::optional<int> last_asked;
    Time try_at = kLongAgo;
    Time deadline;
    std::string last_error = "no member answered";
    bool settled = false;
  };

  void Add(const QuestionPtr& question);
  void Try(Time now, const QuestionPtr& question);
  bool Settles(Question& question, int member, const absl::Status& status);
  absl::Status WhyNoneServes() const;
  void Doubt(Member& member, Duration latency);
  Time ProbeAt(const Member& member) const;
  void Probe(Member& member);
  void Watch(Member& member);
  void Poll(Member& member);
  void OnServing(Member& member);
  void OnLost(Member& member, const absl::Status& why);
  void ReadFrom(Member& member);
  absl::Status OnWatchMessage(Member& member, const std::string& bytes);

  std::function<void(const std::string&)> on_state_;
  std::function<void(uint64_t)> on_challenge_;
  KeyPrefix prefix_;
  std::vector<Member> members_;
  std::vector<std::atomic<bool>> serves_;
  std::list<QuestionPtr> questions_;
  Time troubled_at_ = Now();
  Rpc rpc_;
};

}  // namespace tariff::store
