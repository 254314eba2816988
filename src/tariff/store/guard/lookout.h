#pragma once

#include <map>
#include <string>

#include "tariff/store/etcd_api.h"
#include "tariff/store/guard/options.h"
#include "tariff/store/guard/rules.h"

namespace tariff::store {

// Keeps asking the other guards, and this member's own etcd, how they are. It never blocks.
class Lookout {
 public:
  Lookout(const GuardOptions& options, Rpc& rpc) : options_(options), rpc_(rpc) {}

  // Sends the questions that are due. A fit member that votes in a quorum needs its peers only to pair.
  void Ask(const Report& self);
  // Fills in the peers, and what is known of this member's etcd.
  void Describe(View& view) const;
  // Drops all that it has heard, and the answers still to come.
  void Forget();
  // That member's recent report, or null, and when it came.
  std::pair<const Report*, Time> LastAnswer(const std::string& member) const;
  // The id of the cluster in which its etcd has a quorum, or 0.
  uint64_t Cluster() const;
  // Whether etcd refuses writes for want of quota.
  bool Alarmed() const;
  // Why a peer does not count, if that is not mere absence.
  std::string Complaint() const;

 private:
  // A question that is asked again after each answer.
  template <class Answer>
  struct Probe {
    Time ask_at = kLongAgo;
    Time answered = kLongAgo;
    absl::StatusOr<Answer> answer = absl::UnknownError("");

    const Answer* Recent() const;
  };

  template <class Request, class Answer>
  void Repeat(Probe<Answer>& probe, const std::string& url, Method<Request, Answer> method,
              const Request& request, Duration pause);
  bool Agrees(const Report& peer) const;
  void AskForPartner(Duration pause);
  std::string Gone() const;

  const GuardOptions& options_;
  Rpc& rpc_;
  uint64_t epoch_ = 0;
  std::map<std::string, Probe<Report>> peers_;
  Probe<wire::etcd::RangeResponse> read_;
  Probe<wire::etcd::StatusResponse> status_;
  Probe<wire::etcd::MemberListResponse> roster_;
  // What etcd had applied before the open question for the roster, and before the one that `roster_` answers.
  uint64_t applied_at_question_ = 0;
  uint64_t applied_at_answer_ = 0;
  // Since when the roster has had just two seats.
  Time two_since_ = kNever;
  // By member, since when its guard has not answered. This outlasts Forget.
  std::map<std::string, Time> absent_since_;
};

}  // namespace tariff::store
