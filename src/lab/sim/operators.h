#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "lab/sim/idle_role.h"

namespace tariff::lab::sim {

// People at consoles. Each request goes to one coordinator after another until one gives a definite answer.
class Operators final : public IdleRole {
 public:
  using Done = std::function<void(Time now, const wire::AdminResponse& response)>;

  Operators(Network& network, std::vector<std::string> coordinators)
      : network_(network), coordinators_(std::move(coordinators)) {}

  // Gives up in silence at `until`.
  void Ask(Time now, wire::AdminRequest request, Done done, Time until = kNever);

  void OnOpen(Time now, LinkId link, const Credential& peer) override;
  void OnClose(Time now, LinkId link) override;
  void OnMessage(Time now, LinkId link, wire::Message&& message) override;
  Time NextWake() const override;
  void OnWake(Time now) override;

 private:
  struct Question {
    wire::AdminRequest request;
    Done done;
    Time until;
    Time retry_at;
    size_t coordinator = 0;
    // Copies that were sent, and have had no reply.
    int unanswered = 0;
  };
  struct Attempt {
    uint64_t question = 0;
    Time until;
  };

  void Fail(Time now, LinkId link);

  Network& network_;
  std::vector<std::string> coordinators_;
  std::map<uint64_t, Question> questions_;
  std::map<LinkId, Attempt> attempts_;
  uint64_t asked_ = 0;
};

}  // namespace tariff::lab::sim
